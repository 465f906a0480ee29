package io.weft.protocol.admin;

import io.weft.protocol.net.History;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator asks after a loss beyond f, and for a backup. All need the admin right, and all may be repeated. */
public final class RecoveryMessages {
    private RecoveryMessages() {}

    /**
     * Has the root's leader find out what is lost, which changes nothing. Ask again until the work has ended.
     *
     * @param ticket a random number that names one such inquiry
     */
    @Tag(0x517389FE)
    public record PlanRecovery(long ticket, Consent consent) implements Request<RecoveryState> {}

    /** How much of what an inquiry's plan gives up the operator has agreed to. */
    public enum Consent {
        NONE,
        /** The log goes on, but the groups and names in the plan's buckets are refused until all is agreed to. */
        MESSAGES,
        ALL
    }

    /** {@code work} says what is being done or waited for. Once it is empty, there is a plan. */
    public record RecoveryState(
            String work,
            @Nullable RecoveryPlan plan,
            @Added int lostArchiveSegments,
            @Added @Nullable ArchivePlan archive,
            @Added List<String> abortedTransactions) {
        public RecoveryState(String work) {
            this(work, null, 0, null, List.of());
        }
    }

    /**
     * All that a recovery gives up. Each list is cut short at some hundred thousand items, and the counts are exact.
     *
     * @param id the same for the same loss
     * @param lostSegments how many have no whole copy on a node that is up, and how many objects the store has lost
     * @param downNodes brokers whose disks are taken to be gone
     * @param lostPositions in order. Readers will pass over them, and they are never given out again
     * @param groups those whose latest commits may be lost
     * @param names those of publishers whose latest counts may be lost
     * @param setBackBuckets hash ranges in which groups and names that only the lost records mention are lost too
     * @param emptiedBuckets hash ranges in which all groups and names are lost, whether they could be listed or not
     * @param unconfirmedBuckets those that an earlier recovery set back or emptied, with consent only for messages
     */
    public record RecoveryPlan(
            String id,
            int lostSegments,
            List<Integer> downNodes,
            long start,
            long end,
            long lostMessages,
            List<PositionRange> lostPositions,
            List<SetBack> groups,
            List<SetBack> names,
            int[] setBackBuckets,
            int[] emptiedBuckets,
            int[] unconfirmedBuckets) {
        /** Whether there is nothing to recover. */
        public boolean givesUpNothing() {
            return lostSegments == 0 && unconfirmedBuckets.length == 0;
        }
    }

    /** The positions from {@code first} up to, and without, {@code end}. */
    public record PositionRange(long first, long end) {
        public boolean overlaps(PositionRange other) {
            return Math.max(first, other.first) < Math.min(end, other.end);
        }

        /** Its part between two positions, if it has any. */
        public Stream<PositionRange> within(long from, long to) {
            return Stream.of(new PositionRange(Math.max(first, from), Math.min(end, to)))
                    .filter(part -> part.first < part.end);
        }
    }

    /**
     * What a recovery does about the archive. The plan's id covers what is given up.
     *
     * @param lostObjects how many of the plan's lost segments are objects that the store no longer has
     * @param localStart where the brokers' disks will begin, or 0 if that stays
     * @param putBackBytes the size of the batches that go back from files into the log, for each copy
     */
    @Sized
    public record ArchivePlan(
            int lostObjects,
            long localStart,
            List<TopicRange> ranges,
            @Added long putBackBytes) {}

    /** What becomes of a topic's messages from {@code first} up to, and without, {@code end}. The topic is empty for the log itself. */
    @Sized
    public record TopicRange(String topic, long first, long end, Fate fate) {}

    /** What a recovery does to a {@link TopicRange}. */
    public enum Fate {
        LOST,
        /** Compaction or retention may have dropped some, because of messages or changes that are given up. */
        THINNED,
        /** Its own files have them, although the log gives up those positions. */
        KEPT
    }

    /** A group with the position, or a name with the count, that it goes back to. */
    public record SetBack(String name, long to) {
        /** It is lost altogether. */
        public static final long GONE = -1;

        /** It goes back to earlier named offsets, as a Kafka group has, and has no position. */
        public static final long OFFSETS = -2;
    }

    /** Asks what the voters that wait for an operator have. */
    @Tag(0x5280242C)
    public record AskRootRemains() implements Request<RootRemains> {}

    /** The best log's last term and entry, the next position by it, and the time of its last entry. */
    public record RootRemains(int term, long index, long end, long wallMs) {}

    /** Asks for a part of the root's state. A new ticket takes a new snapshot, which is kept for some seconds. {@code run} is that of the backup's hold, or 0. */
    @Tag(0xC485F19A)
    public record ReadSnapshot(
            long ticket, int offset, @Added long run) implements Request<SnapshotPage> {}

    /** Part of an encoded {@link Snapshot}. */
    public record SnapshotPage(int totalBytes, byte[] bytes) {}

    /**
     * The root's state at one moment, and all the bytes that it refers to.
     *
     * @param segments by id, but with those of batches first. Without a hold, those of checkpoints come first, since they go soonest
     * @param run that of the hold under which it was taken, or 0
     */
    public record Snapshot(
            History history,
            int era,
            int faults,
            long start,
            long end,
            List<Integer> voters,
            List<SegmentCopy> segments,
            byte[] state,
            @Added long run) {}

    /** A segment, as far as it is referred to, and the nodes that hold it. */
    public record SegmentCopy(long id, int length, int[] nodes) {}
}
