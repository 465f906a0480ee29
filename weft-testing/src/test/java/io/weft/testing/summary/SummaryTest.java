package io.weft.testing.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares summaries with what publishers were told. */
class SummaryTest {
    private static final List<Partitioned> TOPICS =
            List.of(new Partitioned("busy", 3), new Partitioned("quiet", 5), new Partitioned("plain", 1));

    private final NavigableMap<Long, Sent> log = new TreeMap<>();
    private final List<Publisher> publishers = new ArrayList<>();
    private SimCluster cluster;
    private SplittableRandom random;
    private Weft weft;
    private int unanswered;

    private record Sent(String topic, int routing, long timeMs) {}

    @Test
    void whatHasBeenAcknowledgedIsSummarizedWithoutReadingTheLog() {
        start(1);
        setPartitions();
        for (int round = 0; round < 10; round++) {
            publish(100);
            assertThat(check()).isTrue();
        }
        assertThat(cluster.metric("weft.summary.scanned")).isZero();
    }

    @Test
    void aQuietPartitionKeepsItsBoundsExactlyThroughATrim() {
        start(2);
        setPartitions();
        publish(1500);
        long start = cluster.await(weft.admin().trim(log.lastKey() / 2));
        publish(100);
        Summary quiet = summarize().get(1);
        for (int partition = 0; partition < 5; partition++) {
            NavigableSet<Long> own = positions(TOPICS.get(1), partition);
            assertThat(quiet.contents(partition).earliest()).isEqualTo(own.lower(start) + 1);
            assertThat(quiet.contents(partition).countFrom(0))
                    .isEqualTo(own.tailSet(start).size());
        }
    }

