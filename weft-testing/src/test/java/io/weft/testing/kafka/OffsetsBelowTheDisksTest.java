package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is known of offsets that lie below the first position on the brokers' disks. */
class OffsetsBelowTheDisksTest {
    /** A job that copies a topic asks for that count if the floor has risen since it began, and numbers its file by it. */
    @Test
    void theCountBelowAKeptTopicsFloorIsExactWhileTheBucketHasTheLog() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        log.cluster.await(log.weft.admin().topics().create("t", 1, KeptLog.FOR_EVER));
        log.publish("t", 50);
        log.awaitArchive("they have a file", archive -> archive.end() == 50);
        log.publish("t", 50);
        log.publish("other", 8000);
        log.awaitArchive("only the bucket has them", archive -> archive.localStart() > 100);
        log.cluster.await(
                log.weft.admin().topics().change(List.of(new TopicChange.RaiseFloors("t", 0, 70, new long[0])), false));

        AskPlaces.Question question = new AskPlaces.Question("t", List.of(Lookup.atPosition(0, 20)));
        Place place = log.cluster
                .await(log.weft.log().placesAsync(AskPlaces.FRESH, List.of(question)))
                .orElseThrow()
                .get(0)
                .places()
                .get(0);

        assertThat(place.offset()).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterARecoveryAConsumerIsToldOfATrimEvenIfNoCountIsLeft(boolean indexersForgetToo) {
        assertThat(fetchTrimmedAfterARecovery(indexersForgetToo).error())
                .isEqualTo(indexersForgetToo ? Errors.CORRUPT_MESSAGE : Errors.OFFSET_OUT_OF_RANGE);
    }

    private static SimFetching.Fetched fetchTrimmedAfterARecovery(boolean indexersForgetToo) {
        SimCluster cluster = new SimCluster(1, 1);
        cluster.ids().forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        List<Integer> brokers = List.of(cluster.addNode("broker"), cluster.addNode("broker"));
        KeptLog log = new KeptLog(cluster);
        cluster.await(log.weft.admin().topics().create("t", 1, Map.of()));
        log.publish("t", 100);
        log.trimAll();
        log.publish("other", 10);
        List<Integer> stopped = indexersForgetToo ? cluster.ids() : brokers;
        stopped.forEach(id -> cluster.machine(id).cutPower());
        brokers.forEach(id -> cluster.machine(id).disk().wipe());
        stopped.forEach(cluster::start);
        log.world.run(ofSeconds(20));
        KafkaOffsetsTest.recover(cluster);
        cluster.awaitHealthy();

        var fetch = new SimFetching(cluster, 1)
                .expectGaps()
                .connect()
                .fetch(Map.of(new TopicPartition("t", 0), 20L), 1 << 20, 100);

        return cluster.await(fetch).get(0);
    }
}
