package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.IndexMessages.Bucket;
import io.weft.core.topicindex.Sample.Link;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads samples from the store, through a cache. A sample is fetched once however many wait for it, and only a few at a time. */
final class Samples {
    /** Decoded, a sample is about so many times as large, at most. */
    static final int EXPANSION = 8;

    private final Loop loop;
    private final Fetcher fetcher;
    private final ReadPatience patience = new ReadPatience();
    private final long mostBytes;
    private final Map<RecordRef, Sample> cached = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<RecordRef, CompletableFuture<Sample>> awaited = new HashMap<>();
    private final ArrayDeque<RecordRef> queued = new ArrayDeque<>();
    private long cachedBytes;
    private long fetchingBytes;
    private boolean closed;

    /**
     * Two neighbours among a bucket's samples, as far as a search needs them.
     *
     * @param position that of the earlier one
     */
    record Interval<T>(long position, T before, T after) {}

    Samples(Loop loop, Fetcher fetcher, long mostBytes) {
        this.loop = loop;
        this.fetcher = fetcher;
        this.mostBytes = mostBytes;
    }

    long memoryBytes() {
        return cachedBytes;
    }

    /** Null stands for the empty sample. */
    CompletableFuture<Sample> load(@Nullable Link link) {
        if (link == null) {
            return completedFuture(Sample.EMPTY);
        }
        Sample known = cached.get(link.ref());
        if (known != null) {
            return completedFuture(known);
        }
        CompletableFuture<Sample> loaded = awaited.computeIfAbsent(link.ref(), ref -> {
            queued.add(ref);
            return new CompletableFuture<>();
        });
        fetchQueued();
        return loaded;
    }

    /** Begins to load what a new indexer needs for its first sample and trim, up to half of the cache. */
    void prefetch(List<Bucket> buckets) {
        long bytes = 0;
        for (Bucket bucket : buckets) {
            for (Link link : Arrays.asList(bucket.last(), bucket.first())) {
                bytes += link == null ? 0 : link.ref().length();
                if (bytes * EXPANSION <= mostBytes / 2) {
                    load(link);
                }
            }
        }
    }

    /** As it was stored, or empty if it is not in memory. */
    byte[] copyOf(RecordRef ref) {
        Sample known = cached.get(ref);
        return known == null ? new byte[0] : ByteBufUtil.getBytes(known.encode());
    }

    void put(RecordRef ref, Sample sample) {
        cachedBytes += cached.putIfAbsent(ref, sample) == null ? sample.memoryBytes() : 0;
        for (Iterator<Sample> oldest = cached.values().iterator(); cachedBytes > mostBytes && cached.size() > 1; ) {
            cachedBytes -= oldest.next().memoryBytes();
            oldest.remove();
        }
    }

    /**
     * Finds the first of a bucket's samples that lies beyond what is sought, and the one before it. The newest one must lie beyond,
     * and the one at the log's start is taken not to.
     *
     * @param extract takes what is needed of a sample, so that a search holds no more than that
     * @param isBeyond gets a sample's position too
     */
    <T> CompletableFuture<Interval<T>> search(
            Bucket bucket, long start, Function<Sample, T> extract, BiPredicate<Long, T> isBeyond) {
        return load(bucket.first())
                .thenApply(extract)
                .thenCompose(first -> load(bucket.last())
                        .thenCompose(last -> new Search<>(extract, isBeyond, start, first, last).begin()));
    }

    /** Loads that are open may never end. */
    void close() {
        closed = true;
        fetcher.close();
    }

    private void fetchQueued() {
        while (!closed && !queued.isEmpty() && fetchingBytes * EXPANSION < mostBytes) {
            RecordRef ref = queued.remove();
            fetchingBytes += ref.length();
            long begunNs = loop.nowNs();
            long allowedNs = patience.ns();
            Steps.fetch(loop, fetcher, ref, ref.length(), allowedNs)
                    .whenComplete((record, thrown) -> {
                        long tookNs = loop.nowNs() - begunNs;
                        patience.onEnded(allowedNs, tookNs, tookNs >= allowedNs);
                    })
                    .thenApply(record -> Sample.decode(record.skipBytes(Records.HEADER_BYTES)))
                    .whenComplete((sample, thrown) -> onFetched(ref, sample, thrown));
        }
    }

    private void onFetched(RecordRef ref, Sample sample, @Nullable Throwable thrown) {
        fetchingBytes -= ref.length();
        CompletableFuture<Sample> loaded = Objects.requireNonNull(awaited.remove(ref));
        if (thrown == null) {
            put(ref, sample);
            loaded.complete(sample);
        } else {
            Steps.failing(loaded)
                    .accept(new Failure(
                            Failure.Code.UNAVAILABLE,
                            "the topic index cannot read a sample: "
                                    + Steps.cause(thrown).message()));
        }
        fetchQueued();
    }

    /** It tries the sample before the newest, where most lookups end, and after that always the oldest that it has a link to. */
    private final class Search<T> {
        private final Function<Sample, T> extract;
        private final BiPredicate<Long, T> isBeyond;

        /** Those within the interval, by position. */
        private final NavigableMap<Long, Link> links = new TreeMap<>();

        private Interval<T> interval;

        Search(Function<Sample, T> extract, BiPredicate<Long, T> isBeyond, long start, T first, Sample last) {
            this.extract = extract;
            this.isBeyond = isBeyond;
            this.interval = new Interval<>(start, first, extract.apply(last));
            takeLinks(last);
        }

        CompletableFuture<Interval<T>> begin() {
            return follow(links.lastEntry());
        }

        private CompletableFuture<Interval<T>> follow(Map.@Nullable Entry<Long, Link> next) {
            return next == null
                    ? completedFuture(interval)
                    : load(next.getValue()).thenCompose(sample -> {
                        narrow(next.getKey(), sample);
                        return follow(links.firstEntry());
                    });
        }

        private void narrow(long position, Sample sample) {
            T value = extract.apply(sample);
            if (isBeyond.test(position, value)) {
                interval = new Interval<>(interval.position, interval.before, value);
                links.tailMap(position, true).clear();
                takeLinks(sample);
            } else {
                interval = new Interval<>(position, value, interval.after);
                links.headMap(position, true).clear();
            }
        }

        private void takeLinks(Sample sample) {
            sample.earlier().stream()
                    .filter(link -> link.position() > interval.position)
                    .forEach(link -> links.put(link.position(), link));
        }
    }
}
