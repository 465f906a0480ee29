package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Only the admin who waits for a trim withdraws it, and that admin waits in one history. */
class RestoredTrimTest {
    private final SimCluster cluster = new SimCluster(7, 1);
    private final Site site = new Site(cluster);

    @Test
    void aTrimThatWasHeldUpDuringABackupIsNotRestored() {
        cluster.start();
        SortedMap<Long, String> acknowledged = site.publish("m", 100);
        cluster.world().run(ofSeconds(2));
        cluster.world()
                .network()
                .intercept(frame ->
                        frame.type() == FrameType.FETCH && cluster.machines().contains(frame.from())
                                ? Verdict.DROP
                                : Verdict.DELIVER);
        CompletableFuture<Long> trim = site.client().admin().trim(50);
        cluster.world().run(ofSeconds(2));
        site.backUp("backup");
        assertThat(trim).as("the trim is held up").isNotDone();

        site.wipeAll();
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        cluster.world().run(ofSeconds(10));

        assertThat(site.read()).isEqualTo(acknowledged);
    }
}
