package io.weft.core.host;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One of the folders of {@code data.dir}.
 *
 * @param folder null if it could not be opened at the start
 */
public record DataDisk(String name, @Nullable Disk folder) {
    /** On a node with several disks, a call fails after this long, and so do all later ones until it has ended. */
    public static final Duration CALL_LIMIT = Duration.ofSeconds(20);
}
