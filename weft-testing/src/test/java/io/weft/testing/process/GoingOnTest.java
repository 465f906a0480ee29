package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.protocol.topic.TopicChange;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Where HTTP and the command line say that a read goes on, it does. */
@Timeout(300)
@Execution(ExecutionMode.SAME_THREAD)
class GoingOnTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Weft weft;
    private static Publisher publisher;
    private static HttpUser user;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
        weft = cluster.connect();
        publisher = weft.publisher().open();
        user = new HttpUser(cluster.node(1), "");
    }

    @AfterAll
    static void stop() throws IOException {
        weft.close();
        cluster.close();
    }

    @Test
    void oneAnswerLeadsPastARunOfHiddenMessages() throws IOException {
        long first = publish("short", "a", "v");
        publish("short", "b", "v");
        publish("short", "c", "v");
        long kept = publish("long", "d", "v");
        publish("short", "e", "v");
        weft.admin().topics().delete("short").join();
        String query = "topic=short&topic=long&from=";

        JsonNode refusal = get(query + first).get(0);

        assertThat(refusal.get("position").asLong()).isEqualTo(kept);
        assertThat(refusal.get("certain").isBoolean()).isTrue();
        assertThat(keys(get(query + refusal.get("from").asText()))).containsExactly("d");
    }

    @Test
    void aBrokenReadGoesOnWithTheLossesThatItBeganWith() throws IOException {
        long first = publish("stays", "a", "v");
        publish("goes", "b", "v");
        publish("stays", "c", "v");
        weft.admin().topics().delete("goes").join();
        String query = "topic=stays&topic=goes&from=";

        String began = user.get(query + "kept:" + first + "&count=1")
                .headers()
                .firstValue("Weft-Bookmark")
                .orElseThrow();

        assertThat(keys(get(query + began.replaceFirst("\\d+", Long.toString(first + 1)))))
                .containsExactly("c");
        assertThat(user.get(query + (first + 1)).statusCode()).isEqualTo(410);
    }

    @Test
    void aLongBookmarkIsNeverShortened() throws IOException {
        long first = publish("ledger", "a", "v");
        StringBuilder query = new StringBuilder("topic=ledger");
        for (int i = 0; i < 100; i++) {
            hideThrough("expired-" + i, publish("expired-" + i, "b", "v"));
            query.append("&topic=expired-").append(i);
        }
        publish("ledger", "c", "v");
        String page = query + "&count=1&from=kept:" + first;

        HttpResponse<String> answer = user.get(page + "&bookmark=true");

        String next = parse(answer.body()).get(1).get("from").asText();
        assertThat(keys(get(query + "&from=" + next))).containsExactly("c");
        assertThat(answer.headers().firstValue("Weft-Bookmark").orElseThrow()).hasSizeGreaterThan(4096);
        assertThat(user.get(page).headers().firstValue("Weft-Bookmark")).isEmpty();
    }

    @Test
    void onlyAnErrorIsMarkedAsWeftsOwn() {
        assertThat(user.get("from=nonsense").headers().firstValue("Weft-Error")).isPresent();
        assertThat(user.get("from=end").headers().firstValue("Weft-Error")).isEmpty();
    }

    @Test
    void aCompactedTopicCanBeReadAgainAndInPages() throws IOException {
        weft.admin()
                .topics()
                .create("table", Map.of("compact", "true", "delete.retention.ms", "1000"))
                .join();
        publish("table", "a", "v");
        publish("table", "k", "v");
        long middle = publish("table", "b", "v");
        publish("table", "k", null);
        trim(publish("table", "c", "v") + 1);
        while (get("topic=table").size() > 3) {
            Drill.sleep(Duration.ofMillis(200));
        }

        JsonNode refusal = get("topic=table&from=" + middle).get(0);
        assertThat(keys(get("topic=table&from=" + refusal.get("position")))).containsExactly("a", "b", "c");

        assertThat(keys(get("topic=table&from=-2"))).containsExactly("a", "b", "c");
        String from = "start";
        for (String key : List.of("a", "b", "c")) {
            List<JsonNode> page = get("topic=table&count=1&bookmark=true&from=" + from);
            assertThat(keys(page)).containsExactly(key, "");
            from = page.get(1).get("from").asText();
        }
    }

    @Test
    void pagesOfOneMessageMissNothingUntoldAmidFloorsAndTrims() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        weft.admin()
                .topics()
                .create("kept", 1, Map.of("retention.time", "unlimited"))
                .join();
        weft.admin().topics().create("plain", 1, Map.of()).join();
        TreeMap<Long, String> unread = new TreeMap<>();
        String from = Long.toString(weft.log().bounds().end());
        for (int step = 0; step < 25; step++) {
            for (int i = 0; i < 3; i++) {
                String topic = random.nextBoolean() ? "kept" : "plain";
                unread.put(publish(topic, "k", "v"), topic);
            }
            long cut = random.nextLong(unread.firstKey(), unread.lastKey()) + 1;
            int action = random.nextInt(6);
            String topic = action == 0 ? "kept" : "plain";
            if (action < 2) {
                long created = weft.admin()
                        .topics()
                        .records(List.of(topic))
                        .join()
                        .get(0)
                        .created();
                weft.admin()
                        .topics()
                        .change(List.of(new TopicChange.RaiseFloors(topic, created, cut, new long[0])), false)
                        .join();
            } else if (action == 2) {
                trim(cut);
            }
            boolean lost = action <= 2 && unread.headMap(cut).values().removeIf(topic::equals);
            int refusals = 0;
            long goal = lost ? unread.ceilingKey(cut) : unread.firstKey();
            while (unread.containsKey(goal) && refusals < 2) {
                List<JsonNode> page = get("topic=kept&topic=plain&count=1&bookmark=true&from=" + from);
                from = page.get(page.size() - 1).get("from").asText();
                if (page.get(0).has("error")) {
                    refusals++;
                } else {
                    assertThat(page.get(0).get("position").asLong())
                            .isEqualTo(unread.pollFirstEntry().getKey());
                }
            }
            assertThat(refusals).as("in step %d", step).isEqualTo(lost ? 1 : 0);
        }
    }

    @Test
    void barePositionsLeadToAllThatAKeptTopicHasAmongAnothersLosses() throws IOException {
        weft.admin()
                .topics()
                .create("deeds", Map.of("retention.time", "unlimited"))
                .join();
        long first = publish("deeds", "a", "v");
        publish("clicks", "lost", "v");
        publish("deeds", "b", "v");
        publish("deeds", "c", "v");
        publish("clicks", "lost", "v");
        trim(publish("deeds", "d", "v") + 1);
        publish("clicks", "e", "v");

        for (String page : List.of("", "&count=1", "&count=1&bookmark=true")) {
            StringBuilder got = new StringBuilder();
            for (long from = first; got.indexOf("e") < 0 && got.length() < 10; ) {
                for (JsonNode line : parse(overHttp10("topic=deeds&topic=clicks&from=" + from + page)
                        .split("\r\n\r\n")[1])) {
                    if (line.has("position")) {
                        got.append(line.path("key").asText("!"));
                        from = line.get("position").asLong() + (line.has("error") ? 0 : 1);
                    }
                }
            }
            assertThat(got).as(page).hasToString("a!bc!de");
        }
        List<JsonNode> before = get("topic=deeds&topic=clicks&count=1&bookmark=true&from=" + first);
        assertThat(get("topic=deeds&topic=clicks&from="
                        + before.get(1).get("from").asText()))
                .as("a page before a loss accepts nothing")
                .anyMatch(line -> line.has("error"));
    }

    @Test
    void aPositionPassesNothingKeptWhileAnotherTopicsFloorRises() throws IOException {
        Map<String, String> forEver = Map.of("retention.time", "unlimited");
        weft.admin().topics().create("bills", forEver).join();
        weft.admin().topics().create("ticks", 1, forEver).join();
        long lost = publish("ticks", "lost", "v");
        long kept = publish("bills", "a", "v");
        trim(kept + 1);
        hideThrough("ticks", lost);
        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(
                () -> {
                    while (running.get()) {
                        hideThrough("ticks", publish("ticks", "lost", "v"));
                    }
                },
                task -> new Thread(task).start());
        try {
            for (int i = 0; i < 200; i++) {
                JsonNode refusal =
                        get("topic=bills&topic=ticks&count=1&from=" + lost).get(0);
                assertThat(refusal.path("error").asText()).isEqualTo("trimmed");
                assertThat(refusal.get("position").asLong()).isEqualTo(kept);
                assertThat(refusal.get("certain").isBoolean()).isTrue();
            }
        } finally {
            running.set(false);
            load.join();
        }
    }

    @Test
    void aMalformedStartIsRefused() {
        assertThat(List.of("1.5", "0.AAAA", "0._____w", "-1.", "kept:", "kept:-1", "kept:999999999"))
                .allSatisfy(from ->
                        assertThat(user.get("from=" + from).statusCode()).isEqualTo(400));
    }

    @Test
    void theCommandThatAGroupIsToldToRunLeadsToAllThatIsKept() throws IOException {
        weft.admin().topics().create("audit", Map.of("retention.time", "365d")).join();
        Cli cli = Cli.at(cluster.servers());
        String read = "read --group billing --topic audit --topic scans";
        publish("audit", "k", "first");
        cli.run(read).expect(0);
        publish("audit", "k", "second");
        trim(publish("scans", "k", "lost") + 1);

        String told = cli.run(read).expect(1).err();
        assertThat(told).contains("`weft groups reset ");
        cli.run(told.substring(told.indexOf("groups reset"), told.lastIndexOf('`')))
                .expect(0);

        assertThat(cli.run(read).expect(0).out()).isEqualTo("second\n");
        assertThat(cli.run("read --topic audit --key k --last").expect(0).out()).isEqualTo("second\n");
    }

    @Test
    void aReadFromTheEndOfAGrowingLogStopsWhereItBegins() {
        AtomicBoolean running = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(
                () -> {
                    while (running.get()) {
                        publish("busy", "k", "v");
                    }
                },
                task -> new Thread(task).start());
        try {
            for (int i = 0; i < 100; i++) {
                HttpHeaders headers = user.get("from=end").headers();
                assertThat(headers.firstValue("Weft-End")).isPresent().isEqualTo(headers.firstValue("Weft-From"));
            }
        } finally {
            running.set(false);
            load.join();
        }
    }

    @Test
    void anAnswerOverHttp10HasALengthOrIsRefused() throws IOException {
        publish("old", "k", "v");
        String lines = user.get("topic=old").body();
        assertThat(overHttp10("topic=old"))
                .contains("content-length: " + lines.length() + "\r\n")
                .endsWith(lines);

        IntStream.range(0, 18).forEach(i -> publish("old", "k", "v".repeat(500_000)));

        assertThat(overHttp10("topic=old"))
                .startsWith("HTTP/1.1 400")
                .contains("use HTTP/1.1")
                .doesNotContain("weft-end");
        assertThat(overHttp10("topic=old&bookmark=true").lines())
                .last()
                .asString()
                .startsWith("{\"from\"");
        while (user.page("/metrics")
                .lines()
                .noneMatch(line -> line.matches("weft_memory_used_bytes.*http_lines.* 0(\\.0)?"))) {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("memory is still held")
                    .isFalse();
            Drill.sleep(Duration.ofMillis(100));
        }
    }

    @Test
    void andAnErrorLeavesItShortOfThatLength() throws IOException {
        long first = publish("stays", "k", "v");
        publish("goes", "k", "v");
        weft.admin().topics().delete("goes").join();

        String[] answer = overHttp10("topic=stays&topic=goes&from=" + first).split("\r\n\r\n");

        assertThat(answer[1].lines()).hasSize(2).last().asString().contains("trimmed");
        assertThat(answer[0].lines()).contains("content-length: " + (answer[1].length() + 1));
    }

    @Test
    void aRequestCanRequireTheHistoryOfItsPosition() {
        assertThat(user.get("topic=own").headers().firstValue("Weft-History")).contains(weft.history());
        String other = "topic=own&history=0123456789abcdef-0";

        assertThat(List.of(user.get(other), user.post(other, "{}")))
                .allMatch(answer -> answer.statusCode() == 412 && answer.body().contains("other_history"));
        assertThat(user.get("history=x").statusCode()).isEqualTo(400);
        assertThat(user.post("topic=own&history=" + weft.history(), "{}").statusCode())
                .isEqualTo(200);
        assertThat(user.get("topic=own&history=" + weft.history()).body().lines())
                .hasSize(1);
    }

    private static String overHttp10(String query) throws IOException {
        URI node = URI.create("http://" + cluster.node(1).address());
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            socket.getOutputStream().write(("GET /v1/messages?" + query + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static long publish(String topic, String key, String value) {
        return publisher
                .publish(topic, key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8))
                .join();
    }

    private static void hideThrough(String topic, long position) {
        TopicAdmin topics = weft.admin().topics();
        long created = topics.records(List.of(topic)).join().get(0).created();
        topics.change(List.of(new TopicChange.RaiseFloors(topic, created, position + 1, new long[0])), false)
                .join();
    }

    private static void trim(long position) {
        weft.admin().trim(position).join();
        while (weft.log().bounds().start() < position) {
            Drill.sleep(Duration.ofMillis(50));
        }
    }

    private static List<JsonNode> get(String query) throws IOException {
        return parse(user.get(query).body());
    }

    private static List<JsonNode> parse(String body) throws IOException {
        return JSON.readerFor(JsonNode.class).<JsonNode>readValues(body).readAll();
    }

    private static List<String> keys(List<JsonNode> lines) {
        return lines.stream().map(line -> line.path("key").asText()).toList();
    }
}
