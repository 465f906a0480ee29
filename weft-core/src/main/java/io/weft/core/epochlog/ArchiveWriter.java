package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.writer.SegmentWriter;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.Wire;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores one {@link ArchiveRecord} at a time in {@code EPOCHS} segments. */
final class ArchiveWriter {
    private final SegmentWriter writer;
    private final ByteBuf encoded = Unpooled.buffer();
    private @Nullable Consumer<RecordRef> underWay;

    ArchiveWriter(Host host, Cluster cluster) {
        this.writer = new SegmentWriter(host, cluster, SegmentInfo.Kind.EPOCHS, 0, this::onStored);
    }

    boolean isBusy() {
        return underWay != null;
    }

    boolean isFull() {
        return writer.isFull();
    }

    void store(ArchiveRecord record, Consumer<Span> onStored) {
        underWay = ref -> onStored.accept(record.storedAt(ref));
        Wire.write(encoded.clear(), ArchiveRecord.class, record);
        writer.append(encoded, 0);
    }

    private void onStored(long token, long segment, int offset, int length) {
        Consumer<RecordRef> waiting = Objects.requireNonNull(underWay);
        underWay = null;
        waiting.accept(new RecordRef(segment, offset, length));
    }

    void leave(long closedSegment) {
        writer.leave(closedSegment);
    }

    void close() {
        writer.close();
    }
}
