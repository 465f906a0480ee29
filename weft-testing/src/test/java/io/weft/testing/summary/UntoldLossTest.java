package io.weft.testing.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.Summary;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicLoss;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Kafka consumer is told of a loss only below its partition's earliest offset, so that must pass every trimmed record. */
class UntoldLossTest {
    private static final List<Partitioned> ORDERS = List.of(new Partitioned("orders", 4));
    private static final List<Integer> BROKERS = List.of(4, 5, 6);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;

    private void start() {
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
    }

    @Test
    void aTrimOfARunningLogIsTold() {
        start();
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    @Test
    @ExpectedToFail("kleads-trimmed-before-kafka-skips-untold")
    void aTrimFromBeforeTheTopicsNumberOfPartitionsWasChosenIsTold() {
        start();
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));
        cluster.await(weft.log().setPartitionsAsync(ORDERS));

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    /** As just after an upgrade from release 0.1: the listeners' table has the number, and the root has yet to hear it. */
    @Test
    @ExpectedToFail("fix27-trim-between-pieces-untold")
    void aTrimFromBeforeAListenerHasPassedOnItsTableIsTold() {
        start();
        cluster.await(
                weft.groups().commitOffsetsAsync(KafkaGroups.PARTITION_COUNTS, 1, Map.of("orders", new Offset(4, ""))));
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));
        cluster.await(weft.log().setPartitionsAsync(ORDERS));

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    /** The topic gets the default number of partitions, or one that divides it. */
    @ParameterizedTest
    @CsvSource({"1, 1", "4, 4", "8, 4", "4, 1"})
    void aTrimFromBeforeTheTopicHadPartitionsIsTold(String byDefault, int partitions) {
        start();
        cluster.await(weft.admin().changeSettings(Map.of("kafka.partitions", byDefault)));
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));
        List<Partitioned> orders = List.of(new Partitioned("orders", partitions));
        cluster.await(weft.log().setPartitionsAsync(orders));

        assertThat(losses(orders.get(0))).containsExactlyElementsOf(onlyFirst(positions.get(3001) + 1, partitions));
    }

    @Test
    void aTrimOfAStoppedLogIsMadeAtOnceAndIsTold() {
        start();
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        List<Long> positions = publish();
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
        assertThat(cluster.await(weft.admin().trim(positions.get(3002)))).isEqualTo(positions.get(3002));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    /** Brokers 7 and 8 lose later messages, while those that have the due ones are away for a moment. */
    @Test
    void retentionIsToldThoughOtherSegmentsAreLost() {
        start();
        cluster.await(weft.admin().changeSettings(Map.of("kafka.partitions", "4", "retention.time", "60s")));
        List<Long> positions = publish();
        cluster.world().run(Duration.ofSeconds(30));
        BROKERS.forEach(id -> cluster.machine(id).kill());
        List<Integer> later = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        later.forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(10));
        cluster.await(cluster.await(weft.publisher().openAsync()).publish("later", new byte[1]));
        for (int id : later) {
            cluster.machine(id).kill();
            cluster.machine(id).disk().wipe();
        }
        later.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));
        cluster.world().run(Duration.ofSeconds(28));
        BROKERS.forEach(cluster::start);
        long end = positions.get(positions.size() - 1) + 1;
        cluster.awaitStatus("they are trimmed", report -> report.start() >= end);

        assertThat(losses(ORDERS.get(0))).containsExactlyElementsOf(onlyFirst(end, 4));
    }

    /** The topic's messages have yet to be sorted into its partitions. */
    @Test
    void aTrimOfAFullLogIsTold() {
        cluster.set("disk.reserved.bytes", "4MiB");
        start();
        List<Long> positions = publish();
        BROKERS.stream()
                .map(id -> cluster.machine(id).disk())
                .forEach(disk -> disk.setCapacity(disk.usedBytes() + (1 << 20)));
        cluster.awaitStatus("the disks are full", report -> !report.ready());
        cluster.world().network().setDelay(Duration.ofMillis(40));
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        cluster.await(weft.admin().trim(positions.get(3002)));

        assertThat(losses(ORDERS.get(0))).containsExactlyElementsOf(onlyFirst(positions.get(3001) + 1, 4));
    }

    @Test
    void aTrimIsToldThoughTheRootHasNoMemoryForTheTopicsTracks() {
        cluster.set("root.snapshot.entries", "16");
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.SUMMARIES, 1 << 20));
        start();
        Partitioned wide = new Partitioned("orders", 4096);
        assertThatThrownBy(() -> cluster.await(weft.log().setPartitionsAsync(List.of(wide))))
                .hasMessageContaining("no memory");
        List<Long> positions = publish();
        restartVoters();
        cluster.await(weft.admin().trim(positions.get(3002)));

        assertThat(losses(wide)).containsExactlyElementsOf(onlyFirst(positions.get(3001) + 1, 4096));
    }

    @Test
    void aDeletedTopicsLossOutlivesRestartsAndOtherNumbersOfPartitions() {
        cluster.set("root.snapshot.entries", "16");
        start();
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        List<Long> ends = Stream.of(0, 2, 3)
                .map(partition -> cluster.await(publisher.publish("orders", partition, 0, null, List.of(), null)) + 1)
                .toList();
        cluster.await(weft.admin().trim(ends.get(2)));

        for (int partitions : List.of(4, 3, 1, 5)) {
            assertThat(cluster.await(weft.admin().deleteEmptyTopics(List.of("orders"))))
                    .containsExactly("orders");
            IntStream.range(0, 40).forEach(i -> cluster.await(publisher.publish("others", new byte[1])));
            restartVoters();
            assertThat(cluster.await(weft.log().topicLossesAsync())
                            .orElseThrow()
                            .topics())
                    .containsExactly(new TopicLoss("orders", ends.get(2)));
            Partitioned orders = new Partitioned("orders", partitions);
            cluster.await(weft.log().setPartitionsAsync(List.of(orders)));

            assertThat(losses(orders))
                    .containsExactlyElementsOf(List.of(ends.get(0), 0L, ends.get(1), ends.get(2), 0L)
                            .subList(0, partitions));
        }
    }

    private void restartVoters() {
        List.of(1, 2, 3).forEach(id -> cluster.machine(id).cutPower());
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private static List<Long> onlyFirst(long end, int partitions) {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> partition == 0 ? end : 0)
                .toList();
    }

    /** Each partition's earliest offset, of which there must be no doubt. */
    private List<Long> losses(Partitioned topic) {
        Summary summary =
                cluster.await(weft.log().summarizeAsync(List.of(topic))).get(0);
        List<Contents> partitions = IntStream.range(0, topic.partitions())
                .mapToObj(summary::contents)
                .toList();
        assertThat(partitions).allMatch(contents -> contents.earliest() == contents.endOfLoss());
        return partitions.stream().map(Contents::earliest).toList();
    }

    /** Returns the positions of the first partition's records, which are many and have gaps of different widths. */
    private List<Long> publish() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        List<CompletableFuture<Long>> own = new ArrayList<>();
        for (int i = 0; i < 6000; i++) {
            own.add(publisher.publish("orders", 0, 0, null, List.of(), null));
            IntStream.range(0, i % 2 == 0 ? 6 : 1).forEach(other -> publisher.publish("others", new byte[1]));
        }
        List<Long> positions = own.stream().map(cluster::await).toList();
        cluster.world().run(Duration.ofSeconds(2));
        return positions;
    }

    private long earliest() {
        cluster.world().run(Duration.ofSeconds(10));
        return cluster.await(weft.log().summarizeAsync(ORDERS))
                .get(0)
                .contents(0)
                .earliest();
    }
}
