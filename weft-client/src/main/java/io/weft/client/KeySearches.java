package io.weft.client;

import io.weft.client.read.ReadLoop;
import io.weft.protocol.net.OncePerTurn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Answers {@link KeyQuery}s with a bounded number of reads, on one loop. A takeover brings thousands at once, all about the last
 * moments of the log. So queries share one scan wherever that is cheaper than a read by key for each.
 */
final class KeySearches {
    private static final int MOST_READS = 16;

    /** A read by key costs about as much as a scan of so many positions. */
    private static final long POSITIONS_FOR_A_KEY = 1 << 13;

    private static final long LONGEST_SCAN = 1 << 24;

    private final Weft weft;
    private final ReadLoop home;
    private final OncePerTurn start;
    private final List<KeySearch> running = new ArrayList<>();
    private final List<KeyQuery> waiting = new ArrayList<>();

    KeySearches(Weft weft, ReadLoop home) {
        this.weft = weft;
        this.home = home;
        this.start = new OncePerTurn(home.loop(), this::start);
    }

    void add(KeyQuery query) {
        waiting.add(query);
        start.request();
    }

    void dropUnwanted() {
        waiting.removeIf(query -> !query.isWanted());
        List.copyOf(running).forEach(KeySearch::endIfUnwanted);
    }

    private void start() {
        while (running.size() < MOST_READS && !waiting.isEmpty()) {
            List<KeyQuery> queries =
                    takeNext().stream().filter(KeyQuery::isWanted).toList();
            if (!queries.isEmpty()) {
                KeySearch search = new KeySearch(home, queries, this::add, ended -> {
                    running.remove(ended);
                    start.request();
                });
                running.add(search);
                search.open(weft.reader());
            }
        }
    }

    /** Takes the queries of the longest scan that pays, among those like the oldest. If none does, it takes the oldest alone. */
    private List<KeyQuery> takeNext() {
        List<KeyQuery> alike = waiting.stream()
                .filter(waiting.get(0)::canShareReadWith)
                .sorted(Comparator.comparingLong(KeyQuery::from).reversed())
                .toList();
        int count = 0;
        long to = 0;
        for (int i = 0; i < alike.size(); i++) {
            to = Math.max(to, alike.get(i).to());
            count = to - alike.get(i).from() <= Math.min(LONGEST_SCAN, i * POSITIONS_FOR_A_KEY) ? i + 1 : count;
        }
        if (count == 0) {
            return List.of(waiting.remove(0));
        }
        KeyQuery lowest = alike.get(count - 1);
        Predicate<KeyQuery> covered = query -> query.canShareReadWith(lowest) && query.from() >= lowest.from();
        waiting.removeIf(covered);
        return alike.stream().filter(covered).toList();
    }
}
