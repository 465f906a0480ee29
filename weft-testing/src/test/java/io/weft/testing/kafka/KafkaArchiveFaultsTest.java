package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.recovery.DamagedArchive;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Kafka's consumers get all that a fault of the archive has left within reach. */
class KafkaArchiveFaultsTest {
    private static final Failure AWAY = new Failure(Failure.Code.UNAVAILABLE, "the store is away");
    private static final String CUT_OFF = "http://127.0.0.1:9";
    private static final List<String> TOPICS =
            IntStream.range(0, 12).mapToObj(i -> "old-" + i).toList();

    private KeptLog log;

    @Test
    void aLostFileDoesNotHideTheOlderOnes() throws IOException {
        log = new KeptLog(KeptLog.clusterOf(1, false));
        DamagedArchive damaged = new DamagedArchive(log);
        log.create("audit", KeptLog.FOR_EVER);
        damaged.archive("audit", 100);

        damaged.lose(damaged.archive("audit", 30));
        damaged.recover();

        assertThat(topicsWithRecords(List.of("audit"))).containsExactly("audit");
    }

    @Test
    void aPartitionOnTheBrokersIsServedBesideOneInAStoreThatIsAway() {
        fillBucket();
        log.create("new", Map.of());
        log.publish("new", 30);

        log.world.objectStore().refuse(AWAY);

        assertThat(topicsWithRecords(List.of(TOPICS.get(0), "new"))).containsExactly("new");
    }

    @Test
    void aFullFetchIsFilledInTheOrderOfItsRequest() {
        keepBelowTheLog(30);
        SimFetching.Connection consumer = consumerBesideANewTopic();

        for (List<String> order : List.of(List.of("new", "old"), List.of("old", "new"))) {
            assertThat(log.cluster
                            .await(consumer.fetch(fromZero(order), 30_000, 1, 100))
                            .get(0)
                            .records())
                    .as("%s", order)
                    .isNotEmpty();
        }
    }

    @Test
    void aReplayThatTheStoreHasInterruptedSeldomHoldsUpOtherPartitions() {
        keepBelowTheLog(10_000);
        SimFetching.Connection consumer = consumerBesideANewTopic();
        Map<TopicPartition, Long> offsets = fromZero(List.of("old", "new"));
        int slow = 0;

        for (int fetches = 0; fetches < 40; fetches++) {
            CompletableFuture<List<SimFetching.Fetched>> fetch = consumer.fetch(offsets, 30_000, 100);
            log.world.run(ofSeconds(1));
            slow += fetch.isDone() ? 0 : 1;
            List<SimFetching.Fetched> got = log.cluster.await(fetch);
            assertThat(got.get(1).records()).isNotEmpty();
            offsets.put(got.get(0).partition(), got.get(0).next());
            log.world.objectStore().refuse(AWAY);
        }
        log.world.objectStore().refuse(null);
        log.world.run(ofSeconds(10));

        assertThat(slow).isLessThanOrEqualTo(2);
        assertThat(log.cluster
                        .await(consumer.fetch(offsets, 30_000, 100))
                        .get(0)
                        .records())
                .isNotEmpty();
    }

    @Test
    void aReplayGoesOnSoonAfterASlowStoreIsBack() {
        keepBelowTheLog(10_000);
        SimFetching.Connection consumer = consumerBesideANewTopic();
        Map<TopicPartition, Long> offsets = fromZero(List.of("old", "new"));
        int served = 0;

        for (int fetches = 0; fetches < 24; fetches++) {
            SimFetching.Fetched old =
                    log.cluster.await(consumer.fetch(offsets, 100_000, 100)).get(0);
            offsets.put(old.partition(), old.next());
            served += fetches >= 18 && !old.records().isEmpty() ? 1 : 0;
            log.world.objectStore().refuse(fetches < 10 ? AWAY : null);
            log.world.objectStore().setDelay(Duration.ofMillis(600));
            log.world.run(ofSeconds(1));
        }

        assertThat(served).isEqualTo(6);
    }

    @Test
    void aStoreThatIsSlowerThanAFetchWaitsStillServesIt() {
        fillBucket();
        SimFetching.Connection consumer = consumerBesideANewTopic();
        log.world.objectStore().setDelay(ofSeconds(1));

        assertThat(IntStream.range(0, 40)
                        .mapToObj(attempt ->
                                log.cluster.await(consumer.fetch(fromZero(List.of("old-0", "new")), 30_000, 100)))
                        .peek(got -> log.world.run(ofSeconds(1))))
                .anyMatch(got -> !got.get(0).records().isEmpty());
    }

    @Test
    void theStartOfAPartitionOnTheBrokersIsToldBesideOneInAStoreThatIsAway() {
        fillBucket();
        SimFetching.Connection consumer = consumerBesideANewTopic();
        log.world.objectStore().refuse(AWAY);

        assertThat(log.cluster.await(consumer.list(
                        fromZero(List.of("old-0", "new")).keySet(), ListOffsetsRequest.EARLIEST_TIMESTAMP)))
                .extracting(answer -> Errors.forCode(answer.errorCode()) + " " + answer.offset())
                .containsExactly("NOT_LEADER_OR_FOLLOWER -1", "NONE 0");
    }

    @Test
    void oneNodeThatCannotReachTheStoreStopsNoConsumer() {
        assertAllAreServedWith("archive.endpoint", CUT_OFF);
    }

