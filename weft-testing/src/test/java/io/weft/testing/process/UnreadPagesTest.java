package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Groups with the most and longest topics, and visitors who read only the first line of the page's data. */
@Timeout(180)
@Isolated
class UnreadPagesTest {
    private static final int GROUPS = 60;

    @Test
    void theAnswerIsSmallAndNoNodeStops(@TempDir Path folder) throws IOException {
        Layout layout = new Layout().nodes(1).faults(0).jvmOption(1, "-XX:MaxRAM=1g");
        List<String> topics =
                IntStream.range(0, 1024).mapToObj(i -> "t".repeat(240) + i).toList();
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect()) {
            for (int group = 0; group < GROUPS; group++) {
                weft.groups().reset("g" + group, 0);
                weft.reader().group("g" + group).topics(topics).open().close();
            }
            URI node = URI.create("http://" + cluster.node(1).address());
            String page = "";
            while (!page.contains("\"g59\"")) {
                try (Socket visitor = ask(node)) {
                    page = new String(visitor.getInputStream().readAllBytes(), UTF_8);
                }
            }
            assertThat(page.length()).isLessThan(GROUPS * 5_000 + 100_000);
            assertThat(page).contains("and 1008 more");

            List<Socket> visitors = new ArrayList<>();
            for (int i = 0; i < 64; i++) {
                visitors.add(ask(node));
            }
            for (Socket visitor : visitors) {
                assertThat(new String(visitor.getInputStream().readNBytes(12), UTF_8))
                        .isIn("HTTP/1.1 200", "HTTP/1.1 503");
            }
            for (Socket visitor : visitors) {
                visitor.close();
            }
            assertThat(cluster.node(1).isRunning()).isTrue();
        }
    }

    private static Socket ask(URI node) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4 << 10);
        socket.connect(new InetSocketAddress(node.getHost(), node.getPort()));
        socket.getOutputStream().write("GET /overview HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        return socket;
    }
}
