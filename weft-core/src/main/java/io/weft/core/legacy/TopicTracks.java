package io.weft.core.legacy;

import static io.weft.core.legacy.TallyMessages.WHOLE_TOPIC;

import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.SummaryMessages.TopicSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the root keeps of one topic: a track of all its messages, and one for each partition once those have been set. */
final class TopicTracks {
    final TrackBuilder whole = new TrackBuilder();

    /** None if it has only one. */
    final List<TrackBuilder> partitions = new ArrayList<>();

    /** How many times any topic's partitions had been set, once these were. 0 if they never were. */
    long partitioning;

    /** The partitions' tracks lack the messages below this, which came before they were set. */
    long unsortedEnd;

    /** It had no message in the holes below this, since it was not listed yet. */
    long listedAt;

    /** A deleted topic of its name may have had messages below this. */
    long forgottenEnd;

    /** The number of its Kafka partitions if there was no memory for their tracks, or 0. */
    int untracked;

    Edge edge = Edge.NONE;

    record Saved(
            String topic,
            Track whole,
            List<Track> partitions,
            long partitioning,
            long unsortedEnd,
            long listedAt,
            long forgottenEnd,
            Edge edge) {}

    static TopicTracks of(Saved saved) {
        TopicTracks topic = new TopicTracks();
        topic.whole.add(saved.whole);
        saved.partitions.forEach(track -> topic.partitions.add(new TrackBuilder().add(track)));
        topic.partitioning = saved.partitioning;
        topic.unsortedEnd = saved.unsortedEnd;
        topic.listedAt = saved.listedAt;
        topic.forgottenEnd = saved.forgottenEnd;
        topic.edge = saved.edge;
        return topic;
    }

    Saved save(String name) {
        return new Saved(
                name, whole.build(), partitionTracks(), partitioning, unsortedEnd, listedAt, forgottenEnd, edge);
    }

    int partitionCount() {
        return Math.max(1, partitions.size());
    }

    /** For how many partitions a trim writes its loss down. */
    int lossPartitions(int presumed) {
        return untracked > 0 ? untracked : partitioning > 0 ? partitionCount() : presumed;
    }

    /** Begins empty tracks, which will take the messages from a position on. */
    void resetPartitions(int count, long from) {
        partitions.clear();
        Stream.generate(TrackBuilder::new).limit(count > 1 ? count : 0).forEach(partitions::add);
        unsortedEnd = count > 1 ? from : 0;
    }

    TrackBuilder track(int partition) {
        return partition == WHOLE_TOPIC ? whole : partitions.get(partition);
    }

    /** Before format 3: takes what has been read below a coming trim point. Where that shows no message, the last edge may go on from it. */
    void setEdge(Edge read) {
        long[] ends = read.ends().clone();
        boolean joins = edge.ends().length == ends.length
                && edge.from() <= read.from()
                && read.from() <= edge.to()
                && edge.to() <= read.to();
        if (joins) {
            Arrays.setAll(ends, i -> ends[i] > read.from() ? ends[i] : edge.ends()[i]);
        }
        edge = new Edge(joins ? edge.from() : read.from(), read.to(), ends);
    }

    /** One past the last trimmed position that may have held a message which its whole track does not show. */
    long blindEnd(long start, Holes holes) {
        long holesEnd = holes.endBelow(start);
        return Math.max(forgottenEnd, holesEnd > listedAt ? holesEnd : 0);
    }

    /** Where its messages have not been sorted into that many partitions, they may be in any. */
    TopicSummary summary(int count, long start, long blindEnd, TrackBuilder unknown) {
        return summary(count, start, blindEnd, unknown, edge);
    }

    /** What its partitions have lost if the log begins at a position. */
    List<Contents> losses(int count, long start, long blindEnd, Edge known) {
        TopicSummary summary = summary(count, start, blindEnd, new TrackBuilder(), known);
        return IntStream.range(0, count)
                .mapToObj(partition -> Contents.of(start, summary, partition))
                .toList();
    }

    private TopicSummary summary(int count, long start, long blindEnd, TrackBuilder unknown, Edge noted) {
        Edge known = fold(noted, count);
        int set = partitioning == 0 ? 0 : partitionCount();
        if (count == 1) {
            return new TopicSummary(List.of(whole.build()), unknown.build(), blindEnd, known, set);
        }
        boolean sorted = count == partitions.size();
        long end = sorted ? unsortedEnd : Long.MAX_VALUE;
        Track all = whole.build();
        for (int run = all.runAt(start); start < end && run < all.runs() && all.first(run) < end; run++) {
            long last = Math.min(all.last(run), end - 1);
            unknown.add(
                    all.first(run), last, Math.min(all.count(run), last + 1 - all.first(run)), 0, all.latestMs(run));
        }
        return new TopicSummary(
                sorted ? partitionTracks() : Collections.nCopies(count, Track.EMPTY),
                unknown.build(),
                Math.max(blindEnd, whole.endBelow(Math.min(start, end))),
                known,
                set);
    }

    /** Where one number of partitions divides another, each of the few is made of some of the many. */
    private static Edge fold(Edge edge, int count) {
        long[] many = edge.ends();
        if (many.length <= count || many.length % count != 0) {
            return edge;
        }
        long[] few = new long[count];
        for (int index = 0; index < many.length; index++) {
            few[index % count] = Math.max(few[index % count], many[index]);
        }
        return new Edge(edge.from(), edge.to(), few);
    }

    private List<Track> partitionTracks() {
        return partitions.stream().map(TrackBuilder::build).toList();
    }
}
