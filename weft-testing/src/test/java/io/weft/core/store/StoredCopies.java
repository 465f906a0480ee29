package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Lets a test see the copies in a broker's folder, wherever their bytes lie. */
public final class StoredCopies {
    private StoredCopies() {}

    /** Takes some segments from a stopped broker. The others that were in its log get files of their own. */
    public static void lose(SimDisk disk, Collection<Long> lost) throws IOException {
        SortedMap<Long, ByteBuf> unsealed = takeOutUnsealed(disk);
        Disk folder = disk.folder("data/segments");
        for (long segment : lost) {
            unsealed.remove(segment);
        }
        for (String name : folder.list()) {
            if (SegmentFiles.isSealedName(name) && lost.contains(SegmentFiles.number(name))) {
                folder.delete(name);
            }
        }
        for (Map.Entry<Long, ByteBuf> copy : unsealed.entrySet()) {
            plantOpenFile(folder, copy.getKey(), copy.getValue());
        }
    }

    /** The sizes of the own files of some segments' copies. */
    public static long fileBytes(SimDisk disk, Collection<Long> segments) {
        long bytes = 0;
        try {
            Disk folder = snapshotOf(disk);
            for (String name : folder.list()) {
                if ((SegmentFiles.isSealedName(name) || SegmentFiles.isPartName(name))
                        && segments.contains(SegmentFiles.number(name))) {
                    try (Disk.File file = folder.openExisting(name)) {
                        bytes += file.size();
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    private static Disk snapshotOf(SimDisk disk) {
        SimDisk snapshot = new SimWorld(1).machine("snapshot:1").disk();
        snapshot.restore(disk.backUp());
        return snapshot.folder("data/segments");
    }

    /** Deletes all copies that have no sealed, whole file, and returns their bytes. */
    static SortedMap<Long, ByteBuf> takeOutUnsealed(SimDisk disk) throws IOException {
        SortedMap<Long, ByteBuf> copies = on(disk);
        Disk folder = disk.folder("data/segments");
        for (String name : folder.list()) {
            if (SegmentFiles.isSealedName(name)) {
                copies.remove(SegmentFiles.number(name));
            } else if (Extent.isName(name) || SegmentFiles.isPartName(name) || SegmentFiles.isOpenName(name)) {
                folder.delete(name);
            }
        }
        return copies;
    }

    static void plantOpenFile(Disk folder, long segment, ByteBuf records) throws IOException {
        plant(
                folder,
                SegmentFiles.openName(segment),
                SegmentFiles.header(segment).writeBytes(records));
    }

    static void plant(Disk folder, String name, ByteBuf bytes) throws IOException {
        try (Disk.File file = folder.open(name)) {
            file.write(0, bytes);
            file.sync();
        }
        folder.syncFolder();
    }

    /** The bytes of each segment, as a start would find them. It works on a snapshot of the disk. */
    public static SortedMap<Long, ByteBuf> on(SimDisk disk) throws IOException {
        Disk folder = snapshotOf(disk);
        CopyTable table = new CopyTable(extent -> {});
        new FolderScan(folder, table).run(folder.list());
        SortedMap<Long, ByteBuf> copies = new TreeMap<>();
        for (long segment : table.segments()) {
            ByteBuf bytes = Unpooled.buffer();
            try (Disk.Reader reader = new CopyReader(
                    folder, table, ByteBufAllocator.DEFAULT, table.find(segment), CopyReader.Route.CACHED)) {
                for (int read = 1; read > 0; ) {
                    read = reader.read(bytes.writerIndex(), bytes.ensureWritable(64 << 10), 64 << 10);
                }
            }
            copies.put(segment, bytes);
        }
        return copies;
    }
}
