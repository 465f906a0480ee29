package io.weft.core.legacy;

import static io.weft.core.legacy.SummaryMessages.WHOLE_LOG;
import static io.weft.core.legacy.TallyMessages.WHOLE_TOPIC;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.GivenUp;
import io.weft.core.catalog.LegacyRetention.Wait;
import io.weft.core.catalog.Retention;
import io.weft.core.host.Setting;
import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.legacy.SummaryMessages.TopicSummary;
import io.weft.core.legacy.TallyMessages.AddSummary;
import io.weft.core.legacy.TallyMessages.AskStoredSummary;
import io.weft.core.legacy.TallyMessages.FillSummary;
import io.weft.core.legacy.TallyMessages.NamedTrack;
import io.weft.core.legacy.TallyMessages.NotePartitions;
import io.weft.core.legacy.TallyMessages.PartitionTopics;
import io.weft.core.legacy.TallyMessages.StoredSummary;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The root's summaries of what the log holds: a track for each topic and each Kafka partition, which outlives trims.
 *
 * <p>Each message below {@code covered} is counted once in its topic's track, or else lies in a hole or was trimmed in one.
 * The same holds for its partition's track, from that topic's {@code unsortedEnd} on. Nothing about ordering depends on it.
 */
public final class SummaryTable implements RootPart {
    private static final int VERSION = 1;

    /** From format 3 on, {@link SavedLosses} follows. */
    private static final int WITH_LOSSES = 2;

    private static final int LEAST_TRACK_RUNS = 4;
    private static final int MOST_TRACK_RUNS = 256;

    /** The runs of all tracks together, unless that leaves each fewer than the least. */
    private static final int MAX_RUNS = 1 << 16;

    private final RootState root;
    private final TopicList list;
    private final Map<String, TopicTracks> topics = new TreeMap<>();
    private final Holes holes = new Holes();
    private final DeletedTopics deleted = new DeletedTopics();
    private final LegacyTrims trims;

    private long covered;
    private long partitioning;
    private int tracks;
    private boolean lossesNoted;

    /** The most runs that any track has. It follows the number of tracks, in powers of two. */
    private int trackRuns = MOST_TRACK_RUNS;

    record SavedSummaries(
            long covered, long partitioning, Track holes, List<TopicTracks.Saved> topics, long[] forgottenEnds) {}

    record SavedLosses(List<DeletedTopics.Loss> deleted, List<Partitioned> untracked, boolean noted) {}

    /** The root's list of topics. */
    public interface TopicList {
        boolean has(String topic);

        List<String> all();

        /** The log holds messages of it, which have just been summarized. */
        void relist(String topic);
    }

    public SummaryTable(RootState root, TopicList list, Retention retention, Setting<Integer> kafkaPartitions) {
        this.trims = new LegacyTrims(root, this, retention, kafkaPartitions);
        retention.legacy().setWait(trims::patience);
        this.list = list;
        this.root = root;
    }

    @Override
    public String name() {
        return "summaries";
    }

    @Override
    public void register(Requests requests) {
        requests.command(AddSummary.class, this::add);
        requests.command(FillSummary.class, this::fill);
        requests.command(PartitionTopics.class, this::partition);
        requests.command(NotePartitions.class, this::note);
        trims.register(requests);
        requests.query(AskStoredSummary.class, this::summarize);
    }

    @Override
    public void lead(Leadership leadership) {
        trims.lead(leadership);
    }

    /** Whether Kafka's consumers may have read the log that it summarizes. */
    public boolean mustTellOfLosses() {
        return trims.patience() == Wait.UNTIL_KNOWN;
    }

