package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A voter that starts after the others have a leader is a member a little before it votes. */
@Timeout(300)
@Isolated
class VotersUpTest {
    @Test
    void anotherNodeMayBeKilledAsSoonAsALocalClusterIsUp(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(3).faults(1))) {
            for (int round = 0; round < 6; round++) {
                cluster.node(1 + round % 3).kill();

                assertThat(Cli.at(cluster.servers())
                                .feed("line\n", "publish --acks")
                                .expect(0)
                                .out())
                        .isEqualTo(round + "\n");
                cluster.up();
            }
        }
    }
}
