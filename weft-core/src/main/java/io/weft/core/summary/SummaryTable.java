package io.weft.core.summary;

import static io.weft.core.summary.TallyMessages.WHOLE_TOPIC;
import static io.weft.protocol.summary.SummaryMessages.WHOLE_LOG;

import io.netty.buffer.ByteBuf;
import io.weft.core.catalog.Retention;
import io.weft.core.root.Leadership;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.summary.TallyMessages.AddSummary;
import io.weft.core.summary.TallyMessages.AskDoubts;
import io.weft.core.summary.TallyMessages.AskNextTrim;
import io.weft.core.summary.TallyMessages.AskRoomForPartitions;
import io.weft.core.summary.TallyMessages.AskStoredSummary;
import io.weft.core.summary.TallyMessages.AskStoredTotals;
import io.weft.core.summary.TallyMessages.CheckSummarized;
import io.weft.core.summary.TallyMessages.Doubts;
import io.weft.core.summary.TallyMessages.FillSummary;
import io.weft.core.summary.TallyMessages.NamedTrack;
import io.weft.core.summary.TallyMessages.NextTrim;
import io.weft.core.summary.TallyMessages.PartitionTopics;
import io.weft.core.summary.TallyMessages.RoomForPartitions;
import io.weft.core.summary.TallyMessages.StoredSummary;
import io.weft.core.summary.TallyMessages.StoredTotals;
import io.weft.core.summary.TallyMessages.Summarized;
import io.weft.core.summary.TallyMessages.TrimAtEdges;
import io.weft.core.summary.TallyMessages.TrimIfKnown;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.summary.SummaryMessages.NamedCount;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.SummaryMessages.TopicSummary;
import io.weft.protocol.summary.Track;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's summaries of what the log holds: a track for each topic and each Kafka partition, which outlives trims.
 *
 * <p>Each message below {@code covered} is counted once in its topic's track, or else lies in a hole or was trimmed in one.
 * The same holds for its partition's track, from that topic's {@code unsortedEnd} on. Nothing about ordering depends on it.
 */
public final class SummaryTable implements RootPart {
    private static final int VERSION = 1;

    /** The runs of all tracks together, unless that leaves each fewer than the least. */
    private static final int MAX_RUNS = 1 << 16;

    private static final int LEAST_TRACK_RUNS = 4;
    private static final int MOST_TRACK_RUNS = 256;
    private static final int MAX_TRACKS = 1 << 18;
    private static final int RUN_BYTES = Track.FIELDS * Long.BYTES;
    private static final int TRACK_BYTES = 64 + (LEAST_TRACK_RUNS + 1) * RUN_BYTES;
    private static final int TOPIC_BYTES = 320;

    private final RootState root;
    private final SummaryService service;
    private final TopicList list;
    private final Retention retention;
    private final Map<String, TopicTracks> topics = new TreeMap<>();
    private final Holes holes = new Holes();

    /** By a hash of their names, where the messages of deleted topics ended. */
    private long[] forgottenEnds = new long[Buckets.COUNT];

    private long covered;
    private long partitioning;
    private int tracks;

    /** The most runs that any track has. It follows the number of tracks, in powers of two. */
    private int trackRuns = MOST_TRACK_RUNS;

    /** Whether this node has been asked for a summary or for totals. Only the leader's work reads it. */
    private boolean asked;

    record SavedSummaries(
            long covered, long partitioning, Track holes, List<TopicTracks.Saved> topics, long[] forgottenEnds) {}

    /** The root's list of topics. */
    public interface TopicList {
        boolean has(String topic);

        /** The log holds messages of it, which have just been summarized. */
        void relist(String topic);
    }

    /** Positions that must be read from the log. */
    record Range(long from, long to) {}

    public SummaryTable(RootState root, SummaryService service, TopicList list, Retention retention) {
        this.retention = retention;
        retention.waitWhile(this::hasKafkaTopics);
        this.list = list;
        this.root = root;
        this.service = service;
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
        requests.command(TrimAtEdges.class, this::trim);
        requests.command(TrimIfKnown.class, this::trimIfKnown);
        requests.query(AskNextTrim.class, this::nextTrim);
        requests.query(AskRoomForPartitions.class, this::room);
        requests.query(CheckSummarized.class, this::checkSummarized);
        requests.query(AskDoubts.class, this::doubts);
        requests.query(AskStoredSummary.class, this::summarize);
        requests.query(AskStoredTotals.class, query -> totals());
    }

