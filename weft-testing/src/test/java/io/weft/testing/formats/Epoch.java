package io.weft.testing.formats;

import io.weft.core.epoch.SliceBody;
import java.util.List;

/** Declares the bytes that {@link io.weft.core.epoch.Epoch} is a view of, so that they can be pinned. */
public record Epoch(long number, long firstPosition, long wallMs, List<Granted> slices) {
    public record Granted(
            int firstBucket, int endBucket, long generation, long sliceNumber, int messages, SliceBody body) {}
}
