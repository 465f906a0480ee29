package io.weft.testing.retention;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.TopicTotal;
import io.weft.client.Weft;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The disks of releases 0.1 and 0.2, which release 0.3 trimmed while the cluster still had its old format. */
class TrimmedBeforeAnUpgradeTest {
    private static SimCluster start(String disks) throws IOException {
        SimCluster cluster =
                StoredCluster.restore(StoredCluster.files(StoredCluster.FOLDER.resolve("trimmed/" + disks + ".zip")));
        cluster.awaitHealthy();
        cluster.world().run(ofSeconds(10));
        return cluster;
    }

    /** Format 1 counted no messages. */
    @Test
    void aTopicThatWasWhollyTrimmedHasATotal() throws IOException {
        SimCluster cluster = start("format1-all-trimmed");

        assertThat(cluster.await(cluster.client("watcher").log().topicCountsAsync()))
                .isEqualTo(Map.of("topic-0", new TopicTotal(0, false), "topic-1", new TopicTotal(0, false)));
    }

    /** The one partition of {@code cut} had the positions 600 to 649, and the log begins at 640. Format 2 wrote down no such loss. */
    @Test
    void aLossThatWasKnownStaysKnown() throws IOException {
        SimCluster cluster = start("format2-cut");
        Weft weft = cluster.client("app");
        Publisher publisher = cluster.await(weft.publisher().openAsync());

        for (int round = 0; round < 200; round++) {
            Stream.generate(() -> publisher.publish("others", new byte[1]))
                    .limit(100)
                    .toList()
                    .forEach(cluster::await);
            cluster.await(publisher.publish("cut", new byte[1]));
            cluster.world().run(ofMillis(20));
        }

        assertThat(cluster.await(weft.log()
                                .placesAsync(AskPlaces.FRESH, List.of(new Question("cut", List.of(Lookup.start(0))))))
                        .orElseThrow()
                        .get(0)
                        .places()
                        .get(0)
                        .offsetAfterLast())
                .isEqualTo(640);
    }
}
