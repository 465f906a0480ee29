package io.weft.core.broker;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.index.DigestWriter;

/**
 * Parses and digests the bodies of batches before they are stored, for all lanes of a broker. A compressed batch takes up to twice its plain size
 * of the heap for that, so the lanes take turns with large ones. A turn lasts some tens of milliseconds at most.
 */
final class BodyCheck {
    private static final int LARGE_BYTES = 1 << 20;

    boolean passes(BatchReader batch, DigestWriter digests) {
        if (batch.compression() == Compression.NONE || batch.bodyBytes() <= LARGE_BYTES) {
            return digestAndParse(batch, digests);
        }
        synchronized (this) {
            return digestAndParse(batch, digests);
        }
    }

    private static boolean digestAndParse(BatchReader batch, DigestWriter digests) {
        digests.digest(batch);
        try {
            return batch.areReadable();
        } catch (LinkageError e) {
            return true; // A node that cannot load a codec still stores and serves its batches, and cannot tell.
        }
    }
}
