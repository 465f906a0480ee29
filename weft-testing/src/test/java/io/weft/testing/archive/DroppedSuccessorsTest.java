package io.weft.testing.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.TopicAdmin;
import io.weft.client.TrimmedException;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A floor hides a key's last message, and the topic's files have dropped it without flagging the older one in another partition. Release
 * 0.5 did that to compacted topics, and it still happens to a topic before it is compacted.
 */
class DroppedSuccessorsTest {
    private static final Map<String, String> COMPACT = Map.of("compact", "true");

    /** Both topics had "split" and "live" in partition 0, and then a hidden "split" and "later" in 1. The log has only "logged". */
    @Test
    void whatRelease05HasDroppedIsFoundInTheLog() throws IOException {
        KeptLog log = new KeptLog(
                StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("dropped/c8f3c50e.zip"))));
        log.world.runUntil(
                "it is upgraded", ofSeconds(30), () -> log.cluster.node(1).format() >= 6);

        assertThat(log.read("logged")).map(Sent::key).containsExactly("live", "later");
        assertIsTold(log, "trimmed");
        assertThat(readKept(log, "trimmed")).map(Sent::key).containsExactly("split", "live", "later");
        log.trimAll();
        assertThat(log.read("logged")).map(Sent::key).containsExactly("live", "later");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void soIsATombstoneOrAValueFromBeforeTheTopicWasCompacted(int bytes) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        dropHidden(log, List.of("split", "live"), List.of("split"), bytes);

        log.set("t", COMPACT);

        assertThat(log.read("t")).map(Sent::key).containsExactly("live");
    }

    @Test
    void theLogsFilesInABucketWillDo() {
        KeptLog log = new KeptLog(
                KeptLog.clusterOf(1, true).set("retention.bytes", "256KiB").set("segment.bytes", "16KiB"));
        long floor = dropHidden(log, List.of("split", "live"), List.of("split"), 12);
        log.publish("plain", 2000);
        log.awaitArchive("the brokers have trimmed it", archive -> archive.localStart() >= floor);

        log.set("t", COMPACT);

        assertThat(log.read("t")).map(Sent::key).containsExactly("live");
    }

    @Test
    void keysThatDoNotFitInMemoryAreTakenInTurns() {
        SimCluster cluster = KeptLog.clusterOf(1, false);
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.COMPACTION_KEYS, 16 << 10));
        KeptLog log = new KeptLog(cluster);
        List<String> keys = IntStream.range(0, 500).mapToObj(i -> "key-" + i).toList();
        dropHidden(log, keys, keys.subList(1, keys.size()), 12);

        log.set("t", COMPACT);

        assertThat(log.read("t")).map(Sent::key).containsExactly("key-0");
    }

    /** So a reader must get "split" in one run, and should not in the other, from the same bytes. */
    @Test
    void onceTheLogIsTrimmedNothingSaysWhichKeyWasHidden() {
        List<Map<String, byte[]>> buckets = List.of("split", "other").stream()
                .<Map<String, byte[]>>map(hidden -> {
                    KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
                    dropHidden(log, List.of("split"), List.of(hidden), 12);
                    log.trimAll();
                    log.world.run(ofSeconds(120));
                    Map<String, byte[]> bucket =
                            Map.copyOf(log.world.objectStore().files());
                    log.set("t", COMPACT);
                    assertIsTold(log, "t");
                    assertThat(readKept(log, "t")).map(Sent::key).containsExactly("split");
                    return bucket;
                })
                .toList();

        assertThat(buckets.get(0)).isNotEmpty().containsExactlyInAnyOrderEntriesOf(buckets.get(1));
    }

    @Test
    void aNewReaderIsToldThen() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
        dropHidden(log, List.of("split"), List.of("split"), 12);
        log.trimAll();
        log.world.run(ofSeconds(120));
        log.set("t", COMPACT);

        assertIsTold(log, "t");
    }

    private static void assertIsTold(KeptLog log, String topic) {
        assertThatThrownBy(() -> log.read(topic))
                .isInstanceOf(TrimmedException.class)
                .hasMessageContaining("may show older values");
    }

    private static List<Sent> readKept(KeptLog log, String topic) {
        return log.read(log.weft.reader().topics(topic).fromKept(0));
    }

    /** Writes some keys in partition 0 and then some in 1, which it hides and has the files drop. Returns the floor. */
    private static long dropHidden(KeptLog log, List<String> older, List<String> hidden, int bytes) {
        TopicAdmin topics = log.weft.admin().topics();
        log.cluster.await(topics.create("t", 2, Map.of("retention.time", "unlimited", "index.keys", "true")));
        older.forEach(key -> log.send("t", 0, key, 12));
        log.flush();
        hidden.forEach(key -> log.send("t", 1, key, bytes));
        log.flush();
        long floor = log.acknowledged.lastKey() + 1;
        long created = log.cluster.await(topics.records(List.of("t"))).get(0).created();
        log.cluster.await(topics.change(
                List.of(new TopicChange.RaiseFloors("t", created, 0, new long[] {0, floor})), false));
        log.world.run(ofSeconds(30));
        return floor;
    }
}
