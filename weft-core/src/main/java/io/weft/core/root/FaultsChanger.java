package io.weft.core.root;

import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.Consensus.SeatPlan;
import io.weft.core.consensus.Consensus.SeatProgress;
import io.weft.core.consensus.Consensus.Voter;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import io.weft.protocol.time.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's work while f changes. It chooses who gets and who loses a seat, and ends the change once the seats and the copies are
 * as the new f needs them. Repair makes and drops the copies by itself.
 */
final class FaultsChanger {
    private final Leadership leadership;
    private final RootMachine machine;
    private final Members members;
    private final Consensus consensus;
    /** For how many ticks each spare has been called to a new seat. */
    private final Map<Integer, Integer> calledTicks = new HashMap<>();

    private SeatProgress progress = SeatProgress.NONE;
    private boolean hasSeats;
    private boolean ending;

    FaultsChanger(Leadership leadership, RootMachine machine, Members members, Consensus consensus) {
        this.leadership = leadership;
        this.machine = machine;
        this.members = members;
        this.consensus = consensus;
    }

    /** @param isMoving whether a spare is to take a seat that exists, which comes before new ones */
    void tick(boolean isMoving) {
        Faults faults = Faults.in(machine.view(), machine.faults());
        if (!faults.isChanging()) {
            calledTicks.clear();
            hasSeats = false;
            progress = consensus.resize(null);
            return;
        }
        int seats = seats(faults);
        boolean grows = consensus.voters().size() < seats && !isMoving;
        boolean rises = faults.promised() < faults.wanted();
        progress = consensus.resize(new SeatPlan(seats, grows ? newcomers() : List.of(), leaving(), !rises));
        hasSeats = progress.fulfilled() && !(rises && isMoving);
        if (hasSeats && !ending && copiesLeft(faults).isEmpty()) {
            ending = true;
            leadership.submit(
                    new FaultsChanges.EndFaultsChange(faults.pending()),
                    done -> ending = false,
                    failure -> ending = false);
        }
    }

    Status.@Nullable FaultsChange status() {
        Faults faults = Faults.in(machine.view(), machine.faults());
        if (!faults.isChanging()) {
            return null;
        }
        String left = Stream.of(copiesLeft(faults), hasSeats ? "" : seatsLeft(faults))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", and "));
        return new Status.FaultsChange(faults.wanted(), left.isEmpty() ? "the root to confirm it" : left);
    }

    private static int seats(Faults faults) {
        return 2 * faults.wanted() + 1;
    }

    private String copiesLeft(Faults faults) {
        boolean rises = faults.promised() < faults.wanted();
        long segments = sum(rises ? RootPart::segmentsShortOfFaults : RootPart::segmentsWithSurplus);
        return segments == 0
                ? ""
                : segments + " segments to " + (rises ? "get " : "come down to ") + faults.copies() + " copies";
    }

    private long sum(ToLongFunction<RootPart> count) {
        return machine.parts().stream().mapToLong(count).sum();
    }

    private String seatsLeft(Faults faults) {
        List<Integer> voters = consensus.voters().stream().map(Voter::node).toList();
        List<Integer> down = voters.stream()
                .filter(node -> !machine.view().members().containsKey(node)
                        || !Objects.requireNonNull(machine.view().members().get(node))
                                .up())
                .toList();
        String goal = seats(faults) + " root voters, of which there are " + voters.size();
        if (faults.promised() == faults.wanted()) {
            return goal;
        }
        if (!down.isEmpty()) {
            return goal + ". Start the voters " + down + ", or add spares for them";
        }
        return voters.size() + spares().size() < seats(faults)
                ? goal + ". Start or add nodes with the role root"
                : goal;
    }

    private List<Member> voters() {
        return consensus.voters().stream()
                .map(voter -> machine.view().members().get(voter.node()))
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private List<Member> spares() {
        return machine.view().members().values().stream()
                .filter(member -> member.takes(Role.ROOT) && !Root.isVoter(consensus, member.id()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** The two least crowded. One that has long been called may have no disk for the log, so others get their turns. */
    private List<Voter> newcomers() {
        List<Member> voters = voters();
        List<Member> spares = spares();
        List<Voter> chosen = new ArrayList<>();
        while (chosen.size() < 2 && !spares.isEmpty()) {
            Member best = spares.stream()
                    .min(Comparator.comparing(this::failedAttempts).thenComparing(spare -> Crowding.of(spare, voters)))
                    .orElseThrow();
            spares.remove(best);
            voters.add(best);
            chosen.add(new Voter(best.id(), best.address()));
        }
        chosen.stream()
                .filter(spare -> !progress.caughtUp().contains(spare.node()))
                .forEach(spare -> calledTicks.merge(spare.node(), 1, Integer::sum));
        return chosen;
    }

    private long failedAttempts(Member spare) {
        return calledTicks.getOrDefault(spare.id(), 0) * Times.SLOW_TICK_NS / VoterReplacer.ATTEMPT_NS;
    }

    /** Drained voters, then the most crowded, then the highest ids, which {@code seeds} is least likely to name. */
    private List<Integer> leaving() {
        List<Member> voters = voters();
        List<Integer> order = new ArrayList<>();
        while (!voters.isEmpty()) {
            Member worst = voters.stream()
                    .max(Comparator.comparing((Member voter) -> voter.id() != consensus.leader())
                            .thenComparing(voter -> members.isDrained(voter.id()))
                            .thenComparing(voter -> Crowding.of(voter, voters))
                            .thenComparing(Member::id))
                    .orElseThrow();
            voters.remove(worst);
            order.add(worst.id());
        }
        return order;
    }
}
