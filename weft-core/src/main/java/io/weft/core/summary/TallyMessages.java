package io.weft.core.summary;

import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.summary.SummaryMessages.Edge;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import io.weft.protocol.summary.Track;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What nodes say to each other about summaries. */
final class TallyMessages {
    /** The partition of the track that has all of a topic's messages. */
    static final int WHOLE_TOPIC = -1;

    private TallyMessages() {}

    record NamedTrack(String topic, int partition, Track track) {}

    /**
     * Asks a broker about those batches of a range that it has had ordered.
     *
     * @param collecting true for the collector, which wants every topic and has committed all below {@code from}. Others
     *     want only the topics that they name, or all if they name none
     */
    @Tag(0xDEFCFE93)
    record AskTally(long from, long to, List<Partitioned> topics, boolean collecting) implements Request<Tallied> {
        Tally newTally() {
            return new Tally(to - from, topics, collecting || topics.isEmpty());
        }
    }

    /** The checks of all brokers add up to {@link Tally#check} of the range if each batch was counted once. */
    record Tallied(long check, List<NamedTrack> tracks) {}

    /**
     * Adds the next range to the summaries.
     *
     * @param partitioning how many times partitions had been set when the tally began
     * @param complete false makes the range a hole, and then there are no tracks
     */
    @Tag(0x79D5DBE5)
    record AddSummary(long from, long to, long partitioning, boolean complete, List<NamedTrack> tracks)
            implements Request<Done>, Upgrade.Required {}

    /** Adds whatever the summaries lack of a range that has been read from the log. */
    @Tag(0x3D054883)
    record FillSummary(long from, long to, long partitioning, List<NamedTrack> tracks)
            implements Request<Done>, Upgrade.Required {}

    @Tag(0x4AD0388E)
    record PartitionTopics(List<Partitioned> topics) implements Request<Done>, Upgrade.Required {}

    /** Asks for which of the topics trims do not write down the losses of that many partitions yet. */
    @Tag(0x3F7B20D9)
    record AskUnnoted(List<Partitioned> topics) implements Request<Unnoted> {}

    record Unnoted(List<Partitioned> topics) {}

    /** Like {@link PartitionTopics}. The partitions of {@code untracked} get no tracks, but trims write down what they lose. */
    @Tag(0x6D3A81C5)
    record NotePartitions(List<Partitioned> tracked, List<Partitioned> untracked)
            implements Request<Done>, Upgrade.Format3 {}

    /** Asks which Kafka topics have a partition whose last message below a position is not known exactly. */
    @Tag(0x6B1E93A4)
    record AskDoubts(long position) implements Request<Doubts> {}

    /** Reading the log from {@code from} on settles all that can be settled. */
    record Doubts(long from, List<Partitioned> topics) {}

    /** Asks whether all that a trim to there would take from Kafka's topics has been summarized. */
    @Tag(0x1B7A94E6)
    record CheckSummarized(long position) implements Request<Summarized> {}

    record Summarized(boolean all) {}

    /** Asks how far one command can trim towards a position. */
    @Tag(0x71C4E2A9)
    record AskNextTrim(long position) implements Request<NextTrim> {}

    /**
     * @param summarized whether the summaries have all that it would take
     * @param segmentsLost nobody holds some segment. Then a trim may be the way out, and cannot wait until the log has been read
     */
    record NextTrim(long position, boolean summarized, boolean segmentsLost) {}

    /** Like {@link TrimAtEdges}, but it does nothing unless the edges and the tracks together show what each partition loses. */
    @Tag(0x2E9B57D3)
    record TrimIfKnown(long position, boolean byAdmin, List<NamedEdge> edges)
            implements Request<Trimmed>, Upgrade.Format3 {}

    /** Trims the log, and in the same step notes what each partition has lost, as far as that is known. */
    @Tag(0x5C19E7B3)
    record TrimAtEdges(long position, boolean byAdmin, List<NamedEdge> edges)
            implements Request<Trimmed>, Upgrade.Required {}

    record NamedEdge(String topic, Edge edge) {}

    /** Asks which of the topics are still to be given those partitions. */
    @Tag(0x2F84C71B)
    record AskRoomForPartitions(List<Partitioned> topics) implements Request<RoomForPartitions> {}

    /** {@code fitting} are those for which the leader has memory. */
    record RoomForPartitions(List<Partitioned> fitting, boolean all) {}

    @Tag(0x1C15B02B)
    record AskStoredTotals() implements Request<StoredTotals> {}

    record StoredTotals(long covered, long end, List<NamedCount> topics) {}

    /** From format 3 on. */
    @Tag(0x4C68E3B5)
    record AskStoredCounts() implements Request<StoredCounts> {}

    /** The totals of the {@code inexact} topics may lack trimmed messages. */
    record StoredCounts(StoredTotals totals, List<String> inexact) {}

    @Tag(0x3B99D4AA)
    record AskStoredSummary(List<Partitioned> topics) implements Request<StoredSummary> {}

    /** The topics' summaries say nothing of positions from {@code covered} on. */
    record StoredSummary(long start, long covered, long end, List<TopicSummary> topics) {}
}
