package io.weft.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Transport;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a store, or a proxy before it, may answer. */
@Isolated
class S3BucketTest {
    private static final Map<String, String> KEYS =
            Map.of("aws.accessKeyId", "weft", "aws.secretAccessKey", "weft-secret");

    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final Queue<Headers> requests = new ConcurrentLinkedQueue<>();
    private final Transport transport = new Transport(Credentials.NONE, Throwable::printStackTrace);
    private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    private final S3Bucket bucket = new S3Bucket(
            "s3://logs/weft", "http://127.0.0.1:" + server.getAddress().getPort());
    private final FileStore store = bucket.on(transport.newLoop("store"));

    private record Answer(int status, String body) {}

    S3BucketTest() throws IOException {
        KEYS.forEach(System::setProperty);
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestHeaders());
            Answer answer = answers.remove();
            exchange.sendResponseHeaders(answer.status, answer.body.isEmpty() ? -1 : answer.body.length());
            exchange.getResponseBody().write(answer.body.getBytes(UTF_8));
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void close() {
        bucket.close();
        server.stop(0);
        transport.close();
        KEYS.keySet().forEach(System::clearProperty);
        System.clearProperty("aws.configFile");
    }

    @Test
    void aListingGoesOnPastEmptyPagesAndEndsWhenTheStoreSaysSo() {
        answer(
                200,
                "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>");
        answer(200, listing("weft/a/2"));
        answer(200, listing());

        assertThat(store.list("a/", "a/1").join()).containsExactly("a/2");
        assertThat(store.list("a/", "a/2").join()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "<html><body>Back soon</body></html>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
            })
    void aPageThatIsNoListingIsAPassingFailure(String body) {
        answer(200, body);

        assertThat(failureOf(store.list("a/", "")).isPassing()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"weft/b/2", "weft/a/1"})
    void soIsOneWithKeysThatWereNotAskedFor(String key) {
        answer(200, listing(key));

        assertThat(failureOf(store.list("a/", "a/1")).isPassing()).isTrue();
    }

    @Test
    void aRangeMayBeShortOrTheWholeFile() {
        answer(206, "ab");
        answer(200, "abcd");
        answer(416, error("InvalidRange"));

        assertThat(List.of(read(2, 4), read(0, 4), read(9, 4))).containsExactly("ab", "abcd", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ab", "the whole file"})
    void anAnswerThatIsNotTheRangeIsAPassingFailure(String body) {
        answer(200, body);

        assertThat(failureOf(store.get("a/1", 0, 4)))
                .matches(Failure::isPassing)
                .matches(failure -> failure.message().contains("Range"));
    }

    @Test
    void aRefusedFileIsMissingOnlyIfAListingLacksItToo() {
        List<Answer> listings = List.of(
                new Answer(200, listing("weft/a/12")),
                new Answer(200, listing("weft/a/1")),
                new Answer(200, ""),
                new Answer(403, error("AccessDenied")));

        assertThat(listings.stream().map(listing -> {
                    answer(403, error("AccessDenied"));
                    answers.add(listing);
                    return failureOf(store.get("a/1", 0, 4)).code();
                }))
                .containsExactly(
                        Failure.Code.NOT_FOUND,
                        Failure.Code.UNAVAILABLE,
                        Failure.Code.UNAVAILABLE,
                        Failure.Code.UNAVAILABLE);
    }

    @Test
    void aPutHasTheChecksumThatObjectLockNeeds() {
        answer(200, "");

        store.put("a/1", Unpooled.copiedBuffer("abc", UTF_8)).join();

        assertThat(requests.remove().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
    }

    @Test
    void aProfilesRegionSignsRequestsToAnEndpoint(@TempDir Path folder) throws IOException {
        assumeThat(System.getenv()).doesNotContainKeys("AWS_REGION", "AWS_PROFILE");
        Path profile = Files.writeString(folder.resolve("config"), "[default]\nregion = eu-north-1\n");
        System.setProperty("aws.configFile", profile.toString());
        answer(200, listing());

        store.list("a/", "").join();

        assertThat(requests.remove().getFirst("Authorization")).contains("/eu-north-1/");
    }

    private String read(long offset, int length) {
        ByteBuf bytes = store.get("a/1", offset, length).join();
        String text = bytes.toString(UTF_8);
        bytes.release();
        return text;
    }

    private void answer(int status, String body) {
        answers.add(new Answer(status, body));
    }

    private static String listing(String... keys) {
        StringBuilder page = new StringBuilder("<ListBucketResult><IsTruncated>false</IsTruncated>");
        List.of(keys).forEach(key -> page.append("<Contents><Key>").append(key).append("</Key></Contents>"));
        return page + "</ListBucketResult>";
    }

    private static String error(String code) {
        return "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>";
    }

    private static Failure failureOf(CompletableFuture<?> request) {
        Throwable thrown = catchThrowable(request::join);
        assertThat(thrown).as("the request's failure").isNotNull();
        return Steps.cause(thrown);
    }
}
