package io.weft.core.broker;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Settings;
import io.weft.core.replica.Pusher;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.shard.Descriptors;
import io.weft.core.view.Member;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.index.DigestWriter;
import io.weft.protocol.index.Tags;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * One lane of a broker. A batch's path reads from the top down: it is checked and admitted, stored on f+1 nodes, described
 * to its shard, and answered.
 *
 * <p>It owns a {@link Ring} and a segment writer, and keeps these true:
 *
 * <ul>
 *   <li>Only a batch whose tables and bodies are sound, whose checksum holds and whose topics its sender may publish to is stored.
 *   <li>A descriptor leaves only after all copies of its batch are synced, and the root has its topics.
 *   <li>It decides no outcome itself. It passes on the shard's, or says that this copy went no further.
 * </ul>
 *
 * <p>All of its state is soft: whatever it forgets, the publisher sends again.
 */
final class BrokerLane {
    private static final long TICK_NS = 5_000_000L;
    /** At most one batch in this long is timed. */
    private static final long SAMPLE_NS = 500_000L;

    private final Cluster cluster;
    private final Loop loop;
    private final Ring ring;
    private final Share share;
    private final LaneDelay delay = new LaneDelay();
    private final Consolidation consolidation;
    private final SegmentWriter writer;
    private final ShardLinks shards;
    private final KnownTopics topics;
    private final SizeLimit size;
    private final BatchesInDoubt doubts;
    private final GrowthLimit growth = new GrowthLimit();
    private final BodyCheck bodies;
    private final LaneMetrics metrics;
    private final BatchReader batch = new BatchReader();
    private final DigestWriter digests = new DigestWriter();
    private final Records checksums = new Records();
    private final Function<Session, Client> newClient;
    private final Runnable tick = this::onTick;
    private boolean digesting;
    private boolean ticking;
    private long nextSampleNs = Long.MIN_VALUE;
    private Map<Integer, Member> members = Map.of();
    private int brokersDigest;

