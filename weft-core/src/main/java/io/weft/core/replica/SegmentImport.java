package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.replica.FreeFiles.Use;
import java.io.IOException;

/** Puts whole copies of segments into the store of a node that is not running. Every call blocks. */
public final class SegmentImport {
    private final LocalCopies localCopies;

    /** Takes the checked records of one segment, in order. It borrows them. */
    public interface Sink {
        void accept(int offset, ByteBuf records) throws IOException;
    }

    /** Gives a sink all of one segment. */
    public interface Source {
        void readInto(Sink sink) throws IOException;
    }

    public SegmentImport(Host host) throws IOException {
        this.localCopies = new LocalCopies(host.disk().folder("segments"), host.settings());
    }

    public boolean isEmpty() {
        return localCopies.size() == 0;
    }

    public void add(long segment, int length, Source source) throws IOException {
        Copy copy = localCopies.create(segment, Use.REPAIR, true);
        Disk.File file = localCopies.open(copy);
        localCopies.claim(copy, length, Use.REPAIR);
        source.readInto((offset, records) -> file.write((long) SegmentFiles.HEADER_BYTES + offset, records));
        file.write(0, SegmentFiles.header(segment));
        file.sync();
        localCopies.onSynced(copy, length);
        localCopies.add(copy);
        localCopies.seal(copy, length);
        localCopies.unpin(copy);
        localCopies.closeIfIdle(segment);
    }

    /** Makes all that was added durable. */
    public void finish() throws IOException {
        localCopies.syncFolder();
    }
}
