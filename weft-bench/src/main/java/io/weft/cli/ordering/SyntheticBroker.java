package io.weft.cli.ordering;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.context.ShardRequests;
import io.weft.core.host.Host;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.shard.Descriptors;
import io.weft.core.shard.ShardOutcomes;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.ShardInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.segment.RecordRef;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for three brokers of one shard and their publishers, on one loop. It sends descriptors without payloads: all
 * of them refer to one small record, which is really stored, in a segment that is really open.
 *
 * <p>Frames take turns on three connections, so they overtake each other. Besides, one batch in eight is sent before its
 * predecessor, one in a hundred is sent twice, and one in 10,000 leaves a gap for a while, half of which end in a loss.
 */
final class SyntheticBroker {
    private static final int CONNECTIONS = 3;
    private static final int FRAME_DESCRIPTORS = 512;
    private static final int OPENS_IN_FLIGHT = 2048;
    private static final long RETRY_NS = 5_000_000;
    private static final long TICK_NS = 250_000;
    private static final long OPEN_TIMEOUT_NS = 10_000_000_000L;
    private static final long NEW_RECORD_NS = 100_000_000;

    /** Completes when every publisher is open and there is a record to refer to. */
    final CompletableFuture<Void> ready = new CompletableFuture<>();

    /** Completes after the run, when every batch has its outcome. */
    final CompletableFuture<GrantTally> finished = new CompletableFuture<>();

    private final Cluster cluster;
    private final Loop loop;
    private final Load load;
    private final double logPublishers;
    private final SplittableRandom random;
    private final GrantTally tally = new GrantTally();
    private final Ledger ledger;
    private final OncePerTurn pump;
    private final List<Session> sessions = new ArrayList<>();
    private final LongArrayFIFOQueue nextFrame = new LongArrayFIFOQueue();
    /** Pairs of a time and a batch. */
    private final LongArrayFIFOQueue gaps = new LongArrayFIFOQueue();
    /** The same. */
    private final LongArrayFIFOQueue sentBack = new LongArrayFIFOQueue();

    private final int[] drawn = new int[128];
    private int nextDrawn = drawn.length;
    /** Keeps the compiler from dropping the reads ahead. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    private @Nullable RecordRef record;
    private long generation;
    private int turn;
    private int openAsked;
    private int opened;
    private int inFlight;
    private boolean running;
    private long startNs;
    private long measureNs;
    private long endNs;

    SyntheticBroker(Host host, Cluster cluster, Load load) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.load = load;
        this.logPublishers = Math.log(load.publishers() + 1.0);
        this.random = new SplittableRandom(loop.random().nextLong());
        this.ledger = new Ledger(load.publishers(), load.window(), tally);
        this.pump = new OncePerTurn(loop, this::pump);
        SegmentWriter writer =
                new SegmentWriter(host, cluster, SegmentInfo.Kind.BATCHES, 0, (token, segment, offset, length) -> {
                    record = new RecordRef(segment, offset, length);
                    checkReady();
                });
        loop.every(NEW_RECORD_NS, () -> {
            writer.append(new byte[64], 0);
            connectIfNeeded();
        });
        cluster.onChange(this::connectIfNeeded);
        connectIfNeeded();
        while (openAsked < Math.min(OPENS_IN_FLIGHT, load.publishers())) {
            open(openAsked++);
        }
    }

    /** Sends from now until the end, and measures the answers that arrive from {@code fromNs} until then. */
    void run(long fromNs, long untilNs) {
        loop.execute(() -> {
            running = true;
            startNs = loop.nowNs();
            measureNs = fromNs;
            endNs = untilNs;
            loop.every(TICK_NS, pump::request);
        });
    }

    private ShardInfo shard() {
        return Objects.requireNonNull(cluster.view().shard(load.shard()), "the shard is gone");
    }

    private void connectIfNeeded() {
        ShardInfo shard = shard();
        if (shard.generation() == generation && sessions.stream().allMatch(Session::isOpen) && !sessions.isEmpty()) {
            return;
        }
        generation = shard.generation();
        sessions.forEach(Session::close);
        sessions.clear();
        Endpoint owner =
                Objects.requireNonNull(GatheredShards.ownerOf(cluster.view(), shard), "the shard has no owner");
        Routes routes = new Routes().onFrame(FrameType.ANSWERS, this::onAnswers);
        for (int i = 0; i < CONNECTIONS; i++) {
            sessions.add(Session.connect(loop, owner, routes));
        }
        nextFrame.clear();
        gaps.clear();
        sentBack.clear();
        for (long batch = ledger.first(); batch < ledger.end(); batch++) {
            if (ledger.restart(batch)) {
                nextFrame.enqueue(batch);
            }
        }
        inFlight = nextFrame.size();
    }

    private void open(int publisher) {
        ShardInfo shard = shard();
        int bucket = random.nextInt(shard.firstBucket(), shard.endBucket());
        ShardRequests.Open request = new ShardRequests.Open(
                0, new OpenPublisher("", Buckets.publisher(bucket, random.nextLong()), 0, false));
        sessions.get(0).call(request, OPEN_TIMEOUT_NS, result -> onOpened(publisher, result), failure -> {
            if (failure.isPassing()) {
                loop.schedule(10 * RETRY_NS, () -> open(publisher));
            } else {
                ready.completeExceptionally(new IllegalStateException(failure.message()));
            }
        });
    }

