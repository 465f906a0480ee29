package io.weft.core.root;

import io.weft.protocol.wire.Failure;

/**
 * How a command can add to the root's state, and so how much room the voters' files must have for it. They own about 4 MiB beyond their
 * records, and on a full disk that is all there is until a trim has been made.
 */
public enum Growth {
    /** The cluster's own work, which is bounded, or which a trim needs. */
    NONE(0),
    /** Users can ask for it without end, but it may free disks, as a change of retention does. */
    MAY_FREE(3 << 19),
    ADDS(3 << 20);

    static final Failure REFUSAL = new Failure(
            Failure.Code.FULL,
            "the disk of the root's leader is full, so nothing more can be added to its state: run `weft admin trim`, or free space");

    final long neededBytes;

    Growth(long neededBytes) {
        this.neededBytes = neededBytes;
    }
}
