package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.batch.Header;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Publishing and reading over HTTP, on real nodes. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class HttpApiTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String KEY = "Idempotency-Key";
    private static final String SEQUENCE = "Idempotency-Sequence";

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Weft weft;
    private static HttpUser user;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.temporary(folder, small());
        weft = cluster.connect();
        user = new HttpUser(cluster.node(1), "");
    }

    @AfterAll
    static void stop() throws IOException {
        weft.close();
        cluster.close();
    }

    @Test
    void whatIsReadIsWhatTheCommandPrintsAndCanBePostedAgain() throws IOException {
        byte[] binary = {0, -1, '\n', -128};
        List<Header> headers = List.of(new Header("a", binary), new Header("a", null));
        try (Publisher publisher = weft.publisher().open()) {
            publisher.publish("copy", binary, binary, headers);
            publisher.publish("copy", null, "é\"😀".getBytes(UTF_8));
            publisher.publish("copy", new byte[0], null);
            publisher.publish("copy", new byte[1 << 20]).join();
        }
        String lines = user.get("topic=copy").body();
        assertThat(lines)
                .isEqualTo(Cli.at(cluster.servers())
                        .run("read --topic copy --format json")
                        .expect(0)
                        .out());
        assertThat(user.get("topic=copy&key=%00%FF%0A%80").body().lines())
                .containsExactly(lines.lines().findFirst().orElseThrow());

        JsonNode stored = expect(
                200,
                user.post("", BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(lines.getBytes(UTF_8)))));
        assertThat(stored.get("count").asInt()).isEqualTo(4);
        String own = "\"(position|publisher)\":\\d+";
        assertThat(user.get("count=4&from=" + stored.get("position")).body().replaceAll(own, ""))
                .isEqualTo(lines.replaceAll(own, ""));
    }

    @Test
    void aFollowerGetsWhatIsPublishedLater() {
        HttpResponse<Stream<String>> follower =
                user.get("topic=news&from=end&follow=true&count=2", BodyHandlers.ofLines());
        Iterator<String> lines = follower.body().iterator();
        for (String value : List.of("first", "second")) {
            long position = position(200, user.post("topic=news", line(value)));
            assertThat(lines.next()).contains("\"position\":" + position + ",", value);
        }
        assertThat(lines.hasNext()).isFalse();
    }

    @Test
    void aBadRequestIsToldWhyAndStoresNothing() throws IOException {
        for (String bad : List.of(
                "{",
                "[]",
                "7",
                "{'value':{}}",
                "{'valeu':''}",
                "{'value':'a','value':'b'}",
                "{'value':'\\ud800'}",
                "{'value_base64':'!'}",
                "{'topic':'a b'}",
                "{'timestamp':1e3}",
                "{'timestamp':99999999999999999999}",
                "{'headers':[{}]}")) {
            assertThat(expect(400, user.post("topic=bad", "{}\n" + bad.replace('\'', '"')))
                            .get("message")
                            .asText())
                    .startsWith("line 2: ");
        }
        expect(400, user.post("topic=bad", BodyPublishers.ofString(line("é"), ISO_8859_1)));
        expect(400, user.post("topic=bad", ""));
        expect(400, user.post("", "{}"));
        expect(400, user.post("topic=bad&if_unchanged=0", "{}"));
        expect(400, user.post("topic=bad", "{}", SEQUENCE, "1"));
        expect(415, user.post("topic=bad", "{}", "Content-Encoding", "gzip"));
        expect(413, user.post("topic=bad", line("v".repeat(1 << 20))));
        expect(413, user.post("topic=bad", "{}".repeat(65_537)));
        expect(413, user.post("topic=bad", " ".repeat(9 << 20)));
        for (String query : List.of(
                "from=-1", "from=soon", "from=99999999999", "count=x", "follow=maybe", "topic=a%20b", "group=g")) {
            expect(400, user.get(query));
        }
        assertThat(raw("topic=bad", "Transfer-Encoding: chunked", "2\r\n{}\r\nzz\r\n"))
                .startsWith("HTTP/1.1 400");
        assertThat(raw("topic=%zz", "Content-Length: 2", "{}")).startsWith("HTTP/1.1 400");
        assertThat(user.get("topic=bad").body()).isEmpty();
    }

    @Test
    void aTerseReadGivesEachFieldOnce() throws IOException {
        expect(200, user.post("topic=terse", "{\"key\":\"注\",\"value_base64\":\"/w==\"} {\"value_base64\":\"AAA=\"}"));

        assertThat(user.get("topic=terse&terse=true").body())
                .contains("\"key\":\"注\",\"value_base64\":\"/w==\",", "\"key\":null,\"value_base64\":\"AAA=\",");
    }

    @Test
    void aWebPageCannotPublishThroughItsVisitorsBrowser() throws IOException {
        expect(403, user.post("topic=page", "{}", "Origin", "https://elsewhere.example", "Content-Type", "text/plain"));
        expect(403, user.post("topic=page", "{}", "Origin", "null"));
        expect(403, user.post("topic=page", "{}", "Sec-Fetch-Site", "same-site"));
        assertThat(raw("topic=page", "Host: rebound.example\r\nContent-Length: 2", "{}"))
                .startsWith("HTTP/1.1 403");
        assertThat(user.get("topic=page").body()).isEmpty();
    }

    @Test
    void aConnectionServesOneRequestAfterAnother() throws IOException {
        try (Socket socket = user.begin("POST", "topic=kept", "Expect: 100-continue\r\nContent-Length: 2")) {
            BufferedReader in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            assertThat(in.readLine()).startsWith("HTTP/1.1 100");
            socket.getOutputStream().write("{}".getBytes(UTF_8));
            assertThat(in.lines().anyMatch(line -> line.endsWith("\"count\":1}")))
                    .isTrue();
            socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            assertThat(in.lines().toList()).endsWith("ok");
        }
        String pipelined = "POST /v1/messages?topic=kept HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
        assertThat(raw("topic=kept", "Content-Length: 2", "{}" + pipelined))
                .containsOnlyOnce("HTTP/1.1 200")
                .contains("connection: close");
        assertThat(user.get("topic=kept").body().lines()).hasSize(2);
    }

    @Test
    void aDeletedTopicsMessagesAreHidden() throws IOException {
        long old = position(200, user.post("topic=deleted", line("old")));
        Cli.at(cluster.servers()).run("topics delete deleted --with-messages").expect(0);
        HttpResponse<String> answer = user.get("topic=deleted");
        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(answer.body()).isEmpty();
        assertThat(position(410, user.get("topic=deleted&from=" + old))).isGreaterThan(old);
        try (Socket follower = user.begin("GET", "follow&topic=deleted&from=" + old, "Accept: */*")) {
            assertThat(new String(follower.getInputStream().readAllBytes(), UTF_8))
                    .contains("\"error\":\"trimmed\"")
                    .doesNotEndWith("0\r\n\r\n");
        }
    }

    @Test
    void aConditionLetsOneWinAndAKeyTellsTheWinnerSoAgain() {
        weft.admin().topics().create("loads", Map.of("conditional", "true")).join();
        String ifNew = "topic=loads&if_unchanged_since=0";
        String mine = line("assigned") + line("loaded");
        long won = position(200, user.post(ifNew, mine, KEY, "mine"));
        assertThat(position(409, user.post(ifNew, mine))).isEqualTo(won + 1);
        assertThat(position(409, user.post(ifNew, mine, KEY, "rival"))).isEqualTo(won + 1);

        String end =
                user.get("topic=loads&key=k").headers().firstValue("weft-end").orElseThrow();
        expect(200, user.post("topic=loads&if_unchanged_since=" + end, line("delivered")));
        assertThat(position(200, user.post(ifNew, mine, KEY, "mine"))).isEqualTo(won);

        expect(400, user.post(ifNew, mine + "{\"key\":\"other\"}"));
        expect(400, user.post("topic=loads", mine));
        expect(404, user.post("topic=missing&if_unchanged_since=0", mine));
        assertThat(user.get("topic=loads").body().lines()).hasSize(3);
    }

    @Test
    void aKeyTellsTheWinnerAlsoInATopicThatWasCreatedAgain() {
        String ifNew = "topic=again&if_unchanged_since=0";
        for (int round = 0; round < 2; round++) {
            weft.admin().topics().create("again", Map.of("conditional", "true")).join();
            long won = position(200, user.post(ifNew, line("v" + round), KEY, "mine"));

            assertThat(position(200, user.post(ifNew, line("v" + round), KEY, "mine")))
                    .isEqualTo(won);
            assertThat(position(409, user.post(ifNew, line("v" + round), KEY, "rival")))
                    .isEqualTo(won);
            weft.admin().topics().delete("again").join();
        }
    }

    @Test
    void aWinnerWhoseMessageIsCompactedAwayIsNeverToldThatItLost() throws IOException, InterruptedException {
        try (LocalCluster own = LocalCluster.temporary(folder, small());
                Weft client = own.connect()) {
            HttpUser caller = new HttpUser(own.node(1), "");
            client.admin()
                    .topics()
                    .create("state", Map.of("conditional", "true", "compact", "true"))
                    .join();
            String ifNew = "topic=state&if_unchanged_since=0";
            expect(200, caller.post(ifNew, line("first"), KEY, "mine"));
            expect(200, caller.post("topic=state&if_unchanged_since=1", line("second")));
            await(() -> caller.get("topic=state").body().lines().count() == 1);

            assertThat(position(200, caller.post(ifNew, line("first"), KEY, "mine")))
                    .isZero();
            assertThat(position(409, caller.post(ifNew, line("first"), KEY, "rival")))
                    .isOne();

            client.admin().trim(2).join();
            await(() -> caller.get("from=0").statusCode() == 410);
            assertThat(position(504, caller.post(ifNew, line("first"), KEY, "mine")))
                    .isOne();
        }
    }

    @Test
    void aConditionalMessageKeepsAnyTimestamp() {
        weft.admin().topics().create("timed", Map.of("conditional", "true")).join();
        String field = "\"timestamp\":" + Long.MIN_VALUE;
        expect(200, user.post("topic=timed&if_unchanged_since=0", "{\"key\":\"k\"," + field + "}"));

        assertThat(user.get("topic=timed").body()).contains(field);
    }

    @Test
    void aKeyIsForOneBatchUntilItsSequenceRises() {
        long first = position(200, user.post("topic=keyed", line("a"), KEY, "sender"));
        for (int repeat = 0; repeat < 20; repeat++) {
            assertThat(position(200, user.post("topic=keyed", line("a"), KEY, "sender")))
                    .isEqualTo(first);
        }
        expect(422, user.post("topic=keyed", line("b"), KEY, "sender"));
        expect(200, user.post("topic=keyed", line("b"), KEY, "sender", SEQUENCE, "2"));
        expect(422, user.post("topic=keyed", line("a"), KEY, "sender", SEQUENCE, "1"));
        assertThat(user.get("topic=keyed").body().lines()).hasSize(2);
    }

    @Test
    void racingRetriesThroughAllNodesStoreEachBatchOnceThroughCrashes() throws IOException {
        try (LocalCluster three =
                LocalCluster.temporary(folder, new Layout().nodes(3).faults(1))) {
            List<HttpUser> nodes = List.of(
                    new HttpUser(three.node(1), ""), new HttpUser(three.node(2), ""), new HttpUser(three.node(3), ""));
            List<Long> positions = new ArrayList<>();
            for (int i = 0; i < 30; i++) {
                String key = "batch-" + i;
                List<CompletableFuture<Long>> racers = IntStream.range(0, 3)
                        .mapToObj(first -> CompletableFuture.supplyAsync(
                                () -> insist(nodes, first, key), task -> new Thread(task).start()))
                        .toList();
                if (i == 15) {
                    three.node(1).kill();
                }
                List<Long> told =
                        racers.stream().map(CompletableFuture::join).distinct().toList();
                assertThat(told).hasSize(1);
                positions.addAll(told);
            }
            three.node(2).kill();
            three.node(3).kill();
            three.up();
            for (int i = 0; i < positions.size(); i++) {
                assertThat(insist(nodes, i, "batch-" + i)).isEqualTo(positions.get(i));
            }
            List<String> log = nodes.get(0).get("topic=once").body().lines().toList();
            assertThat(log).hasSize(2 * positions.size());
            for (int i = 0; i < log.size(); i++) {
                assertThat(log.get(i))
                        .contains("\"position\":" + (positions.get(i / 2) + i % 2) + ",", "\"batch-" + i / 2 + "\"");
            }
        }
    }

    @Test
    void usersAreHeldToTheirRightsAndQuotas() throws IOException {
        try (LocalCluster secure = LocalCluster.temporary(folder, small().secure(true))) {
            Cli admin = Cli.at(secure.servers())
                    .with("WEFT_CA_FILE", secure.folder().resolve("ca.pem"))
                    .with("WEFT_TOKEN_FILE", secure.folder().resolve("admin.token"));
            HttpUser shop = newUser(secure, admin, "shop --publish shop* --publish drop --read shop*");
            HttpUser bank = newUser(secure, admin, "bank --publish bank*");
            HttpUser stranger = new HttpUser(secure.node(1), "weft_wrong");
            admin.run("admin quota shop topics=1").expect(0);

            expect(401, stranger.post("topic=shop", "{}"));
            expect(401, stranger.get(""));
            expect(200, bank.post("topic=bank", line("secret"), KEY, "same"));
            expect(200, shop.post("topic=shop", line("own"), KEY, "same"));
            expect(403, shop.post("topic=shop", "{}\n{\"topic\":\"bank\"}"));
            expect(403, shop.post("topic=drop&if_unchanged_since=0", line("blind")));
            expect(403, shop.get("topic=shop&topic=bank"));
            expect(403, bank.get(""));
            expect(507, shop.post("topic=shop-2", "{}"));
            assertThat(shop.get("").body().lines()).singleElement().asString().contains("own");

            admin.run("admin quota bank topics=1").expect(0);
            expect(200, bank.post("topic=bank", "{}"));
            admin.run("topics delete --with-messages bank").expect(0);
            expect(200, bank.post("topic=bank-2", "{}"));
            expect(507, bank.post("topic=bank", "{}"));

            admin.run("admin quota shop publish.rate=100KB read.rate=100KB").expect(0);
            Drill.sleep(ofSeconds(1));
            long startNs = System.nanoTime();
            for (int i = 0; i < 25; i++) {
                expect(200, shop.post("topic=shop", line("v".repeat(20_000))));
            }
            long publishedNs = System.nanoTime();
            assertThat(shop.get("topic=shop").body().lines()).hasSize(26);
            assertThat(Duration.ofNanos(publishedNs - startNs)).isGreaterThan(ofSeconds(3));
            assertThat(Duration.ofNanos(System.nanoTime() - publishedNs)).isGreaterThan(ofSeconds(3));

            Stream<String> following =
                    shop.get("from=end&follow", BodyHandlers.ofLines()).body();
            admin.run("tokens revoke shop").expect(0);
            assertThatThrownBy(following::toList).isInstanceOf(UncheckedIOException.class);
            expect(401, shop.post("topic=shop", "{}"));
        }
    }

    @Test
    void stalledClientsMakeWayAndLeaveNoMemoryBehind() throws IOException {
        try (LocalCluster own = LocalCluster.temporary(folder, small())) {
            HttpUser client = new HttpUser(own.node(1), "");
            for (int i = 0; i < 6; i++) {
                expect(200, client.post("topic=t", line("v".repeat(500_000)).repeat(8)));
            }
            expect(
                    413,
                    client.post(
                            "topic=t",
                            BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[9 << 20]))));
            List<Socket> stalled = new ArrayList<>();
            for (int i = 0; i < 12; i++) {
                stalled.add(client.begin("GET", i % 2 == 0 ? "follow" : "follow&topic=t", "Accept: */*"));
            }
            try (Socket sender = client.begin("POST", "topic=t", "Content-Length: 100")) {
                sender.getOutputStream().write("{}".getBytes(UTF_8));
                assertThat(new String(sender.getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 408");
            }
            assertThat(client.get("topic=t").body().lines().count()).isEqualTo(48);
            for (Socket socket : stalled) {
                socket.close();
            }
            URI metrics = URI.create("http://" + own.node(1).address() + "/metrics");
            for (long unused = 0; unused < 3; Drill.sleep(Duration.ofMillis(100))) {
                try (InputStream in = metrics.toURL().openStream()) {
                    unused = new String(in.readAllBytes(), UTF_8)
                            .lines()
                            .filter(line -> line.matches("weft_memory_used_bytes.*\"http_.* 0(\\.0)?"))
                            .count();
                }
                assertThat(Thread.currentThread().isInterrupted())
                        .as("memory is still held")
                        .isFalse();
            }
        }
    }

    @Test
    void keysLeaveHalfOfTheNamesToOthers() throws IOException {
        try (LocalCluster own = LocalCluster.temporary(folder, small().set("shard.names", "4"));
                Weft other = own.connect()) {
            HttpUser client = new HttpUser(own.node(1), "");
            assertThat(IntStream.range(0, 100)
                            .map(i -> client.post("topic=t", "{}", KEY, "key-" + i)
                                    .statusCode()))
                    .containsOnly(200, 507);
            expect(200, client.post("topic=t", "{}", KEY, "key-0", SEQUENCE, "2"));
            other.publisher().name("still-room").open().close();
        }
    }

    /** Tries one node after another until one tells the position. */
    private static long insist(List<HttpUser> nodes, int first, String key) {
        for (int attempt = 0; ; attempt++) {
            try {
                HttpResponse<String> answer = nodes.get((first + attempt) % nodes.size())
                        .post("topic=once", line(key).repeat(2), KEY, key);
                if (answer.statusCode() != 503 && answer.statusCode() != 504) {
                    return position(200, answer);
                }
            } catch (CompletionException e) {
                assertThat(e).hasCauseInstanceOf(IOException.class);
            }
            Drill.sleep(Duration.ofMillis(10L * attempt * (first % 3 + 1)));
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(100);
        }
    }

    static Layout small() {
        return new Layout().nodes(1).faults(0).jvmOption(1, "-XX:MaxRAM=1g");
    }

    private static HttpUser newUser(LocalCluster secure, Cli admin, String rights) throws IOException {
        return new HttpUser(
                secure.node(1),
                admin.run("tokens create " + rights).expect(0).out().strip());
    }

    private static String raw(String query, String header, String body) throws IOException {
        try (Socket socket = user.begin("POST", query, header)) {
            socket.getOutputStream().write(body.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String line(String value) {
        return "{\"key\":\"k\",\"value\":\"" + value + "\"}\n";
    }

    private static long position(int status, HttpResponse<String> answer) {
        return expect(status, answer).get("position").asLong();
    }

    private static JsonNode expect(int status, HttpResponse<String> answer) {
        assertThat(answer.statusCode()).as(answer::body).isEqualTo(status);
        try {
            return JSON.readTree(answer.body());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
