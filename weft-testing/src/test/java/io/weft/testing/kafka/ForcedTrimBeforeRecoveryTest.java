package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.testing.kafka.SimFetching.Seen;
import io.weft.testing.recovery.DamagedArchive;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A forced trim leaves a quiet partition's count short. Later a recovery gives up the counts of another topic. */
class ForcedTrimBeforeRecoveryTest extends OnRenumberedLog {
    /** It has another indexer, so its samples lie in other segments. */
    private static final String OTHER = Stream.iterate("other", name -> name + "x")
            .filter(name ->
                    Math.abs(Topics.bucket(Topics.id(name)) - Topics.bucket(Topics.id("t"))) > Topics.BUCKETS / 2.5)
            .findFirst()
            .orElseThrow();

    @Test
    void aConsumerIsStillToldOfWhatTheTrimTook() throws IOException {
        forceTrimOfTheLastTen(Map.of());
        long latest = offsetAt(LATEST_TIMESTAMP);

        loseTheCountsOfAnotherTopic();

        assertThat(fetch(10).error()).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(offsetAt(LATEST_TIMESTAMP)).isGreaterThanOrEqualTo(latest);
        assertThat(fetch(latest).error()).as("one that went on since").isEqualTo(Errors.NONE);
    }

    @Test
    void orGetsItIfTheTopicKeptIt() throws IOException {
        forceTrimOfTheLastTen(COPIED_SOON);
        List<Seen> before = consume(0);
        assertThat(before).hasSize(20);

        loseTheCountsOfAnotherTopic();

        assertThat(consume(offsetAt(EARLIEST_TIMESTAMP))).isEqualTo(before);
    }

    @Test
    void aPartitionThatWasCountedSinceKeepsItsOffsets() throws IOException {
        forceTrimOfTheLastTen(Map.of());
        log.publish("t", 5);
        long latest = offsetAt(LATEST_TIMESTAMP);

        loseTheCountsOfAnotherTopic();

        assertThat(offsetAt(LATEST_TIMESTAMP)).isEqualTo(latest);
        assertThat(fetch(latest).error()).isEqualTo(Errors.NONE);
    }

    private void forceTrimOfTheLastTen(Map<String, String> settings) {
        cluster.set("shards", "3").set("shard.gather.batches", "0");
        start();
        create(settings);
        listener.expectGaps();
        log.publish(OTHER, 10);
        log.publish("t", 10);
        log.trimAll();
        log.publish("t", 10);
        log.publish(OTHER, 10);
        log.world.run(ofSeconds(60));
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.await(log.weft.admin().forceTrim(40));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private void loseTheCountsOfAnotherTopic() throws IOException {
        DamagedArchive damaged = new DamagedArchive(log);
        log.publish(OTHER, 10);
        log.trimAll();
        log.publish(OTHER, 10);
        damaged.restartWithout(List.of());
        cluster.awaitHealthy();
        log.reconnect();
        log.world.run(ofSeconds(15));
        List<Long> older = damaged.segments();
        long start = log.trimAll();
        log.world.run(ofSeconds(2));
        List<Long> ofTheTrim = damaged.segmentsOf(OTHER).stream()
                .filter(segment -> !older.contains(segment))
                .toList();
        log.publish(OTHER, 10);
        damaged.restartWithout(ofTheTrim);
        recover();
        listener.expectGaps();
        List<Question> question = List.of(new Question(OTHER, List.of(Lookup.end(0))));
        assertThat(cluster.await(log.weft.log().placesAsync(AskPlaces.FRESH, question))
                        .orElseThrow())
                .as("the counts at the log's start are lost")
                .allMatch(answer -> answer.countedFrom() == start);
    }
}
