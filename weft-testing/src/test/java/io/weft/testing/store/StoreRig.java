package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.weft.core.Store;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.host.Settings;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.replica.Pusher;
import io.weft.core.root.Leadership;
import io.weft.core.root.Refusal;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Production stores, writers and fetchers in a simulated world, around a {@link LoneCatalog}. Nobody is declared dead
 * unless the test says so, so a writer must get by on its own.
 */
final class StoreRig {
    private static final long ROOT_DELAY_NS = 1_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final SimWorld world;
    final LoneCatalog root;
    /** What has been stored and ordered, by position. */
    final List<Ordered> log = new ArrayList<>();

    /** While false, requests to the root fail. */
    boolean rootAnswers = true;

    /** While false, no segment of batches gets from closing to closed. */
    boolean shardsConfirm = true;

    /** What every record has beyond its few hundred bytes. Set it before the first load. */
    int extraRecordBytes;

    private final Settings settings;
    private final Loop rootLoop;
    private final int brokers;
    private final Map<Integer, Agent> agents = new HashMap<>();
    private long nextToken;

    record Ordered(long token, RecordRef ref) {}

    StoreRig(long seed, int faults, int brokers, String... keysAndValues) {
        Map<String, String> values = new HashMap<>(
                Map.of("faults", "" + faults, "lanes", "1", "segment.bytes", "32KiB", "repair.delay", "500ms"));
        for (int i = 0; i < keysAndValues.length; i += 2) {
            values.put(keysAndValues[i], keysAndValues[i + 1]);
        }
        this.world = new SimWorld(seed);
        this.settings = new Settings(values);
        this.root = new LoneCatalog(faults, settings);
        this.brokers = brokers;
        this.rootLoop = world.machine("root:1").newLoop();
        rootLoop.execute(() -> root.catalog().lead(new Lead()));
        rootLoop.every(20 * ROOT_DELAY_NS, () -> {
            if (shardsConfirm) {
                root.confirm(root.view().version());
            }
            root.trimWhatIsDue();
        });
        ids().forEach(this::start);
        run(100);
    }

    List<Integer> ids() {
        return IntStream.rangeClosed(1, brokers).boxed().toList();
    }

    SimMachine machine(int node) {
        return world.machine("n" + node + ":1");
    }

    void start(int node) {
        root.join(node);
        SimHost host = machine(node).start(settings);
        Member self = root.view().members().get(node);
        Loop main = host.newLoop("main");
        Agent agent = new Agent() {
            @Override
            public void onJoined(Runnable task) {
                main.execute(task);
            }

            @Override
            public Cluster cluster(Loop loop) {
                return new Handle(loop, self);
            }
        };
        agents.put(node, agent);
        main.execute(() -> Store.start(host, agent, new Pusher(host), (loop, epoch, first, end, listener) -> () -> {}));
    }

    void destroy(int node) {
        machine(node).cutPower();
        machine(node).disk().wipe();
        root.declareDead(node);
    }

    void run(long millis) {
        world.run(Duration.ofMillis(millis));
    }

    /** Runs until no segment is open with records in it, and all have f+1 copies. */
    void awaitWhole() {
        run(12_000);
        world.runUntil("all is repaired", PATIENCE, () -> root.catalog().underReplicatedSegments() == 0);
    }

    double counter(String name) {
        return ids().stream()
                .filter(node -> machine(node).isRunning())
                .flatMap(node -> machine(node).host().metrics().find(name).counters().stream())
                .mapToDouble(counter -> counter.count())
                .sum();
    }

    /** Fetches every record from the trim point on, and compares it with what was written. */
    void verify() {
        Loop loop = world.machine("reader:1").newLoop();
        List<Ordered> kept = List.copyOf(log.subList((int) root.view().start(), log.size()));
        int[] left = {kept.size()};
        loop.execute(() -> {
            Fetcher fetcher = fetcher(loop);
            for (Ordered record : kept) {
                fetcher.fetch(
                        record.ref,
                        bytes -> left[0] -=
                                assertSame(ByteBufUtil.getBytes(bytes.slice().skipBytes(Records.HEADER_BYTES)), record),
                        failure -> assertThat(failure)
                                .as("the fetch of %s", record)
                                .isNull());
            }
        });
        world.runUntil("every record has been read", PATIENCE, () -> left[0] == 0);
    }

