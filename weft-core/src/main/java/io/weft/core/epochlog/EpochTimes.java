package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import java.util.Arrays;
import java.util.List;

/** When some consecutive epochs were ordered: each one's first position and time of day, and the last one's end. */
public record EpochTimes(long[] positions, long[] wallMs, long end) {
    public static final EpochTimes NONE = new EpochTimes(new long[0], new long[0], 0);

    private static final int MOST_EPOCHS = 4096;

    static EpochTimes of(List<Epoch> epochs) {
        List<Epoch> used = epochs.stream()
                .filter(epoch -> epoch.endPosition() > epoch.firstPosition())
                .limit(MOST_EPOCHS)
                .toList();
        return new EpochTimes(
                used.stream().mapToLong(Epoch::firstPosition).toArray(),
                used.stream().mapToLong(Epoch::wallMs).toArray(),
                used.get(used.size() - 1).endPosition());
    }

    /** Of a position from the first on. */
    public long wallMsAt(long position) {
        int found = Arrays.binarySearch(positions, position);
        return wallMs[found >= 0 ? found : -found - 2];
    }
}
