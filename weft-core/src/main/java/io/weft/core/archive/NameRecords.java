package io.weft.core.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import io.weft.core.store.SegmentStore;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * A file in segments is followed by a record with its name and runs. So brokers can list their files as a bucket can, whether the catalog
 * has those segments or not. The requests need format 5.
 */
public final class NameRecords {
    private static final long MARK = 0x5745_4654_4E41_4D45L;
    private static final int COPIES_AT_ONCE = 4096;

    private NameRecords() {}

    /** Asks a broker which segments it has copies of. */
    @Tag(0xC4A6E501)
    public record ListCopies(long afterSegment) implements Request<Listed> {}

    /** In order. There are none after the last. */
    public record Listed(List<Long> segments) {}

    /** Asks a broker for the names in one copy. */
    @Tag(0xC4A6E505)
    public record ReadNames(long segment) implements Request<Named> {}

    /** A name that was written twice may lie in another file's segment. */
    public record Named(List<StoredFile> files) {}

    static ByteBuf of(StoredFile file) {
        ByteBuf payload = Unpooled.buffer().writeLong(MARK);
        Wire.write(payload, StoredFile.class, file);
        return payload;
    }

    public static Listed list(SegmentStore store, ListCopies ask) {
        return new Listed(Arrays.stream(store.segments())
                .filter(segment -> segment > ask.afterSegment)
                .sorted()
                .limit(COPIES_AT_ONCE)
                .boxed()
                .toList());
    }

    /** For a disk loop. It ends at the first record that is damaged, or too long to be the archive's. */
    public static Named read(SegmentStore store, ReadNames ask) {
        List<StoredFile> files = new ArrayList<>();
        ByteBuf bytes = Unpooled.buffer();
        try (Disk.Reader copy = store.readMedium(ask.segment)) {
            for (int offset = 0, length = 1; length > 0; offset += length) {
                length = StoredRecords.readRun(copy, bytes.clear(), ask.segment, offset, Integer.MAX_VALUE);
                for (ByteBuf run = bytes.slice(0, length); run.isReadable(); ) {
                    ByteBuf payload = run.readSlice(Records.claimedLength(run, run.readerIndex()))
                            .skipBytes(Records.HEADER_BYTES);
                    if (payload.readableBytes() > SegmentSource.PAYLOAD_BYTES) {
                        return new Named(files);
                    } else if (payload.isReadable(Long.BYTES) && payload.readLong() == MARK) {
                        files.add(Wire.read(payload, StoredFile.class));
                    }
                }
            }
        } catch (IOException | MalformedException e) {
            LoggerFactory.getLogger(NameRecords.class)
                    .warn("Cannot look for the archive's files in segment {}: {}", ask.segment, e.toString());
        }
        return new Named(files);
    }
}
