package io.weft.protocol.front;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Asks any node for the brokers that are up but whose copies do not count, because their disk has failed or is still being
 * checked. It completes the {@link Status}, so any client may.
 */
@Tag(0x4D7A19C3)
public record ListUnfitBrokers() implements Request<ListUnfitBrokers.UnfitBrokers> {
    /** One of the folders of a node's {@code data.dir}. */
    @Sized
    public record FailedDisk(int node, String folder) {}

    /**
     * @param barred other brokers that can store nothing, as on a full disk. They are listed only if those that can would be too few after f failures
     * @param nodesKnown always true. Release 0.3 reads it
     * @param failedDisks those that brokers with several disks go on without
     */
    public record UnfitBrokers(
            List<Integer> nodes,
            List<Integer> barred,
            boolean nodesKnown,
            @Added List<FailedDisk> failedDisks) {
        public static final UnfitBrokers NONE = new UnfitBrokers(List.of(), List.of(), true);

        public UnfitBrokers(List<Integer> nodes, List<Integer> barred, boolean nodesKnown) {
            this(nodes, barred, nodesKnown, List.of());
        }

        public boolean includes(int node) {
            return nodes.contains(node) || barred.contains(node);
        }
    }
}
