package io.weft.core.store;

import io.weft.core.host.Disk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens, names and deletes the copies' own files. Every call blocks, and those that change a name belong to the keeper's disk loop. */
final class CopyFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFiles.class);

    private final Disk folder;
    private final CopyTable table;
    private final MarkKeeper mark;
    private final Deletions deletions;

    CopyFiles(Disk folder, CopyTable table, MarkKeeper mark, Deletions deletions) {
        this.deletions = deletions;
        this.folder = folder;
        this.table = table;
        this.mark = mark;
    }

    /** Opens a copy's file to add to it, and makes one if it has none. */
    Disk.File openToWrite(Copy copy) throws IOException {
        try {
            Disk.File file = copy.open(folder::openExisting);
            return file != null ? file : create(copy);
        } catch (FileNotFoundException e) {
            copy.mayHaveHoles = true;
            return create(copy);
        }
    }

    private Disk.File create(Copy copy) throws IOException {
        String name = SegmentFiles.partName(copy.segment);
        mark.keep();
        deletions.callOff(name);
        Disk.File file = folder.open(name);
        copy.fileName = name;
        copy.hasDurableName = false;
        return file;
    }

    void syncNames() throws IOException {
        folder.syncFolder();
    }

    /** See {@link SegmentStore#isWhole}. Somebody may have deleted or shortened a file, so it looks at each. */
    boolean isWhole(Copy copy, int length) throws IOException {
        List<CopySpan> spans = table.spans(copy);
        int fileEnd = length;
        for (int i = spans.size() - 1; i >= 0; i--) {
            CopySpan span = spans.get(i);
            fileEnd = span.end() >= fileEnd ? Math.min(fileEnd, span.start()) : fileEnd;
            if (!StoreFiles.exists(folder, span.extent().name)) {
                return false;
            }
        }
        if (copy.readableBytes < length || (fileEnd > 0 && storedBytes(copy) < fileEnd)) {
            return false;
        }
        if (copy.sealed || copy.trusted) {
            return !copy.mayHaveHoles;
        }
        return spans.stream().allMatch(span -> span.extent().hasFooter)
                && (fileEnd == 0 || sealedName(copy, length).equals(copy.fileName));
    }

    /**
     * See {@link SegmentStore#seal}. A file is shortened only to the end of a block, since the kernel would write a partial one
     * again.
     */
    void seal(Copy copy, int length, boolean keepsTail) throws IOException {
        String name = copy.fileName;
        int keptBytes = length;
        if (keepsTail) {
            int logEnd =
                    table.spans(copy).stream().mapToInt(CopySpan::end).max().orElse(length);
            keptBytes = Math.max(Math.max(length, logEnd), storedBytes(copy));
        }
        if (name == null || copy.fillerBytes > 0) {
            table.seal(copy, length, keptBytes);
        } else {
            try (Disk.File file = openToWrite(copy)) {
                // What a killed process wrote may be right, and not be durable yet.
                if (!copy.writtenHere && !copy.sealed) {
                    file.sync();
                }
                // This comes first, or a check of the open copy could take the shortened file for damage.
                table.seal(copy, length, keptBytes);
                long size = (long) SegmentFiles.HEADER_BYTES + keptBytes;
                if (file.size() > size + Math.max(size / 8, Disk.restOfBlock(size))) {
                    file.truncate(size + Disk.restOfBlock(size));
                }
                copy.fileBytes = file.size();
            }
        }
        // The others may have the last good bytes of some records, and must not go before a start would find this one.
        if (table.all(copy.segment).size() > 1) {
            syncNames();
            table.removeAllBut(copy.segment, copy).forEach(this::delete);
        }
        rename(copy);
    }

    /**
     * Gives a sealed copy's file the name that spares the next start from reading it through. If the name cannot be had, as on
     * a full disk, the copy counts under the one that it has.
     */
    void rename(Copy copy) {
        String name = sealedName(copy, copy.readableBytes);
        synchronized (copy) {
            try {
                String before = presentName(copy);
                if (before != null && !before.equals(name) && !copy.mayHaveHoles && copy.fillerBytes == 0) {
                    deletions.callOff(name);
                    copy.possibleName = name;
                    folder.rename(before, name);
                    copy.fileName = name;
                    copy.possibleName = null;
                }
            } catch (IOException e) {
                LOG.warn("Cannot rename the file of segment {}: {}", copy.segment, e.toString());
            }
        }
    }

    private @Nullable String presentName(Copy copy) throws IOException {
        Disk.Reader file = copy.possibleName == null ? null : copy.open(folder::openToRead);
        if (file != null) {
            file.close();
        }
        return copy.fileName;
    }

    /** A reader that has the file open reads on. */
    void delete(Copy copy) {
        List<String> names;
        synchronized (copy) {
            names = Stream.of(copy.fileName, copy.possibleName)
                    .filter(Objects::nonNull)
                    .toList();
            copy.fileName = null;
        }
        names.forEach(deletions::delete);
    }

    private String sealedName(Copy copy, int length) {
        List<CopySpan> spans = table.spans(copy);
        return spans.isEmpty()
                ? SegmentFiles.sealedName(copy.segment)
                : SegmentFiles.sealedPartName(
                        copy.segment,
                        spans.stream()
                                .mapToInt(span -> span.ownBlocks(length).length())
                                .sum());
    }

    private int storedBytes(Copy copy) throws IOException {
        try (Disk.File file = copy.open(folder::openExisting)) {
            if (file != null && copy.fillerBytes > 0) {
                return new ThinReader(file, copy.segment).length();
            }
            return file == null ? 0 : (int) Math.min(Integer.MAX_VALUE, file.size() - SegmentFiles.HEADER_BYTES);
        } catch (FileNotFoundException e) {
            return 0;
        }
    }
}
