package io.weft.core.topicindex;

import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Numbering;
import io.weft.protocol.topicindex.Place;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the archive's files know of counts, for positions that the brokers no longer have. Its futures complete on any loop. */
public interface ArchivedCounts {
    /**
     * Seeks the first message from a position on with which a count passes a lookup's test, which then stays passed.
     *
     * @param numbering it overrides the files' offsets
     * @param edge an exact count that passes
     * @param endBytes those of the count at the log's end
     */
    record Sought(Topic topic, Numbering numbering, Lookup lookup, long from, Place edge, long endBytes) {
        /** Or {@link Lookup#WHOLE_TOPIC}. */
        public int partition() {
            return lookup.partition();
        }

        public long floor() {
            return lookup.floorIn(topic);
        }

        /** Whether only the count below {@code from} is wanted, and not where the next message is. */
        public boolean isForPosition() {
            return lookup.isForPosition();
        }

        public boolean isBeyond(Place count) {
            return isBeyond(count, count.bytes());
        }

        public boolean isBeyond(Place count, long bytes) {
            return count.lastEnd() > from
                    && lookup.isPassedBy(count.offsetAfterLast(), count.latestMs(), endBytes - bytes);
        }

        public Sought from(long position) {
            return new Sought(topic, numbering, lookup, position, edge, endBytes);
        }

        public Sought countBelow(int partition, long position) {
            return new Sought(topic, numbering, Lookup.atPosition(partition, position), position, edge, endBytes);
        }
    }

    /** The position from which the archive or the log has all that a topic keeps. Floors do not count. */
    CompletableFuture<Long> keptFrom(String topic);

    /** The count before that message, unless no file has it. It fails as unavailable if the message may have been trimmed or hidden meanwhile. */
    CompletableFuture<Optional<Place>> find(Sought sought);

    /** For each slot, one past its last message below the position. */
    CompletableFuture<List<Long>> slotEnds(Sought sought);
}
