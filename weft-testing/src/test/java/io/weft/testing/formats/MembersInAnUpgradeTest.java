package io.weft.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Reader;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 still runs release 0.3. */
class MembersInAnUpgradeTest {
    @Test
    void aMemberKeepsItsPlaceThroughTheUpgradeAndASilentOneIsDropped() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.3.0.zip")));
        cluster.machine(3).speakRelease(3);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        Groups groups = cluster.client("admin").groups();
        Reader reader =
                cluster.await(cluster.client("stays").reader().group("moving").openAsync());
        List<GroupInfo.Member> first =
                cluster.await(groups.describeAsync("moving")).members();
        cluster.await(cluster.client("dies").reader().group("moving").openAsync());
        cluster.clientMachine("dies").kill();

        cluster.world().run(Duration.ofSeconds(10));
        assertThat(cluster.node(1).format()).isEqualTo(3);
        assertThat(cluster.await(groups.describeAsync("moving")).members()).isEqualTo(first);
        assertThat(reader.poll(Duration.ZERO, 1)).hasSize(1);

        cluster.stop(3);
        cluster.machine(3).speakRelease(4);
        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(15));
        assertThat(cluster.node(1).format()).isEqualTo(4);
        assertThat(cluster.await(groups.describeAsync("moving")).members()).isEqualTo(first);
        assertThat(reader.poll(Duration.ZERO, 1)).hasSize(1);
    }
}
