package io.weft.core.broker;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Host;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * What enters a lane, and when. A batch that has been uploaded is never refused for lack of room: the {@link CreditPool} has it sent
 * only when there is some, and if the ring is full all the same, it waits with the rest of its frame. It is refused only for what it is,
 * or because the disks are full.
 */
final class Admission {
    /** A frame of up to this size is read at once, if its client heeds calls. It may be what asks for one. */
    private static final int SMALL_FRAME_BYTES = 1 << 10;

    final CreditPool pool;
    final KnownTopics topics;

    private final Loop loop;
    private final Ring ring;
    private final SegmentWriter writer;
    private final SizeLimit size;
    private final AwaitingRoot awaitingRoot;
    private final LaneMetrics metrics;
    private final BiConsumer<LaneClient, ByteBuf> goOn;
    /** The connections that have the rest of a frame waiting, oldest first. */
    private final ArrayDeque<LaneClient> stopped = new ArrayDeque<>();

    private final OncePerTurn resume;
    private boolean resuming;

    /** @param goOn handles the rest of a frame, once there is room */
    Admission(
            Cluster cluster,
            Host host,
            Ring ring,
            SegmentWriter writer,
            LaneMetrics metrics,
            BiConsumer<LaneClient, ByteBuf> goOn,
            KnownTopics.Listener onRegistered) {
        this.loop = cluster.loop();
        this.ring = ring;
        this.writer = writer;
        this.metrics = metrics;
        this.goOn = goOn;
        this.pool = new CreditPool(
                cluster.loop(), ring, new Throttle(loop, host.accounts(), Direction.PUBLISH), writer::isFull);
        this.resume = new OncePerTurn(cluster.loop(), this::resume);
        this.topics = new KnownTopics(cluster, onRegistered);
        this.size = new SizeLimit(cluster, this::onRootAsked);
        this.awaitingRoot = new AwaitingRoot(size, metrics);
        metrics.watch(pool);
        SettingsInForce.follow(cluster, host.settings(), inForce -> {
            size.set(inForce.get(BrokerSettings.BATCH_MAX_BYTES));
            topics.setQuota(inForce.get(BrokerSettings.TOPICS_MAX));
        });
    }

    /** Whether a frame is read now, of which only the length is known. */
    boolean mayBegin(LaneClient client, int frameBytes, long nowNs) {
        boolean small = frameBytes <= (pool.ignoresQuota(client.credit) ? 0 : SMALL_FRAME_BYTES);
        if (client.rest == null && (small || pool.mayBegin(client.credit, units(frameBytes)))) {
            return true;
        }
        client.onArriving(nowNs);
        return false;
    }

    /** Returns whether its sender waits for a call. */
    boolean onWant(LaneClient client, ByteBuf frame, int at) {
        int first = Submissions.wantFirst(frame, at);
        int all = Submissions.wantAll(frame, at);
        require(first >= 0 && first <= all, "a client wants less than its first batch");
        int most = units(Submissions.MOST_WANTED_BYTES);
        client.credit.clients = Submissions.wantClients(frame, at);
        pool.onWant(client.credit, Submissions.wantSent(frame, at), Math.min(first, most), Math.min(all, most));
        return all > 0;
    }

    /** Whether the batch at an index must wait for the ring. If so, it is kept with all that follows it in its frame. */
    boolean stops(LaneClient client, ByteBuf frame, int at, long nowNs) {
        if (hasRoom() && (resuming || stopped.isEmpty())) {
            return false;
        }
        // A slice of the transport's would keep the whole buffer that it was read into.
        client.rest =
                resuming ? frame.readerIndex(at) : Unpooled.copiedBuffer(frame.slice(at, frame.writerIndex() - at));
        client.onArriving(nowNs);
        stopped.add(client);
        return true;
    }

    /** Whether a batch is to be stored. If not, its client is told why. */
    boolean admits(LaneClient client, BatchReader batch, int batchBytes) {
        pool.onBatch(client.credit, batchBytes);
        if (size.awaitsRoot(batchBytes)) {
            awaitingRoot.add(client, batch, batchBytes);
            return false;
        }
        return !refuses(client, batch, batchBytes);
    }

    /** Tells a client that a batch cannot be taken however long it waits. Returns true. */
    boolean refuse(LaneClient client, BatchReader batch, byte code, long value) {
        metrics.refused++;
        client.report(code, batch.publisher(), batch.firstSequence(), value);
        return true;
    }

    void onRoom() {
        if (!stopped.isEmpty()) {
            resume.request();
        }
        pool.onRoom();
    }

    void onClosed(LaneClient client) {
        client.onClosed();
        if (client.rest != null) {
            client.rest = null;
            stopped.remove(client);
        }
        pool.close(client.credit);
    }

    void onTick(long delayNs, double linkSkew, long nowNs) {
        pool.setLinkSkew(linkSkew);
        pool.onTick(delayNs, writer.latency().unqueuedNs(), nowNs);
        writer.latency().setSaturated(pool.isSaturated(nowNs));
        onRoom();
    }

    private boolean refuses(LaneClient client, BatchReader batch, int batchBytes) {
        if (batchBytes > size.bytes()) {
            return refuse(client, batch, BrokerOutcomes.TOO_LARGE, size.bytes());
        }
        if (writer.isFull()) {
            return refuse(client, batch, BrokerOutcomes.DISKS_FULL, 0);
        }
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            String name = batch.topicName(topic);
            if (Topics.isReserved(name) || !client.principal().may(Principal.Right.PUBLISH, name)) {
                return refuse(client, batch, BrokerOutcomes.DENIED, topic);
            }
        }
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            if (topics.refuses(client.principal().name(), batch.topicName(topic))) {
                return refuse(client, batch, BrokerOutcomes.TOO_MANY_TOPICS, topic);
            }
        }
        return false;
    }

    private void resume() {
        resuming = true;
        while (hasRoom() && !stopped.isEmpty()) {
            LaneClient client = stopped.remove();
            ByteBuf rest = Objects.requireNonNull(client.rest);
            client.rest = null;
            goOn.accept(client, rest);
            if (client.rest == null) {
                client.resumeReading();
            }
        }
        resuming = false;
    }

    /** While the disks are full nothing enters, and all are told so. */
    private boolean hasRoom() {
        return ring.freeUnits() > 0 || writer.isFull();
    }

    private void onRootAsked() {
        awaitingRoot.answerAll();
    }

    private int units(int bytes) {
        return BrokerOutcomes.units(bytes, ring.unitBytes());
    }
}
