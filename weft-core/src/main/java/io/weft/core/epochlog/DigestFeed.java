package io.weft.core.epochlog;

import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Loop;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the committed order holds of some topics, batch by batch, on one loop. It gives each of their batches once and in
 * order, and every hole and marker, whichever sources fail.
 *
 * <p>Its owner pulls. It reads ahead by a few thousand digests and one run of epochs, and by a MiB of rows or one batch's.
 * When a fetch fails for good, or a recovery gives up batches, it drops what it has read ahead and begins again.
 */
public final class DigestFeed {
    private static final int AHEAD_DIGESTS = 4096;
    private static final int AHEAD_BYTES = 1 << 20;

    private static final Comparator<Digest> BY_PLACE =
            Comparator.<Digest>comparingLong(digest -> digest.segment).thenComparingInt(digest -> digest.offset);

    private final DigestFeeds feeds;
    private final LocalIndex index;
    private final Loop loop;
    private final TopicBuckets buckets;
    private final Predicate<Digest> needsRows;
    private final Runnable onNews;
    private final Backoff backoff = new Backoff(EpochLog.HEARTBEAT_NS, 20 * EpochLog.HEARTBEAT_NS);

    /** The next digests, for which it has decided whether to fetch. */
    private final ArrayDeque<Digest> planned = new ArrayDeque<>();

    private final ArrayDeque<Digest> unplanned = new ArrayDeque<>();

    /** Passed since the scan was last asked for more, and known to no fetch. */
    private final List<Digest> spent = new ArrayList<>();

    /** By the first digest of each. */
    private final Map<Digest, Fetcher.Fetch> fetches = new LinkedHashMap<>();

    private @Nullable DigestScan scan;

    /** The end of the last digest that was passed, or of the last step once all of it was. */
    private long passed;

    private long scanned;
    private long requestedBytes;
    private boolean awaitsStep;
    private boolean trimmed;
    private boolean closed;

    DigestFeed(
            DigestFeeds feeds,
            LocalIndex index,
            Loop loop,
            long position,
            TopicBuckets buckets,
            Predicate<Digest> needsRows,
            Runnable onNews) {
        this.feeds = feeds;
        this.index = index;
        this.loop = loop;
        this.passed = position;
        this.scanned = position;
        this.buckets = buckets;
        this.needsRows = needsRows;
        this.onNews = onNews;
        begin();
    }

    /** The next digest, with its rows if it needs them, or null if that is not here yet. */
    public @Nullable Digest peek() {
        for (Digest next = head(); next != null; next = head()) {
            if (next.isBatch() && !buckets.mayWant(next.header())) {
                advance();
            } else if (!lacksRows(next)) {
                return next;
            } else {
                if (!next.requested) {
                    planAgain();
                }
                break;
            }
        }
        return null;
    }

    /** Passes the digest that {@link #peek} gave, which must not be kept. */
    public void advance() {
        Digest done = planned.isEmpty() ? unplanned.remove() : planned.remove();
        passed = Math.max(passed, done.endPosition());
        if (done.requested) {
            requestedBytes -= done.length;
        } else {
            spent.add(done);
        }
        readAhead();
    }

    /** Every digest that lies below this has been passed. It never falls. */
    public long position() {
        Digest next = head();
        passed = Math.max(passed, next == null ? scanned : next.position());
        return passed;
    }

    /** Someone waits. For a few heartbeats it takes each epoch at once, and not in bulk. */
    public void hurry() {
        if (scan != null && scan.hurry()) {
            index.wake(scan);
        }
    }

    /** Whether it has ended, because the log's start has passed its position. */
    public boolean isTrimmed() {
        return trimmed && head() == null;
    }

    public void close() {
        closed = true;
        dropAll();
    }

    private @Nullable Digest head() {
        return planned.isEmpty() ? unplanned.peek() : planned.peek();
    }

    private boolean lacksRows(Digest digest) {
        return digest.isBatch() && !digest.hasRows() && (!digest.header().isKnown() || needsRows.test(digest));
    }

    private void begin() {
        if (!closed) {
            Steps steps = new Steps();
            scan = steps.own;
            awaitsStep = true;
            index.add(steps.own);
        }
    }

    private void readAhead() {
        if (!unplanned.isEmpty() && requestedBytes <= AHEAD_BYTES / 2) {
            plan();
        }
        if (scan != null && !awaitsStep && planned.size() + unplanned.size() < AHEAD_DIGESTS) {
            awaitsStep = true;
            index.askForMore(scan, new ArrayList<>(spent));
            spent.clear();
        }
    }

    /** The hint was wrong about the next digest, and so probably about those behind it. */
    private void planAgain() {
        while (!planned.isEmpty()) {
            unplanned.addFirst(planned.removeLast());
        }
        plan();
    }

    private void plan() {
        List<Digest> wanted = new ArrayList<>();
        while (!unplanned.isEmpty()) {
            Digest next = unplanned.getFirst();
            if (!next.requested && lacksRows(next)) {
                if (requestedBytes + next.length > AHEAD_BYTES && !planned.isEmpty()) {
                    break;
                }
                next.requested = true;
                requestedBytes += next.length;
                wanted.add(next);
            }
            planned.add(unplanned.remove());
        }
        wanted.sort(BY_PLACE);
        for (int first = 0, end = 1; first < wanted.size(); end++) {
            if (end == wanted.size()
                    || end - first == FetchMessages.MOST_RANGES
                    || wanted.get(end).segment != wanted.get(first).segment) {
                fetch(wanted.subList(first, end));
                first = end;
            }
        }
    }

    private void fetch(List<Digest> digests) {
        Digest first = digests.get(0);
        Runnable onFilled = () -> {
            fetches.remove(first);
            backoff.reset();
            onNews.run();
        };
        fetches.put(first, feeds.fetch(digests, onFilled, this::onFetchFailed));
    }

    /** The segment has been trimmed or given up. The next scan finds out which, once this node's view has it. */
    private void onFetchFailed(Failure cause) {
        dropAll();
        loop.schedule(backoff.nextNs(), this::begin);
    }

    private void dropAll() {
        scanned = position();
        if (scan != null) {
            scan.cancel();
            scan = null;
        }
        fetches.values().forEach(Fetcher.Fetch::cancel);
        fetches.clear();
        planned.clear();
        unplanned.clear();
        requestedBytes = 0;
    }

    /** Brings what one scan says to the feed's loop, for as long as that scan is the feed's. */
    private final class Steps implements DigestScan.Listener {
        private final DigestScan own = new DigestScan(index.loop(), passed, buckets, this);

        @Override
        public void onStep(List<Digest> digests, long endPosition) {
            onFeed(() -> {
                boolean moved = !digests.isEmpty() || endPosition > scanned;
                awaitsStep = false;
                scanned = endPosition;
                unplanned.addAll(digests);
                readAhead();
                if (moved) {
                    onNews.run();
                }
            });
        }

        @Override
        public void onTrimmed() {
            onFeed(() -> {
                trimmed = true;
                onNews.run();
            });
        }

        @Override
        public void onRecovery() {
            onFeed(() -> {
                dropAll();
                begin();
            });
        }

        private void onFeed(Runnable task) {
            loop.execute(() -> {
                if (scan == own) {
                    task.run();
                }
            });
        }
    }
}
