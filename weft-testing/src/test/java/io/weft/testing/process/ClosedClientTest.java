package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Admin;
import io.weft.client.Groups;
import io.weft.client.Log;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ClosedClientTest {
    @Test
    void callsThroughHandlesFromBeforeTheCloseFail(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                LocalCluster.temporary(folder, new Layout().nodes(1).faults(0))) {
            Weft weft = cluster.connect();
            Log log = weft.log();
            Groups groups = weft.groups();
            Admin admin = weft.admin();
            weft.close();

            for (CompletableFuture<?> call : List.of(
                    log.boundsAsync(),
                    groups.describeAsync("g"),
                    admin.status(),
                    admin.trim(0),
                    admin.planRecovery(work -> {}))) {
                assertThat(call)
                        .failsWithin(Duration.ofSeconds(10))
                        .withThrowableThat()
                        .withCauseInstanceOf(WeftException.class)
                        .withMessageContaining("closed");
            }
        }
    }
}
