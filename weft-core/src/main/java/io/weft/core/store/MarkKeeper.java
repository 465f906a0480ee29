package io.weft.core.store;

import io.weft.core.host.Disk;
import java.io.IOException;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the mark of a folder of segments again if somebody has deleted it. */
final class MarkKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(MarkKeeper.class);

    private final Disk folder;
    private final LongPredicate hasCopy;
    private volatile @Nullable String mark;
    private volatile Predicate<String> isMark = name -> false;

    MarkKeeper(Disk folder, LongPredicate hasCopy) {
        this.hasCopy = hasCopy;
        this.folder = folder;
    }

    void set(String name, Predicate<String> isMark) {
        this.isMark = isMark;
        mark = name;
    }

    /** It blocks. A failure is left for the next call, so that it stops no write. */
    void keep() {
        String name = mark;
        try {
            if (name != null
                    && !StoreFiles.exists(folder, name)
                    && folder.list().stream().noneMatch(this::isForeign)) {
                folder.open(name).close();
                folder.syncFolder();
            }
        } catch (IOException e) {
            LOG.debug("Cannot make the file {} again: {}", name, e.toString());
        }
    }

    /** Whether a file shows that another folder has been put in this one's place, which the next start must refuse. */
    private boolean isForeign(String name) {
        long segment = segmentIn(name);
        return isMark.test(name) || (segment != SegmentFiles.NO_SEGMENT && !hasCopy.test(segment));
    }

    /** A start passes over an open file that it cannot read, too. */
    private long segmentIn(String name) {
        if (!SegmentFiles.isOpenName(name)) {
            return SegmentFiles.isSealedName(name) || SegmentFiles.isPartName(name)
                    ? SegmentFiles.number(name)
                    : SegmentFiles.NO_SEGMENT;
        }
        try (Disk.Reader file = folder.openUncached(name)) {
            return SegmentFiles.readHeader(file);
        } catch (IOException e) {
            return SegmentFiles.NO_SEGMENT;
        }
    }
}
