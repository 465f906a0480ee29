package io.weft.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class S3HttpTest {
    private static final String LOOPBACK = "127.0.0.1";
    private static final Duration SILENCE = Duration.ofSeconds(2);

    /** More than sockets buffer. */
    private static final int LARGE_BYTES = 48 << 20;

    private static SSLContext ofStore;
    private static SSLContext ofOtherHost;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final List<AutoCloseable> open = new ArrayList<>();

    @BeforeAll
    static void makeCertificates(@TempDir Path folder) throws Exception {
        ofStore = selfSigned(folder.resolve("store"), "ip:" + LOOPBACK);
        ofOtherHost = selfSigned(folder.resolve("other"), "dns:other.invalid");
    }

    @AfterEach
    void close() throws Exception {
        ended.complete(null);
        for (AutoCloseable each : open) {
            each.close();
        }
        threads.shutdownNow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void bodiesOfAnySizeGoBothWays(String scheme) throws Exception {
        URI store = serve(scheme, ofStore, exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        S3Http client = client(ofStore, SILENCE.multipliedBy(10));

        for (int size : new int[] {0, 1, 128 << 10, 1_000_003}) {
            byte[] body = new byte[size];
            new Random(size).nextBytes(body);
            assertThat(put(client, store, body)).isEqualTo(body);
        }
    }

    @Test
    void aStoreNeedsATrustedCertificateForItsOwnName() throws Exception {
        HttpHandler accept = exchange -> exchange.sendResponseHeaders(200, -1);
        S3Http client = client(ofOtherHost, SILENCE.multipliedBy(10));

        for (SSLContext shown : List.of(ofStore, ofOtherHost)) {
            URI store = serve("https", shown, accept);
            assertThatThrownBy(() -> put(client, store, new byte[1])).hasCauseInstanceOf(SSLException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void anUploadEndsIfTheStoreStopsTakingBytes(String scheme) throws Exception {
        URI store = serve(scheme, ofStore, exchange -> ended.join());

        assertThatThrownBy(() -> put(client(ofStore, SILENCE), store, new byte[LARGE_BYTES]))
                .hasCauseInstanceOf(SocketTimeoutException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void aDownloadEndsIfTheStoreStopsGivingBytes(String scheme) throws Exception {
        URI store = serve(scheme, ofStore, exchange -> {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
            ended.join();
        });

        assertThatThrownBy(() -> put(client(ofStore, SILENCE), store, new byte[0]))
                .hasCauseInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void aHandshakeEndsIfTheStoreIsSilent() throws Exception {
        try (ServerSocket silent = new ServerSocket()) {
            silent.bind(new InetSocketAddress(LOOPBACK, 0));

            assertThatThrownBy(() -> put(client(ofStore, SILENCE), uri("https", silent.getLocalPort()), new byte[0]))
                    .hasCauseInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void aSlowUploadOutlastsTheTimeout() throws Exception {
        int steps = 48;
        URI store = serve("https", ofStore, exchange -> {
            while (exchange.getRequestBody().readNBytes(LARGE_BYTES / steps).length > 0) {
                LockSupport.parkNanos(2 * SILENCE.toNanos() / steps);
            }
            exchange.sendResponseHeaders(200, -1);
        });

        assertThat(put(client(ofStore, SILENCE), store, new byte[LARGE_BYTES])).isEmpty();
    }

    private S3Http client(SSLContext trusted, Duration silence) {
        S3Http client = new S3Http(1, silence, trusted);
        open.add(client);
        return client;
    }

    private byte[] put(S3Http client, URI store, byte[] body) throws Exception {
        HttpExecuteRequest request = HttpExecuteRequest.builder()
                .request(SdkHttpRequest.builder()
                        .method(SdkHttpMethod.PUT)
                        .uri(store)
                        .putHeader("Content-Length", String.valueOf(body.length))
                        .build())
                .contentStreamProvider(ContentStreamProvider.fromByteArrayUnsafe(body))
                .build();
        return threads.submit(() -> {
                    try (InputStream in =
                            client.prepareRequest(request).call().responseBody().orElseThrow()) {
                        return in.readAllBytes();
                    }
                })
                .get(15 * SILENCE.toSeconds(), TimeUnit.SECONDS);
    }

    private URI serve(String scheme, SSLContext certificate, HttpHandler handler) throws IOException {
        HttpServer server = scheme.equals("https") ? HttpsServer.create() : HttpServer.create();
        if (server instanceof HttpsServer secure) {
            secure.setHttpsConfigurator(new HttpsConfigurator(certificate));
        }
        server.bind(new InetSocketAddress(LOOPBACK, 0), 0);
        server.setExecutor(threads);
        server.createContext("/", handler);
        server.start();
        open.add(0, () -> server.stop(0));
        return uri(scheme, server.getAddress().getPort());
    }

    private static URI uri(String scheme, int port) {
        return URI.create(scheme + "://" + LOOPBACK + ":" + port + "/file");
    }

    /** It shows a new certificate, and trusts only that. */
    private static SSLContext selfSigned(Path file, String name) throws Exception {
        String password = "password";
        ProcessBuilder keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(), "-keystore", file.toString());
        keytool.command()
                .addAll(List.of(("-genkeypair -keyalg EC -dname CN=store -storepass " + password + " -ext san=" + name)
                        .split(" ")));
        assertThat(keytool.start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, password.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
