package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.cli.local.LocalNode;
import io.weft.client.GroupInfo;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.group.GroupMessages.DescribeGroup;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Clients ask small nodes for much, and do not read it. */
@Timeout(300)
@Isolated
class UnreadAnswersTest {
    private static final int NODES = 3;
    private static final int TOPICS = 2000;
    private static final int CONNECTIONS = 30;
    private static final int QUESTIONS = 500;
    private static final long PATIENCE_NS = 3_000_000_000L;
    private static final int GROUPS = 60;

    /** Clients ask small nodes for gigabytes of answers at once, and read none of them. */
    @Test
    void theNodesLiveAndServeOthers(@TempDir Path folder) throws IOException, InterruptedException {
        Layout layout = new Layout().nodes(NODES).faults(1);
        for (int id = 1; id <= NODES; id++) {
            layout.jvmOption(id, "-Xmx256m");
        }
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open();
                Transport deaf = new Transport(cluster.credentials(), Throwable::printStackTrace)) {
            for (int i = 0; i < TOPICS; i++) {
                publisher.publish("t".repeat(200) + i, new byte[0]);
            }
            publisher.flush();
            for (int i = 0; i < 30; i++) {
                weft.groups().commitOffsets("large", 0, Map.of("n" + i, new GroupInfo.Offset(i, "x".repeat(30_000))));
            }

            Loop loop = deaf.newLoop("deaf");
            CountDownLatch ended = new CountDownLatch(CONNECTIONS * QUESTIONS * 2);
            for (int i = 0; i < CONNECTIONS; i++) {
                String address = cluster.node(1 + i % NODES).address();
                loop.execute(() -> flood(loop, address, ended));
            }
            ended.await();

            assertThat(weft.groups().describe("large").offsets()).hasSize(30);
            assertThat(weft.topics()).hasSize(TOPICS);
            assertThat(publisher.publish("after", new byte[0]).join()).isEqualTo(TOPICS);
            assertThat(cluster.nodes()).allMatch(LocalNode::isRunning);
        }
    }

    /** Groups with the most and longest topics, and visitors who read only the first line of the page's data. */
    @Test
    @Timeout(180)
    void aPageIsSmallAndNoNodeStops(@TempDir Path folder) throws IOException {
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

    private static void flood(Loop loop, String address, CountDownLatch ended) {
        Session session = Session.connect(loop, new Endpoint(address, Service.FRONT), new Routes());
        session.connection().setReading(false);
        for (int i = 0; i < QUESTIONS; i++) {
            for (Request<?> request : List.<Request<?>>of(new DescribeGroup("large"), new ListTopics())) {
                session.call(request, PATIENCE_NS, reply -> ended.countDown(), failure -> ended.countDown());
            }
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
