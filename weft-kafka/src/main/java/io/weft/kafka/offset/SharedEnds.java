package io.weft.kafka.offset;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.kafka.common.Futures;
import io.weft.kafka.offset.PartitionExtents.Query;
import io.weft.protocol.topicindex.AskPlaces;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Joins the questions that one loop's fetches ask about partitions' ends, so that an indexer's work does not grow with the consumers.
 * One fresh question about the same topics is under way at a time, and those who come meanwhile share the next. So each gets an answer
 * that was sought after it asked, and none waits for the indexer of a topic that it has not named.
 */
final class SharedEnds {
    private final Index index;

    /** The next question, for the topics that have one under way. */
    private final Map<Set<String>, Round> next = new HashMap<>();

    interface Index {
        CompletableFuture<Map<Query, PartitionExtent>> find(long atLeast, List<Query> queries);
    }

    private record Round(Set<Query> queries, CompletableFuture<Map<Query, PartitionExtent>> answer) {
        Round() {
            this(new LinkedHashSet<>(), new CompletableFuture<>());
        }
    }

    SharedEnds(Index index) {
        this.index = index;
    }

    /** Nobody waits behind a question up to a position, since a recovery may have taken that position back. */
    CompletableFuture<Map<Query, PartitionExtent>> find(long atLeast, List<Query> queries) {
        Set<String> topics = new HashSet<>();
        queries.forEach(query -> topics.add(query.partition().topic()));
        Round waiting = next.get(topics);
        if (atLeast != AskPlaces.FRESH && waiting == null) {
            return index.find(atLeast, queries);
        }
        Round round = waiting == null ? new Round() : waiting;
        round.queries.addAll(queries);
        if (waiting == null) {
            ask(topics, round);
        }
        return round.answer;
    }

    private void ask(Set<String> topics, Round round) {
        Round following = new Round();
        next.put(topics, following);
        CompletableFuture<Map<Query, PartitionExtent>> asked =
                completedFuture(round).thenCompose(its -> index.find(AskPlaces.FRESH, List.copyOf(its.queries)));
        Futures.pipe(asked, round.answer).thenRun(() -> {
            if (following.queries.isEmpty()) {
                next.remove(topics);
            } else {
                ask(topics, following);
            }
        });
    }
}
