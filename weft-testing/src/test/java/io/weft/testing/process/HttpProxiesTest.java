package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What proxies and simple tools do with a connection, on a real node. */
@Timeout(120)
class HttpProxiesTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static HttpUser user;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.temporary(folder, HttpApiTest.small());
        user = new HttpUser(cluster.node(1), "");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aWholeUrlIsTakenAndItsHostCounts() throws IOException {
        String rest = "/v1/messages?topic=whole HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}";
        assertThat(sendAndStop("POST HTTP://localhost:7400" + rest)).startsWith("HTTP/1.1 200");
        assertThat(sendAndStop("POST http://weft.example" + rest)).startsWith("HTTP/1.1 403");
        assertThat(sendAndStop("GET http://localhost/health HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
        assertThat(user.get("topic=whole").body().lines()).hasSize(1);
    }

    @Test
    void aClientThatStopsSendingAfterAWholeRequestGetsItsAnswer() throws IOException {
        String head = "POST /v1/messages?topic=half HTTP/1.1\r\nContent-Length: ";
        for (int i = 0; i < 20; i++) {
            assertThat(sendAndStop(head + "2\r\n\r\n{}"))
                    .startsWith("HTTP/1.1 200")
                    .contains("\"count\":1");
            assertThat(sendAndStop(head + "3\r\n\r\n{}")).startsWith("HTTP/1.1 400");
        }
        assertThat(sendAndStop("GET /v1/messages?topic=half HTTP/1.0\r\n\r\n").lines())
                .filteredOn(line -> line.startsWith("{"))
                .hasSize(20);
        assertThat(sendAndStop("GET /v1/messages?topic=none&follow=true HTTP/1.1\r\n\r\n"))
                .doesNotContain("{");
        assertThat(sendAndStop("")).isEmpty();
    }

    /** Closes its own side, and reads until the node has closed the other. */
    private static String sendAndStop(String request) throws IOException {
        try (Socket socket = user.connect()) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
