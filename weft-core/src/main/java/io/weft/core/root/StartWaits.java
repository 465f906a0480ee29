package io.weft.core.root;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status.StartWait;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What keeps nodes that have just started unready. Every such broker waits for the copies that running brokers have lost. A node that
 * is down may have been replaced under another id, so the last of each role to start also waits for what that node had. One is enough
 * to hold up a rollout, and after a full restart the others can serve. Nobody waits for what cannot be done.
 */
final class StartWaits {
    private StartWaits() {}

    static List<StartWait> of(RootMachine machine, List<Integer> votersAwaitingSpares) {
        List<StartWait> waits = new ArrayList<>();
        long lost = repairable(machine, true);
        if (lost > 0) {
            waits.add(new StartWait(StartWait.EVERY_BROKER, "the repair of " + lost + " segments"));
        }
        long away = repairable(machine, false) - lost;
        if (away > 0) {
            lastToStart(machine, Role.BROKER)
                    .ifPresent(node -> waits.add(new StartWait(
                            node, "the repair of " + away + " segments that have copies on nodes that are down")));
        }
        if (!votersAwaitingSpares.isEmpty()) {
            lastToStart(machine, Role.ROOT)
                    .ifPresent(node -> waits.add(new StartWait(
                            node,
                            "the voters " + votersAwaitingSpares
                                    + " to return, or to lose their seats after voter.replace.after")));
        }
        return waits;
    }

    private static long repairable(RootMachine machine, boolean countsDown) {
        return machine.parts().stream()
                .mapToLong(part -> part.repairableSegments(countsDown))
                .sum();
    }

    private static Optional<Integer> lastToStart(RootMachine machine, Role role) {
        return machine.view().members().values().stream()
                .filter(member -> member.up() && member.has(role))
                .max(Comparator.comparingLong(Member::incarnation))
                .map(Member::id);
    }
}
