package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** A simulated cluster with a topic of one partition, for tests of its offsets after forced trims and recoveries. */
abstract class OnRenumberedLog {
    static final TopicPartition PARTITION = new TopicPartition("t", 0);
    static final Map<String, String> COPIED_SOON = Map.of("retention.time", "unlimited", "index.keys", "true");
    static final List<Integer> VOTERS = List.of(1, 2, 3);
    static final List<Integer> BROKERS = List.of(4, 5);

    final SimCluster cluster = new SimCluster(1, 1);
    KeptLog log;
    SimFetching listener;

    void start() {
        VOTERS.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        log = new KeptLog(cluster);
    }

    void create(Map<String, String> settings) {
        cluster.await(log.weft.admin().topics().create("t", 1, settings));
        listener = new SimFetching(cluster, 1);
    }

    void publishUpToASample() {
        for (int i = 0; i < 20_000; i++) {
            log.send("other", "key", 10);
        }
        log.world.run(ofSeconds(15));
    }

    void recover() {
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("weft admin recover"));
        log.world.run(ofSeconds(15));
        KafkaOffsetsTest.recover(cluster);
        cluster.awaitHealthy();
        log.reconnect();
        listener = new SimFetching(cluster, 1);
    }

    void commit(TopicPartition partition, long offset) {
        String name = partition.topic() + "/" + partition.partition();
        cluster.await(log.weft
                .groups()
                .commitOffsetsAsync("g", 1, Map.of(KafkaGroups.IDLE, new Offset(0, ""), name, new Offset(offset, ""))));
    }

    List<Long> positions() {
        return log.sent("t").stream().map(Sent::position).toList();
    }

    List<Seen> consume(long from) {
        return consume(from, offsetAt(LATEST_TIMESTAMP));
    }

    List<Seen> consume(long from, long to) {
        List<Seen> all = new ArrayList<>();
        for (long next = from; next < to; ) {
            Fetched fetched = fetch(next);
            assertThat(fetched.error()).isEqualTo(Errors.NONE);
            assertThat(fetched.next()).as("it gets on").isGreaterThan(next);
            all.addAll(fetched.records());
            next = fetched.next();
        }
        return all;
    }

    /** It gets an error that resets no client, and after a seek to the start all records from one on. */
    void assertStopsUntilItSeeks(long offset, int firstKept) {
        assertThat(fetch(offset).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(consume(offsetAt(EARLIEST_TIMESTAMP)))
                .extracting(Seen::position)
                .isEqualTo(positions().subList(firstKept, positions().size()));
    }

    Fetched fetch(long offset) {
        return cluster.await(listener.connect().fetch(Map.of(PARTITION, offset), 1 << 20, 2000))
                .get(0);
    }

    long offsetAt(long timeMs) {
        return cluster.await(listener.connect().list(PARTITION, timeMs)).offset();
    }
}
