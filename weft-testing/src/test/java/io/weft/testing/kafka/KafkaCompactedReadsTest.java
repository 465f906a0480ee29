package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.kafka.SimFetching.Fetched;
import io.weft.testing.kafka.SimFetching.Seen;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Kafka's consumers get of a compacted topic whose messages the log still has. */
class KafkaCompactedReadsTest {
    private static final TopicPartition FIRST = new TopicPartition("t", 0);
    private static final int KEYS = 40;

    private final KeptLog log = new KeptLog(KeptLog.clusterOf(1, true));
    private SimFetching listener;

    @BeforeEach
    void writeKeys() {
        log.cluster.await(
                log.weft.admin().topics().create("t", 1, Map.of("compact", "true", "delete.retention.ms", "1000")));
        log.publish("t", KEYS);
        listener = new SimFetching(log.cluster, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConsumerWaitsForTheStoreAndGetsNoValueWhoseTombstoneHasGone(boolean hangs) {
        IntStream.range(1, KEYS).forEach(key -> log.send("t", "key-" + key, 0));
        log.world.run(ofSeconds(90));
        if (hangs) {
            log.world.objectStore().setDelay(ofSeconds(60));
        } else {
            log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        }

        SimFetching.Connection consumer = listener.connect();
        for (int fetches = 0; fetches < 3; fetches++) {
            Fetched fetched = fetch(consumer, 0);
            assertThat(fetched.error()).isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(fetched.records()).isEmpty();
        }
        log.world.objectStore().setDelay(ofSeconds(0));
        log.world.objectStore().refuse(null);
        log.world.run(ofSeconds(90));

        assertThat(consume()).containsExactly(0L);
    }

    @Test
    void whatCompactionHasNotSeenNeedsNoStore() {
        log.world.run(ofSeconds(90));
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        log.publish("t", 5);

        assertThat(fetch(listener.connect(), KEYS).records()).hasSize(5);
    }

    @Test
    void aPartitionKeepsTheLastRecordOfAKeyThatAddedPartitionsHaveMoved() {
        log.cluster.await(log.weft.admin().topics().setPartitions("t", 3));
        log.publish("t", KEYS);
        log.world.run(ofSeconds(90));
        log.trimAll();

        List<Sent> sent = log.sent("t");
        List<Long> got = consume();
        assertThat(sent.stream().filter(one -> got.contains(one.position())).map(Sent::key))
                .hasSize(KEYS)
                .doesNotHaveDuplicates();
        assertThat(log.read("t")).isEqualTo(sent.subList(KEYS, 2 * KEYS));
    }

    private List<Long> consume() {
        SimFetching.Connection consumer = listener.connect();
        List<Long> positions = new ArrayList<>();
        Fetched fetched = null;
        while (fetched == null || fetched.next() < fetched.watermark()) {
            fetched = fetch(consumer, fetched == null ? 0 : fetched.next());
            assertThat(fetched.next()).as("it gets on").isGreaterThan(fetched.from());
            fetched.records().stream().map(Seen::position).forEach(positions::add);
        }
        return positions;
    }

    private Fetched fetch(SimFetching.Connection consumer, long offset) {
        return log.cluster
                .await(consumer.fetch(Map.of(FIRST, offset), 1 << 20, 100))
                .get(0);
    }
}
