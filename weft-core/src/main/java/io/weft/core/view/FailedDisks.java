package io.weft.core.view;

import io.weft.protocol.front.ListUnfitBrokers.FailedDisk;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/** The disks that brokers went on without, as of each one's last inventory. */
@Tag(0x71D5C0A9)
public record FailedDisks(List<FailedDisk> disks) {
    /** Without those of nodes that have been removed. */
    public static FailedDisks in(ClusterView view) {
        FailedDisks fact = view.fact(FailedDisks.class);
        return new FailedDisks(
                fact == null
                        ? List.of()
                        : fact.disks.stream()
                                .filter(disk -> view.members().containsKey(disk.node()))
                                .toList());
    }

    public List<String> of(int node) {
        return disks.stream()
                .filter(disk -> disk.node() == node)
                .map(FailedDisk::folder)
                .toList();
    }

    public FailedDisks with(int node, List<String> folders) {
        return new FailedDisks(Stream.concat(
                        disks.stream().filter(disk -> disk.node() != node),
                        folders.stream().map(folder -> new FailedDisk(node, folder)))
                .toList());
    }
}
