package io.weft.core.epochlog;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.core.epoch.Epoch;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Wire;
import java.util.List;

/** A record of the epoch log: a block of epochs, or a page of spans. One of the two lists is empty. */
record ArchiveRecord(int version, List<Epoch> epochs, List<Span> spans) {
    private static final int VERSION = 1;

    ArchiveRecord {
        MalformedException.require(version == VERSION, "unknown version of the epoch log");
    }

    static ArchiveRecord block(List<Epoch> epochs) {
        return new ArchiveRecord(VERSION, List.copyOf(epochs), List.of());
    }

    static ArchiveRecord page(List<Span> spans) {
        return new ArchiveRecord(VERSION, List.of(), List.copyOf(spans));
    }

    static ArchiveRecord decode(ByteBuf borrowed) {
        return Wire.fromBytes(ByteBufUtil.getBytes(borrowed), ArchiveRecord.class);
    }

    /** The span that this record makes once it is stored. */
    Span storedAt(RecordRef ref) {
        if (spans.isEmpty()) {
            Epoch last = epochs.get(epochs.size() - 1);
            return new Span(0, epochs.get(0).number(), last.number() + 1, last.endPosition(), last.wallMs(), ref);
        }
        Span last = spans.get(spans.size() - 1);
        return new Span(
                last.level() + 1,
                spans.get(0).firstEpoch(),
                last.endEpoch(),
                last.endPosition(),
                last.lastWallMs(),
                ref);
    }
}
