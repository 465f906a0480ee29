package io.weft.client;

import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Answers {@link KeyQuery}s with a bounded number of reads, on one loop. A takeover brings thousands at once, about the last
 * moments of the log. Those share one scan, and more that come meanwhile share the next. Others are read by key.
 */
final class KeySearches {
    private static final int MOST_READS = 16;

    private final Weft weft;
    private final OncePerTurn start;
    private final List<KeySearch> running = new ArrayList<>();
    private final Map<KeyQuery.Kind, Deque<KeyQuery>> waiting = new LinkedHashMap<>();

    KeySearches(Weft weft, Loop loop) {
        this.weft = weft;
        this.start = new OncePerTurn(loop, () -> waiting.forEach(this::start));
    }

    void add(KeyQuery query) {
        waiting.computeIfAbsent(query.kind(), kind -> new ArrayDeque<>()).add(query);
        start.request();
    }

    void dropUnwanted() {
        waiting.values().forEach(queue -> queue.removeIf(query -> !query.isWanted()));
        waiting.values().removeIf(Deque::isEmpty);
        if (running.removeIf(KeySearch::endIfUnwanted)) {
            start.request();
        }
    }

    private void start(KeyQuery.Kind kind, Deque<KeyQuery> queue) {
        // Reads by key leave half of the places to scans.
        int most = kind.mayShare() ? MOST_READS : MOST_READS / 2;
        while (!queue.isEmpty()
                && running.size() < most
                && running.stream().noneMatch(search -> search.isSharedBy(kind))) {
            KeySearch search = new KeySearch(Stream.generate(queue::remove)
                    .limit(kind.mayShare() ? queue.size() : 1)
                    .toList());
            running.add(search);
            search.start(weft, this::add, () -> {
                running.remove(search);
                start.request();
            });
        }
    }
}