    @Test
    void oneNodeWithoutTheStoresSettingsStopsNoConsumer() {
        assertAllAreServedWith("archive.url", "");
    }

    @Test
    void aConsumerBelowAForcedTrimsLossGetsAllBeforeItAndIsThenTold() throws IOException {
        SimFetching.Connection consumer = forceTrimAfterTwoFiles();
        TopicPartition partition = new TopicPartition("audit", 0);
        List<Long> got = new ArrayList<>();
        SimFetching.Fetched last = null;

        for (int fetches = 0; fetches < 20; fetches++) {
            last = log.cluster
                    .await(consumer.fetch(Map.of(partition, last == null ? 5 : last.next()), 5000, 100))
                    .get(0);
            last.records().forEach(record -> got.add(record.position()));
        }

        assertThat(got)
                .isEqualTo(log.sent("audit").subList(5, 60).stream()
                        .map(KeptLog.Sent::position)
                        .toList());
        assertThat(last.error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void aGroupsLagCoversTheFilesBeforeAForcedTrimsLoss() throws IOException {
        SimFetching.Connection consumer = forceTrimAfterTwoFiles();
        long earliest = log.cluster
                .await(consumer.list(new TopicPartition("audit", 0), ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .offset();

        Lag below = lagAt("below", 5);
        assertThat(below.messages()).isBetween(85L, below.exact() ? 85L : 105L);
        assertThat(lagAt("within", earliest - 1))
                .extracting(Lag::messages, Lag::exact)
                .containsExactly(30L, true);
        assertThat(lagAt("after", earliest)).isEqualTo(new Lag(30, true, Map.of()));
    }

    private Lag lagAt(String group, long offset) {
        log.cluster.await(log.weft
                .groups()
                .commitOffsetsAsync(
                        group,
                        1,
                        Map.of(
                                KafkaGroups.IDLE,
                                new GroupInfo.Offset(0, ""),
                                "audit/0",
                                new GroupInfo.Offset(offset, ""))));
        return log.lag(group);
    }

    private SimFetching.Connection forceTrimAfterTwoFiles() throws IOException {
        log = new KeptLog(KeptLog.clusterOf(1, false));
        DamagedArchive damaged = new DamagedArchive(log);
        log.cluster.await(log.weft.admin().topics().create("audit", 1, KeptLog.FOR_EVER));
        damaged.archive("audit", 30);
        damaged.archive("other", 10);
        damaged.archive("audit", 30);
        log.publish("audit", 10);
        log.cluster.await(log.weft.admin().forceTrim(80));
        damaged.archive("audit", 30);
        assertThat(log.read("audit")).hasSize(90);
        return new SimFetching(log.cluster, 1).expectGaps().connect();
    }

    private void assertAllAreServedWith(String key, String valueOnOneNode) {
        fillBucket();
        log.world.objectStore(CUT_OFF).refuse(AWAY);
        log.cluster.stop(3);
        log.cluster.set(3, key, valueOnOneNode).start(3);
        log.cluster
                .awaitHealthy()
                .shards()
                .forEach(shard -> log.cluster.await(log.weft.admin().move(shard.id(), 3)));
        log.world.run(ofSeconds(10));

        SimFetching.Connection consumer =
                new SimFetching(log.cluster, 1).expectGaps().connect();
        Map<TopicPartition, Long> offsets = fromZero(TOPICS);
        while (offsets.containsValue(0L)) {
            List<SimFetching.Fetched> got = log.cluster.await(consumer.fetch(offsets, 30_000, 100));
            assertThat(got)
                    .as("the fetch from %s", offsets)
                    .allMatch(fetched -> fetched.error() == Errors.NONE)
                    .anyMatch(fetched -> !fetched.records().isEmpty());
            got.stream()
                    .filter(fetched -> !fetched.records().isEmpty())
                    .forEach(fetched -> offsets.put(fetched.partition(), fetched.next()));
        }
    }

    private SimFetching.Connection consumerBesideANewTopic() {
        log.create("new", Map.of());
        log.publish("new", 30);
        return new SimFetching(log.cluster, 1).connect();
    }

    private static Map<TopicPartition, Long> fromZero(List<String> topics) {
        Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
        topics.forEach(topic -> offsets.put(new TopicPartition(topic, 0), 0L));
        return offsets;
    }

    private void keepBelowTheLog(int messages) {
        log = new KeptLog(KeptLog.clusterOf(1, true));
        log.create("old", KeptLog.FOR_EVER);
        log.publish("old", messages);
        log.trimAll();
    }

    private void fillBucket() {
        log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        TOPICS.forEach(topic -> log.create(topic, Map.of()));
        TOPICS.forEach(topic -> log.publish(topic, 30));
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() >= 30L * TOPICS.size());
    }

    /** Those that give a consumer anything from offset 0, in a few fetches of them all. */
    private Set<String> topicsWithRecords(List<String> topics) {
        SimFetching.Connection consumer =
                new SimFetching(log.cluster, 1).expectGaps().connect();
        Map<TopicPartition, Long> offsets = fromZero(topics);
        return IntStream.range(0, 3)
                .mapToObj(attempt -> log.cluster.await(consumer.fetch(offsets, 30_000, 100)))
                .flatMap(List::stream)
                .filter(fetched -> !fetched.records().isEmpty())
                .map(fetched -> fetched.partition().topic())
                .collect(Collectors.toSet());
    }
}
