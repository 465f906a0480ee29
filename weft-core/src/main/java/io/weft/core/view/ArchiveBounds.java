package io.weft.core.view;

import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.Objects;

/**
 * The view's fact about the archive. There is none until a topic or an object store needs the archive.
 *
 * @param url the object store's, or empty
 * @param start with an object store, the log is gap-free from here
 * @param losses how often kept topics have lost messages in a forced trim or a recovery
 */
@Sized
@Tag(0x41C4B001)
public record ArchiveBounds(boolean inUse, String url, long start, long losses) {
    private static final ArchiveBounds UNUSED = new ArchiveBounds(false, "", 0, 0);

    public static ArchiveBounds in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(ArchiveBounds.class), UNUSED);
    }

    /** Where the gap-free log begins. The view's own start is the first position on the brokers' disks. */
    public static long logStart(ClusterView view) {
        ArchiveBounds bounds = in(view);
        return bounds.hasWholeLog() ? bounds.start : view.start();
    }

    public ArchiveBounds with(String newUrl, long newStart) {
        return new ArchiveBounds(true, newUrl, newStart, losses);
    }

    public ArchiveBounds withLoss() {
        return new ArchiveBounds(inUse, url, start, losses + 1);
    }

    public boolean hasWholeLog() {
        return !url.isEmpty();
    }
}