    @Override
    public void lead(Leadership leadership) {
        new Collector(leadership, root, this, service).start();
        new TrimPreparer(leadership, root, this, service, retention).start();
    }

    @Override
    public void save(ByteBuf out) {
        List<TopicTracks.Saved> saved = new ArrayList<>();
        topics.forEach((name, topic) -> saved.add(topic.save(name)));
        Wire.write(
                out.writeByte(VERSION),
                SavedSummaries.class,
                new SavedSummaries(covered, partitioning, holes.from(0).build(), saved, forgottenEnds));
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == VERSION, "unknown version of the summaries");
        SavedSummaries saved = Wire.read(in, SavedSummaries.class);
        covered = saved.covered;
        partitioning = saved.partitioning;
        holes.load(saved.holes);
        forgottenEnds = saved.forgottenEnds;
        topics.clear();
        saved.topics.forEach(topic -> topics.put(topic.topic(), TopicTracks.of(topic)));
        tracks = saved.topics.stream()
                .mapToInt(topic -> 1 + topic.partitions().size())
                .sum();
        trackRuns = runsForEach(tracks);
        report();
    }

    /** From a command: a topic is about to be listed. */
    public void onListing(String name) {
        if (root.view().upgraded()) {
            topic(name);
        }
    }

    /** From a command: drops a topic's tracks, unless they show a message that is kept. Returns whether it did. */
    public boolean forget(String name) {
        TopicTracks topic = find(name);
        long start = root.view().start();
        long end = topic.whole.endBelow(Long.MAX_VALUE);
        if (end > start) {
            return false;
        }
        int hash = Buckets.ofName(name);
        forgottenEnds[hash] = Math.max(forgottenEnds[hash], Math.max(end, topic.blindEnd(start, holes)));
        countTracks(topics.remove(name) == null ? 0 : -1 - topic.partitions.size());
        return true;
    }

    long covered() {
        return covered;
    }

    long partitioning() {
        return partitioning;
    }

    /** Whether it has ever had one. */
    boolean hasKafkaTopics() {
        return partitioning > 0;
    }

    /** Whether every kept message below a position is in its partition's track. */
    boolean isWholeBelow(long position) {
        long start = root.view().start();
        return position <= covered
                && holes.endBelow(position) <= start
                && topics.values().stream().allMatch(topic -> topic.unsortedEnd <= start);
    }

    /** The topics that have more than one partition. */
    List<Partitioned> partitioned() {
        return topics.entrySet().stream()
                .filter(topic -> !topic.getValue().partitions.isEmpty())
                .map(topic -> new Partitioned(topic.getKey(), topic.getValue().partitionCount()))
                .toList();
    }

    /**
     * The last range of the log that the summaries lack, if anybody uses them. It lies wholly inside or outside a hole, and
     * wholly on one side of each topic's {@code unsortedEnd}.
     */
    @Nullable
    Range lacking() {
        if (!asked && !hasKafkaTopics()) {
            return null;
        }
        long holesEnd = holes.endBelow(Long.MAX_VALUE);
        long to = topics.values().stream().mapToLong(topic -> topic.unsortedEnd).reduce(holesEnd, Math::max);
        long from = topics.values().stream()
                .mapToLong(topic -> topic.unsortedEnd)
                .filter(end -> end < to)
                .reduce(Math.max(root.view().start(), to == holesEnd ? holes.lastFrom() : holesEnd), Math::max);
        return from < to ? new Range(from, to) : null;
    }

    private Done add(AddSummary command) {
        if (command.from() != covered) {
            return new Done();
        }
        covered = command.to();
        holes.dropBelow(root.view().start());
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
        long from = command.from();
        long to = command.to();
        boolean wasHole = holes.fill(from, to);
        if (wasHole) {
            addWholeTopics(from, to, command.tracks());
        }
        Predicate<TopicTracks> wasTallied = topic -> topic.partitioning <= command.partitioning();
        addPartitions(
                command.tracks(),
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

    private static int runsForEach(long tracks) {
        return (int) Math.max(
                LEAST_TRACK_RUNS, Math.min(MOST_TRACK_RUNS, Long.highestOneBit(MAX_RUNS / Math.max(1, tracks))));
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
        report();
    }

    private void report() {
        service.memory()
                .take(mostBytes(topics.size(), tracks) - service.memory().usedBytes());
    }

    private static long mostBytes(long topics, long tracks) {
        return topics * TOPIC_BYTES
                + tracks * (TRACK_BYTES + (long) (runsForEach(tracks) - LEAST_TRACK_RUNS) * RUN_BYTES);
    }

    /** A command cannot depend on a node's memory, so the leader is asked first. */
    private RoomForPartitions room(AskRoomForPartitions query) {
        List<Partitioned> wanted =
                query.topics().stream().filter(topic -> !isSet(topic)).toList();
        List<Partitioned> fitting = new ArrayList<>();
        long then = tracks;
        for (Partitioned topic : wanted) {
            long more = then + 1 + topic.partitions();
            if (more <= MAX_TRACKS
                    && mostBytes(topics.size() + fitting.size() + 1L, more)
                            <= service.memory().limitBytes()) {
                fitting.add(topic);
                then = more;
            } else {
                service.memory().noteShortage();
            }
        }
        return new RoomForPartitions(fitting, fitting.size() == wanted.size());
    }

    private Done partition(PartitionTopics command) {
        List<Partitioned> changed =
                command.topics().stream().filter(wanted -> !isSet(wanted)).toList();

        for (Partitioned wanted : changed) {
            TopicTracks topic = topic(wanted.topic());
            topic.partitioning = ++partitioning;
            setPartitions(topic, wanted.partitions());
        }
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
    private TopicTracks find(String name) {
        TopicTracks topic = topics.get(name);
        if (topic == null) {
            topic = new TopicTracks();
            topic.listedAt = list.has(name) ? 0 : root.view().start();
            topic.forgottenEnd = forgottenEnds[Buckets.ofName(name)];
        }
        return topic;
    }

    /** For nodes that have yet to see format 3. */
    private Summarized checkSummarized(CheckSummarized query) {
        return new Summarized(isSummarized(query.position()));
    }

    private NextTrim nextTrim(AskNextTrim query) {
        long position = query.position() > root.end() ? query.position() : retention.reach(query.position());
        return new NextTrim(position, isSummarized(position));
    }

    private boolean isSummarized(long position) {
        return !hasKafkaTopics() || !movesStart(position) || isWholeBelow(position);
    }

    private boolean movesStart(long position) {
        return root.view().start() < position && position <= root.end();
    }

    private Doubts doubts(AskDoubts query) {
        return lossesUpTo(query.position()).doubts();
    }

    private TrimLosses lossesUpTo(long position) {
        return new TrimLosses(
                movesStart(position) ? topics : Map.of(),
                holes,
                covered,
                root.view().start(),
                position);
    }

    private Trimmed trimIfKnown(TrimIfKnown command) {
        long position = command.position();
        TrimLosses.Outcome outcome = lossesUpTo(position).outcome(command.edges());
        if (!outcome.known() || (movesStart(position) && retention.reach(position) < position)) {
            return new Trimmed(root.view().start());
        }
        Trimmed trimmed = moveStart(position, command.byAdmin());
        if (trimmed.start() == position) {
            outcome.store();
        }
        return trimmed;
    }

    private Trimmed trim(TrimAtEdges command) {
        long before = root.view().start();
        Trimmed trimmed = moveStart(command.position(), command.byAdmin());
        if (trimmed.start() > before && root.view().hasFormat(3)) {
            new TrimLosses(topics, holes, covered, before, trimmed.start())
                    .outcome(command.edges())
                    .store();
        } else if (trimmed.start() > before) {
            command.edges().forEach(named -> find(named.topic()).setEdge(named.edge()));
        }
        return trimmed;
    }

    private Trimmed moveStart(long position, boolean byAdmin) {
        return byAdmin ? retention.trim(new Trim(position)) : retention.trimDue(position);
    }

    private StoredTotals totals() {
        asked = true;
        List<NamedCount> totals = topics.entrySet().stream()
                .filter(topic -> !topic.getKey().equals(WHOLE_LOG))
                .map(topic ->
                        new NamedCount(topic.getKey(), topic.getValue().whole.count()))
                .toList();
        return new StoredTotals(covered, root.end(), totals);
    }

    private StoredSummary summarize(AskStoredSummary query) {
        asked = true;
        long start = root.view().start();
        TrackBuilder thinned = holes.from(start);
        thinned.thin(LEAST_TRACK_RUNS * LEAST_TRACK_RUNS, 0);
        Track unknown = thinned.build();
        List<TopicSummary> summaries = query.topics().stream()
                .map(wanted -> {
                    TopicTracks topic = find(wanted.topic());
                    return topic.summary(
                            wanted.partitions(), start, topic.blindEnd(start, holes), new TrackBuilder().add(unknown));
                })
                .toList();
        return new StoredSummary(start, covered, root.end(), summaries);
    }
}