    Fetcher fetcher(Loop loop) {
        return new Fetcher(loop, new Handle(loop, null)::askRoot);
    }

    private int assertSame(byte[] bytes, Ordered record) {
        assertThat(bytes).isEqualTo(payload(record.token));
        return 1;
    }

    private byte[] payload(long token) {
        Random random = new Random(token);
        byte[] bytes = new byte[extraRecordBytes + 1 + random.nextInt(600)];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Appends a record every two milliseconds from a node, and orders each once it is stored. */
    final class Load {
        private final Map<Long, Long> sentNs = new HashMap<>();
        private final Loop loop;
        SegmentWriter writer;
        boolean sending = true;
        final List<Long> waitsNs = new ArrayList<>();
        long longestWaitMs;
        long lastWaitMs;

        Load(int node) {
            this(node, Kind.BATCHES);
        }

        Load(int node, Kind kind) {
            SimHost host = machine(node).host();
            loop = host.newLoop("load");
            loop.execute(() -> {
                writer = new SegmentWriter(host, agents.get(node).cluster(loop), kind, 0, this::onStored);
                loop.every(2_000_000, () -> {
                    if (sending && writer.backlogBytes() < 1 << 20 && !writer.isFull()) {
                        sentNs.put(nextToken, loop.nowNs());
                        writer.append(payload(nextToken), nextToken++);
                    }
                });
            });
        }

        void finish() {
            sending = false;
            world.runUntil("the writer has stored everything", PATIENCE, sentNs::isEmpty);
        }

        private void onStored(long token, long segment, int offset, int length) {
            RecordRef ref = new RecordRef(segment, offset, length);
            if (root.order(ref)) {
                log.add(new Ordered(token, ref));
                long waitNs = loop.nowNs() - sentNs.remove(token);
                waitsNs.add(waitNs);
                lastWaitMs = waitNs / 1_000_000;
                longestWaitMs = Math.max(longestWaitMs, lastWaitMs);
            } else {
                writer.leave(segment);
                writer.append(payload(token), token);
            }
        }
    }

    private <R> void ask(Loop loop, Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        // Requests overtake each other, and now and then one takes effect long after its sender has given up.
        boolean late = world.random().nextInt(40) == 0;
        if (late || !rootAnswers) {
            loop.schedule(ROOT_DELAY_NS, () -> onFailure.accept(new Failure(Failure.Code.UNREACHABLE, "no answer")));
        }
        if (rootAnswers) {
            rootLoop.schedule(world.random().nextLong(late ? 500 * ROOT_DELAY_NS : ROOT_DELAY_NS), () -> {
                Runnable outcome = outcome(request, onReply, onFailure);
                if (!late) {
                    loop.execute(outcome);
                }
            });
        }
    }

    private <R> Runnable outcome(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (request instanceof DeclareDead) {
            return () -> onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, "only the test declares nodes dead"));
        }
        try {
            R reply = root.ask(request);
            return () -> onReply.accept(reply);
        } catch (Refusal refusal) {
            return () -> onFailure.accept(refusal.failure());
        }
    }

    private final class Handle implements Cluster {
        private final Loop loop;
        private final Member self;

        Handle(Loop loop, Member self) {
            this.loop = loop;
            this.self = self;
        }

        @Override
        public Loop loop() {
            return loop;
        }

        @Override
        public Member self() {
            return self;
        }

        @Override
        public ClusterView view() {
            return root.view();
        }

        @Override
        public void onChange(Runnable listener) {
            loop.every(50 * ROOT_DELAY_NS, listener);
        }

        @Override
        public Endpoint rootLeader() {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<String> rootFollowers() {
            return List.of();
        }

        @Override
        public void onGranted(long leaderTerm, long end) {}

        @Override
        public void onStalled(String address) {}

        @Override
        public void doubtRootLeader() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <R> void askRoot(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
            ask(loop, request, onReply, onFailure);
        }
    }

    private final class Lead implements Leadership {
        @Override
        public Loop loop() {
            return rootLoop;
        }

        @Override
        public boolean isActive() {
            return true;
        }

        @Override
        public <R> void submit(Request<R> command, Consumer<R> onApplied, Consumer<Failure> onFailure) {
            rootLoop.execute(() -> outcome(command, onApplied, onFailure).run());
        }

        @Override
        public void barrier(Consumer<Boolean> onDone) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void onViewChange(Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void onEnd(Runnable task) {
            // This leader term never ends.
        }
    }
}
