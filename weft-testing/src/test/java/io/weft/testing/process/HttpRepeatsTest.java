package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.ConditionalBatch;
import io.weft.client.Weft;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats of conditional requests under an Idempotency-Key, once messages have gone. */
@Timeout(300)
class HttpRepeatsTest {
    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private Weft weft;

    private HttpUser user;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
        weft = cluster.connect();
        user = new HttpUser(cluster.node(1), "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"changed", "first"})
    void aCopyOfItsLineIsNotTakenForTheFirstAttempt(String copiedValue) throws IOException {
        weft.admin()
                .topics()
                .create("t", Map.of("conditional", "true", "compact", "true"))
                .join();
        String answer = post("k").body();
        String copy = user.get("topic=t").body().replace("first", copiedValue);
        assertThat(user.post("if_unchanged_since=1", copy).statusCode()).isEqualTo(200);
        while (user.get("topic=t").body().lines().count() > 1) {
            Drill.sleep(ofMillis(200));
        }

        assertThat(post("k").body()).isEqualTo(answer).contains("\"position\":0");
        Cli.at(cluster.servers()).run("admin trim", 2).expect(0);
        restart();
        assertThat(post("k").statusCode()).isEqualTo(504);
    }

    @Test
    void aMessageThatIsKeptIsFoundThoughOthersAreGone() throws IOException {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        IntStream.range(0, 3000)
                .mapToObj(i -> weft.publishIf("t", ("old-" + i).getBytes(UTF_8), 0, null))
                .toList()
                .forEach(CompletableFuture::join);
        trimAll();
        String answer = post("new").body();

        assertThat(post("new").body()).isEqualTo(answer).contains("\"position\":3000");
        restart();
        assertThat(post("new").body()).isEqualTo(answer);
    }

    @Test
    void anAttemptThatMayBeAmongWhatIsGoneIsNotCalledLost() throws IOException {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        assertThat(post("k").statusCode()).isEqualTo(200);
        trimAll();
        restart();

        assertThat(post("k").statusCode()).isEqualTo(504);
    }

    @Test
    void norIsOneThatWasCompactedBeforeThatWasSwitchedOff() throws IOException {
        weft.admin()
                .topics()
                .create("t", Map.of("conditional", "true", "compact", "true", "retention.time", "unlimited"))
                .join();
        assertThat(post("k").statusCode()).isEqualTo(200);
        weft.publishIf("t", "k".getBytes(UTF_8), 1, new byte[1]).join();
        while (user.get("topic=t").body().lines().count() > 1) {
            Drill.sleep(ofMillis(200));
        }
        Cli.at(cluster.servers()).run("admin trim", 2).expect(0);
        weft.admin().topics().set("t", Map.of("compact", "false")).join();
        restart();

        assertThat(post("k").statusCode()).isEqualTo(504);
    }

    @Test
    void aRepeatFindsItsFirstAttemptInADeletedTopic() {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        String answer = post("k").body();

        weft.admin().topics().delete("t").join();
        assertThat(post("k").body()).isEqualTo(answer);
        assertThat(post("other").statusCode()).isEqualTo(404);

        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        assertThat(post("k").body()).isEqualTo(answer);
        assertThat(post("other").body()).contains("\"position\":1");
    }

    @Test
    void norIsItStoredAgainOnceTheLogHasTrimmedThatAttempt() {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        post("k");
        weft.admin().topics().delete("t").join();
        weft.admin().trim(1).join();
        assertThat(post("k").statusCode()).isEqualTo(504);
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();

        HttpResponse<String> repeat = post("k");

        assertThat(weft.log().bounds().end()).isEqualTo(1);
        assertThat(repeat.statusCode()).isEqualTo(504);
        assertThat(repeat.body()).contains("\"position\":1");
        assertThat(post("k", 1).body()).contains("\"position\":1", "\"count\":1");
    }

    @Test
    void aTrimOfOlderMessagesOfTheDeletedTopicHidesNoLaterAttempt() {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        post("old");
        String answer = post("k").body();
        weft.admin().topics().delete("t").join();
        weft.admin().trim(1).join();
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();

        assertThat(post("k").body()).isEqualTo(answer);
        assertThat(post("old").statusCode()).isEqualTo(504);
    }

    @Test
    void repeatsThatRaceWithDeletionsAndCreationsAllGetTheFirstAnswer() {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        for (int round = 0; round < 10; round++) {
            String key = "k" + round;
            String answer = post(key).body();
            CompletableFuture<Void> created = weft.admin()
                    .topics()
                    .delete("t")
                    .thenCompose(deleted -> weft.admin().topics().create("t", Map.of("conditional", "true")));
            IntStream.range(0, 4).parallel().forEach(sender -> {
                while (!created.isDone()) {
                    HttpResponse<String> repeat = post(key);
                    assertThat(repeat.statusCode()).as(repeat.body()).isIn(200, 504);
                    assertThat(repeat.statusCode() == 504 ? answer : repeat.body())
                            .isEqualTo(answer);
                }
            });
            created.join();
        }

        assertThat(weft.log().bounds().end()).isEqualTo(10);
    }

    @Test
    void aCallPassesOverNoDeletedTopicThatItsSenderHasNotSearched() {
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        post("k");
        weft.admin().topics().delete("t").join();
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        ConditionalBatch batch = new ConditionalBatch("t", new byte[] {'k'}, 0).add(new byte[1]);

        assertThatThrownBy(weft.publishIf(batch.passDeletedBelow(0))::join).hasMessageContaining("created again");
        assertThat(weft.publishIf(batch.passDeletedBelow(1)).join().position()).isOne();
    }

    @Test
    void aLogThatOutlastsTheExpiryRefusesNoNewKey() throws IOException {
        Cli.at(cluster.servers()).run("admin settings name.expiry=1s").expect(0);
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();
        post("k");
        while (weft.admin().topics().expiredEnd().join() < 1) {
            Drill.sleep(ofMillis(200));
        }
        weft.admin().topics().delete("t").join();
        weft.admin().trim(1).join();
        weft.admin().topics().create("t", Map.of("conditional", "true")).join();

        assertThat(post("other").statusCode()).isEqualTo(200);
    }

    private HttpResponse<String> post(String key) {
        return post(key, 0);
    }

    private HttpResponse<String> post(String key, long unchangedSince) {
        return user.post(
                "topic=t&if_unchanged_since=" + unchangedSince,
                "{\"key\":\"" + key + "\",\"value\":\"first\"}",
                "Idempotency-Key",
                "once");
    }

    private void trimAll() throws IOException {
        Cli.at(cluster.servers()).run("admin trim", weft.log().bounds().end()).expect(0);
        // A read that the deletion of the files overtakes would break off.
        while (weft.log().bounds(List.of("t")).start() < weft.log().bounds().end()) {
            Drill.sleep(ofMillis(200));
        }
    }

    /** The shards forget their keys. */
    private void restart() throws IOException {
        cluster.down();
        cluster.up();
        user = new HttpUser(cluster.node(1), "");
    }
}
