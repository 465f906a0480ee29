package io.weft.core.store;

import io.weft.core.store.SegmentStore.Use;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Claims {@link DiskSpace} for one {@link LogHead}, whose loop must not wait for the disk. Under a steady load the space is measured ahead
 * of need, so only a commit after a lull, or on a disk that is nearly full, waits for another thread.
 */
final class SpaceClaims {
    private final DiskSpace space;
    private final Use use;
    private final DiskLoops disk;
    private boolean renewing;

    SpaceClaims(DiskSpace space, Use use, DiskLoops disk) {
        this.space = space;
        this.use = use;
        this.disk = disk;
    }

    /** {@code onDone} gets the refusal, or null. It may run within the call, but only with null. */
    void claim(long bytes, Consumer<@Nullable IOException> onDone) {
        if (!space.tryClaim(bytes, use)) {
            disk.run(() -> space.claim(bytes, use), onDone);
            return;
        }
        if (!renewing && space.isDue()) {
            renewing = true;
            // If it fails the measure runs out, and a claim meets the failure.
            disk.run(space::renew, failure -> renewing = false);
        }
        onDone.accept(null);
    }
}
