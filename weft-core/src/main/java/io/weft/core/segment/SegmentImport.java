package io.weft.core.segment;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.segment.FreeFiles.Use;
import java.io.IOException;

/** Puts whole copies of segments into the store of a node that is not running. Every call blocks. */
public final class SegmentImport {
    private final Shelf shelf;

    /** Takes the checked records of one segment, in order. It borrows them. */
    public interface Sink {
        void accept(int offset, ByteBuf records) throws IOException;
    }

    /** Gives a sink all of one segment. */
    public interface Source {
        void readInto(Sink sink) throws IOException;
    }

    public SegmentImport(Host host) throws IOException {
        this.shelf = new Shelf(host.disk().folder("segments"), host.settings());
    }

    public boolean isEmpty() {
        return shelf.size() == 0;
    }

    public void add(long segment, int length, Source source) throws IOException {
        Copy copy = shelf.create(segment, Use.REPAIR, true);
        Disk.File file = shelf.open(copy);
        shelf.claim(copy, length, Use.REPAIR);
        source.readInto((offset, records) -> file.write((long) SegmentFiles.HEADER_BYTES + offset, records));
        file.write(0, SegmentFiles.header(segment));
        file.sync();
        shelf.onSynced(copy, length);
        shelf.add(copy);
        shelf.seal(copy, length);
        shelf.unpin(copy);
        shelf.closeIfIdle(segment);
    }

    /** Makes all that was added durable. */
    public void finish() throws IOException {
        shelf.syncFolder();
    }
}
