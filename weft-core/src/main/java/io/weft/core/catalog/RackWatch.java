package io.weft.core.catalog;

import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.BrokerRoom;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.view.Member;
import io.weft.core.view.OneRackStores;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.Set;

/** The leader's work of finding out whether two racks can store. Only a full or failed disk counts against a broker, and never silence or a slow start. */
final class RackWatch {
    private final Leadership leadership;
    private final RootState root;
    private boolean asking;

    RackWatch(Leadership leadership, RootState root) {
        this.leadership = leadership;
        this.root = root;
    }

    void start() {
        leadership.every(Times.HOUSEKEEPING_NS, () -> {
            int copies = root.faults() + 1;
            if (!RackRule.twoAreLive(root.view(), copies)) {
                declare(false);
            } else if (!asking) {
                asking = true;
                BrokerRoom.findShortage(leadership.loop(), root.view().members().values(), copies, true, barred -> {
                    asking = false;
                    barred.values().removeIf(refusal -> !BrokerRoom.isFullOrFailed(refusal));
                    declare(leavesOneRack(barred.keySet()));
                });
            }
        });
    }

    private boolean leavesOneRack(Set<Integer> barred) {
        List<Member> storing = root.view().members().values().stream()
                .filter(member -> member.takes(Role.BROKER) && !barred.contains(member.id()))
                .toList();
        return !barred.isEmpty() && ReplicaPlacement.racks(storing) == 1;
    }

    private void declare(boolean only) {
        if (leadership.isActive() && only != OneRackStores.isIn(root.view())) {
            leadership.submit(new OneRackStores.DeclareOneRack(only));
        }
    }
}
