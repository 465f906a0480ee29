package io.weft.core.root;

import io.weft.core.context.SettingsInForce;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.segment.StoreSettings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.core.view.LowestFaults;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.ChangeFaults;
import io.weft.protocol.front.Survival;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * The commands that change f. The first has copies made by the new f at once, and lowers the promise if need be. The second ends the
 * change, and raises the promise. {@link FaultsChanger} gives it when copies and seats are ready.
 */
final class FaultsChanges {
    private final RootMachine machine;

    /** It does nothing to a later change. */
    @Tag(0x8D43F0A9)
    record EndFaultsChange(long change) implements Request<Done>, Upgrade.Format6 {}

    FaultsChanges(RootMachine machine) {
        this.machine = machine;
    }

    void register(Requests requests) {
        requests.command(ChangeFaults.class, this::begin);
        requests.command(EndFaultsChange.class, this::end);
    }

    private Done begin(ChangeFaults command) {
        Faults before = Faults.in(machine.view(), machine.faults());
        int wanted = command.faults();
        if (wanted == before.wanted()) {
            return new Done();
        }
        requireAllowed(wanted);
        if (wanted > before.promised()) {
            requireNodes(wanted);
        }
        if (machine.view().hasFormat(7)) {
            LowestFaults lowest = LowestFaults.in(machine.view(), before.promised());
            requireNoRootOfOldDisks(lowest, wanted);
            machine.change(ViewChange.FactSet.of(new LowestFaults(Math.min(lowest.faults(), wanted))));
        }
        machine.setFaults(wanted);
        long change = machine.view().version() + 1;
        machine.change(ViewChange.FactSet.of(new Faults(Math.min(before.promised(), wanted), wanted, change)));
        machine.parts().forEach(RootPart::onFaultsChanged);
        return new Done();
    }

    private Done end(EndFaultsChange command) {
        Faults now = Faults.in(machine.view(), machine.faults());
        boolean isBorne = now.promised() == now.wanted()
                || machine.parts().stream().allMatch(part -> part.segmentsShortOfFaults() == 0);
        if (now.pending() == command.change && isBorne) {
            machine.change(ViewChange.FactSet.of(new Faults(now.wanted(), now.wanted(), 0)));
        }
        return new Done();
    }

    private void requireAllowed(int wanted) {
        if (wanted < 0 || wanted > NodeSettings.MOST_FAULTS) {
            throw new Refusal(Failure.Code.INVALID, "f must be from 0 to " + NodeSettings.MOST_FAULTS);
        }
        if (wanted == 0 && insistsOnRacks()) {
            throw new Refusal(Failure.Code.INVALID, "with f = 0 no message is in two racks: set racks.min=1 first");
        }
    }

    private static void requireNoRootOfOldDisks(LowestFaults lowest, int wanted) {
        if (wanted > lowest.highestAllowed()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    ("a cluster that has had f = %d cannot have more than f = %d, since old disks of its voters of that time would"
                                    + " give positions out again. Create a standby with f = %d, and switch to it: see docs/operations.md")
                            .formatted(lowest.faults(), lowest.highestAllowed(), wanted));
        }
    }

    /** It asks for what {@link Survival} does. */
    private void requireNodes(int wanted) {
        ClusterView view = machine.view();
        boolean oneMachine =
                view.members().values().stream().map(Member::machine).distinct().count() == 1;
        Function<Member, String> unit = member -> oneMachine ? String.valueOf(member.id()) : member.machine();
        List<String> lacking = new ArrayList<>();
        for (Role role : List.of(Role.ROOT, Role.BROKER, Role.SEQUENCER)) {
            int needed = role == Role.SEQUENCER ? wanted + 1 : 2 * wanted + 1;
            long present = serving(role).stream().map(unit).distinct().count();
            if (present < needed) {
                lacking.add("%d nodes with the role %s, where there are %d"
                        .formatted(needed, role.name().toLowerCase(Locale.ROOT), present));
            }
        }
        if (insistsOnRacks() && Survival.outsideAnyRack(serving(Role.BROKER), Member::rack, unit) <= wanted) {
            lacking.add(wanted + 1 + " brokers outside each rack, for racks.min");
        }
        if (!lacking.isEmpty()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "f = " + wanted + " takes " + String.join(", and ", lacking)
                            + ". Each must be up, not draining" + (oneMachine ? "" : ", on a machine of its own")
                            + " and able to store. See `weft admin add`");
        }
    }

    private boolean insistsOnRacks() {
        return SettingsInForce.of(machine.view()).get(StoreSettings.MIN_RACKS) > 1;
    }

    private List<Member> serving(Role role) {
        return machine.view().members().values().stream()
                .filter(member -> member.takes(role))
                .filter(member ->
                        role != Role.BROKER || machine.parts().stream().allMatch(part -> part.canStore(member.id())))
                .toList();
    }
}
