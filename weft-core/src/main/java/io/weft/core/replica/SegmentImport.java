package io.weft.core.replica;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.store.DiskSet;
import io.weft.core.store.DiskStore;
import io.weft.core.store.SegmentStore;
import io.weft.core.store.SegmentStore.Use;
import java.io.IOException;
import java.util.List;

/** Puts whole copies of segments into the store of a node that is not running. Every call blocks. */
public final class SegmentImport {
    private final DiskSet store;

    /** Takes the checked records of one segment, in order. It borrows them. */
    public interface Sink {
        void accept(int offset, ByteBuf records) throws IOException;
    }

    /** Gives a sink all of one segment. */
    public interface Source {
        void readInto(Sink sink) throws IOException;
    }

    public SegmentImport(Host host) throws IOException {
        this.store = new DiskSet(host);
        if (!store.failedDisks().isEmpty()) {
            throw new IOException("cannot use " + String.join(", ", store.failedDisks()));
        }
    }

    public List<Disk> folders() {
        return store.disks().stream().map(DiskStore::folder).toList();
    }

    public boolean isEmpty() {
        return store.disks().stream().allMatch(DiskStore::isEmpty);
    }

    /** The copy is durable when this returns. */
    public void add(long segment, int length, Source source) throws IOException {
        SegmentStore.Import copy = store.beginImport(segment, Use.REPAIR);
        source.readInto(copy::write);
        copy.finish(length);
    }
}