    /** Summaries only describe the log. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        List<TopicTracks.Saved> saved = new ArrayList<>();
        topics.forEach((name, topic) -> saved.add(topic.save(name)));
        boolean withLosses = root.view().hasFormat(3);
        Wire.write(
                out.writeByte(withLosses ? WITH_LOSSES : VERSION),
                SavedSummaries.class,
                new SavedSummaries(covered, partitioning, holes.from(0).build(), saved, deleted.doubtEnds()));
        if (withLosses) {
            List<Partitioned> untracked = topics.entrySet().stream()
                    .filter(topic -> topic.getValue().untracked > 0)
                    .map(topic -> new Partitioned(topic.getKey(), topic.getValue().untracked))
                    .toList();
            Wire.write(out, SavedLosses.class, new SavedLosses(deleted.losses(), untracked, lossesNoted));
        }
    }

    @Override
    public void load(ByteBuf in) {
        int version = in.readByte();
        MalformedException.require(version == VERSION || version == WITH_LOSSES, "unknown version of the summaries");
        SavedSummaries saved = Wire.read(in, SavedSummaries.class);
        covered = saved.covered;
        partitioning = saved.partitioning;
        holes.load(saved.holes);
        SavedLosses losses = version == WITH_LOSSES
                ? Wire.read(in, SavedLosses.class)
                : new SavedLosses(List.of(), List.of(), false);
        lossesNoted = losses.noted;
        deleted.load(saved.forgottenEnds, losses.deleted);
        topics.clear();
        saved.topics.forEach(topic -> topics.put(topic.topic(), TopicTracks.of(topic)));
        losses.untracked.forEach(topic -> find(topic.topic()).untracked = topic.partitions());
        tracks = saved.topics.stream()
                .mapToInt(topic -> 1 + topic.partitions().size())
                .sum();
        trackRuns = runsForEach(tracks);
    }

    /** From a command: a topic is about to be listed. */
    public void onListing(String name) {
        if (root.view().hasFormat(2)) {
            noteEarlierLosses();
            topic(name);
        }
    }

    /** From a command: drops a topic's tracks, unless they show a message that is kept. Returns whether it did. Only the sender can
     * tell whether a recovery has left any of the earlier ones. */
    public boolean forget(String name) {
        TopicTracks topic = find(name);
        long start = root.view().start();
        long end = topic.whole.endBelow(Long.MAX_VALUE);
        if (end
                > Math.max(
                        start,
                        root.view().hasFormat(3) ? GivenUp.of(root.view()).endPosition() : 0)) {
            return false;
        }
        long blindEnd = topic.blindEnd(start, holes);
        if (root.view().hasFormat(3)) {
            deleted.add(
                    name,
                    topic.losses(
                            topic.lossPartitions(Math.max(1, topic.edge.ends().length)), start, blindEnd, topic.edge));
        } else {
            deleted.addDoubt(name, Math.max(end, blindEnd));
        }
        countTracks(topics.remove(name) == null ? 0 : -1 - topic.partitions.size());
        return true;
    }

    /** For each of so many partitions of a topic, a position from which on it has surely lost nothing. Empty if that is 0 for all. */
    public long[] endsOfLoss(String name, int partitions) {
        long start = root.view().start();
        TopicTracks topic = find(name);
        long blindEnd = start > covered ? start : topic.blindEnd(start, holes);
        TopicSummary summary = deleted.inherit(name, topic.summary(partitions, start, blindEnd, new TrackBuilder()));
        return endsOfLoss(summary, start);
    }

    static long[] endsOfLoss(TopicSummary summary, long start) {
        long[] ends = IntStream.range(0, summary.partitions().size())
                .mapToLong(partition ->
                        Math.min(start, Contents.of(start, summary, partition).endOfLoss()))
                .toArray();
        return DeletedTopics.highest(ends) == 0 ? new long[0] : ends;
    }

    /** The first position and the end of each range, from a position on, whose messages are in the {@link #totals}. */
    public long[] countedRanges(long from) {
        LongStream.Builder ranges = LongStream.builder().add(from);
        Track gaps = holes.from(from).build();
        IntStream.range(0, gaps.runs())
                .forEach(run -> ranges.add(gaps.first(run)).add(gaps.last(run) + 1));
        return ranges.add(covered).build().toArray();
    }

    /**
     * A topic's count, with the log beginning at some position.
     *
     * @param trimmed surely lie below that position
     * @param cut whether a run reaches across it, so that more may
     * @param whole false if some may have been trimmed before they were counted
     */
    public record Total(long messages, long trimmed, boolean cut, boolean whole) {}

