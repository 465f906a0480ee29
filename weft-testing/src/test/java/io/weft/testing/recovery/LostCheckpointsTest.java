package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every checkpoint of a log that was never trimmed is lost, so its buckets are rebuilt from the first epoch on. */
class LostCheckpointsTest {
    private final SimCluster cluster = new SimCluster(37, 1);
    private final Site site = new Site(cluster);

    @ParameterizedTest
    @ValueSource(ints = {0, 25})
    void groupsAndNamesAreKept(int secondsBeforeTheFirstMessage) throws IOException {
        cluster.start().awaitHealthy();
        Weft before = site.client();
        cluster.await(before.groups().resetAsync("early", 0));
        Publisher loader = cluster.await(before.publisher().name("loader").openAsync());
        cluster.world().run(ofSeconds(secondsBeforeTheFirstMessage));
        for (int i = 0; i < 10; i++) {
            cluster.await(loader.publish("t", new byte[1]));
        }
        cluster.await(before.groups().resetAsync("billing", 6));
        cluster.world().run(ofSeconds(25));

        // The second time, the log has been through a recovery.
        for (int round = 0; round < 2; round++) {
            loseCheckpoints();
            PlannedRecovery recovery = cluster.await(site.client().admin().planRecovery(work -> {}));
            cluster.await(recovery.accept());

            assertThat(recovery.plan().lostSegments()).isPositive();
            assertThat(recovery.plan().emptiedBuckets()).isEmpty();
            assertThat(recovery.plan().setBackBuckets()).isEmpty();
            cluster.awaitStatus("it goes on", Status.Report::ready);
            Weft after = site.client();
            assertThat(cluster.await(after.groups().describeAsync("early")).position())
                    .hasValue(0);
            assertThat(cluster.await(after.groups().describeAsync("billing")).position())
                    .hasValue(6);
            assertThat(cluster.await(after.publisher().name("loader").openAsync())
                            .orderedBefore())
                    .isEqualTo(10);
            cluster.world().run(ofSeconds(25));
        }
    }

    private void loseCheckpoints() throws IOException {
        site.killAll();
        for (int node : cluster.ids()) {
            StoredCopies.lose(site.disk(node), site.segmentsWithCheckpoints(node));
        }
        cluster.ids().forEach(cluster::start);
        cluster.world().run(ofSeconds(5));
    }
}