    private void onOpened(int publisher, OpenPublisher.Result result) {
        ledger.setId(publisher, ((OpenPublisher.Opened) result).publisher());
        opened++;
        if (openAsked < load.publishers()) {
            open(openAsked++);
        }
        checkReady();
    }

    private void checkReady() {
        if (opened == load.publishers() && record != null) {
            ready.complete(null);
        }
    }

    private void pump() {
        ledger.retire();
        long nowNs = loop.nowNs();
        takeDue(gaps, nowNs);
        takeDue(sentBack, nowNs);
        for (int frames = 0; !nextFrame.isEmpty() || mayAdd(nowNs); frames++) {
            if (frames == CONNECTIONS) {
                loop.execute(pump::request);
                return;
            }
            sendFrame(nowNs);
        }
        if (running && nowNs - endNs > 0 && ledger.first() == ledger.end()) {
            running = false;
            finished.complete(tally);
        }
    }

    private boolean mayAdd(long nowNs) {
        return running
                && nowNs - endNs < 0
                && inFlight < load.window()
                && ledger.hasRoomFor(2)
                && dueNs(nowNs) - nowNs <= 0;
    }

    private long dueNs(long nowNs) {
        return load.ratePerS() == 0 ? nowNs : startNs + (long) (ledger.end() * 1e9 / load.ratePerS());
    }

    private void sendFrame(long nowNs) {
        RecordRef ref = Objects.requireNonNull(record);
        Session session = sessions.get(turn++ % CONNECTIONS);
        ByteBuf frame = session.connection().frame(FrameType.DESCRIPTORS, (FRAME_DESCRIPTORS + 2) * Descriptors.BYTES);
        int count = 0;
        for (; count < FRAME_DESCRIPTORS && !nextFrame.isEmpty(); count++) {
            ledger.writeDescriptor(frame, nextFrame.dequeueLong(), ref);
        }
        for (; count < FRAME_DESCRIPTORS && mayAdd(nowNs); count++) {
            int publisher = pickPublisher();
            if (ledger.hasWindowFor(publisher, 2)) {
                ledger.writeDescriptor(frame, addBatches(publisher, nowNs), ref);
            }
        }
        session.connection().send(frame);
    }

    /** Publishers are drawn and read a run ahead of their use, so that their cache misses overlap. */
    private int pickPublisher() {
        if (nextDrawn == drawn.length) {
            nextDrawn = 0;
            for (int i = 0; i < drawn.length; i++) {
                drawn[i] = drawPublisher();
            }
            for (int publisher : drawn) {
                sink += ledger.touch(publisher);
            }
        }
        return drawn[nextDrawn++];
    }

    private int drawPublisher() {
        return load.skewed()
                ? Math.min(load.publishers(), (int) Math.exp(random.nextDouble() * logPublishers)) - 1
                : random.nextInt(load.publishers());
    }

    /** Makes one batch or two, and returns the one to send now. */
    private long addBatches(int publisher, long nowNs) {
        long dueNs = dueNs(nowNs);
        int draw = random.nextInt(20_000);
        boolean twice = draw >= 19_780;
        if (draw < 2) {
            delay(gaps, add(publisher, dueNs, 1, draw == 0), nowNs + load.gapNs());
        } else if (draw < 2860) {
            nextFrame.enqueue(add(publisher, dueNs, 1, false));
        }
        long batch = add(publisher, dueNs, twice ? 2 : 1, false);
        if (twice) {
            tally.repeats++;
            nextFrame.enqueue(batch);
        }
        return batch;
    }

    private long add(int publisher, long dueNs, int copies, boolean giveUp) {
        inFlight += copies;
        return ledger.add(publisher, dueNs, copies, giveUp);
    }

    private static void delay(LongArrayFIFOQueue queue, long batch, long untilNs) {
        queue.enqueue(untilNs);
        queue.enqueue(batch);
    }

    private void takeDue(LongArrayFIFOQueue queue, long nowNs) {
        while (!queue.isEmpty() && queue.firstLong() - nowNs <= 0) {
            queue.dequeueLong();
            nextFrame.enqueue(queue.dequeueLong());
        }
    }

    private void onAnswers(Session from, ByteBuf frame) {
        long nowNs = loop.nowNs();
        boolean measuring = nowNs - measureNs >= 0 && nowNs - endNs < 0;
        for (int at = frame.readerIndex(); at < frame.writerIndex(); at += ShardOutcomes.BYTES) {
            long batch = ShardOutcomes.token(frame, at);
            byte code = ShardOutcomes.code(frame, at);
            if (code == Outcomes.HELD) {
                tally.held++;
            } else if (code == ShardOutcomes.GRANTED) {
                continue;
            } else if (code == ShardOutcomes.NOT_NOW || code == Outcomes.RETRY || code == Outcomes.RESEND) {
                tally.sentBack++;
                delay(sentBack, batch, nowNs + RETRY_NS);
            } else {
                boolean first = ledger.isOpen(batch);
                long dueNs = ledger.onFinal(batch, code, ShardOutcomes.value(frame, at));
                inFlight--;
                if (first && measuring) {
                    tally.grantUs.recordValue(
                            Math.min((nowNs - dueNs) / 1000, tally.grantUs.getHighestTrackableValue()));
                }
            }
        }
        pump.request();
    }
}
