package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Lag;
import io.weft.client.Message;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.junit.WeftCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class RecipesTest {
    @RegisterExtension
    static final WeftCluster CLUSTER = new WeftCluster(3);

    private final Weft weft = CLUSTER.client();

    @Test
    void replicasOfTheStoreSeeEachOthersWritesWhileANodeIsKilled() throws IOException {
        weft.admin()
                .topics()
                .create("map", Map.of("retention.time", "unlimited"))
                .join();
        try (KeyValueStore one = new KeyValueStore(weft, "map");
                KeyValueStore other = new KeyValueStore(weft, "map")) {
            for (int i = 0; i < 20; i++) {
                one.put("count", "" + i);
                if (i == 10) {
                    CLUSTER.local().node(2).kill();
                }
                assertThat(other.get("count")).contains("" + i);
            }
            other.put("colour", "red");
            other.put("count", null);
        } finally {
            CLUSTER.local().up();
        }
        try (KeyValueStore late = new KeyValueStore(weft, "map")) {
            assertThat(late.get("colour")).contains("red");
            assertThat(late.get("count")).isEmpty();
        }
    }

    @Test
    void rivalsCannotOverdrawAnAccount() {
        createConditional("accounts");
        Account account = new Account(weft, "accounts", "ada");
        account.add(100);
        List<CompletableFuture<Boolean>> withdrawals = IntStream.range(0, 8)
                .mapToObj(i -> CompletableFuture.supplyAsync(() -> account.add(-30), task -> new Thread(task).start()))
                .toList();
        assertThat(withdrawals.stream().filter(CompletableFuture::join)).hasSize(3);
        assertThat(account.balance()).isEqualTo(10);
    }

    @Test
    void aPoolRetriesJobsAndSetsAsideThoseThatKeepFailingOrCrashing() {
        List<String> fine = IntStream.range(0, 40).mapToObj(i -> "task-" + i).toList();
        try (Publisher publisher = weft.publisher().open()) {
            Stream.concat(Stream.of("flaky", "throws", "crashes"), fine.stream())
                    .map(task -> task.getBytes(UTF_8))
                    .forEach(task -> publisher.publish("tasks", task, task));
        }
        Set<String> done = ConcurrentHashMap.newKeySet();
        AtomicInteger flaky = new AtomicInteger();
        RetryingWorker.Job job = message -> {
            String task = new String(message.value(), UTF_8);
            if (task.equals("crashes")) {
                throw new StackOverflowError();
            } else if (task.equals("throws") || (task.equals("flaky") && flaky.incrementAndGet() < 3)) {
                throw new IOException("no luck");
            }
            done.add(task);
        };
        Runnable supervisor = () -> {
            while (weft.groups().lag("pool").map(Lag::messages).orElse(1L) > 0) {
                try (RetryingWorker worker = new RetryingWorker(weft, "pool", "tasks", job)) {
                    while (weft.groups().lag("pool").map(Lag::messages).orElse(1L) > 0) {
                        worker.step();
                    }
                } catch (StackOverflowError crash) {
                    // Its successor goes on.
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            }
        };

        new RetryingWorker(weft, "pool", "tasks", job).close();
        CompletableFuture<Void> other = CompletableFuture.runAsync(supervisor, task -> new Thread(task).start());
        supervisor.run();
        other.join();

        assertThat(done).containsAll(fine).contains("flaky").hasSize(41);
        Map<String, String> reasons = new HashMap<>();
        try (Reader reader = weft.reader().topics("tasks.dead").untilEnd().open()) {
            while (!reader.isFinished()) {
                for (Message dead : reader.poll(ofSeconds(1))) {
                    reasons.put(
                            new String(dead.value(), UTF_8),
                            new String(dead.headers().get(1).value(), UTF_8));
                }
            }
        }
        assertThat(reasons)
                .containsOnly(
                        Map.entry("throws", "java.io.IOException: no luck"),
                        Map.entry("crashes", "3 workers ended before they had done it"));
    }

    @Test
    void aWorkerThatIsReplacedWhileItRunsRepeatsNothing() {
        List<String> jobs = IntStream.range(0, 50).mapToObj(i -> "job-" + i).toList();
        try (Publisher publisher = weft.publisher().open()) {
            jobs.forEach(job -> publisher.publish("jobs", job.getBytes(UTF_8)));
        }
        try (ExactlyOnceWorker old = new ExactlyOnceWorker(weft, "worker", "jobs", "results")) {
            int done = 0;
            while (done == 0) {
                done = old.step(Message::value);
            }
            try (ExactlyOnceWorker next = new ExactlyOnceWorker(weft, "worker", "jobs", "results")) {
                assertThatThrownBy(() -> {
                            while (true) {
                                assertThat(old.step(Message::value)).isZero();
                            }
                        })
                        .hasCauseInstanceOf(PublishException.class);
                while (done < jobs.size()) {
                    done += next.step(Message::value);
                }
            }
        }
        List<String> results = new ArrayList<>();
        try (Reader reader = weft.reader().topics("results").untilEnd().open()) {
            while (!reader.isFinished()) {
                reader.poll(ofSeconds(1)).forEach(result -> results.add(new String(result.value(), UTF_8)));
            }
        }
        assertThat(results).isEqualTo(jobs);
    }

    @Test
    void aWorkerRestartsWhileItCatchesUpOnACompactedTopic() throws InterruptedException {
        weft.admin()
                .topics()
                .create("table", Map.of("compact", "true", "delete.retention.ms", "1000"))
                .join();
        try (Publisher publisher = weft.publisher().open()) {
            IntStream.range(0, 16).forEach(key -> publisher.publish("table", new byte[] {(byte) key}, new byte[1]));
            long end = publisher.publish("table", new byte[1], null).join() + 1;
            weft.admin().trim(end).join();
            while (weft.log().bounds().start() < end || count("table") > 15) {
                Thread.sleep(200);
            }
        }
        int done = 0;
        while (done < 15) {
            try (ExactlyOnceWorker worker = new ExactlyOnceWorker(weft, "copier", "table", "copies")) {
                done += worker.step(Message::value);
            }
        }
        assertThat(count("copies")).isEqualTo(15);
    }

    @Test
    void aWorkerWhoseCheckpointsAreGoneNeitherSkipsNorRepeats() {
        workOnceAndTrim("forgetful");

        assertThatThrownBy(() -> new ExactlyOnceWorker(weft, "forgetful", "forgetful.in", "forgetful.out").close())
                .hasMessageContaining("forgetful.checkpoints has lost");
    }

    @Test
    void compactedCheckpointsOutliveTheLog() {
        weft.admin()
                .topics()
                .create("steady.checkpoints", Map.of("compact", "true"))
                .join();
        workOnceAndTrim("steady");
        workOnceAndTrim("steady");

        assertThat(count("steady.out")).isEqualTo(2);
    }

    private void workOnceAndTrim(String name) {
        for (String topic : List.of(name + ".in", name + ".out")) {
            if (!weft.topics().contains(topic)) {
                weft.admin()
                        .topics()
                        .create(topic, Map.of("retention.time", "unlimited"))
                        .join();
            }
        }
        try (Publisher publisher = weft.publisher().open();
                ExactlyOnceWorker worker = new ExactlyOnceWorker(weft, name, name + ".in", name + ".out")) {
            publisher.publish(name + ".in", new byte[1]).join();
            int done = 0;
            while (done == 0) {
                done = worker.step(Message::value);
            }
        }
        weft.admin().trim(weft.log().bounds().end()).join();
    }

    @Test
    void curlPublishesRetriesDecidesAndReads() throws IOException, InterruptedException {
        Assumptions.assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v curl").start().waitFor() == 0, "no curl");
        createConditional("loads");
        Process script = new ProcessBuilder(
                        "sh", "curl.sh", CLUSTER.local().node(1).address())
                .redirectErrorStream(true)
                .start();
        List<String> lines = script.inputReader(UTF_8).lines().toList();
        assertThat(script.waitFor()).as(lines::toString).isZero();
        assertThat(lines).hasSize(9);
        assertThat(lines.get(0)).contains("\"count\":2");
        assertThat(lines.get(2)).contains("\"count\":1").isEqualTo(lines.get(1));
        assertThat(lines.get(4)).contains("\"error\":\"conflict\"");
        assertThat(lines.get(6)).contains("\"value_base64\":\"AP8=\"");
        assertThat(lines.get(8)).contains("truck-1");
    }

    private int count(String topic) {
        int count = 0;
        try (Reader reader = weft.reader().topics(topic).untilEnd().open()) {
            while (!reader.isFinished()) {
                count += reader.poll(ofSeconds(1)).size();
            }
        }
        return count;
    }

    private void createConditional(String topic) {
        weft.admin()
                .topics()
                .create(topic, Map.of("conditional", "true", "retention.time", "unlimited"))
                .join();
    }
}
