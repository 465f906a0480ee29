package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decoded records of segments, fetched once however many ask. The least recently used go when it is full. */
final class RecordCache<T> {
    /** A lookup walks from a page down to a block, so its whole path must fit, however small the cache. */
    static final int LEAST_RECORDS = 64;

    private final Loop loop;
    private final Fetcher fetcher;
    private final long mostBytes;
    private final Function<ByteBuf, T> decode;
    private final Consumer<T> onDropped;
    private final Runnable onProgress;
    private final Map<RecordRef, Optional<T>> records = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<RecordRef> underWay = new HashSet<>();
    private long bytes;

    /** {@code decode} borrows a payload. {@code onProgress} runs after each fetch, while its record is sure to be here. */
    RecordCache(
            Loop loop,
            Fetcher fetcher,
            long mostBytes,
            Function<ByteBuf, T> decode,
            Consumer<T> onDropped,
            Runnable onProgress) {
        this.loop = loop;
        this.fetcher = fetcher;
        this.mostBytes = mostBytes;
        this.decode = decode;
        this.onDropped = onDropped;
        this.onProgress = onProgress;
    }

    /** Returns the record if it is here. Otherwise it starts fetching it, unless it {@link #isTrimmed}. */
    @Nullable
    T get(RecordRef ref) {
        Optional<T> known = records.get(ref);
        if (known == null && underWay.add(ref)) {
            fetcher.fetch(
                    ref,
                    record -> put(ref, Optional.of(decode.apply(record.slice().skipBytes(Records.HEADER_BYTES)))),
                    failure -> onFailure(ref, failure));
        }
        return known == null ? null : known.orElse(null);
    }

    /** Only the root's word makes a record trimmed. After any other failure the next look fetches it again. */
    private void onFailure(RecordRef ref, Failure failure) {
        if (failure.code() == Failure.Code.TRIMMED) {
            put(ref, Optional.empty());
        } else {
            loop.schedule(Times.RETRY_NS, () -> {
                underWay.remove(ref);
                onProgress.run();
            });
        }
    }

    boolean isTrimmed(RecordRef ref) {
        return Optional.empty().equals(records.get(ref));
    }

    private void put(RecordRef ref, Optional<T> record) {
        underWay.remove(ref);
        records.put(ref, record);
        bytes += ref.length();
        onProgress.run();
        for (var oldest = records.entrySet().iterator(); bytes > mostBytes && records.size() > LEAST_RECORDS; ) {
            Map.Entry<RecordRef, Optional<T>> dropped = oldest.next();
            bytes -= dropped.getKey().length();
            dropped.getValue().ifPresent(onDropped);
            oldest.remove();
        }
    }
}
