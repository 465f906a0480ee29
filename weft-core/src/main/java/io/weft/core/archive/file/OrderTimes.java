package io.weft.core.archive.file;

import io.weft.protocol.wire.Sized;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** When a file's messages were ordered, by the cluster's clock: each at the time of the last of these positions that it has reached. */
@Sized
public record OrderTimes(long[] positions, long[] wallMs) {
    /** For a position before the first, that one's. There must be one. */
    public long wallMsNear(long position) {
        int found = Arrays.binarySearch(positions, position);
        return wallMs[found >= 0 ? found : Math.max(0, -found - 2)];
    }

    /** The position from which on the file's messages were ordered at or after a time, if any was. */
    public OptionalLong positionAt(long timeMs) {
        return IntStream.range(0, wallMs.length)
                .filter(mark -> wallMs[mark] >= timeMs)
                .mapToLong(mark -> positions[mark])
                .findFirst();
    }
}
