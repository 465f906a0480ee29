package io.weft.node;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.ClientTlsStrategyBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Carries the S3 library's requests over Apache's client. The library's own adapter uploads with a system call for each 8 KiB, and
 * waits for ever if the store stops taking bytes.
 */
final class S3Http implements SdkHttpClient {
    /** The most that Java's sockets pass to one system call. */
    private static final int WRITE_BYTES = 128 << 10;

    private final Duration silence;
    private final CloseableHttpClient http;
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("s3-timer", true));

    S3Http(int connections, Duration silence, SSLContext tls) {
        this.silence = silence;
        timer.setRemoveOnCancelPolicy(true);
        http = HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setTlsSocketStrategy(ClientTlsStrategyBuilder.create()
                                .useSystemProperties()
                                .setSslContext(tls)
                                .buildClassic())
                        .setMaxConnTotal(connections)
                        .setMaxConnPerRoute(connections)
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setConnectTimeout(Timeout.of(silence.dividedBy(5)))
                                .setSocketTimeout(Timeout.of(silence))
                                .build())
                        .build())
                .useSystemProperties()
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .disableCookieManagement()
                .build();
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest given) {
        SdkHttpRequest head = given.httpRequest();
        HttpUriRequestBase request = new HttpUriRequestBase(head.method().name(), head.getUri());
        head.forEachHeader((name, values) -> values.forEach(value -> request.addHeader(name, value)));
        request.removeHeaders(HttpHeaders.CONTENT_LENGTH);
        long length = head.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH)
                .map(Long::parseLong)
                .orElse(-1L);
        given.contentStreamProvider()
                .ifPresent(body ->
                        request.setEntity(new EntityTemplate(length, null, null, out -> upload(body, out, request))));
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                ClassicHttpResponse response = http.executeOpen(null, request, null);
                SdkHttpResponse.Builder answer = SdkHttpResponse.builder().statusCode(response.getCode());
                response.headerIterator()
                        .forEachRemaining(header -> answer.appendHeader(header.getName(), header.getValue()));
                InputStream body = response.getEntity() == null
                        ? InputStream.nullInputStream()
                        : response.getEntity().getContent();
                return HttpExecuteResponse.builder()
                        .response(answer.build())
                        .responseBody(AbortableInputStream.create(body, this))
                        .build();
            }

            @Override
            public void abort() {
                request.cancel();
            }
        };
    }

    @Override
    public void close() {
        http.close(CloseMode.IMMEDIATE);
        timer.shutdownNow();
    }

    /** A socket's timeout covers only its reads. */
    private void upload(ContentStreamProvider body, OutputStream out, HttpUriRequestBase request) throws IOException {
        byte[] step = new byte[WRITE_BYTES];
        AtomicLong silentSeconds = new AtomicLong();
        Runnable look = () -> {
            if (silentSeconds.incrementAndGet() > silence.toSeconds()) {
                request.cancel();
            }
        };
        Future<?> watch = timer.scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
        try (InputStream in = body.newStream()) {
            for (int read; (read = in.readNBytes(step, 0, step.length)) > 0; ) {
                out.write(step, 0, read);
                silentSeconds.set(0);
            }
        } catch (IOException e) {
            throw request.isCancelled() ? new SocketTimeoutException("the store has stopped taking bytes") : e;
        } finally {
            watch.cancel(false);
        }
    }
}
