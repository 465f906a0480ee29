package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** HTTP and the command line under users' quotas, on a real node. Each test has users and topics of its own. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.SAME_THREAD)
class UsersLimitsTest {
    @AutoClose
    private static LocalCluster cluster;

    private static Cli admin;
    private static HttpUser other;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(
                folder, new Layout().nodes(1).faults(0).secure(true).jvmOption(1, "-XX:MaxRAM=1g"));
        admin = commandsOf("admin");
        other = newUser("other", "publish.rate=unlimited");
        assertThat(other.post("topic=small", "{}").statusCode()).isEqualTo(200);
    }

    @Test
    void throttledReadsHoldUpNoOtherUserAndGet429InTheEnd() throws IOException {
        for (int i = 0; i < 3; i++) {
            assertThat(other.post("topic=large", line(900_000)).statusCode()).isEqualTo(200);
        }
        HttpUser slow = newUser("slow", "read.rate=1KB");
        slow.get("topic=large&count=1");
        List<Socket> waiting = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            waiting.add(slow.begin("GET", "topic=large", "Accept: */*"));
        }
        Drill.sleep(ofSeconds(1));

        assertThat(statusOf(other.begin("GET", "topic=small", "Accept: */*"))).isEqualTo("200");
        assertThat(waiting).map(UsersLimitsTest::statusOf).containsOnly("429");
    }

    @Test
    void aSlowUploadRefusesNoOtherRequest() throws IOException {
        try (Socket upload =
                newUser("branch", "publish.rate=unlimited").begin("POST", "topic=scans", "Content-Length: 8000002")) {
            upload.getOutputStream().write(" ".repeat(8_000_000).getBytes(UTF_8));
            Drill.sleep(ofSeconds(1));

            assertThat(other.get("topic=small").statusCode()).isEqualTo(200);
            assertThat(other.post("topic=small", "{}").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void bodiesWithoutALengthKeepToTheQuota() throws IOException {
        HttpUser logs = newUser("logs", "publish.rate=1KB");
        List<Socket> uploads = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            uploads.add(logs.begin("POST", "topic=logs", "Transfer-Encoding: chunked"));
        }
        Drill.sleep(ofSeconds(1));
        String line = line(10_000);
        for (Socket upload : uploads) {
            upload.getOutputStream()
                    .write((Integer.toHexString(line.length()) + "\r\n" + line + "\r\n0\r\n\r\n").getBytes(UTF_8));
        }

        assertThat(other.get("topic=logs&follow&count=2").body().lines().count())
                .isEqualTo(2);
        Drill.sleep(ofSeconds(1));
        assertThat(other.get("topic=logs").body().lines().count()).isLessThan(10);
        for (Socket upload : uploads) {
            upload.close();
        }
    }

    /** Each takes 4 s of the quota. If their parts took turns, the first would end after minutes. */
    @Test
    void bodiesWithoutALengthEndOneAfterAnother() throws Exception {
        HttpUser streams = newUser("streams", "publish.rate=20KB");
        List<Socket> uploads = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            uploads.add(streams.begin("POST", "topic=streams", "Transfer-Encoding: chunked"));
        }
        Drill.sleep(ofSeconds(1));
        String line = line(8_000);
        String chunk = Integer.toHexString(line.length()) + "\r\n" + line + "\r\n";
        for (Socket upload : uploads) {
            upload.getOutputStream().write((chunk.repeat(10) + "0\r\n\r\n").getBytes(UTF_8));
        }

        CompletableFuture<String> first = new CompletableFuture<>();
        uploads.forEach(upload -> new Thread(new FutureTask<>(() -> first.complete(statusOf(upload)))).start());
        assertThat(first.completeOnTimeout("none", 40, TimeUnit.SECONDS).get()).isEqualTo("200");
        for (Socket upload : uploads) {
            upload.close();
        }
    }

    @Test
    void aRepeatGetsItsPositionThoughItsTopicCannotBeCreatedAgain() throws IOException {
        HttpUser app = newUser("app", "topics=1");
        String answer = app.post("topic=first", "{}", "Idempotency-Key", "once").body();
        admin.run("topics delete --with-messages first").expect(0);
        assertThat(app.post("topic=second", "{}").statusCode()).isEqualTo(200);

        assertThat(app.post("topic=first", "{}", "Idempotency-Key", "once").body())
                .isEqualTo(answer);
    }

    @Test
    void conditionalLinesWaitForTheQuotaInTheInput() throws IOException {
        newUser("claims", "publish.rate=100KB");

        Cli.Ran ran = commandsOf("claims")
                .feed(
                        keyedLines(2000),
                        "publish --timeout 12 --key-separator : --if-unchanged-since 0 --topic",
                        conditional("claims"));

        assertThat(ran.status()).as(ran.err()).isZero();
    }

    @Test
    void loweringAQuotaLosesNoLineThatIsUnderWay() throws IOException {
        newUser("import", "publish.rate=unlimited");
        Process command = commandsOf("import").start("publish --timeout 12 --key-separator : --topic import");
        try (Weft weft = cluster.connect();
                OutputStream input = command.getOutputStream()) {
            input.write(keyedLines(50_000).getBytes(UTF_8));
            input.flush();
            other.get("topic=import&follow&count=1&key=49999");
            weft.admin().changeQuota("import", Map.of("publish.rate", "200KB")).join();
            Drill.sleep(ofSeconds(1));
            input.write(keyedLines(4000).getBytes(UTF_8));
        }

        Cli.Ran ran = Cli.finish(command);
        assertThat(ran.status()).as(ran.err()).isZero();
    }

    private static String conditional(String topic) throws IOException {
        admin.run("topics create --set conditional=true", topic).expect(0);
        return topic;
    }

    private static HttpUser newUser(String name, String quota) throws IOException {
        String token = admin.run("tokens create", name, "--publish * --read *")
                .expect(0)
                .out()
                .strip();
        Files.writeString(cluster.folder().resolve(name + ".token"), token);
        admin.run("admin quota", name, quota).expect(0);
        Drill.sleep(ofSeconds(1));
        return new HttpUser(cluster.node(1), token);
    }

    private static Cli commandsOf(String user) {
        return Cli.at(cluster.servers())
                .with("WEFT_CA_FILE", cluster.folder().resolve("ca.pem"))
                .with("WEFT_TOKEN_FILE", cluster.folder().resolve(user + ".token"));
    }

    private static String statusOf(Socket request) {
        try (request) {
            return new String(request.getInputStream().readNBytes(12), UTF_8).replace("HTTP/1.1 ", "");
        } catch (IOException e) {
            return e.toString();
        }
    }

    private static String line(int bytes) {
        return "{\"value\":\"" + "v".repeat(bytes) + "\"}\n";
    }

    private static String keyedLines(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> i + ":" + "v".repeat(1000) + "\n")
                .collect(Collectors.joining());
    }
}
