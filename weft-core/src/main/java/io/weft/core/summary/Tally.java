package io.weft.core.summary;

import static io.weft.core.summary.TallyMessages.WHOLE_TOPIC;

import io.weft.core.summary.TallyMessages.NamedTrack;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.Track;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorts the messages of one range of positions into a track for each topic and partition. */
final class Tally {
    /** What its tracks have together, unless there are more tracks than this. */
    private static final int MAX_RUNS = 1024;

    private static final int MAX_TRACK_RUNS = 256;

    /** A track that has outgrown its runs goes on with about this many, and then costs no search or sort. */
    private static final int COARSE_RUNS = 4;

    private final long positions;
    private final Map<String, Integer> partitions = new HashMap<>();
    private final boolean everyTopic;
    private final Map<String, Topic> topics = new TreeMap<>();
    private int tracks;
    private int trackRuns = MAX_TRACK_RUNS;

    /** One topic's tracks. The whole topic's comes first. */
    final class Topic {
        private final @Nullable TrackBuilder[] builders;

        private Topic(int partitions) {
            builders = new TrackBuilder[partitions > 1 ? 1 + partitions : 1];
        }

        int partitionOf(int partitioning) {
            return builders.length == 1 ? WHOLE_TOPIC : partitioning % (builders.length - 1);
        }

        /** Takes consecutive messages of one partition. */
        void add(int partition, long position, int count, long latestMs) {
            add(track(WHOLE_TOPIC), position, count, latestMs);
            if (partition != WHOLE_TOPIC) {
                add(track(partition), position, count, latestMs);
            }
        }

        private void add(TrackBuilder track, long position, int count, long latestMs) {
            track.add(position, position + count - 1, count, 0, latestMs);
            if (track.runs() > trackRuns + COARSE_RUNS) {
                track.setGrain(positions / COARSE_RUNS);
                track.thin(trackRuns, 0);
            }
        }

        private TrackBuilder track(int partition) {
            TrackBuilder track = builders[1 + partition];
            if (track == null) {
                track = new TrackBuilder();
                builders[1 + partition] = track;
                trackRuns = Math.max(1, Math.min(MAX_TRACK_RUNS, MAX_RUNS / ++tracks));
            }
            return track;
        }
    }

    /** Unless it takes every topic, it takes only those named. One that is not named has no partitions. */
    Tally(long positions, List<Partitioned> named, boolean everyTopic) {
        this.positions = positions;
        this.everyTopic = everyTopic;
        named.forEach(topic -> partitions.put(topic.topic(), topic.partitions()));
    }

    /** The checks of ranges that follow one another add up to that of the whole, and almost never those of any others. */
    static long check(long from, long to) {
        return mix(to) - mix(from);
    }

    /** Null if that topic is not wanted. */
    @Nullable
    Topic topic(String name) {
        return everyTopic || partitions.containsKey(name)
                ? topics.computeIfAbsent(name, absent -> new Topic(partitions.getOrDefault(name, 1)))
                : null;
    }

    /** Takes a message that has been read from the log. */
    void add(long position, String name, int partitioning, long latestMs) {
        Topic topic = topic(name);
        if (topic != null) {
            topic.add(topic.partitionOf(partitioning), position, 1, latestMs);
        }
    }

    /** Takes in what another tally of the same range and topics has found. */
    void add(List<NamedTrack> others) {
        for (NamedTrack other : others) {
            Topic topic = topic(other.topic());
            if (topic != null) {
                topic.track(other.partition()).add(other.track());
            }
        }
    }

    Track track(String name, int partition) {
        Topic topic = topics.get(name);
        TrackBuilder track = topic == null ? null : topic.builders[1 + partition];
        return track == null ? Track.EMPTY : track.build();
    }

    List<NamedTrack> tracks() {
        List<NamedTrack> all = new ArrayList<>();
        topics.forEach((name, topic) -> {
            for (int i = 0; i < topic.builders.length; i++) {
                TrackBuilder track = topic.builders[i];
                if (track != null) {
                    track.thin(trackRuns, 0);
                    all.add(new NamedTrack(name, i - 1, track.build()));
                }
            }
        });
        return all;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 31) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 29) * 0xBF58476D1CE4E5B9L;
        return mixed ^ mixed >>> 32;
    }
}
