package io.weft.core.view;

import io.weft.protocol.wire.Tag;

/**
 * A fact of the view: the lowest f that the cluster has had, noted at each change of f from format 7 on.
 *
 * <p>The voters of that time know only of each other on their disks of that time, so together they would start a root of their own.
 * One of them must be certain to know better, and so f stays below their number.
 */
@Tag(0x6B2E90D7)
public record LowestFaults(int faults) {
    public static LowestFaults in(ClusterView view, int present) {
        LowestFaults fact = view.fact(LowestFaults.class);
        return fact == null ? new LowestFaults(present) : fact;
    }

    public int highestAllowed() {
        return 2 * faults;
    }
}