    public Map<String, Total> totals(long start) {
        Map<String, Total> totals = new TreeMap<>();
        topics.forEach((name, topic) -> {
            Track track = topic.whole.build();
            int kept = track.runAt(start);
            totals.put(
                    name,
                    new Total(
                            topic.whole.count(),
                            IntStream.range(0, kept).mapToLong(track::count).sum(),
                            kept < track.runs() && track.first(kept) < start,
                            start <= covered && topic.listedAt >= holes.endBelow(start)));
        });
        totals.remove(WHOLE_LOG);
        return totals;
    }

    /** From a command, once nothing needs it any more. */
    public void clear() {
        topics.clear();
        holes.load(Track.EMPTY);
        deleted.load(new long[Buckets.COUNT], List.of());
    }

    /** Whether it has ever had one. */
    boolean hasKafkaTopics() {
        return partitioning > 0;
    }

    /** Of all topics, or of none. */
    TrimLosses losses(boolean all, long start, long to) {
        return new TrimLosses(
                all ? topics : Map.of(),
                TrimLosses.presumed(trims.defaultPartitions(), topics.size()),
                holes,
                covered,
                start,
                to);
    }

    /** Release 0.2 wrote no loss down that the tracks showed. So that is done in format 3, before they first grow coarser. */
    private void noteEarlierLosses() {
        long start = root.view().start();
        if (!lossesNoted && root.view().hasFormat(3)) {
            lossesNoted = true;
            losses(start > 0, start, start).outcome(List.of()).store();
        }
    }

    private Done add(AddSummary command) {
        noteEarlierLosses();
        if (command.from() != covered) {
            return new Done();
        }
        covered = command.to();
        // A hole that reaches past the start may still be filled, so it cannot stand for those that were trimmed
        // unread.
        holes.dropBelow(
                root.view().hasFormat(3)
                        ? holes.startOf(root.view().start())
                        : root.view().start());
        if (command.complete()) {
            addWholeTopics(command.from(), command.to(), command.tracks());
            addPartitions(command.tracks(), topic -> topic.partitioning <= command.partitioning());
        } else {
            holes.add(command.from(), command.to());
        }
        if (command.partitioning() < partitioning) {
            topics.values().stream()
                    .filter(topic -> topic.partitioning > command.partitioning())
                    .forEach(topic -> setPartitions(topic, topic.partitionCount()));
        }
        return new Done();
    }

    private Done fill(FillSummary command) {
        noteEarlierLosses();
        long from = command.from();
        long to = command.to();
        // What was trimmed while it was read is left out, since nodes remember lags by how many messages a track has
        // before them.
        long keptFrom = root.view().hasFormat(3) ? root.view().start() : 0;
        boolean wasHole = to > keptFrom && holes.fill(from, to);
        if (wasHole) {
            addWholeTopics(from, to, command.tracks());
        }
        Predicate<TopicTracks> wasTallied = topic -> topic.partitioning <= command.partitioning();
        addPartitions(
                command.tracks().stream()
                        .filter(named -> wasHole || named.track().end() > keptFrom)
                        .toList(),
                wasTallied.and(topic -> topic.unsortedEnd == to || (wasHole && topic.unsortedEnd <= from)));
        List<TopicTracks> sorted = topics.values().stream()
                .filter(wasTallied.and(topic -> topic.unsortedEnd == to))
                .toList();
        sorted.forEach(topic -> lowerUnsortedEnd(topic, from));
        // They keep in step with the topic that is next. Otherwise each step would end at another topic's last message.
        long next = topics.values().stream()
                .mapToLong(topic -> topic.unsortedEnd)
                .filter(end -> end <= from)
                .reduce(0, Math::max);
        sorted.stream()
                .filter(topic -> topic.unsortedEnd > root.view().start())
                .forEach(topic -> topic.unsortedEnd = next);
        return new Done();
    }

    private void addWholeTopics(long from, long to, List<NamedTrack> added) {
        long latestMs = Long.MIN_VALUE;
        for (NamedTrack named : added) {
            if (named.partition() == WHOLE_TOPIC) {
                add(topic(named.topic()).whole, named.track());
                if (named.track().end() > root.view().start()) {
                    list.relist(named.topic());
                }
                for (int run = 0; run < named.track().runs(); run++) {
                    latestMs = Math.max(latestMs, named.track().latestMs(run));
                }
            }
        }
        add(topic(WHOLE_LOG).whole, new Track(new long[] {from, to - 1, to - from, 0, latestMs}));
    }

