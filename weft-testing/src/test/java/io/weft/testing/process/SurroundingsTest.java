package io.weft.testing.process;

import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.netty.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Machines that lack what a node or a command expects of them. */
@Isolated
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SurroundingsTest {
    @TempDir
    Path folder;

    @Test
    void aNodeThatCouldNotReadCompressedMessagesDoesNotStart() throws IOException {
        Path file = Files.createFile(folder.resolve("no-folder"));
        Layout layout = new Layout().nodes(1).faults(0).jvmOption(1, "-Djava.io.tmpdir=" + file);

        assertThatThrownBy(() -> LocalCluster.temporary(folder, layout).close())
                .hasMessageContaining(file.toString())
                .hasMessageContaining("java.io.tmpdir");
    }

    @Test
    void aCommandWaitsOutNoSilentServerWhileAnotherAnswers() throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
                ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                NodeCaller caller = new NodeCaller(Credentials.NONE)) {
            String servers = "127.0.0.1:" + silent.getLocalPort() + "," + cluster.servers();

            assertThat(caller.askAny(servers, new Status(), ofHours(1)).rootLeader())
                    .isOne();
        }
    }
}
