package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The commands here look names up in a file of their own, which has only addresses of Linux's loopback network. */
@Isolated
@EnabledOnOs(OS.LINUX)
class HostNamesTest {
    @TempDir
    Path folder;

    private LocalCluster cluster;
    private Path hosts;
    private int port;
    private Cli weft;

    @BeforeEach
    void start() throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
        hosts = folder.resolve("hosts");
        port = Addresses.parse(cluster.node(1).address()).getPort();
        weft = Cli.at("weft.test:" + port).with("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void addressesThatRefuseArePassedOver() throws IOException {
        Files.writeString(hosts, "127.0.0.2 weft.test\n127.0.0.3 weft.test\n127.0.0.1 weft.test\n");
        assertThat(weft.run("status").expect(0).out()).contains("ready");

        Files.writeString(hosts, "127.0.0.2 weft.test\n127.0.0.3 weft.test\n");
        assertThat(weft.run("status").expect(1).err()).contains("weft.test:" + port);
    }

    @Test
    void soIsOneThatAcceptsAndThenSaysNothing() throws IOException {
        try (ServerSocket hung = new ServerSocket(port, 100, InetAddress.getByName("127.0.0.2"))) {
            Files.writeString(hosts, hung.getInetAddress().getHostAddress() + " weft.test\n127.0.0.1 weft.test\n");
            assertThat(weft.feed("a\n", "publish --acks").expect(0).lines()).containsExactly("0");
        }
    }

    @Test
    void aNameThatMovesIsFollowedWellWithinTheTimeout() throws Exception {
        Process publish;
        try (ServerSocket old = new ServerSocket(port, 100, InetAddress.getByName("127.0.0.2"))) {
            Files.writeString(hosts, "127.0.0.2 weft.test\n");
            publish = weft.start("publish --acks --timeout 20");
            old.setSoTimeout((int) TimeUnit.MINUTES.toMillis(1));
            old.accept().close();
            Files.writeString(hosts, "127.0.0.1 weft.test\n");
        }
        publish.getOutputStream().write("a\n".getBytes(UTF_8));
        publish.getOutputStream().close();
        assertThat(Cli.finish(publish).expect(0).lines()).containsExactly("0");
    }
}