    private void addPartitions(List<NamedTrack> added, Predicate<TopicTracks> lacks) {
        for (NamedTrack named : added) {
            TopicTracks topic = topics.get(named.topic());
            // It has no partitions if it was deleted during the tally.
            if (named.partition() != WHOLE_TOPIC && topic != null && !topic.partitions.isEmpty() && lacks.test(topic)) {
                add(topic.track(named.partition()), named.track());
            }
        }
    }

    private void add(TrackBuilder track, Track added) {
        track.add(added).thin(trackRuns, root.view().start());
        track.shrink(trackRuns);
    }

    /** Tracks that get no more messages must make room for new ones too. */
    private void countTracks(int more) {
        tracks += more;
        int before = trackRuns;
        trackRuns = runsForEach(tracks);
        if (trackRuns < before) {
            topics.values().stream()
                    .flatMap(topic -> Stream.concat(Stream.of(topic.whole), topic.partitions.stream()))
                    .forEach(track -> add(track, Track.EMPTY));
        }
    }

    private static int runsForEach(long tracks) {
        return (int) Math.max(
                LEAST_TRACK_RUNS, Math.min(MOST_TRACK_RUNS, Long.highestOneBit(MAX_RUNS / Math.max(1, tracks))));
    }

    private Done partition(PartitionTopics command) {
        noteEarlierLosses();
        List<Partitioned> changed =
                command.topics().stream().filter(wanted -> !isSet(wanted)).toList();

        for (Partitioned wanted : changed) {
            TopicTracks topic = topic(wanted.topic());
            topic.partitioning = ++partitioning;
            topic.untracked = 0;
            setPartitions(topic, wanted.partitions());
        }
        return new Done();
    }

    private Done note(NotePartitions command) {
        partition(new PartitionTopics(command.tracked()));
        command.untracked().stream()
                .filter(wanted -> !isSet(wanted))
                .forEach(wanted -> topic(wanted.topic()).untracked = wanted.partitions());
        return new Done();
    }

    private boolean isSet(Partitioned wanted) {
        TopicTracks topic = topics.get(wanted.topic());
        return topic != null && topic.partitioning > 0 && topic.partitionCount() == wanted.partitions();
    }

    private void setPartitions(TopicTracks topic, int count) {
        int before = topic.partitions.size();
        topic.resetPartitions(count, covered);
        countTracks(topic.partitions.size() - before);
        lowerUnsortedEnd(topic, topic.unsortedEnd);
    }

    /** Goes on down over what is known to have none of the topic's messages. */
    private void lowerUnsortedEnd(TopicTracks topic, long position) {
        topic.unsortedEnd = Math.max(topic.whole.endBelow(position), holes.endBelow(position));
    }

    private TopicTracks topic(String name) {
        TopicTracks topic = find(name);
        if (topics.put(name, topic) == null) {
            countTracks(1);
        }
        return topic;
    }

    /** Its tracks, or those with which it would begin. */
    TopicTracks find(String name) {
        TopicTracks topic = topics.get(name);
        if (topic == null) {
            topic = new TopicTracks();
            topic.listedAt = list.has(name) ? 0 : root.view().start();
            topic.forgottenEnd = deleted.doubtEnd(name);
        }
        return topic;
    }

    private StoredSummary summarize(AskStoredSummary query) {
        long start = root.view().start();
        TrackBuilder thinned = holes.from(start);
        thinned.thin(LEAST_TRACK_RUNS * LEAST_TRACK_RUNS, 0);
        Track unknown = thinned.build();
        List<TopicSummary> summaries = query.topics().stream()
                .map(wanted -> {
                    TopicTracks topic = find(wanted.topic());
                    return deleted.inherit(
                            wanted.topic(),
                            topic.summary(
                                    wanted.partitions(),
                                    start,
                                    topic.blindEnd(start, holes),
                                    new TrackBuilder().add(unknown)));
                })
                .toList();
        return new StoredSummary(start, covered, root.end(), summaries);
    }
}
