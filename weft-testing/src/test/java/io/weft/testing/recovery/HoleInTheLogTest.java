package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.kafka.SimFetching;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery has given up an object of the whole log, with positions 10 to 19. Only a topic's own files still have them. */
class HoleInTheLogTest {
    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
    private final Map<String, byte[]> objects = log.world.objectStore().files();

    @BeforeEach
    void loseTheSecondOfThreeObjects() {
        log.cluster.await(log.weft.admin().topics().create("table", 1, Map.of("compact", "true")));
        List<List<String>> ofLog = new ArrayList<>();
        for (int key = 0; key < 30; key++) {
            log.send("table", "key-" + key, 100);
            if (key % 10 == 9) {
                log.world.run(ofSeconds(30));
                ofLog.add(objects.keySet().stream().filter(this::isOfLog).toList());
            }
        }
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 30 && archive.end() == 8030);
        objects.keySet()
                .removeIf(name -> ofLog.get(1).contains(name) && !ofLog.get(0).contains(name));
        new DamagedArchive(log).recover();
        assertThat(log.read(log.weft.reader().from(10)).get(0).position()).isEqualTo(20);
    }

    @Test
    void aReaderInTheHoleIsToldOfAFloorThere() {
        hideBelow(15);

        assertThat(readFrom(12, "table")).containsExactly("told", "15", "29", "15 messages");
    }

    @Test
    void aReaderFailsAtTheHoleIfTheFileIsMissingToo() {
        objects.keySet()
                .removeAll(
                        objects.keySet().stream().filter(name -> !isOfLog(name)).toList());

        assertThatThrownBy(() -> log.read("table")).hasMessageContaining("is missing");
    }

    @Test
    void aReaderOfTheLogIsToldOnceInTheHoleThatTombstonesWereDropped() {
        log.set("table", Map.of("delete.retention.ms", "1000"));
        log.send("table", "other-key", 0);
        log.world.run(ofSeconds(60));

        assertThat(readFrom(2, "table", "plain")).containsExactly("told", "2", "29", "28 messages");
    }

    @Test
    void aKafkaConsumerInTheHoleSkipsNothing() {
        SimFetching listener = new SimFetching(log.cluster, 1);

        List<SimFetching.Fetched> fetched =
                log.cluster.await(listener.connect().fetch(Map.of(new TopicPartition("table", 0), 12L), 1 << 20, 2000));

        assertThat(fetched.get(0).records().get(0).position()).isEqualTo(12);
    }

    /** The second field of a name's label is the file's series. */
    private boolean isOfLog(String name) {
        return name.matches("[^.]+\\.\\w+\\.0\\..*");
    }

    private void hideBelow(long position) {
        log.cluster.await(log.weft
                .admin()
                .topics()
                .change(List.of(new TopicChange.RaiseFloors("table", 0, position, new long[0])), false));
    }

    /** Each notice, the first and the last position, and the number of messages. */
    private List<String> readFrom(long position, String... topics) {
        Reader reader = log.cluster.await(
                log.weft.reader().topics(topics).from(position).openAsync());
        List<String> events = new ArrayList<>();
        List<Long> got = new ArrayList<>();
        for (int polls = 0; polls < 200; polls++) {
            log.world.run(Duration.ofMillis(50));
            try {
                reader.poll(Duration.ZERO).forEach(message -> got.add(message.position()));
            } catch (TrimmedException told) {
                events.add("told");
                reader.seek(told.start());
            }
        }
        events.addAll(List.of("" + got.get(0), "" + got.get(got.size() - 1), got.size() + " messages"));
        return events;
    }
}
