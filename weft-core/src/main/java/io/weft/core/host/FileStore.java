package io.weft.core.host;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.wire.Done;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Where immutable files are kept by name, as in a bucket. An instance belongs to one loop. Its futures complete there, always, and
 * fail with {@link Steps.Stopped}. After a {@linkplain Failure#isPassing passing} failure, a change may still take effect.
 */
public interface FileStore {
    /** A request fails once the store has taken and given nothing for this long. */
    Duration SILENCE = Duration.ofSeconds(10);

    /** Takes over the buffer. The file appears whole or not at all. */
    CompletableFuture<Done> put(String name, ByteBuf bytes);

    /** A buffer that the caller releases, which is short if the file ends before. It fails as {@code NOT_FOUND} if there is no such file. */
    CompletableFuture<ByteBuf> get(String name, long offset, int length);

    /** Succeeds too if there is no such file. */
    CompletableFuture<Done> delete(String name);

    /** The next page of the names that have a prefix and sort after another, in order. It is empty only at the end. */
    CompletableFuture<List<String>> list(String prefix, String after);
}
