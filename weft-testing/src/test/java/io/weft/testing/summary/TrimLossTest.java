package io.weft.testing.summary;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After any trim, each Kafka partition's earliest offset is one past the last record that it lost, and stays there. */
class TrimLossTest {
    private static final Partitioned ORDERS = new Partitioned("orders", 4);

    private final NavigableMap<Long, Sent> log = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;
    private Publisher publisher;

    private record Sent(String topic, int partition) {}

    @Test
    void latestIsNotBelowEarliestAfterACrashThatFollowsATrimOfEverything() {
        start(List.of(ORDERS));
        for (int victim = 1; victim <= 3; victim++) {
            publishMixed(ORDERS, 24);
            cluster.await(weft.admin().trim(log.lastKey() + 1));
            cluster.machine(victim).kill();
            cluster.world().run(Duration.ofSeconds(3));
            cluster.start(victim);
            cluster.awaitHealthy();
            assertBoundsAreExact(ORDERS);
        }
    }

    @Test
    void earliestStaysWhenTheRunThatATrimCutIsJoinedWithLaterOnes() {
        Partitioned wide = new Partitioned("wide", 4096);
        start(List.of(ORDERS, wide));
        publish(IntStream.range(0, 50).mapToObj(i -> new Sent("orders", 0)).toList());
        cluster.world().run(Duration.ofSeconds(1));
        cluster.await(weft.admin().trim(40));
        assertBoundsAreExact(ORDERS);
        for (int round = 0; round < 40; round++) {
            publishMixed(ORDERS, 200);
        }
        cluster.world().run(Duration.ofSeconds(1));
        assertBoundsAreExact(ORDERS);
    }

    @Test
    void aRetentionTimeThatIsLoweredFarLeavesNoDoubt() {
        start(List.of(ORDERS, new Partitioned("wide", 4096)));
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "160s")));
        publishMixed(ORDERS, 2000);
        cluster.world().run(Duration.ofSeconds(65));
        publishMixed(ORDERS, 2000);
        cluster.world().run(Duration.ofSeconds(1));
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "20s")));
        cluster.world().run(Duration.ofSeconds(3));
        assertThat(summarize(ORDERS).start()).isEqualTo(2000);
        assertBoundsAreExact(ORDERS);
    }

    @Test
    void aTrimLeavesNoDoubtInAnyOfVeryManyPartitions() {
        List<Partitioned> topics = IntStream.range(0, 9)
                .mapToObj(i -> new Partitioned("wide" + i, 4096))
                .toList();
        start(topics);
        publish(IntStream.range(0, 2500)
                .mapToObj(i -> new Sent("wide" + random.nextInt(topics.size()), 0))
                .toList());
        cluster.world().run(Duration.ofSeconds(1));
        cluster.await(weft.admin().trim(1234));
        topics.forEach(this::assertBoundsAreExact);
    }

    @Test
    void aRetentionSizeThatIsLoweredFarLeavesNoDoubt() {
        start(List.of(ORDERS, new Partitioned("wide", 4096)));
        for (int round = 0; round < 40; round++) {
            publishMixed(ORDERS, 2000);
        }
        cluster.await(weft.admin().changeSettings(Map.of("retention.bytes", "256KiB")));
        for (int round = 0; round < 20; round++) {
            cluster.world().run(Duration.ofMillis(100));
            assertBoundsAreExact(ORDERS);
        }
        assertThat(summarize(ORDERS).start()).isPositive();
    }

    @Test
    void laterTrimsThatTakeNothingOfAPartitionKeepItsBounds() {
        Partitioned wide = new Partitioned("wide", 4096);
        start(List.of(ORDERS, wide));
        for (int round = 0; round < 8; round++) {
            publishMixed(round % 4 == 0 ? ORDERS : wide, 1000);
        }
        for (long position = 333; position < log.lastKey(); position += 777) {
            cluster.await(weft.admin().trim(position));
            publishMixed(ORDERS, 200);
            assertBoundsAreExact(ORDERS);
            assertBoundsAreExact(wide);
        }
    }

    @Test
    void retentionTrimsFullDisksAndLeavesNoDoubt() {
        cluster.set("disk.reserved.bytes", "4MiB");
        start(List.of(ORDERS, new Partitioned("wide", 4096)));
        for (int round = 0; round < 40; round++) {
            publishMixed(ORDERS, 2000);
        }
        cluster.machines()
                .forEach(machine -> machine.disk().setCapacity(machine.disk().usedBytes() + (1 << 20)));
        cluster.awaitStatus("the disks are full", report -> !report.ready());
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "1s")));
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(summarize(ORDERS).start()).isEqualTo(log.size());
        assertBoundsAreExact(ORDERS);
    }

    private void start(List<Partitioned> topics) {
        cluster.start();
        weft = cluster.client("client");
        publisher = cluster.await(weft.publisher().openAsync());
        topics.forEach(topic -> cluster.await(weft.log().setPartitionsAsync(List.of(topic))));
    }

    private void publishMixed(Partitioned topic, int count) {
        publish(IntStream.range(0, count)
                .mapToObj(i -> new Sent(topic.topic(), random.nextInt(topic.partitions())))
                .toList());
    }

    private void publish(List<Sent> messages) {
        List<CompletableFuture<?>> acknowledged = new ArrayList<>();
        for (Sent sent : messages) {
            acknowledged.add(publisher
                    .publish(sent.topic, sent.partition, 0, null, List.of(), null)
                    .thenAccept(position -> log.put(position, sent)));
        }
        acknowledged.forEach(cluster::await);
    }

    private Summary summarize(Partitioned topic) {
        return cluster.await(weft.log().summarizeAsync(List.of(topic))).get(0);
    }

    private void assertBoundsAreExact(Partitioned topic) {
        Summary summary = summarize(topic);
        long[] earliest = ends(topic, summary.start());
        long[] latest = ends(topic, Long.MAX_VALUE);
        for (int partition = 0; partition < topic.partitions(); partition++) {
            Contents contents = summary.contents(partition);
            assertThat(List.of(contents.earliest(), contents.endOfLoss(), contents.latest()))
                    .as("earliest, end of loss and latest of %s-%d", topic.topic(), partition)
                    .containsExactly(earliest[partition], earliest[partition], latest[partition]);
        }
    }

    /** For each partition, one past its last record below a position. */
    private long[] ends(Partitioned topic, long below) {
        long[] ends = new long[topic.partitions()];
        log.headMap(below).forEach((position, sent) -> {
            if (sent.topic.equals(topic.topic())) {
                ends[sent.partition] = position + 1;
            }
        });
        return ends;
    }
}
