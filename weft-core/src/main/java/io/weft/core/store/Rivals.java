package io.weft.core.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.StoredRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * All of a broker's copies of one segment. It has several if an old one could not be deleted, or a disk has come back.
 *
 * <p>Neither a name nor a disk shows which is good. So they are read as one, and none is deleted until one has been read back
 * whole, or has been pieced together from them, and is durable.
 */
final class Rivals {
    private final long segment;
    private final List<Held> copies = new ArrayList<>(1);

    private record Held(DiskStore disk, Copy copy) {}

    Rivals(List<DiskStore> disks, long segment) {
        this.segment = segment;
        for (DiskStore disk : disks) {
            disk.copiesOf(segment).forEach(copy -> copies.add(new Held(disk, copy)));
        }
    }

    boolean areSeveral() {
        return copies.size() > 1;
    }

    Disk.Reader read(CopyReader.Route route) {
        return new RivalReader(
                segment,
                copies.stream()
                        .sorted(Comparator.comparing(held -> !held.disk.isSound()))
                        .map(held -> held.disk.open(held.copy, route))
                        .toList());
    }

    /** It blocks. */
    boolean includeAWholeOne(int length) {
        return whole(length).isPresent();
    }

    /** Seals one, which it may have to make on {@code roomiest}, and returns its disk. That has no other. For the keeper's disk loop. */
    DiskStore sealOne(int length, boolean keepsTail, DiskStore roomiest) throws IOException {
        Held whole = whole(length).orElse(null);
        if (whole == null) {
            pieceTogether(roomiest.beginImport(segment, SegmentStore.Use.REPAIR), length);
            return roomiest;
        }
        whole.disk.seal(whole.copy, length, keepsTail);
        whole.disk.folder().syncFolder();
        return whole.disk;
    }

    private Optional<Held> whole(int length) {
        return copies.stream()
                .filter(held -> !held.disk.hasFailed() && held.disk.isIntact(held.copy, length))
                .findFirst();
    }

    private void pieceTogether(SegmentStore.Import into, int length) throws IOException {
        ByteBuf records = Unpooled.buffer();
        try (Disk.Reader all = read(CopyReader.Route.MEDIUM)) {
            for (int offset = 0; offset < length; ) {
                int run = StoredRecords.readRun(all, records.clear(), segment, offset, length);
                if (run == 0) {
                    throw new IOException("no copy of segment " + segment + " has offset " + offset + " intact");
                }
                into.write(offset, records.slice(0, run));
                into.sync();
                offset += run;
            }
        } catch (IOException e) {
            into.abandon();
            throw e;
        }
        into.finish(length);
    }
}
