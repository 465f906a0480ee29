package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.net.netty.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Who gets what over HTTP from real nodes. */
@Timeout(300)
@Isolated
class WebTest {
    private static final SocketFactory PLAIN = SocketFactory.getDefault();

    @TempDir
    Path folder;

    private LocalCluster cluster;

    @Test
    void aSecureNodeShowsEachUserItsOwnGroupsAndStrangersNothing() throws IOException, GeneralSecurityException {
        try (LocalCluster secure = LocalCluster.temporary(
                        folder, new Layout().nodes(1).faults(0).secure(true));
                Weft weft = secure.connect()) {
            cluster = secure;
            Cli admin = Cli.at(cluster.servers())
                    .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                    .with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"));
            String token = admin.run("tokens create shop --group shop*")
                    .expect(0)
                    .out()
                    .strip();
            weft.groups().reset("shop \"1\\2\"", 0);
            weft.groups().reset("payroll", 0);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            SocketFactory tls = context.getSocketFactory();
            String bearer = "Authorization: Bearer " + token;
            String basic = "Authorization: Basic " + Base64.getEncoder().encodeToString((":" + token).getBytes(UTF_8));

            assertThat(await(tls, "GET /metrics", bearer, "weft_group_lag{group=\"shop \\\"1\\\\2\\\"\"} 0"))
                    .contains("weft_broker_wait_seconds_bucket", "weft_disk_free_bytes")
                    .contains("# HELP weft_log_end The next position")
                    .doesNotContainPattern("(?m)^# HELP weft_\\w+ *$")
                    .doesNotContain("payroll");
            try (Publisher publisher = weft.publisher().open()) {
                publisher.publish("orders", new byte[0]).join();
            }
            assertThat(await(tls, "GET /metrics", bearer, "weft_group_lag{group=\"shop \\\"1\\\\2\\\"\"} 1"))
                    .doesNotContain("orders");
            assertThat(await(tls, "GET /overview", basic, "shop")).doesNotContain("payroll");
            for (String path : new String[] {"/", "/page.js", "/metrics", "/overview"}) {
                assertThat(ask(tls, "GET " + path, "Accept: */*")).startsWith("HTTP/1.1 401");
                assertThat(ask(tls, "GET " + path, "Authorization: Bearer weft_wrong"))
                        .startsWith("HTTP/1.1 401");
                assertThat(ask(tls, "GET " + path, "Authorization: Basic !!")).startsWith("HTTP/1.1 401");
                assertThat(ask(PLAIN, "GET " + path, bearer)).startsWith("HTTP/1.1 400");
            }
            assertThat(ask(tls, "GET /health", "Accept: */*")).endsWith("\r\n\r\nok\n");
            assertThat(ask(tls, "POST /overview", bearer)).startsWith("HTTP/1.1 405");
            assertThat(ask(tls, "GET /../node-1.key", bearer)).startsWith("HTTP/1.1 404");

            String insider = admin.run("tokens create insider --read secret --group shop*")
                    .expect(0)
                    .out()
                    .strip();
            admin.feed("1\n2\n", "publish --topic secret").expect(0);
            admin.with("WEFT_TOKEN_FILE", Files.writeString(folder.resolve("insider.token"), insider))
                    .run("read --group shop-all --count 1")
                    .expect(0);
            await(tls, "GET /metrics", "Authorization: Bearer " + insider, "weft_group_lag{group=\"shop-all\"} 1");
            assertThat(await(tls, "GET /metrics", bearer, "shop-all"))
                    .as("The lag of a group that names no topics counts those that its reader may read")
                    .doesNotContain("weft_group_lag{group=\"shop-all\"}");

            Cli shop = Cli.at(cluster.servers())
                    .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                    .with("WEFT_TOKEN", token);
            assertThat(shop.feed("line\n", "publish").expect(1).err()).contains("may publish to no topic");

            admin.run("tokens revoke shop").expect(0);
            await(tls, "GET /metrics", bearer, "HTTP/1.1 401");
        }
    }

    @Test
    void aNodeWithoutAMajorityIsHealthyAndNotReady() throws IOException {
        try (LocalCluster open =
                LocalCluster.temporary(folder, new Layout().nodes(3).faults(1))) {
            cluster = open;
            await(PLAIN, "GET /ready", "Host: localhost:7400", "HTTP/1.1 200");
            assertThat(ask(PLAIN, "GET /", "Host: [::1]:7400")).contains("content-security-policy", "<title>");
            assertThat(ask(PLAIN, "GET /overview", "Host: elsewhere.example")).startsWith("HTTP/1.1 403");
            assertThat(ask(PLAIN, "NONSENSE", "more nonsense")).startsWith("HTTP/1.1 400");
            assertThat(ask(PLAIN, "GET /%zz?%", "Accept: */*")).startsWith("HTTP/1.1 404");

            cluster.node(2).kill();
            cluster.node(3).kill();
            await(PLAIN, "GET /ready", "Accept: */*", "HTTP/1.1 503");
            assertThat(ask(PLAIN, "GET /health", "Accept: */*")).startsWith("HTTP/1.1 200");
            assertThat(await(PLAIN, "GET /metrics", "Accept: */*", "weft_cluster_ready 0"))
                    .doesNotContain("weft_log_end");
        }
    }

    /** Asks again until the answer holds a text. The test's timeout ends the wait. */
    private String await(SocketFactory sockets, String request, String header, String wanted) throws IOException {
        for (String answer = ""; !Thread.currentThread().isInterrupted(); answer = ask(sockets, request, header)) {
            if (answer.contains(wanted)) {
                return answer;
            }
        }
        throw new AssertionError(request + " never gave " + wanted);
    }

    private String ask(SocketFactory sockets, String request, String header) throws IOException {
        InetSocketAddress node = Addresses.parse(cluster.node(1).address());
        try (Socket socket = sockets.createSocket(node.getHostString(), node.getPort())) {
            socket.getOutputStream().write((request + " HTTP/1.1\r\n" + header + "\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
