package io.weft.core.store;

import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One use of a file of the log. Its key is random, is in the file's name, and is mixed into every checksum. So nothing that is left
 * from the file's last use passes for an entry, and no torn or damaged block can lose the key.
 */
final class Extent {
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}\\.extent");

    final long key;
    final String name;
    volatile long fileBytes;

    /** Null while only the footer has it. */
    volatile @Nullable RunIndex index;

    /** Whether it has a footer, which says that all its commits were durable. */
    volatile boolean hasFooter;

    /** Whether the file may be in another use by now. A reader looks after it has read. */
    volatile boolean freed;

    /** Whether a read or a write has failed, so that the file is not used again. */
    volatile boolean unfit;

    /** Whether it is left for the next start, which may need more of it than this one could read or rely on. */
    boolean stays;

    /** The buffers that it was written from, and the place of its first byte in them. */
    @Nullable
    TailCache cache;

    long cacheStart;

    /** The copies that have spans in it. The {@link CopyTable}'s lock guards this and the rest. */
    final Set<Copy> holders = new LinkedHashSet<>();

    long liveBytes;
    boolean closed;

    Extent(long key, long fileBytes) {
        this.key = key;
        this.name = HexFormat.of().toHexDigits(key) + ".extent";
        this.fileBytes = fileBytes;
    }

    static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    static long keyIn(String name) {
        return HexFormat.fromHexDigitsToLong(name, 0, name.indexOf('.'));
    }
}
