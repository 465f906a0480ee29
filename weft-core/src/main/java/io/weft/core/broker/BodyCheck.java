package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Host;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.index.DigestWriter;
import io.weft.protocol.net.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses and digests the bodies of batches before they are stored. A large compressed batch takes tens of milliseconds for that, and up to twice
 * its plain size of the heap. So all lanes of a broker leave those to one other thread, which takes them in turn.
 */
final class BodyCheck {
    private static final int LARGE_BYTES = 1 << 20;

    private final Host host;
    private @Nullable Loop expander;

    BodyCheck(Host host) {
        this.host = host;
    }

    static boolean isLarge(BatchReader batch) {
        return batch.compression() != Compression.NONE && batch.bodyBytes() > LARGE_BYTES;
    }

    static boolean passes(BatchReader batch, DigestWriter digests) {
        digests.digest(batch);
        try {
            return batch.areReadable();
        } catch (LinkageError e) {
            return true; // A node that cannot load a codec still stores and serves its batches, and cannot tell.
        }
    }

    /** Borrows a batch whose tables are sound until the lane hears its digest, or null if it does not pass. */
    synchronized void checkLarge(ByteBuf batch, Loop lane, Consumer<@Nullable DigestWriter> onChecked) {
        if (expander == null) {
            expander = host.newLoop("body-check");
        }
        expander.execute(() -> {
            DigestWriter digest = new DigestWriter();
            boolean passes = passes(new BatchReader().wrap(batch, 0, batch.readableBytes()), digest);
            lane.execute(() -> onChecked.accept(passes ? digest : null));
        });
    }
}
