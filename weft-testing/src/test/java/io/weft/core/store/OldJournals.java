package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.protocol.record.Records;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.util.Map;
import java.util.SortedMap;

/** Writes the journals and tail files of release 0.3. */
public final class OldJournals {
    private static final int VERSION = 2;

    private OldJournals() {}

    /** Makes a stopped broker's folder what 0.3 could have left: of each open copy, all but the first record is in the journal alone. */
    public static void leaveOn(SimDisk disk) throws IOException {
        SortedMap<Long, ByteBuf> copies = StoredCopies.takeOutUnsealed(disk);
        Disk folder = disk.folder("data/segments");
        ByteBuf journal = header();
        for (Map.Entry<Long, ByteBuf> copy : copies.entrySet()) {
            long segment = copy.getKey();
            ByteBuf bytes = copy.getValue().slice(0, new Records().intactPrefix(copy.getValue(), segment, 0));
            int first = bytes.isReadable() ? Records.claimedLength(bytes, 0) : 0;
            StoredCopies.plantOpenFile(folder, segment, bytes.readSlice(first));
            ByteBuf entry = Unpooled.buffer().writeLong(segment).writeInt(first).writeInt(bytes.readableBytes());
            journal.writeBytes(record(0, journal.writerIndex(), entry)).writeBytes(bytes);
        }
        StoredCopies.plant(folder, "journal.0.0", journal);
    }

    static ByteBuf tail(long segment, int length, ByteBuf lastBlock) {
        ByteBuf tail = header();
        ByteBuf entry = Unpooled.buffer().writeLong(segment).writeInt(length).writeInt(0);
        return tail.writeBytes(record(0, tail.writerIndex(), entry.writeLong(0).writeBytes(lastBlock)));
    }

    static ByteBuf record(long key, int offset, ByteBuf payload) {
        int length = payload.readableBytes();
        ByteBuf record = Unpooled.buffer().writeZero(Records.HEADER_BYTES).writeBytes(payload);
        Records.setHeader(record, 0, key, offset, length, new Records().crc(record, Records.HEADER_BYTES, length));
        return record;
    }

    private static ByteBuf header() {
        return record(0, 0, Unpooled.buffer().writeInt(VERSION).writeLong(0));
    }
}
