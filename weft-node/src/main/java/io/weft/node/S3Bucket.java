package io.weft.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.CompositeByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.weft.core.host.FileStore;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.ssl.SSLContexts;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The files under a prefix of an S3 bucket. Its threads and its client are made when first needed. Requests wait for a thread, and
 * are bounded by the memory that their senders have taken for them.
 *
 * <p>Every failure but a missing file counts as passing, since an operator can mend wrong keys or a full bucket. So does an answer that is
 * not what was asked for, as from a proxy: it must not pass for a damaged file or an empty folder. It repeats no request.
 */
final class S3Bucket implements AutoCloseable {
    private static final int THREADS = 64;

    /** Buffers of this size are pooled, where one for a whole section would be fresh memory each time. */
    private static final int PIECE_BYTES = 256 << 10;

    private static final int PARTIAL_CONTENT = 206;
    private static final int FORBIDDEN = 403;
    private static final int BEYOND_THE_END = 416;

    private final String url;
    private final String endpoint;
    private final String bucket;
    private final String keyPrefix;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS, THREADS, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), new DefaultThreadFactory("s3", true));
    private @Nullable S3Client client;

    private interface Call<T> {
        T make(S3Client s3) throws IOException;
    }

    S3Bucket(String url, String endpoint) {
        String[] parts = (url + "/").split("/", 4);
        this.url = url;
        this.endpoint = endpoint;
        this.bucket = parts[2];
        this.keyPrefix = parts[3];
        threads.allowCoreThreadTimeOut(true);
    }

    FileStore on(Loop loop) {
        return new OnLoop(loop);
    }

    @Override
    public synchronized void close() {
        threads.shutdownNow();
        if (client != null) {
            client.close();
        }
    }

    /** Files have checksums of their own, and many stores do not know those that the library would add. */
    private synchronized S3Client client() {
        if (client == null) {
            S3ClientBuilder builder = S3Client.builder()
                    .httpClientBuilder(
                            defaults -> new S3Http(THREADS, FileStore.SILENCE, SSLContexts.createSystemDefault()))
                    // Signing in chunks copies each byte to fresh heap.
                    .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
                    .overrideConfiguration(calls -> calls.retryStrategy(retries -> retries.maxAttempts(1)))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
            if (!endpoint.isEmpty()) {
                builder.endpointOverride(URI.create(endpoint))
                        .forcePathStyle(true)
                        .region(new AwsRegionProviderChain(
                                        new SystemSettingsRegionProvider(),
                                        new AwsProfileRegionProvider(),
                                        () -> Region.US_EAST_1)
                                .getRegion());
            }
            client = builder.build();
        }
        return client;
    }

    /** A store may give empty pages before the end. The library takes any body for a listing, even none. */
    private List<String> firstPage(S3Client s3, String prefix, String after) throws IOException {
        for (ListObjectsV2Response page : s3.listObjectsV2Paginator(list -> list.bucket(bucket)
                .prefix(keyPrefix + prefix)
                .startAfter(after.isEmpty() ? null : keyPrefix + after))) {
            List<String> keys = page.contents().stream().map(S3Object::key).toList();
            if (page.isTruncated() == null
                    || !keys.stream()
                            .allMatch(key -> key != null
                                    && key.startsWith(keyPrefix + prefix)
                                    && key.compareTo(keyPrefix + after) > 0)) {
                break;
            }
            if (!keys.isEmpty() || !page.isTruncated()) {
                return keys.stream()
                        .map(key -> key.substring(keyPrefix.length()))
                        .toList();
            }
        }
        throw new IOException("the answer is not a listing of " + keyPrefix + prefix);
    }

    /** A bucket with Object Lock takes no file without a checksum, and this is the one that all stores know. */
    private static String md5Of(ByteBuf bytes) {
        try {
            return Md5Utils.md5AsBase64(new ByteBufInputStream(bytes.duplicate()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A store may answer with the whole file if that is just the range. */
    private static boolean isRange(GetObjectResponse answer, long offset, int length) {
        Long bytes = answer.contentLength();
        return answer.sdkHttpResponse().statusCode() == PARTIAL_CONTENT
                ? (bytes == null || (bytes > 0 && bytes <= length))
                        && (answer.contentRange() == null
                                || answer.contentRange().startsWith("bytes " + offset + "-"))
                : offset == 0 && bytes != null && bytes == length;
    }

    private final class OnLoop implements FileStore {
        private final Loop loop;

        OnLoop(Loop loop) {
            this.loop = loop;
        }

        @Override
        public CompletableFuture<Done> put(String name, ByteBuf bytes) {
            RequestBody body = RequestBody.fromContentProvider(
                    () -> new ByteBufInputStream(bytes.duplicate()), bytes.readableBytes(), "application/octet-stream");
            return run(s3 -> s3.putObject(
                            put -> put.bucket(bucket).key(keyPrefix + name).contentMD5(md5Of(bytes)), body))
                    .whenComplete((stored, thrown) -> bytes.release())
                    .thenApply(stored -> new Done());
        }

        @Override
        public CompletableFuture<ByteBuf> get(String name, long offset, int length) {
            CompositeByteBuf bytes = loop.allocator().compositeDirectBuffer(Integer.MAX_VALUE);
            return run(s3 -> fill(bytes, s3, name, offset, length)).whenComplete((filled, thrown) -> {
                if (thrown != null) {
                    bytes.release();
                }
            });
        }

        private ByteBuf fill(CompositeByteBuf bytes, S3Client s3, String name, long offset, int length)
                throws IOException {
            String range = "bytes=" + offset + "-" + (offset + length - 1);
            byte[] step = new byte[Math.min(length, PIECE_BYTES)];
            try (ResponseInputStream<GetObjectResponse> in =
                    s3.getObject(get -> get.bucket(bucket).key(keyPrefix + name).range(range))) {
                if (!isRange(in.response(), offset, length)) {
                    in.abort();
                    throw new IOException(
                            "the answer to a get of " + name
                                    + " is not the range that was asked for. The store, and any proxy before it, must honour Range");
                }
                for (int read; (read = in.readNBytes(step, 0, step.length)) > 0; ) {
                    bytes.addComponent(true, loop.allocator().directBuffer(read).writeBytes(step, 0, read));
                }
            } catch (S3Exception e) {
                // Some stores refuse a missing file to those who may list only a prefix.
                if (e.statusCode() == FORBIDDEN && !firstPage(s3, name, "").contains(name)) {
                    throw NoSuchKeyException.builder()
                            .message("there is no " + name)
                            .cause(e)
                            .build();
                } else if (e.statusCode() != BEYOND_THE_END) {
                    throw e;
                }
            }
            return bytes;
        }

        @Override
        public CompletableFuture<Done> delete(String name) {
            return run(s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(keyPrefix + name)))
                    .thenApply(deleted -> new Done())
                    .exceptionallyCompose(thrown ->
                            Steps.cause(thrown).isPassing() ? failedFuture(thrown) : completedFuture(new Done()));
        }

        @Override
        public CompletableFuture<List<String>> list(String prefix, String after) {
            return run(s3 -> firstPage(s3, prefix, after));
        }

        private <T> CompletableFuture<T> run(Call<T> call) {
            CompletableFuture<T> result = new CompletableFuture<>();
            threads.execute(() -> {
                try {
                    T value = call.make(client());
                    loop.execute(() -> result.complete(value));
                } catch (IOException | RuntimeException | Error e) {
                    Failure.Code code =
                            e instanceof NoSuchKeyException ? Failure.Code.NOT_FOUND : Failure.Code.UNAVAILABLE;
                    loop.execute(() -> Steps.failing(result).accept(new Failure(code, url + ": " + e.getMessage())));
                }
            });
            return result;
        }
    }
}
