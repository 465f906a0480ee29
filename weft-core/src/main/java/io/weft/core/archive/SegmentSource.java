package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.weft.core.archive.file.ArchiveFile;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Loop;
import io.weft.protocol.record.Records;
import io.weft.protocol.segment.Fetcher;
import io.weft.protocol.segment.RecordRef;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a file that lies in segments. Each of its records but the last holds {@link #PAYLOAD_BYTES}, so an offset gives its record. */
record SegmentSource(Loop loop, Fetcher fetcher, List<RecordRef> runs) implements ArchiveFile.Source {
    static final int PAYLOAD_BYTES = 16 << 10;

    private static final int RECORD_BYTES = Records.HEADER_BYTES + PAYLOAD_BYTES;
    private static final int RECORDS_AT_ONCE = 64;

    /** Whole records, of which the first begins at an offset of the file. */
    private record Piece(RecordRef records, long fileOffset) {}

    @Override
    public CompletableFuture<ByteBuf> get(long offset, int length) {
        ByteBuf out = loop.allocator().directBuffer(length);
        return Steps.forEach(loop, pieces(offset, offset + length), piece -> fetch(piece, offset, offset + length, out))
                .handle((done, thrown) -> {
                    if (thrown == null) {
                        return out;
                    }
                    out.release();
                    Failure cause = Steps.cause(thrown);
                    throw new Steps.Stopped(
                            cause.code() == Failure.Code.TRIMMED
                                    ? new Failure(Failure.Code.NOT_FOUND, "its segment is gone")
                                    : cause);
                });
    }

    private List<Piece> pieces(long from, long to) {
        List<Piece> pieces = new ArrayList<>();
        long runOffset = 0;
        for (RecordRef run : runs) {
            long records = (run.length() + RECORD_BYTES - 1) / RECORD_BYTES;
            long end = Math.min(records, (to - runOffset + PAYLOAD_BYTES - 1) / PAYLOAD_BYTES);
            for (long first = Math.max(0, from - runOffset) / PAYLOAD_BYTES; first < end; first += RECORDS_AT_ONCE) {
                int skipped = (int) first * RECORD_BYTES;
                int length =
                        (int) Math.min(run.length(), Math.min(end, first + RECORDS_AT_ONCE) * RECORD_BYTES) - skipped;
                pieces.add(new Piece(
                        new RecordRef(run.segment(), run.offset() + skipped, length),
                        runOffset + first * PAYLOAD_BYTES));
            }
            runOffset += records * PAYLOAD_BYTES;
        }
        return pieces;
    }

    private CompletableFuture<Done> fetch(Piece piece, long from, long to, ByteBuf out) {
        CompletableFuture<Done> copied = new CompletableFuture<>();
        Fetcher.Fetch fetch = fetcher.fetch(
                piece.records,
                records -> {
                    long offset = piece.fileOffset;
                    for (int at = records.readerIndex() + Records.HEADER_BYTES;
                            at < records.writerIndex();
                            at += RECORD_BYTES) {
                        int skipped = (int) Math.max(0, from - offset);
                        int end = (int) Math.min(to - offset, Math.min(PAYLOAD_BYTES, records.writerIndex() - at));
                        out.writeBytes(records, at + skipped, Math.max(0, end - skipped));
                        offset += PAYLOAD_BYTES;
                    }
                    copied.complete(new Done());
                },
                Steps.failing(copied));
        Loop.Timer timeout = loop.every(Times.REQUEST_NS, () -> {
            if (!fetch.isProgressing()) {
                fetch.cancel();
                Steps.failing(copied)
                        .accept(new Failure(
                                Failure.Code.UNAVAILABLE, "no broker serves segment " + piece.records.segment()));
            }
        });
        return copied.whenComplete((done, thrown) -> timeout.cancel());
    }
}
