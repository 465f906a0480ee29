package io.weft.core.store;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This node's copy of one segment. A byte is in the span that covers it, and otherwise in the copy's file. */
final class Copy implements SegmentStore.CopyState {
    static final int GROWING = Integer.MAX_VALUE;

    final long segment;

    /** What is in the log, in rising order and without overlaps. The {@link CopyTable}'s lock guards it. */
    final List<CopySpan> spans = new ArrayList<>(0);

    /** Whether this process wrote all of it. */
    final boolean writtenHere;

    /** Whether it was written here, and no damage has been found in it since. */
    volatile boolean trusted;

    /** Whether its file was added to after it had lost bytes. */
    volatile boolean mayHaveHoles;

    /** Null while it has no file. It changes under this object's lock, which is also held while the file is opened. */
    volatile @Nullable String fileName;

    /** The name that a rename which failed may have given the file. The same lock guards it. */
    @Nullable
    String possibleName;

    /** What its file leaves out, if that is thin. Such a file is whole from the start, and keeps its name. */
    volatile int fillerBytes;

    volatile boolean removed;

    /** The length up to which it has been read back intact, while it had {@link Rivals}. */
    volatile int verifiedBytes = -1;

    volatile int readableBytes;
    volatile boolean sealed;

    /** Where the last append ends that is durable as a whole. A commit, and so {@link #readableBytes}, may end within a record. */
    volatile int wholeBytes;

    /** Once it takes no more appends, where the bytes end that it keeps. */
    int keptBytes = GROWING;

    /** The table's count of written bytes when this copy was last written. */
    long writtenAt;

    /** How long this process has made the file. This and the next belong to the keeper's disk loop. */
    long fileBytes;

    boolean hasDurableName;

    /** Set after an evacuation has failed. */
    volatile long evacuateAfterNs = Long.MIN_VALUE;

    private volatile boolean batches;
    private volatile long writtenNs;

    Copy(long segment, boolean writtenHere) {
        this.segment = segment;
        this.writtenHere = writtenHere;
        this.trusted = writtenHere;
    }

    interface Opener<T> {
        T open(String name) throws IOException;
    }

    /** Opens its file under the name that it turns out to have. It blocks, and gives null if the copy has no file. */
    synchronized <T> @Nullable T open(Opener<T> opener) throws IOException {
        String name = fileName;
        try {
            return name == null ? null : opener.open(name);
        } catch (FileNotFoundException e) {
            if (possibleName == null) {
                throw e;
            }
            T file = opener.open(possibleName);
            fileName = possibleName;
            possibleName = null;
            return file;
        }
    }

    @Override
    public int readableBytes() {
        return readableBytes;
    }

    @Override
    public int fillerBytes() {
        return fillerBytes;
    }

    @Override
    public boolean hasBatches() {
        return batches;
    }

    @Override
    public long writtenNs() {
        return writtenNs;
    }

    void onBatches(long nowNs) {
        writtenNs = nowNs;
        batches = true;
    }
}
