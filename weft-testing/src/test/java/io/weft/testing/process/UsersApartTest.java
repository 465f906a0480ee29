package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What one user of a real node can see of others, or take from them. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class UsersApartTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Cli admin;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.temporary(
                folder,
                new Layout()
                        .nodes(1)
                        .faults(0)
                        .jvmOption(1, "-XX:MaxRAM=1g")
                        .secure(true)
                        .set("connections.max", "100")
                        .set("shard.names", "40"));
        admin = Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.folder().resolve("admin.token"));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theRightToUseEveryGroupShowsNoTopic() throws Exception {
        assertThat(newUser("clerk --publish payroll")
                        .post("topic=payroll", "{}")
                        .statusCode())
                .isEqualTo(200);
        try (Weft weft = cluster.connect()) {
            weft.reader().group("audit").topics("payroll").open().close();
        }
        HttpUser consumer = newUser("consumer --read shop.* --group *");
        awaitMetric(newUser("grafana --watch *"), "topic=\"payroll\"");

        assertThat(consumer.page("/metrics")).contains("weft_cluster_ready").doesNotContain("payroll");
        assertThat(consumer.page("/overview")).contains("servedBy").doesNotContain("payroll");
    }

    @Test
    void aKafkaGroupsOffsetsNameNoTopicThatItsUserMayNotSee() throws Exception {
        GroupInfo.Offset zero = new GroupInfo.Offset(0, "");
        try (Weft weft = cluster.connect()) {
            weft.groups()
                    .commitOffsets("mixed", 1, Map.of(KafkaGroups.IDLE, zero, "salaries/0", zero, "menus/0", zero));
        }
        Path token = Files.writeString(
                folder.resolve("cook.token"),
                admin.run("tokens create cook --read menus --group mixed")
                        .expect(0)
                        .out());
        Cli cook = Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", token);

        assertThat(cook.run("groups describe mixed").expect(0).out())
                .contains("menus")
                .doesNotContain("salaries");
        assertThat(admin.run("groups describe mixed").expect(0).out()).contains("menus", "salaries");
    }

    @Test
    void oneUserLeavesRoomForOthersGroups() throws IOException {
        List<String> inOneBucket = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "job-" + i)
                .filter(name -> Buckets.ofName(name) == 0)
                .limit(100)
                .toList();
        try (Weft many = connectAs("many --group job-*");
                Weft few = connectAs("few --group job-*")) {
            inOneBucket.stream()
                    .skip(1)
                    .forEach(name -> catchThrowable(() -> many.groups().commitOffsets(name, 1, Map.of())));

            assertThat(catchThrowable(() -> few.groups().commitOffsets(inOneBucket.get(0), 1, Map.of())))
                    .isNull();
        }
    }

    @Test
    void onlyAMonitorSeesOtherUsersInTheMetrics() throws Exception {
        HttpUser exporter = newUser("secret-export --publish exports");
        exporter.post("topic=exports", "{}");
        awaitMetric(exporter, "user=\"secret-export\"");

        assertThat(newUser("prometheus --watch *").page("/metrics")).contains("secret-export");
        assertThat(newUser("guest --read shop.*").page("/metrics"))
                .contains("weft_cluster_ready")
                .doesNotContain("secret-export");
    }

    @Test
    void aRevocationClosesIdleConnections() throws IOException {
        try (Socket idle = newUser("leaky --publish leaks").begin("POST", "topic=leaks", "Content-Length: 2")) {
            assertThat(finishPost(idle)).endsWith("200");

            admin.run("tokens revoke leaky").expect(0);

            assertThatCode(idle.getInputStream()::readAllBytes).doesNotThrowAnyException();
        }
    }

    @Test
    void oneUserLeavesConnectionsToOthers() throws IOException {
        HttpUser greedy = newUser("greedy --publish greedy");
        HttpUser modest = newUser("modest --publish modest");
        List<Socket> held = new ArrayList<>();
        try {
            do {
                held.add(greedy.begin("POST", "topic=greedy", "Content-Length: 2"));
            } while (finishPost(held.get(held.size() - 1)).endsWith("200"));

            assertThat(held).hasSizeGreaterThan(50);
            assertThat(modest.post("topic=modest", "{}").statusCode()).isEqualTo(200);
            admin.run("tokens revoke greedy").expect(0);
        } finally {
            for (Socket socket : held) {
                socket.close();
            }
        }
    }

    @Test
    void oneUserLeavesMemoryToOthersBodies() throws Exception {
        HttpUser bulk = newUser("bulk --publish bulk");
        HttpUser plain = newUser("plain --publish plain");
        String body = "{\"value\":\"" + "v".repeat(900_000) + "\"}";
        assertThat(plain.post("topic=plain", body).statusCode()).isEqualTo(200);
        List<Socket> stalled = new ArrayList<>();
        try {
            for (int i = 0; i < 40; i++) {
                stalled.add(bulk.begin("POST", "topic=bulk", "Content-Length: 500001"));
                stalled.get(i).getOutputStream().write(new byte[500_000]);
            }
            assertThat(stalled.get(39).getInputStream().read())
                    .as("the answer to the last body")
                    .isPositive();

            assertThat(plain.post("topic=plain", body).statusCode()).isEqualTo(200);
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }

    @Test
    void oneUserLeavesKeysToOthers() throws IOException {
        HttpUser busy = newUser("busy --publish busy");
        assertThat(IntStream.range(0, 300)
                        .map(i -> busy.post("topic=busy", "{}", "Idempotency-Key", "key-" + i)
                                .statusCode()))
                .containsOnly(200, 507);

        assertThat(newUser("calm --publish calm")
                        .post("topic=calm", "{}", "Idempotency-Key", "first")
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void aReaderIsToldOnlyOfTrimsInItsOwnTopics() throws IOException {
        HttpUser till = newUser("till --publish * --read till.*");
        try (Weft weft = cluster.connect()) {
            till.post("topic=till.sales", "{}");
            long from = weft.admin().status().join().end();
            till.post("topic=other", "{}".repeat(10));
            weft.admin().trim(from + 10).join();
            till.post("topic=till.sales", "{}");

            assertThat(till.get("from=" + from).body()).contains("till.sales");
            assertThat(till.get("from=" + (from - 1)).statusCode()).isEqualTo(410);
        }
    }

    @Test
    void nobodyPublishesToTheNamesThatKafkasClientsKnow() throws IOException {
        HttpUser all = newUser("mirror --publish *");
        try (Weft weft = cluster.connect();
                Publisher publisher = weft.publisher().open()) {
            for (String topic : List.of("__weft_log", "__consumer_offsets")) {
                assertThat(all.post("topic=" + topic, "{}").statusCode()).isEqualTo(400);
                assertThat(catchThrowable(() -> publisher.publish(topic, new byte[1])))
                        .hasMessageContaining("reserved");
            }
        }
    }

    /** Sends the body, and returns the answer up to its status. */
    private static String finishPost(Socket socket) throws IOException {
        socket.getOutputStream().write("{}".getBytes(UTF_8));
        return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }

    private static void awaitMetric(HttpUser watcher, String text) throws InterruptedException {
        while (!watcher.page("/metrics").contains(text)) {
            Thread.sleep(100);
        }
    }

    private static Weft connectAs(String rights) throws IOException {
        String token = admin.run("tokens create " + rights).expect(0).out().strip();
        return Weft.builder(cluster.servers())
                .token(cluster.folder().resolve("ca.pem"), token)
                .threads(1)
                .connect();
    }

    private static HttpUser newUser(String rights) throws IOException {
        return new HttpUser(
                cluster.node(1),
                admin.run("tokens create " + rights).expect(0).out().strip());
    }
}
