package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.topic.TopicChange;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.sim.SimMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Consumers read at their own pace through trims, deletions, forced trims and recoveries in random order. None passes a record without
 * an error, and only one that has lost a record is out of range.
 */
class LostOffsetsModelTest extends OnRenumberedLog {
    private static final int STEPS = 16;

    private final List<Consumer> consumers = new ArrayList<>();
    private final List<String> steps = new ArrayList<>();

    /** A recovery's plan names these, and all readers pass them. */
    private final Set<Long> givenUp = new HashSet<>();

    private Random random;
    private boolean hasFiles;

    /** Records below this position may be gone. */
    private long goneBelow;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noneIsLostUntoldOrSkippedForNothing(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        hasFiles = seed % 3 == 0;
        start();
        create(hasFiles ? COPIED_SOON : Map.of());
        listener.expectGaps();
        for (int step = 0; step < STEPS; step++) {
            consumers.add(new Consumer());
            publish();
            consumers.stream().filter(any -> random.nextInt(3) == 0).forEach(Consumer::read);
            remove();
        }
        consumers.forEach(Consumer::read);
    }

    private void publish() {
        for (int i = random.nextInt(3); i > 0; i--) {
            String topic = random.nextBoolean() ? "t" : "other";
            int count = 1 + random.nextInt(40);
            note("publish " + count + " to " + topic);
            log.publish(topic, count);
        }
        log.world.run(ofSeconds(hasFiles && random.nextBoolean() ? 15 : 1));
    }

    private void remove() {
        long start = cluster.status().start();
        long end = cluster.status().end();
        long position = Math.min(end, start + 1 + random.nextLong(end - start + 10));
        int kind = end == start ? -1 : random.nextInt(20);
        if (kind < 0 || kind > 11) {
            return;
        } else if (kind < 5) {
            note("trim to " + position);
            cluster.await(log.weft.admin().trim(position));
            goneBelow = hasFiles ? goneBelow : Math.max(goneBelow, position);
            return;
        } else if (kind < 8) {
            note("delete below " + position);
            TopicChange floor = new TopicChange.RaiseFloors("t", 0, 0, new long[] {position});
            cluster.await(log.weft.admin().topics().change(List.of(floor), false));
        } else if (kind < 11 || hasFiles) {
            forceTrim(position, kind == 8);
        } else {
            position = end;
            loseAllSegments();
        }
        goneBelow = Math.max(goneBelow, position);
        log.world.run(ofSeconds(2));
    }

    private void note(String step) {
        steps.add(step);
        consumers.forEach(consumer -> consumer.history.add(step));
    }

    private void forceTrim(long position, boolean storesNoSample) {
        note("force a trim to " + position + (storesNoSample ? " with no sample" : ""));
        List<Integer> stopped = storesNoSample ? BROKERS : List.of();
        stopped.forEach(id -> cluster.machine(id).kill());
        cluster.await(log.weft.admin().forceTrim(position));
        stopped.forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private void loseAllSegments() {
        note("lose all segments");
        long start = cluster.status().start();
        positions().stream().filter(position -> position >= start).forEach(givenUp::add);
        cluster.machines().forEach(SimMachine::cutPower);
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        cluster.ids().forEach(cluster::start);
        recover();
        listener.expectGaps();
        consumers.forEach(consumer -> consumer.connection = listener.connect());
    }

    private final class Consumer {
        private final List<String> history = new ArrayList<>(steps);
        private final boolean keepsConnection = random.nextBoolean();
        private SimFetching.Connection connection = listener.connect();
        private long offset;

        /** It has got every record below this position, or has been told. */
        private long settled;

        Consumer() {
            seekToEarliest();
        }

        void read() {
            int bytes = 1 << (10 + random.nextInt(10));
            connection = keepsConnection ? connection : listener.connect();
            Fetched fetched = cluster.await(connection.fetch(Map.of(PARTITION, offset), bytes, 100))
                    .get(0);
            history.add("at %d, settled to %d: %s, to %d".formatted(offset, settled, fetched.error(), fetched.next()));
            if (fetched.error() == Errors.NONE) {
                fetched.records().stream()
                        .filter(seen -> seen.offset() >= offset)
                        .forEach(this::take);
                offset = fetched.next();
                if (offset >= fetched.watermark()) {
                    assertThat(firstOwed()).as("missed in %s", history).isEmpty();
                }
                return;
            } else if (fetched.error() != Errors.CORRUPT_MESSAGE) {
                assertThat(fetched.error()).as("%s", history).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
                assertThat(unsettled().findFirst().orElse(Long.MAX_VALUE))
                        .as("what it has lost in %s", history)
                        .isLessThan(goneBelow);
            }
            seekToEarliest();
        }

        private void take(Seen seen) {
            assertThat(firstOwed().orElse(Long.MAX_VALUE))
                    .as("its first unread record in %s", history)
                    .isGreaterThanOrEqualTo(seen.position());
            settled = Math.max(settled, seen.position() + 1);
        }

        private void seekToEarliest() {
            offset = offsetAt(EARLIEST_TIMESTAMP);
            Fetched first = fetch(offset);
            assertThat(first.error())
                    .as("at the earliest offset in %s", history)
                    .isEqualTo(Errors.NONE);
            long firstKept = first.records().stream()
                    .map(Seen::position)
                    .findFirst()
                    .orElse(cluster.status().end());
            assertThat(positions())
                    .as("below the earliest offset in %s", history)
                    .noneMatch(position -> position >= goneBelow && position < firstKept);
            settled = Math.max(settled, firstKept);
        }

        private Optional<Long> firstOwed() {
            return unsettled().filter(position -> !givenUp.contains(position)).findFirst();
        }

        private Stream<Long> unsettled() {
            return positions().stream().filter(position -> position >= settled);
        }
    }
}
