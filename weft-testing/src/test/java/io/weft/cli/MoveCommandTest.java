package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import picocli.CommandLine;

/** What {@code weft admin move} makes of a status in which its shard has not moved. */
@Isolated
class MoveCommandTest {
    @Test
    void itWaitsOnlyWhileTheMoveIsStillWanted(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
                Weft weft = cluster.connect()) {
            ServerOptions server = CommandLine.populateCommand(new ServerOptions(), "--server", cluster.servers());
            Status.Report before = cluster.status();
            Status.Shard shard = before.shards().get(0);
            int target = shard.node() % 3 + 1;

            weft.admin().move(shard.id(), target).join();
            assertThat(AdminCommand.leftToMove(server, before, shard.id(), target))
                    .contains("to take shard");

            weft.admin().move(shard.id(), target % 3 + 1).join();
            assertThatThrownBy(() -> AdminCommand.leftToMove(server, before, shard.id(), target))
                    .hasMessageContaining("has called this move off");
        }
    }
}
