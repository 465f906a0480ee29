package io.weft.testing.formats;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** In format 2 a trim writes down no loss that the tracks show, and those grow coarser. */
class TrimBeforeAnUpgradeTest {
    private static final List<Partitioned> TOPICS = List.of(new Partitioned("cut", 1), new Partitioned("wide", 4096));

    @Test
    void aLossThatWasKnownWhenTheUpgradeEndedStaysKnown() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("a0de73b.zip")));
        cluster.machine(3).speakRelease(2);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Weft weft = cluster.client("app");
        cluster.await(weft.log().setPartitionsAsync(TOPICS));
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        List<Long> positions = Stream.generate(() -> publisher.publish("cut", new byte[1])).limit(50).toList().stream()
                .map(cluster::await)
                .toList();
        cluster.world().run(ofSeconds(2));
        long start = cluster.await(weft.admin().trim(positions.get(40)));
        assertThat(cluster.node(1).format()).isEqualTo(2);

        cluster.machine(3).kill();
        cluster.machine(3).speakRelease(3);
        cluster.start(3);
        cluster.world()
                .runUntil(
                        "the upgrade ends", ofSeconds(60), () -> cluster.node(1).format() == 3);
        for (int round = 0; round < 200; round++) {
            Stream.generate(() -> publisher.publish("others", new byte[1]))
                    .limit(100)
                    .toList()
                    .forEach(cluster::await);
            cluster.await(publisher.publish("cut", new byte[1]));
            cluster.world().run(ofMillis(20));
        }

        assertThat(cluster.await(weft.log().summarizeAsync(TOPICS))
                        .get(0)
                        .contents(0)
                        .earliest())
                .isEqualTo(start);
    }
}
