package io.weft.client.read;

import io.weft.protocol.feed.FeedMessages.Advice;
import io.weft.protocol.feed.FeedMessages.DropInterest;
import io.weft.protocol.feed.FeedMessages.Interest;
import io.weft.protocol.feed.FeedMessages.Redirect;
import io.weft.protocol.feed.FeedMessages.Standing;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Ranking;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the last server of a reader's ring what the reader wants and how much it gets, and keeps that server's advice. */
final class InterestReporter {
    private static final long SURGE_BYTES = 4 << 20;

    private final FeedClient client;
    private final int number;
    private final Filter filter;
    private final boolean maySubscribe;
    private final Runnable onAdvice;
    private FeedClient.@Nullable Link link;
    private @Nullable Advice advice;
    private long sinceNs;
    private long bytes;
    private long batches;
    private long reportedBytesPerS;

    InterestReporter(FeedClient client, Filter filter, boolean maySubscribe, Runnable onAdvice) {
        this.client = client;
        this.number = client.nextPull();
        this.filter = filter;
        this.maySubscribe = maySubscribe;
        this.onAdvice = onAdvice;
        this.sinceNs = client.loop().nowNs();
    }

    /** Null before the first. */
    @Nullable
    Advice advice() {
        return advice;
    }

    /** Empty if there is none. */
    String advisedServer() {
        return advice == null ? "" : advice.server();
    }

    void count(ReadChunk chunk) {
        bytes += chunk.bytes();
        batches += chunk.batches();
    }

    /** Whether it has got so much more than it last reported that the advice may be wrong. */
    boolean hasSurged() {
        return link != null && bytes > SURGE_BYTES + 8 * reportedBytesPerS;
    }

    void onRedirect(Redirect redirect) {
        if (advice != null) {
            advice = new Advice(false, advice.subscribe(), redirect.server(), false, redirect.firm(), advice.crowded());
            onAdvice.run();
        }
    }

    void report(List<String> ring, int key, String rack, long delayNs, @Nullable Standing standing) {
        if (ring.isEmpty()) {
            return;
        }
        FeedClient.Link counting = client.linkTo(new Endpoint(ring.get(ring.size() - 1), Service.FEED, 0));
        // A server that has just taken over has not heard from the other readers yet.
        boolean believed = advice == null || counting == link;
        if (counting != link) {
            close();
            link = counting;
            counting.reporters.put(number, this);
        }
        long nowNs = client.loop().nowNs();
        double seconds = Math.max(1, nowNs - sinceNs) / 1e9;
        String server = advisedServer().isEmpty() ? Ranking.of(key, ring).get(0) : advisedServer();
        Interest interest = new Interest(
                number,
                filter,
                maySubscribe,
                server,
                (long) (bytes / seconds),
                (long) (batches / seconds),
                rack,
                delayNs,
                standing);
        reportedBytesPerS = interest.bytesPerS();
        sinceNs = nowNs;
        bytes = 0;
        batches = 0;
        counting.session.call(
                interest,
                Times.LONG_CALL_NS,
                answer -> {
                    advice = believed ? answer : advice;
                    onAdvice.run();
                },
                failure -> onAdvice.run());
    }

    void close() {
        if (link != null) {
            link.session.tell(new DropInterest(number));
            link.reporters.remove(number);
            link = null;
        }
    }
}
