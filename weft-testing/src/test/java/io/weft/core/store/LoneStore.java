package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.Settings;
import io.weft.core.store.SegmentStore.Use;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** One disk's store with nothing around it, and a record of what it has confirmed. A segment's bytes follow from its id. */
final class LoneStore {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final byte[] NOISE = new byte[24 << 20];

    static {
        new Random(1).nextBytes(NOISE);
    }

    final SimWorld world;
    final SimMachine machine;
    final SimDisk disk;
    final Map<Long, Integer> confirmed = new TreeMap<>();
    final Map<Long, IOException> failures = new TreeMap<>();
    DiskStore store;

    private final Settings settings;
    private final Map<Long, Writer> writers = new TreeMap<>();
    private Loop loop;
    private SegmentStore.Lane lane;

    interface Step {
        void run() throws IOException;
    }

    /** Extents are four times {@code segmentBytes}. */
    LoneStore(long seed, String segmentBytes) {
        world = new SimWorld(seed);
        machine = world.machine("n1:1");
        disk = machine.disk();
        settings = new Settings(Map.of("segment.bytes", segmentBytes, "lanes", "1", "disk.reserved.bytes", "4MiB"));
    }

    /** This and the like return whether the power lasted. */
    boolean start() {
        SimHost host = machine.start(settings);
        loop = host.newLoop("main");
        writers.clear();
        return run(() -> {
            store = new DiskStore(host, "data", folder());
            store.replayOldJournals();
            store.start(loop, new DiskLoops(host, loop, "keeper", 1), segment -> {});
            lane = store.lane(loop, Use.BATCHES);
        });
    }

    void restart() {
        machine.cutPower();
        disk.cutPowerAfter(-1);
        assertThat(start()).isTrue();
    }

    boolean run(Step step) {
        boolean[] done = {false};
        loop.execute(() -> {
            try {
                step.run();
                done[0] = true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        world.runUntil("the step has ended", PATIENCE, () -> done[0] || !machine.isRunning());
        return done[0];
    }

    /** Appends to each of the segments in one turn, and does not wait. */
    void send(int bytes, long... segments) {
        run(() -> {
            for (long segment : segments) {
                if (!writers.containsKey(segment)) {
                    writers.put(segment, new Writer(segment));
                }
                writers.get(segment).send(bytes);
            }
        });
    }

    void append(int times, int bytes, long... segments) {
        for (int i = 0; i < times; i++) {
            send(bytes, segments);
            await();
        }
    }

    void await() {
        world.runUntil(
                "all is answered",
                PATIENCE,
                () -> !machine.isRunning() || writers.values().stream().allMatch(Writer::isAnswered));
    }

    void seal(long... segments) {
        run(() -> {
            for (long segment : segments) {
                Optional.ofNullable(writers.remove(segment)).ifPresent(writer -> writer.appender.close());
                if (confirmed.containsKey(segment)) {
                    store.seal(segment, confirmed.get(segment), false);
                }
            }
        });
    }

    void delete(long... segments) {
        for (long segment : segments) {
            confirmed.remove(segment);
            run(() -> store.delete(segment));
        }
    }

    void idle(long millis) {
        world.run(Duration.ofMillis(millis));
    }

    void assertConfirmedBytesAreThere() {
        assertThat(run(() -> {
                    for (Map.Entry<Long, Integer> each : confirmed.entrySet()) {
                        assertSame(store.read(each.getKey()), each.getKey(), 0, each.getValue());
                        assertSame(store.readMedium(each.getKey()), each.getKey(), 0, each.getValue());
                        int from = world.random().nextInt(each.getValue());
                        assertSame(
                                store.read(each.getKey()),
                                each.getKey(),
                                from,
                                world.random().nextInt(each.getValue() - from));
                    }
                }))
                .isTrue();
    }

    boolean isWhole(long segment) {
        boolean[] whole = {false};
        run(() -> whole[0] = store.isWhole(segment, confirmed.get(segment)));
        return whole[0];
    }

    double evacuatedBytes() {
        return machine.host().metrics().counter("weft.store.evacuated.bytes").count();
    }

    List<String> files(String suffix) {
        return disk.paths().stream()
                .filter(path -> path.endsWith(suffix))
                .map(path -> path.substring(path.lastIndexOf('/') + 1))
                .toList();
    }

    Disk folder() {
        return disk.folder("data/segments");
    }

    static ByteBuf bytesOf(long segment, int offset, int length) {
        return Unpooled.wrappedBuffer(NOISE, (int) segment + offset, length);
    }

    private static void assertSame(Disk.Reader reader, long segment, int offset, int length) throws IOException {
        try (reader) {
            ByteBuf stored = Unpooled.buffer(length);
            assertThat(reader.read(offset, stored, length))
                    .as("bytes of segment %d", segment)
                    .isEqualTo(length);
            assertThat(stored).as("segment %d", segment).isEqualTo(bytesOf(segment, offset, length));
        }
    }

    private final class Writer implements SegmentStore.Listener {
        private final long segment;
        private final SegmentStore.Appender appender;
        private int sent;

        Writer(long segment) throws IOException {
            this.segment = segment;
            this.appender = lane.begin(segment, Use.BATCHES, this);
        }

        void send(int bytes) {
            if (!failures.containsKey(segment)) {
                appender.append(bytesOf(segment, sent, bytes));
                sent += bytes;
            }
        }

        boolean isAnswered() {
            return failures.containsKey(segment) || confirmed.getOrDefault(segment, 0) == sent;
        }

        @Override
        public void onDurable(int end, long writeNs) {
            assertThat(end).isGreaterThan(confirmed.getOrDefault(segment, 0));
            confirmed.put(segment, end);
        }

        @Override
        public void onFailure(IOException cause) {
            failures.put(segment, cause);
        }
    }
}
