package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class DrainWarningTest {
    @Test
    void aFullBrokerDoesNotCountTowardsWhatTheClusterSurvives(@TempDir Path folder) throws IOException {
        Layout layout = new Layout()
                .nodes(4)
                .faults(1)
                .set(3, "disk.reserved.bytes", "900000GB")
                .set(4, "roles", "broker");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout)) {
            Cli weft = Cli.at(cluster.node(2).address());
            weft.feed("a\n", "publish").expect(0);

            assertThat(weft.run("admin drain 4").expect(0).err())
                    .contains("survives now: only 0", "3 brokers that can store");
        }
    }
}