    @Test
    void messagesFromBeforeATopicHadPartitionsAreSortedIntoThem() {
        start(3);
        publish(1000);
        check();
        setPartitions();
        awaitExact();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void summariesAreNeverWrongThroughCrashesAndBecomeExactAgain(long seed) {
        start(seed);
        for (int round = 0; round < 6; round++) {
            int victim = round % 2 == 0 ? cluster.status().rootLeader() : 1 + random.nextInt(3);
            cluster.world().after(Duration.ofMillis(random.nextInt(400)), cluster.machine(victim)::kill);
            publish(400);
            if (round == seed % 3) {
                setPartitions();
            }
            check();
            cluster.start(victim);
            cluster.awaitHealthy();
            if (round == 4) {
                cluster.await(weft.admin().trim(random.nextLong(log.lastKey())));
            }
        }
        awaitExact();
        assertThat(cluster.metric("weft.summary.scanned")).isLessThan(2.0 * log.size());
    }

    /** Until there are partitions retention notes no losses, so it takes what the summaries have only roughly. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noLossToRetentionIsHiddenThoughItTakesHolesAndUnsortedMessages(long seed) {
        start(seed);
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        for (int round = 0; round < 4; round++) {
            int victim = cluster.status().rootLeader();
            cluster.world().after(Duration.ofMillis(random.nextInt(400)), cluster.machine(victim)::kill);
            for (int i = 0; i < 8; i++) {
                publish(150);
                check();
            }
            cluster.start(victim);
            cluster.awaitHealthy();
            if (round == seed) {
                setPartitions();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"retention.time, 1s", "retention.bytes, 256KiB"})
    void retentionLeavesNoDoubtAboutWhatEachPartitionLost(String key, String value) {
        start(6);
        setPartitions();
        cluster.await(weft.admin().changeSettings(Map.of(key, value)));
        int victim = cluster.status().rootLeader();
        cluster.world().after(Duration.ofMillis(2500), cluster.machine(victim)::kill);
        for (int round = 0; round < 40; round++) {
            publish(150);
            assertLossesAreKnown();
        }
        assertThat(summarize().get(0).contents(0).start()).isGreaterThan(log.size() / 2);
    }

    @Test
    void anAdminsTrimLeavesNoDoubtAboutWhatEachPartitionLost() {
        start(4);
        setPartitions();
        cluster.world()
                .after(Duration.ofMillis(1400), cluster.machine(cluster.status().rootLeader())::kill);
        publish(1500);
        for (long position : List.of(log.lastKey() / 3, log.lastKey() / 3 + 2, log.lastKey() - 9)) {
            cluster.await(weft.admin().trim(position));
            assertThat(summarize().get(0).contents(0).start()).isEqualTo(position);
            assertLossesAreKnown();
        }
    }

    /** As after an upgrade. It waits for the messages that it takes, and the others are sorted later. */
    @Test
    void anAdminsTrimWaitsUntilWhatItTakesIsKnown() {
        start(7);
        publish(1500);
        setPartitions();
        cluster.await(weft.admin().trim(log.lastKey() / 2));
        check();
        assertLossesAreKnown();
        awaitExact();
        assertLossesAreKnown();
    }

    @Test
    void aHoleIsReadInGrowingStepsThoughEachTakesLongToBegin() {
        start(8);
        publish(6000);
        cluster.world().network().setDelay(Duration.ofMillis(10));
        setPartitions();
        long beganNs = cluster.world().nowNs();
        cluster.await(weft.admin().trim(log.lastKey() / 2));
        assertThat(Duration.ofNanos(cluster.world().nowNs() - beganNs)).isLessThan(Duration.ofSeconds(10));
        assertLossesAreKnown();
    }

    private void assertLossesAreKnown() {
        List<Summary> summaries = summarize();
        for (int topic = 0; topic < TOPICS.size(); topic++) {
            for (int partition = 0; partition < TOPICS.get(topic).partitions(); partition++) {
                Contents contents = summaries.get(topic).contents(partition);
                assertThat(List.of(contents.earliest(), contents.endOfLoss()))
                        .containsOnly(Objects.requireNonNullElse(
                                        positions(TOPICS.get(topic), partition).lower(contents.start()), -1L)
                                + 1);
            }
        }
    }

    @Test
    void withLittleMemoryPartitionsAreRefusedAndNotesLeftOutButNoAnswerIsWrong() {
        start(
                5,
                Map.of(
                        MemoryUse.SUMMARIES,
                        1L << 20,
                        MemoryUse.BATCH_NOTES,
                        8L << 10,
                        MemoryUse.SUMMARY_QUESTIONS,
                        1L << 10));
        setPartitions();
        assertThatThrownBy(() -> cluster.await(weft.log().setPartitionsAsync(List.of(new Partitioned("wide", 4096)))))
                .hasMessageContaining("no memory");
        publish(1000);
        List<CompletableFuture<List<Summary>>> asked = Stream.generate(
                        () -> weft.log().summarizeAsync(TOPICS))
                .limit(8)
                .toList();
        asked.forEach(cluster::await);
        awaitExact();
        assertThat(cluster.metric("weft.summary.scanned")).isPositive();
        for (SimMachine machine : cluster.machines()) {
            MemoryBudget memory = Objects.requireNonNull(machine.host()).memory();
            assertThat(memory.share(MemoryUse.SUMMARIES).usedBytes()).isBetween(1L, 1L << 20);
            assertThat(memory.share(MemoryUse.BATCH_NOTES).usedBytes()).isLessThanOrEqualTo(8L << 10);
            assertThat(memory.share(MemoryUse.SUMMARY_QUESTIONS).usedBytes()).isZero();
        }
    }

    private void start(long seed) {
        start(seed, Map.of());
    }

    private void start(long seed, Map<MemoryUse, Long> limits) {
        random = new SplittableRandom(seed);
        cluster = new SimCluster(seed, 1);
        cluster.machines().forEach(machine -> limits.forEach(machine::limitMemory));
        cluster.start();
        weft = cluster.client("client");
        for (int i = 0; i < 3; i++) {
            publishers.add(cluster.await(weft.publisher().openAsync()));
        }
    }

    private void setPartitions() {
        cluster.await(weft.log().setPartitionsAsync(TOPICS));
    }

    private void publish(int ms) {
        for (int tick = 0; tick < ms; tick++) {
            Publisher publisher = publishers.get(random.nextInt(publishers.size()));
            for (int left = random.nextInt(6); left > 0; left--) {
                String topic = random.nextInt(50) == 0 ? "quiet" : random.nextBoolean() ? "busy" : "plain";
                Sent sent = new Sent(topic, random.nextInt(1000), log.size() + random.nextInt(100));
                unanswered++;
                publisher
                        .publish(topic, sent.routing, sent.timeMs, null, List.of(), null)
                        .thenAccept(position -> {
                            log.put(position, sent);
                            unanswered--;
                        });
            }
            cluster.world().run(Duration.ofMillis(1));
        }
        cluster.world().runUntil("all is acknowledged", Duration.ofSeconds(60), () -> unanswered == 0);
    }

    private void awaitExact() {
        for (int waits = 0; !check(); waits++) {
            assertThat(waits).as("seconds until the summaries are whole").isLessThan(10);
            cluster.world().run(Duration.ofSeconds(1));
        }
    }

    private List<Summary> summarize() {
        return cluster.await(weft.log().summarizeAsync(TOPICS));
    }

    /** Returns whether nothing is unknown. */
    private boolean check() {
        List<Summary> summaries = summarize();
        boolean whole = true;
        for (int topic = 0; topic < TOPICS.size(); topic++) {
            for (int partition = 0; partition < TOPICS.get(topic).partitions(); partition++) {
                Contents contents = summaries.get(topic).contents(partition);
                check(contents, positions(TOPICS.get(topic), partition));
                whole &= contents.unknown().runs() == 0;
            }
        }
        return whole;
    }

    private void check(Contents contents, NavigableSet<Long> own) {
        NavigableSet<Long> kept = own.tailSet(contents.start(), true);
        assertThat(contents.earliest())
                .isLessThanOrEqualTo(Objects.requireNonNullElse(own.lower(contents.start()), -1L) + 1);
        assertThat(contents.endOfLoss())
                .isBetween(Objects.requireNonNullElse(own.lower(contents.start()), -1L) + 1, contents.start());
        long previous = contents.start() - 1;
        for (long position : kept) {
            assertThat(contents.next(previous + 1, log.get(position).timeMs) <= position)
                    .as("%d is not skipped", position)
                    .isTrue();
            previous = position;
        }
        assertThat(contents.latest()).isGreaterThanOrEqualTo(kept.isEmpty() ? 0 : kept.last() + 1);
        if (contents.isLatestExact() && !kept.isEmpty()) {
            assertThat(contents.latest()).isEqualTo(kept.last() + 1);
            assertThat(contents.countFrom(kept.last())).isOne();
            assertThat(contents.countFrom(kept.last() + 1)).isZero();
        }
        int run = contents.known().runAt(contents.start());
        if (contents.unknown().runs() == 0 && run + 1 < contents.known().runs()) {
            long from = contents.known().first(run + 1);
            assertThat(contents.countFrom(from)).isEqualTo(own.tailSet(from).size());
        }
    }

    private NavigableSet<Long> positions(Partitioned topic, int partition) {
        NavigableSet<Long> positions = new TreeSet<>();
        log.forEach((position, sent) -> {
            if (sent.topic.equals(topic.topic()) && sent.routing % topic.partitions() == partition) {
                positions.add(position);
            }
        });
        return positions;
    }
}
