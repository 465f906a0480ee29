package io.weft.core.legacy;

import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.legacy.SummaryMessages.TopicSummary;
import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** The commands and queries of release 0.3 about summaries. */
final class TallyMessages {
    /** The partition of the track that has all of a topic's messages. */
    static final int WHOLE_TOPIC = -1;

    private TallyMessages() {}

    record NamedTrack(String topic, int partition, Track track) {}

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

    /** Like {@link PartitionTopics}. The partitions of {@code untracked} get no tracks, but trims write down what they lose. */
    @Tag(0x6D3A81C5)
    record NotePartitions(List<Partitioned> tracked, List<Partitioned> untracked)
            implements Request<Done>, Upgrade.Format3 {}

    /** Like {@link TrimAtEdges}, but it does nothing unless the edges and the tracks together show what each partition loses. */
    @Tag(0x2E9B57D3)
    record TrimIfKnown(long position, boolean byAdmin, List<NamedEdge> edges)
            implements Request<Trimmed>, Upgrade.Format3 {}

    /** Trims the log, and in the same step notes what each partition has lost, as far as that is known. */
    @Tag(0x5C19E7B3)
    record TrimAtEdges(long position, boolean byAdmin, List<NamedEdge> edges)
            implements Request<Trimmed>, Upgrade.Required {}

    record NamedEdge(String topic, Edge edge) {}

    @Tag(0x3B99D4AA)
    record AskStoredSummary(List<Partitioned> topics) implements Request<StoredSummary> {}

    /** The topics' summaries say nothing of positions from {@code covered} on. */
    record StoredSummary(long start, long covered, long end, List<TopicSummary> topics) {}
}
