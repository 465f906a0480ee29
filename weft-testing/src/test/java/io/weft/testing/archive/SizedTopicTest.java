package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog.Sent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each partition keeps at least its {@code retention.bytes}, whatever the archive does to its files. */
class SizedTopicTest {
    private static final int VALUE_BYTES = 1000;
    private static final String LIMIT = "100000";

    /** So many messages lie well within the limit, with their keys and timestamps. */
    private static final int KEPT = 96;

    private KeptLog log;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void unevenBurstsWhoseFilesAreCleanedAndJoined(long seed) {
        start(seed, false, 3, Map.of("retention.bytes", LIMIT));
        List<String> keys = IntStream.range(0, 3)
                .mapToObj(partition -> KeptLog.keyOf(partition, 3))
                .toList();
        for (int round = 0; round < 60; round++) {
            for (int each = 0; each < keys.size(); each++) {
                publish(keys.get(each), log.world.random().nextInt(5 + 12 * each));
            }
            log.trimAll();
            log.world.run(Duration.ofSeconds(1));
            List<Sent> kept = log.read("t");
            keys.forEach(key -> assertThat(positions(kept)).containsAll(newest(key)));
        }
        settle();
        assertThat(log.read("t")).hasSizeLessThanOrEqualTo(3 * 100);
    }

    @Test
    void aCompactedTopicKeepsTheKeysWithinItsLimit() {
        start(1, false, 1, Map.of("retention.bytes", LIMIT, "compact", "true"));
        publish("hot", 80);
        IntStream.range(0, 10).forEach(key -> publish("old-" + key, 1));
        log.trimAll();
        settle();
        assertThat(log.read("t")).hasSize(11);

        IntStream.range(0, 30).forEach(key -> publish("new-" + key, 1));
        settle();
        assertThat(log.read("t")).hasSize(41);

        IntStream.range(30, 150).forEach(key -> publish("new-" + key, 1));
        log.trimAll();
        settle();
        assertThat(log.read("t")).hasSizeBetween(KEPT, 100);
    }

    @Test
    void aForcedTrimHidesNothingWithinTheLimit() {
        start(1, false, 1, Map.of("retention.bytes", LIMIT));
        publish("key", 10);
        log.trimAll();
        log.publish("other", 100);
        log.cluster.await(log.weft.admin().forceTrim(110));
        settle();

        assertThat(positions(log.read("t"))).isEqualTo(newest("key"));
    }

    @Test
    void aPartitionIsAddedBeforeHiddenFilesHaveGone() {
        start(1, true, 1, Map.of("retention.bytes", LIMIT));
        String key = KeptLog.keyOf(0, 2);
        publish(key, 50);
        log.trimAll();
        log.world.objectStore().refuse(new Failure(Failure.Code.UNREACHABLE, "away"));
        publish(key, 300);
        while (log.cluster
                        .await(log.weft.admin().topics().records(List.of("t")))
                        .get(0)
                        .floor(0)
                < 200) {
            log.world.run(Duration.ofMillis(1));
        }
        log.cluster.await(log.weft.admin().topics().setPartitions("t", 2));
        log.world.objectStore().refuse(null);
        log.trimAll();
        settle();
        publish(key, 2);
        settle();

        assertThat(positions(log.read("t"))).containsAll(newest(key)).hasSizeLessThanOrEqualTo(100);
    }

    @Test
    void anotherTopicsDamagedFilesDoNotStopIt() {
        start(1, true, 1, Map.of("retention.bytes", LIMIT));
        log.cluster.await(log.weft.admin().topics().create("broken", 1, KeptLog.FOR_EVER));
        log.publish("broken", 100);
        log.trimAll();
        settle();
        log.world.objectStore().files().replaceAll((name, bytes) -> new byte[bytes.length]);
        log.set("broken", Map.of("retention.bytes", "10000"));

        publish("key", 300);
        settle();

        assertThat(log.cluster
                        .await(log.weft.admin().topics().describe("broken"))
                        .floors())
                .containsExactly(0L);
        assertThat(log.cluster
                        .await(log.weft.admin().topics().describe("t"))
                        .floors()
                        .get(0))
                .isBetween(300L, 400L - KEPT);
    }

    private void start(long seed, boolean hasObjectStore, int partitions, Map<String, String> settings) {
        log = new KeptLog(KeptLog.clusterOf(seed, hasObjectStore));
        log.cluster.await(log.weft.admin().topics().create("t", partitions, settings));
    }

    private void publish(String key, int messages) {
        IntStream.range(0, messages).forEach(i -> log.send("t", key, VALUE_BYTES));
        log.flush();
    }

    private void settle() {
        log.world.run(Duration.ofSeconds(20));
    }

    private List<Long> newest(String key) {
        List<Long> all = positions(
                log.sent("t").stream().filter(sent -> sent.key().equals(key)).toList());
        return all.subList(Math.max(0, all.size() - KEPT), all.size());
    }

    private static List<Long> positions(List<Sent> messages) {
        return messages.stream().map(Sent::position).toList();
    }
}