    BrokerLane(Host host, Cluster cluster, int number, Pusher pusher, BodyCheck bodies) {
        Settings settings = host.settings();
        this.cluster = cluster;
        this.bodies = bodies;
        this.loop = cluster.loop();
        this.ring = new Ring(
                settings.get(BrokerSettings.RING_SLOTS),
                settings.get(BrokerSettings.RING_BYTES),
                settings.get(BrokerSettings.PARKED_SLOTS));
        this.share = ring.share();
        this.consolidation = new Consolidation(loop.nowNs());
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.BATCHES, number, new SegmentWriter.Listener() {
            @Override
            public void onStored(long token, long segment, int offset, int length) {
                BrokerLane.this.onStored(token, segment, offset, length);
            }

            @Override
            public void onSent(long segment, int offset, ByteBuf records) {
                pusher.push(segment, offset, records);
            }

            @Override
            public boolean awaitsOrder(long segment) {
                return ring.refersTo(segment);
            }
        });
        this.shards = new ShardLinks(cluster, ring, this::onAnswer);
        this.topics = new KnownTopics(cluster, this::onRegistered);
        this.size = new SizeLimit(cluster, this::onRootAsked);
        this.metrics = new LaneMetrics(host.metrics(), number, ring);
        this.doubts = new BatchesInDoubt(size, metrics);
        this.newClient = session -> new Client(loop, session.connection(), this::writeReportsHeader);
        SettingsInForce.follow(cluster, settings, inForce -> {
            size.set(inForce.get(BrokerSettings.BATCH_MAX_BYTES));
            topics.setQuota(inForce.get(BrokerSettings.TOPICS_MAX));
        });
        cluster.onChange(this::onView);
        onView();
    }

    void onArriving(Session session) {
        session.attachment(newClient).onArriving(loop.nowNs());
    }

    void onBatches(Session session, ByteBuf frame) {
        Client client = session.attachment(newClient);
        long nowNs = loop.nowNs();
        client.onHeard(!frame.isReadable(), nowNs);
        keepTicking();
        ByteBuffer view = checksums.briefView(frame);
        int length;
        for (int at = frame.readerIndex(); at < frame.writerIndex(); at += length) {
            length = Submissions.length(frame, at);
            if (Submissions.kind(frame, at) == Submissions.BATCH) {
                onBatch(client, frame, view, at, length - Submissions.BATCH_PREFIX_BYTES, nowNs);
            } else {
                onQuestion(client, frame, at);
            }
        }
    }

    private void onBatch(Client client, ByteBuf frame, ByteBuffer view, int at, int batchBytes, long nowNs) {
        int index = at + Submissions.BATCH_PREFIX_BYTES;
        require(!batch.wrap(frame, index, batchBytes).isSelection(), "a selection cannot be published");
        long publisher = batch.publisher();
        long sequence = batch.firstSequence();
        long confirmed = Submissions.confirmed(frame, at);
        long principal = client.principal().id();
        ShardLink shard = shards.of(publisher);
        boolean sizeInDoubt = size.awaitsRoot(batchBytes);
        if (!sizeInDoubt && refuse(client, batchBytes)) {
            metrics.refused++;
            return;
        }
        if (sizeInDoubt) {
            doubts.add(client, batch, batchBytes);
            return;
        }
        if (!growth.admits(publisher, batchBytes, nowNs)
                || !ring.admitsBatch(principal, publisher, sequence == confirmed, shard)) {
            metrics.pushedBack++;
            client.report(BrokerOutcomes.BUSY, publisher, sequence, 0);
            return;
        }
        int crc = Submissions.batchCrc(frame, at);
        require(checksums.crc(view, index, batchBytes) == crc, "a batch was damaged on its way to the broker");
        if (!bodies.passes(batch, digests)) {
            metrics.refused++;
            refuse(client, BrokerOutcomes.MALFORMED, 0);
            return;
        }

        Slot slot = ring.take(client, shard, principal, publisher, batchBytes);
        slot.describe(Descriptors.ORDER, sequence, batch.messages(), confirmed);
        slot.tag = Tags.of(batch);
        slot.admittedNs = nowNs;
        slot.awaitsRoot = topics.holds(batch, slot);
        growth.onAdmitted(slot.messages);
        consolidation.onBatch(batchBytes);
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_NS;
            slot.timed = true;
            slot.stageNs = nowNs;
            delay.onAdmitted(nowNs);
        }
        metrics.batches++;
        metrics.messages += slot.messages;
        metrics.bytes += batchBytes;
        if (digesting) {
            slot.digest.copyFrom(digests.header());
            writer.prepend(digests.rows(), batchBytes);
        }
        writer.append(frame, index, batchBytes, crc, slot.token);
    }

    private void onRootAsked() {
        doubts.answerAll();
    }

    /** Tells the client if the current batch cannot be taken however long it waits, and returns whether it did. */
    private boolean refuse(Client client, int batchBytes) {
        if (batchBytes > size.bytes()) {
            return refuse(client, BrokerOutcomes.TOO_LARGE, size.bytes());
        }
        if (writer.isFull()) {
            return refuse(client, BrokerOutcomes.DISKS_FULL, 0);
        }
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            if (!client.principal().may(Principal.Right.PUBLISH, batch.topicName(topic))) {
                return refuse(client, BrokerOutcomes.DENIED, topic);
            }
        }
        for (int topic = 0; topic < batch.topicCount(); topic++) {
            if (topics.refuses(batch.topicName(topic))) {
                return refuse(client, BrokerOutcomes.TOO_MANY_TOPICS, topic);
            }
        }
        return false;
    }

    private boolean refuse(Client client, byte code, long value) {
        client.report(code, batch.publisher(), batch.firstSequence(), value);
        return true;
    }

    private void onQuestion(Client client, ByteBuf frame, int at) {
        long publisher = Submissions.questionPublisher(frame, at);
        long sequence = Submissions.questionSequence(frame, at);
        int messages = Submissions.questionMessages(frame, at);
        require(messages > 0 && messages <= Batches.MAX_MESSAGES, "wrong number of messages in a question");
        boolean asks = Submissions.kind(frame, at) == Submissions.ASK;
        ShardLink shard = shards.of(publisher);
        if (ring.admitsQuestion(shard)) {
            Slot slot = ring.take(client, shard, client.principal().id(), publisher, 0);
            slot.describe(
                    asks ? Descriptors.ASK : Descriptors.GIVE_UP, sequence, messages, Submissions.confirmed(frame, at));
            shard.send(slot);
        } else if (!asks) {
            client.report(BrokerOutcomes.BUSY, publisher, sequence, 0);
        }
    }

    private void onStored(long token, long segment, int offset, int length) {
        Slot slot = ring.writing(token);
        slot.segment = segment;
        slot.offset = offset;
        slot.length = length;
        if (slot.timed) {
            long nowNs = loop.nowNs();
            metrics.endStage(slot, Slot.State.WRITING, nowNs);
            delay.onStored(nowNs - slot.admittedNs, nowNs);
            share.onStored(nowNs - slot.admittedNs, slot.units);
            consolidation.onStored(nowNs - slot.admittedNs);
        }
        if (!slot.awaitsRoot) {
            order(slot);
        }
    }

    private void onRegistered(Slot slot, int refusedTopic) {
        slot.awaitsRoot = false;
        slot.refusedTopic = refusedTopic;
        if (slot.length > 0) {
            order(slot);
        }
    }

    /** A batch is synced, and the root has answered for its topics. */
    private void order(Slot slot) {
        ring.stored(slot.token);
        if (slot.refusedTopic == KnownTopics.ALL_KNOWN) {
            slot.client().onStored(share.leastWindowUnits());
            slot.shard().send(slot);
        } else {
            metrics.refused++;
            slot.released = false;
            onAnswer(slot, BrokerOutcomes.TOO_MANY_TOPICS, slot.refusedTopic);
        }
    }

    private void onAnswer(Slot slot, byte code, long value) {
        if (code == Outcomes.HELD && slot.state == Slot.State.PARKED) {
            return;
        }
        if (slot.timed) {
            metrics.endStage(slot, slot.state, loop.nowNs());
        }
        if (code == Outcomes.HELD && ring.park(slot)) {
            metrics.held++;
            slot.client().answer(slot, code, value);
            return;
        }
        if (code == Outcomes.RESEND && slot.kind == Descriptors.ORDER) {
            writer.leave(slot.segment);
        }
        metrics.lost += code == Outcomes.LOST ? 1 : 0;
        slot.client().answer(slot, code == Outcomes.HELD ? Outcomes.RETRY : code, value);
        if (slot.kind == Descriptors.ORDER) {
            growth.onAnswered(slot.messages, slot.released ? value : -1);
        }
        ring.free(slot);
    }

    private void writeReportsHeader(ByteBuf frame, boolean withLoad, int residenceUs, long nowNs) {
        BrokerOutcomes.writeHeader(frame, share.windowUnits(), ring.unitBytes(), brokersDigest);
        if (withLoad) {
            BrokerOutcomes.writeLoad(
                    frame, BrokerOutcomes.micros(delay.currentNs(nowNs)), residenceUs, consolidation.weight(nowNs));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void onView() {
        digesting = cluster.view().hasFormat(4);
        shards.onView(cluster.view());
        growth.onView(cluster.view());
        // Most changes of the view are about segments, and leave the same map of members.
        if (members != cluster.view().members()) {
            members = cluster.view().members();
            List<Member> brokers = members.values().stream()
                    .filter(member -> member.takes(Role.BROKER))
                    .toList();
            brokersDigest = BrokerOutcomes.digest(brokers.stream().mapToInt(Member::id));
            consolidation.setOneMachine(Endpoint.areOnOneHost(brokers.stream().map(Member::address)));
        }
    }

    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            loop.schedule(TICK_NS, tick);
        }
    }

    private void onTick() {
        ticking = false;
        long nowNs = loop.nowNs();
        share.steer(shards.onTick(nowNs), writer.unqueuedNs(), nowNs);
        if (!share.isAtRest()) {
            keepTicking();
        }
    }
}
