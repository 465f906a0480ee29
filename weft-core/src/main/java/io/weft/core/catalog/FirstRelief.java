package io.weft.core.catalog;

import io.weft.core.context.SettingsInForce;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.core.root.RootState;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.StoreSettings;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * For the leader: how far a trim must go before it frees any room. Segments are written side by side into shared extents, so a shorter one
 * may free nothing. Whatever such a trim waits for must be stored while the disks still take it.
 */
public final class FirstRelief {
    private static final int EARLY_SHARE = 8;
    private static final int RESERVE_SHARE = 8;

    private final RootState root;
    private final Settings own;
    private final ClosedSegments closed;
    private final Retention retention;
    private final FreeSpace freeSpace;

    FirstRelief(RootState root, Settings own, ClosedSegments closed, Retention retention, FreeSpace freeSpace) {
        this.root = root;
        this.own = own;
        this.closed = closed;
        this.retention = retention;
        this.freeSpace = freeSpace;
    }

    /**
     * Whether a broker's disks will soon lack the room for a copy of that part. Publishers may take as much again while it is made, and more
     * before the leader hears of it, since reports come in steps of a disk's size.
     */
    public boolean isNear() {
        long neededBytes = 2 * bytesOnABroker();
        return freeSpace.all().stream().map(FreeSpace.Room::broker).anyMatch(broker -> {
            long spareBytes = freeSpace.spareBytes(broker.id());
            return spareBytes < neededBytes + closed.batchBytesOn(broker.id()) / EARLY_SHARE;
        });
    }

    /** Whether a copy that no trim waits for may go on. It leaves most of the reserve to commits and repair. */
    public boolean hasRoom() {
        long leastBytes = -own.get(StoreSettings.RESERVED_BYTES) / RESERVE_SHARE;
        return freeSpace.all().stream()
                        .filter(room -> freeSpace.spareBytes(room.broker().id()) > leastBytes)
                        .count()
                > root.faults();
    }

    public long position() {
        long[] wantedBytes = {bytesOnABroker() * freeSpace.all().size() / (root.faults() + 1)};
        LongList oldest = closed.oldestWhile(Kind.BATCHES, Retention.MAX_TRIMMED_AT_ONCE, segment -> {
            boolean isNeeded = wantedBytes[0] > 0;
            wantedBytes[0] -= closed.keptBytes(segment);
            return isNeeded;
        });
        boolean isEnough = wantedBytes[0] <= 0 || oldest.size() == Retention.MAX_TRIMMED_AT_ONCE;
        return isEnough ? Math.min(root.end(), retention.endOf(oldest)) : root.end();
    }

    /** For each lane, it has f+1 open segments and an extent of their size. */
    private long bytesOnABroker() {
        Settings settings = SettingsInForce.over(own, root.view());
        return (root.faults() + 2L)
                * settings.get(NodeSettings.LANES)
                * Math.min(settings.get(StoreSettings.SEGMENT_BYTES), StoreSettings.mostSegmentBytes(settings));
    }
}
