package io.weft.core.topicindex;

import io.weft.protocol.topicindex.Place;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What the archive's files know of counts, for positions that the brokers no longer have. Its futures complete on any loop. */
public interface ArchivedCounts {
    /**
     * Seeks the first message from a position on with which a count passes a test that stays passed.
     *
     * @param partition or {@link Lookup#WHOLE_TOPIC}
     * @param to the count below this position passes
     * @param isForPosition whether only the count below {@code from} is wanted, and not where the next message is
     */
    record Sought(String topic, int partition, long from, long to, boolean isForPosition, Predicate<Place> isBeyond) {}

    /** The position from which the archive or the log has all that a topic keeps. Floors do not count. */
    CompletableFuture<Long> keptFrom(String topic);

    /** The count before that message, unless no file has it. */
    CompletableFuture<Optional<Place>> find(Sought sought);

    /** For each slot, one past its last message below the position. */
    CompletableFuture<List<Long>> slotEnds(Sought sought);
}
