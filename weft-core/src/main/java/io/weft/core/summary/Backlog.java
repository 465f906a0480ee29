package io.weft.core.summary;

import static io.weft.protocol.group.GroupMessages.NO_POSITION;

import io.weft.protocol.summary.Contents;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one topic or partition that lie after some committed positions. Summaries know nothing of slots, so where
 * those differ it takes each slot to have an equal share, until the range in doubt has been read.
 */
final class Backlog {
    final Key key;

    private long count;
    private long total;
    private long doubtFrom;
    private long doubtTo;
    private long afterDoubt;
    private long seen;
    private boolean exact;
    private boolean lasting;

    /** Each slot's committed position, or {@code NO_POSITION} for those that are not meant. One stands for all. */
    record Marks(long[] positions) {
        static Marks of(long... positions) {
            return new Marks(
                    Arrays.stream(positions).allMatch(at -> at == positions[0])
                            ? new long[] {positions[0]}
                            : positions);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Marks marks && Arrays.equals(positions, marks.positions);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(positions);
        }
    }

    record Key(Partitioned topic, int partition, Marks marks) {}

    /** How many of a track's messages were not in a backlog. That stays true as the track grows. */
    record Passed(long messages, boolean exact) {}

    Backlog(Key key) {
        this.key = key;
    }

    /**
     * @param below messages at or after it do not count
     * @param givenUpEnd below it, summaries may count messages that a recovery has given up, so only reading settles a count
     */
    void estimate(Contents contents, long below, long givenUpEnd) {
        long[] positions = key.marks.positions;
        long[] meant = Arrays.stream(positions)
                .filter(at -> at != NO_POSITION)
                .sorted()
                .toArray();
        long sum = 0;
        long each = 0;
        for (int i = 0; i < meant.length; i++) {
            each = i > 0 && meant[i] == meant[i - 1] ? each : contents.countFrom(meant[i]);
            sum += each;
        }
        count = (sum + positions.length - 1) / positions.length;
        exact = count == 0;
        if (!exact) {
            boolean everySlot = meant.length == positions.length;
            doubtFrom = contents.next(Math.max(contents.start(), meant[0]), Long.MIN_VALUE);
            long sureFrom = Math.max(meant[meant.length - 1], givenUpEnd);
            doubtTo = Math.min(contents.latest(), everySlot ? contents.endOfDoubt(sureFrom) : Long.MAX_VALUE);
            afterDoubt = contents.countFrom(doubtTo);
            exact = doubtFrom >= doubtTo;
            total = contents.known().countFrom(0);
            lasting = everySlot
                    && meant[0] >= contents.start()
                    && contents.unknown().runs() == 0;
            if (below < contents.latest()) {
                endAt(below);
            }
        }
    }

    /** Summaries count only up to the end, so all that is left is in doubt. */
    private void endAt(long below) {
        doubtTo = below;
        afterDoubt = 0;
        count = Math.min(count, Math.max(0, doubtTo - doubtFrom));
        exact = count == 0;
        lasting = false;
    }

    long count() {
        return count;
    }

    boolean isExact() {
        return exact;
    }

    long doubtFrom() {
        return doubtFrom;
    }

    long doubtTo() {
        return doubtTo;
    }

    /** Whether {@link #passed} will stay true while the positions do not move, and no trim passes them. */
    boolean isLasting() {
        return lasting;
    }

    Passed passed() {
        return new Passed(total - count, exact);
    }

    void recall(Passed passed) {
        count = total - passed.messages;
        exact = passed.exact;
    }

    /** It is about to be shown its range in doubt. */
    void startSeeing() {
        seen = 0;
    }

    /** Takes a message of its topic. */
    void see(long position, int slot, int partitioning) {
        long[] positions = key.marks.positions;
        long mark = positions[positions.length == 1 ? 0 : slot];
        boolean own = mark != NO_POSITION && position >= mark && partitioning % key.topic.partitions() == key.partition;
        seen += own && position >= doubtFrom && position < doubtTo ? 1 : 0;
    }

    /** It has seen all of its range in doubt. */
    void onSeenAll() {
        count = seen + afterDoubt;
        exact = true;
    }
}
