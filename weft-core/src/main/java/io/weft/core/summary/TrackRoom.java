package io.weft.core.summary;

import io.weft.core.summary.TallyMessages.RoomForPartitions;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.protocol.summary.Track;
import java.util.ArrayList;
import java.util.List;

/** How many tracks the root keeps, how fine they are, and what memory they take. */
final class TrackRoom {
    static final int LEAST_TRACK_RUNS = 4;
    static final int MOST_TRACK_RUNS = 256;

    /** The runs of all tracks together, unless that leaves each fewer than the least. */
    private static final int MAX_RUNS = 1 << 16;

    private static final int MAX_TRACKS = 1 << 18;
    private static final int RUN_BYTES = Track.FIELDS * Long.BYTES;
    private static final int TRACK_BYTES = 64 + (LEAST_TRACK_RUNS + 1) * RUN_BYTES;
    private static final int TOPIC_BYTES = 320;

    private TrackRoom() {}

    static int runsForEach(long tracks) {
        return (int) Math.max(
                LEAST_TRACK_RUNS, Math.min(MOST_TRACK_RUNS, Long.highestOneBit(MAX_RUNS / Math.max(1, tracks))));
    }

    static long mostBytes(long topics, long tracks) {
        return topics * TOPIC_BYTES
                + tracks * (TRACK_BYTES + (long) (runsForEach(tracks) - LEAST_TRACK_RUNS) * RUN_BYTES);
    }

    /** Which of the wanted topics fit beside so many topics and tracks. */
    static RoomForPartitions fit(List<Partitioned> wanted, int topics, int tracks, MemoryShare memory) {
        List<Partitioned> fitting = new ArrayList<>();
        long then = tracks;
        for (Partitioned topic : wanted) {
            long more = then + 1 + topic.partitions();
            if (more <= MAX_TRACKS && mostBytes(topics + fitting.size() + 1L, more) <= memory.limitBytes()) {
                fitting.add(topic);
                then = more;
            } else {
                memory.noteShortage();
            }
        }
        return new RoomForPartitions(fitting, fitting.size() == wanted.size());
    }
}
