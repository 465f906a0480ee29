package io.weft.core.broker;

import static io.weft.protocol.wire.MalformedException.require;

import io.netty.buffer.ByteBuf;
import io.weft.core.broker.TopicRegistration.AskDrained;
import io.weft.core.broker.TopicRegistration.Drained;
import io.weft.core.context.Cluster;
import io.weft.core.host.BackgroundBudget;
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
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.KeyedBatches;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * One lane of a broker. A batch's path reads from the top down: it is checked and admitted, stored on f+1 nodes, described
 * to its shard, and answered.
 *
 * <p>It owns an {@link Admission}, a {@link Ring} and a segment writer, and keeps these true:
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
    static final long TICK_NS = 5_000_000L;
    /** At most one batch in this long is timed. */
    private static final long SAMPLE_NS = 500_000L;

    private final Cluster cluster;
    private final Loop loop;
    private final Ring ring;
    private final Admission admission;
    private final LaneDelay delay = new LaneDelay();
    private final LaneWeight laneWeight;
    private final BackgroundBudget background;
    private final SegmentWriter writer;
    private final ShardLinks shards;
    private final BodyCheck bodies;
    private final KeyCheck keys;
    private final LaneMetrics metrics;
    private final BatchReader batch = new BatchReader();
    private final DigestWriter digests = new DigestWriter();
    private final Records checksums = new Records();
    private final Function<Session, LaneClient> newClient;
    private final IntConsumer countClient;
    private final Runnable tick = this::onTick;
    private boolean ticking;
    private double linkSkew = 1;
    private long nextSampleNs = Long.MIN_VALUE;
    private Map<Integer, Member> members = Map.of();
    private int brokersDigest;

    BrokerLane(Host host, Cluster cluster, int number, Pusher pusher, BodyCheck bodies, LaneChoice choice) {
        Settings settings = host.settings();
        this.cluster = cluster;
        this.bodies = bodies;
        this.countClient = sign -> choice.count(number, sign);
        this.loop = cluster.loop();
        this.background = host.background();
        this.ring = new Ring(
                settings.get(BrokerSettings.RING_SLOTS),
                settings.get(BrokerSettings.RING_BYTES),
                settings.get(BrokerSettings.PARKED_SLOTS));
        this.laneWeight = new LaneWeight(loop.nowNs(), pusher.load()::room);
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.BATCHES, number, new SegmentWriter.Listener() {
            @Override
            public void onStored(long token, long segment, int offset, int length) {
                BrokerLane.this.onStored(token, segment, offset, length);
            }

            @Override
            public void onSent(long segment, int offset, ByteBuf records, long storeNs) {
                ByteBuf sent = records.retainedSlice();
                loop.afterFrames(() -> {
                    pusher.push(segment, offset, sent, storeNs);
                    sent.release();
                });
            }

            @Override
            public boolean awaitsOrder(long segment) {
                return ring.refersTo(segment);
            }

            @Override
            public double roomShare() {
                return choice.roomShare();
            }
        });
        this.shards = new ShardLinks(cluster, ring, this::onAnswer);
        this.metrics = new LaneMetrics(host.metrics(), number, ring);
        this.admission = new Admission(cluster, host, ring, writer, metrics, this::onRest, this::onRegistered);
        this.keys = new KeyCheck(admission);
        this.newClient = session -> {
            countClient.accept(1);
            return new LaneClient(loop, session, this::writeReportsHeader, admission.pool);
        };
        cluster.onChange(this::onView);
        onView();
    }

    boolean mayBegin(Session session, int frameBytes) {
        keepTicking();
        return admission.mayBegin(session.attachment(newClient), frameBytes, loop.nowNs());
    }

    /** From any thread: see {@link AskDrained}. It is empty if the lane is not drained. */
    CompletableFuture<Optional<Drained>> drained(AskDrained ask) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<Slot> earlier = ring.batchesFromBefore(ask.viewVersion());
                    if (admission.topics.knownDeletion() < ask.viewVersion()
                            || !earlier.stream().allMatch(slot -> slot.held)) {
                        return Optional.empty();
                    }
                    LongSet deleted = new LongOpenHashSet(ask.topics());
                    return Optional.of(Drained.of(
                            earlier.stream().flatMapToLong(Slot::topics).filter(deleted::contains)));
                },
                loop);
    }

    void onArriving(Session session) {
        session.attachment(newClient).onArriving(loop.nowNs());
    }

    void onClose(Session session) {
        admission.onClosed(session.attachment(newClient));
        countClient.accept(-1);
    }

    void onBatches(Session session, ByteBuf frame) {
        LaneClient client = session.attachment(newClient);
        ByteBuf submissions = Submissions.withoutPadding(frame);
        // A padded ping asks whether a batch would get through sooner here.
        boolean ping = !frame.isReadable() || (!submissions.isReadable() && !admission.pool.isSaturated(loop.nowNs()));
        client.onHeard(ping, loop.nowNs());
        onSubmissions(client, submissions);
    }

    /** The transport is not there to end the connection, if this is malformed. */
    private void onRest(LaneClient client, ByteBuf rest) {
        try {
            onSubmissions(client, rest);
        } catch (MalformedException e) {
            client.close();
        }
    }

    private void onSubmissions(LaneClient client, ByteBuf frame) {
        long nowNs = loop.nowNs();
        keepTicking();
        ByteBuffer view = checksums.briefView(frame);
        int length;
        for (int at = frame.readerIndex(); at < frame.writerIndex(); at += length) {
            length = Submissions.length(frame, at);
            byte kind = Submissions.kind(frame, at);
            if (kind == Submissions.WANT) {
                client.onHeard(admission.onWant(client, frame, at), nowNs);
            } else if (kind != Submissions.BATCH) {
                onQuestion(client, frame, at);
            } else if (admission.stops(client, frame, at, nowNs)) {
                break;
            } else {
                onBatch(client, frame, view, at, length - Submissions.BATCH_PREFIX_BYTES, nowNs);
            }
        }
        admission.pool.onFrameEnd(client.credit);
        topUp(client);
    }

    private void topUp(LaneClient client) {
        if (admission.pool.runsLow(client.credit)) {
            client.tellCredit();
        }
    }

    private void onBatch(LaneClient client, ByteBuf frame, ByteBuffer view, int at, int batchBytes, long nowNs) {
        int index = at + Submissions.BATCH_PREFIX_BYTES;
        require(!batch.wrap(frame, index, batchBytes).isSelection(), "a selection cannot be published");
        long confirmed = Submissions.confirmed(frame, at);
        if (!admission.admits(client, batch, batchBytes)) {
            return;
        }
        int crc = Submissions.batchCrc(frame, at);
        require(checksums.crc(view, index, batchBytes) == crc, "a batch was damaged on its way to the broker");
        if (BodyCheck.isLarge(batch)) {
            checkLarge(client, frame.copy(index, batchBytes), crc, confirmed);
        } else if (BodyCheck.passes(batch, digests)) {
            store(client, frame, index, batchBytes, crc, confirmed, digests, nowNs);
        } else {
            admission.refuse(client, batch, BrokerOutcomes.MALFORMED, 0);
        }
    }

    /** A slot that describes no batch keeps its room in the ring meanwhile, which also bounds how many wait. */
    private void checkLarge(LaneClient client, ByteBuf bytes, int crc, long confirmed) {
        int batchBytes = bytes.readableBytes();
        long publisher = batch.publisher();
        Slot room = ring.take(client, shards.of(publisher), client.principal().id(), publisher, batchBytes);
        room.describe(Descriptors.ASK, batch.firstSequence(), batch.messages(), confirmed);
        bodies.checkLarge(bytes, loop, digest -> {
            ring.free(ring.stored(room.token));
            batch.wrap(bytes, 0, batchBytes);
            if (digest == null) {
                admission.refuse(client, batch, BrokerOutcomes.MALFORMED, 0);
            } else {
                store(client, bytes, 0, batchBytes, crc, confirmed, digest, loop.nowNs());
            }
            bytes.release();
            admission.onRoom();
        });
    }

    /** For the batch that the lane's reader is at, which has passed its checks. */
    private void store(
            LaneClient client,
            ByteBuf frame,
            int index,
            int batchBytes,
            int crc,
            long confirmed,
            DigestWriter digest,
            long nowNs) {
        long publisher = batch.publisher();
        long sequence = batch.firstSequence();
        long principal = client.principal().id();
        ShardLink shard = shards.of(publisher);
        SentKey key = null;
        if (KeyedBatches.isKeyed(publisher)) {
            key = keys.check(client, batch);
            if (key == null) {
                return;
            }
        }
        Slot slot = ring.take(client, shard, principal, publisher, batchBytes);
        slot.describe(Descriptors.ORDER, sequence, batch.messages(), confirmed);
        slot.key = key;
        slot.tag = Tags.of(batch);
        slot.noteTopics(batch);
        slot.admittedNs = nowNs;
        slot.awaitsRoot = admission.topics.holds(batch, slot);
        laneWeight.onBatch(batchBytes);
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_NS;
            slot.timed = true;
            slot.stageNs = nowNs;
            delay.onAdmitted(nowNs);
        }
        metrics.batches++;
        metrics.messages += slot.messages;
        metrics.bytes += batchBytes;
        if (ring.isCrowdedBy(shard)) {
            client.report(BrokerOutcomes.SHARD_BEHIND, publisher, sequence, 0);
        }
        slot.digest.copyFrom(digest.header());
        writer.prepend(digest.rows(), batchBytes);
        writer.append(frame, index, batchBytes, crc, slot.token);
    }

    private void onQuestion(LaneClient client, ByteBuf frame, int at) {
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
            admission.pool.onStored(nowNs - slot.admittedNs, slot.units);
            laneWeight.onStored(nowNs - slot.admittedNs);
        }
        if (!slot.awaitsRoot) {
            order(slot);
        }
    }

    private void onRegistered(Slot slot, byte refusal, int refusedTopic) {
        slot.refusal = refusal;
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
            admission.onRoom();
            topUp(slot.client());
            slot.shard().send(slot);
        } else {
            metrics.refused++;
            onAnswer(slot, slot.refusal, slot.refusedTopic);
        }
    }

    private void onAnswer(Slot slot, byte code, long value) {
        boolean wasHeld = slot.held;
        slot.held = code == Outcomes.HELD;
        if (slot.held && slot.state == Slot.State.PARKED) {
            return;
        }
        if (code == Outcomes.RETRY && wasHeld && isStillWanted(slot)) {
            slot.shard().send(slot);
            return;
        }
        admission.onRoom();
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
        ring.free(slot);
    }

    /** The batch before it may wait for credit for longer than a shard holds this one. Its bytes are still here. */
    private boolean isStillWanted(Slot slot) {
        return !slot.client().isClosed() && loop.nowNs() - slot.admittedNs < Times.CLIENT_TIMEOUT_NS;
    }

    /**
     * A queue on the way out delays publishers and other writers as much as one on the way in. But it is the publishers who should leave the
     * first, and the writers the second. So publishers are told of the queue times the skew.
     */
    private void writeReportsHeader(ByteBuf frame, int residenceUs, long nowNs) {
        long delayNs = delay.currentNs(nowNs);
        long queueNs = Math.max(0, delayNs - writer.latency().unqueuedNs());
        int delayUs = BrokerOutcomes.micros(delayNs + (long) (queueNs * (linkSkew - 1)));
        BrokerOutcomes.writeHeader(
                frame, ring.unitBytes(), brokersDigest, delayUs, residenceUs, laneWeight.weight(nowNs));
    }

    @SuppressWarnings("ReferenceEquality")
    private void onView() {
        shards.onView(cluster.view());
        // Most changes of the view are about segments, and leave the same map of members.
        if (members != cluster.view().members()) {
            members = cluster.view().members();
            brokersDigest = BrokerOutcomes.digest(members.values().stream()
                    .filter(member -> member.takes(Role.BROKER))
                    .mapToInt(Member::id));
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
        shards.onTick(nowNs);
        linkSkew = writer.latency().linkSkew(background.publishedShare());
        admission.onTick(delay.currentNs(nowNs), linkSkew, nowNs);
        if (ring.usedUnits() > 0 || shards.areAwaited() || !admission.pool.isAtRest()) {
            keepTicking();
        }
    }
}
