package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.RackRule;
import io.weft.core.context.ReplicaPlacement;
import io.weft.core.history.LeaderTerms;
import io.weft.core.history.Rollback;
import io.weft.core.history.TermStart;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.membership.MemberMessages.DeclareAllDead;
import io.weft.core.membership.MemberMessages.DeclareDead;
import io.weft.core.membership.MemberMessages.Depart;
import io.weft.core.membership.MemberMessages.DrainBeside;
import io.weft.core.membership.MemberMessages.Join;
import io.weft.core.membership.MemberMessages.Joined;
import io.weft.core.view.CutOffListeners;
import io.weft.core.view.FailedDisks;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.core.view.Tree;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to the cluster. It keeps true that no incarnation is given out twice, that each ends exactly once and for
 * good, and that a node's id is up at one address at most.
 */
final class Members implements RootPart {
    private static final int LONGEST_STEP = 1000;

    /** A leader's first command. The very first one also fixes the cluster's id and its f. */
    @Tag(0xDD6910A3)
    record TakeLead(int node, String clusterId, int faults) implements Request<Led> {}

    /**
     * Begins another leader term of the same leader, above one that the log has forgotten. Like {@link Rollback.Report}, it waits
     * for no upgrade, which the rollback may have undone. See {@link TermAnnouncer}.
     */
    @Tag(0x3C97E5A1)
    record PassLeaderTerm(int node, long leaderTerm) implements Request<Led> {}

    record Led(long leaderTerm, long viewVersion) {}

    /** {@link Remove}, once the leader has checked that the node does not vote. */
    @Tag(0x7DC4CE0D)
    record Forget(int node) implements Request<Done> {}

    /** Only in old logs: the {@link Upgrade} to format 2, if every member has joined with its mark. */
    @Tag(0xAFBE19E9)
    record FinishUpgrade() implements Request<Done> {}

    /** The {@link Upgrade} from the format before, if the members still have the incarnations that were seen to know this one. */
    @Tag(0x6B1D53A7)
    record RaiseFormat(int format, List<Long> incarnations) implements Request<Done> {}

    /**
     * Takes a cluster whose format is too old to be served, or a new one, through every step up to this format. No member is
     * asked: those that ran before have stopped, or are shut out from here on.
     */
    @Tag(0x2D94F6B1)
    record RaiseUnserved(int format) implements Request<Done> {}

    /** Only in old logs: the same, when format 3 was still served. */
    @Tag(0x51C7A90E)
    record RaiseAtStart(int format) implements Request<Done> {}

    /** The first command after a backup's state. The nodes are to join afresh, wherever they are now. */
    @Tag(0xEFC9E3B6)
    record Restored(String clusterId) implements Request<Done> {}

    /** {@code drained} is the operator's wish, which outlasts incarnations. */
    private record Note(int node, long process, boolean drained) {}

    private record Saved(String clusterId, long lastIncarnation, List<Note> notes) {}

    /** How long a drain waits for a broker's inventory, before it takes that broker for one that cannot store. */
    private static final long INVENTORY_NS = 3_000_000_000L;

    final PairFormat pairFormat = new PairFormat();
    private final RootMachine machine;
    private final Map<Integer, Note> notes = new TreeMap<>();
    private String clusterId = "";
    private long lastIncarnation;

    /** The leader's own: when a drain first found each incarnation without an inventory. */
    private final Map<Long, Long> awaitedNs = new TreeMap<>();

    private @Nullable Leadership leadership;

    Members(RootMachine machine) {
        this.machine = machine;
    }

    @Override
    public String name() {
        return "members";
    }

    @Override
    public void register(Requests requests) {
        requests.command(CutOffListeners.DeclareCutOff.class, command -> {
            machine.change(ViewChange.FactSet.of(command.listeners()));
            return new Done();
        });
        requests.command(TakeLead.class, this::takeLead);
        requests.command(
                PassLeaderTerm.class,
                pass -> beginLeaderTerm(
                        pass.node, Math.max(pass.leaderTerm, machine.view().leaderTerm())));
        requests.command(Join.class, this::join);
        requests.command(DeclareDead.class, verdict -> declareDead(List.of(verdict)));
        requests.command(DeclareAllDead.class, round -> declareDead(round.verdicts()));
        requests.command(Depart.class, this::depart);
        requests.command(Drain.class, command -> drain(command, List.of()));
        requests.command(DrainBeside.class, command -> drain(new Drain(command.node(), true), command.barred()));
        requests.query(ListUnfitBrokers.class, query -> listUnfit());
        requests.command(Forget.class, this::forget);
        requests.command(Restored.class, this::restored);
        requests.command(FinishUpgrade.class, this::finishUpgrade);
        new FormatSteps(machine, this::incarnations, this::endAll).register(requests);
    }

    @Override
    public void lead(Leadership leadership) {
        this.leadership = leadership;
        new Upgrader(machine, this, leadership).start();
    }

    /** A process learns the cluster's format from this refusal, so it must not cost a commit. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        boolean drains = command instanceof DrainBeside || (command instanceof Drain drain && drain.draining());
        if (drains && awaitsAnInventory()) {
            return new Failure(Failure.Code.UNAVAILABLE, "a broker is still checking its disk: try again");
        }
        if (!(command instanceof Join join)) {
            return null;
        }
        return hasOurMark(join) ? refusalOfAddress(join.node()) : Upgrade.OUTDATED;
    }

    private boolean awaitsAnInventory() {
        if (leadership == null) {
            return false;
        }
        long nowNs = leadership.loop().nowNs();
        List<Long> awaited = unfitBrokers().map(Member::incarnation).toList();
        awaitedNs.keySet().retainAll(awaited);
        awaited.forEach(incarnation -> awaitedNs.putIfAbsent(incarnation, nowNs));
        return awaitedNs.values().stream().anyMatch(sinceNs -> nowNs - sinceNs < INVENTORY_NS);
    }

    /** Those that would be given segments, but cannot store them. */
    private Stream<Member> unfitBrokers() {
        return machine.view().members().values().stream()
                .filter(member -> member.takes(Role.BROKER) && !canStore(member));
    }

    /** It passes, since a member that has lost its address to this node will be declared dead. */
    private @Nullable Failure refusalOfAddress(Member node) {
        return machine.view().members().values().stream()
                .filter(other ->
                        other.up() && other.id() != node.id() && other.address().equals(node.address()))
                .map(other -> new Failure(
                        Failure.Code.UNAVAILABLE, "node " + other.id() + " has the address " + node.address()))
                .findAny()
                .orElse(null);
    }

    private boolean hasOurMark(Join join) {
        return !machine.view().hasFormat(2)
                || Upgrade.hasMark(join.process(), machine.view().format());
    }

    private Done finishUpgrade(FinishUpgrade command) {
        if (!machine.view().hasFormat(2)
                && notes.values().stream().allMatch(note -> Upgrade.hasMark(note.process, 2))) {
            machine.change(ViewChange.FactSet.of(new Upgrade.Finished(2)));
        }
        return new Done();
    }

    /** The latest of every member, up or down. */
    List<Long> incarnations() {
        return machine.view().members().values().stream()
                .map(Member::incarnation)
                .toList();
    }

    String clusterId() {
        return clusterId;
    }

    boolean isDrained(int node) {
        Note note = notes.get(node);
        return note != null && note.drained;
    }

    long dependents(int node) {
        return machine.parts().stream().mapToLong(part -> part.segmentsOn(node)).sum();
    }

    private UnfitBrokers listUnfit() {
        if (Rollback.in(machine.view()) != null) {
            throw new Refusal(Failure.Code.INVALID, "brokers check no copies while the log is stopped for a rollback");
        }
        return new UnfitBrokers(
                machine.view().members().values().stream()
                        .filter(member -> member.up() && member.has(Role.BROKER) && !canStore(member))
                        .map(Member::id)
                        .toList(),
                List.of(),
                true,
                FailedDisks.in(machine.view()).disks());
    }

    private Led takeLead(TakeLead command) {
        long earlier = machine.view().leaderTerm();
        if (earlier == 0) {
            clusterId = command.clusterId;
            machine.setFaults(command.faults);
        }
        return beginLeaderTerm(command.node, earlier);
    }

    /**
     * The time of day keeps leader terms rising even past a recovery that has lost the latest ones. While the leader's clock is behind,
     * the step is drawn, so that a log which was rolled back does not take the terms that it has forgotten.
     */
    private Led beginLeaderTerm(int node, long above) {
        long leaderTerm = Math.max(above + 1, machine.wallMs());
        if (machine.view().hasFormat(3) && leaderTerm > machine.stamp().wallMs()) {
            leaderTerm += Math.floorMod(machine.stamp().id(), LONGEST_STEP);
        }
        LeaderTerms before = LeaderTerms.in(machine.view());
        long version = machine.change(new ViewChange.TermBegan(leaderTerm, node));
        if (machine.view().hasFormat(3)) {
            machine.change(ViewChange.FactSet.of(before.plus(leaderTerm, version, mayBeRolledBack())));
        }
        if (machine.view().hasFormat(4)) {
            machine.change(ViewChange.FactSet.of(new TermStart(leaderTerm, machine.end())));
        }
        return new Led(leaderTerm, version);
    }

    /** It takes a broker to show a rollback. */
    private boolean mayBeRolledBack() {
        return Rollback.in(machine.view()) != null
                || machine.view().members().values().stream().noneMatch(node -> node.up() && node.has(Role.BROKER));
    }

    private Joined join(Join join) {
        Member node = join.node();
        Member known = machine.view().members().get(node.id());
        Note note = notes.get(node.id());
        checkBelongs(join, known);
        boolean isRepeat = known != null
                && note != null
                && note.process == join.process()
                && known.incarnation() > node.incarnation();
        if (!isRepeat) {
            if (known != null) {
                end(List.of(known));
            }
            Member joined = node.with(++lastIncarnation, true, isDrained(node.id()));
            notes.put(node.id(), new Note(node.id(), join.process(), joined.draining()));
            machine.change(new ViewChange.MemberSet(joined));
            machine.parts().forEach(part -> part.onMemberJoined(joined));
        }
        return new Joined(
                member(node.id()).incarnation(),
                Tree.ancestors(machine.view(), node.id()).stream()
                        .map(Member::address)
                        .toList());
    }

    private void checkBelongs(Join join, @Nullable Member known) {
        int id = join.node().id();
        if (machine.view().leaderTerm() == 0) {
            throw new Refusal(Failure.Code.UNAVAILABLE, "the cluster has not formed yet");
        }
        if (!join.clusterId().equals(clusterId)) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "cluster.id is '%s', but this is cluster '%s': check cluster.id and seeds"
                            .formatted(join.clusterId(), clusterId));
        }
        if (!hasOurMark(join)) {
            throw new Refusal(Upgrade.OUTDATED.code(), Upgrade.OUTDATED.message());
        }
        if (join.faults() != machine.faults() && !Faults.wereChanged(machine.view())) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "faults is " + join.faults() + " here and " + machine.faults() + " in the cluster: set faults="
                            + machine.faults());
        }
        if (known == null && join.node().incarnation() != 0) {
            throw new Refusal(
                    Failure.Code.INVALID, "node " + id + " has been removed: start it again to add it as a new node");
        }
        if (known != null && known.up() && !known.address().equals(join.node().address())) {
            throw new Refusal(
                    Failure.Code.FENCED,
                    "node " + id + " is already running at " + known.address() + ": give this node another node.id");
        }
    }

    private Done declareDead(List<DeclareDead> verdicts) {
        end(verdicts.stream()
                .filter(verdict -> machine.view().isUp(verdict.node(), verdict.incarnation()))
                .distinct()
                .map(verdict -> member(verdict.node()))
                .toList());
        return new Done();
    }

    private Done restored(Restored command) {
        clusterId = command.clusterId;
        endAll();
        for (Member old : machine.view().members().values()) {
            machine.change(new ViewChange.MemberSet(new Member(
                    old.id(),
                    old.incarnation(),
                    "",
                    "",
                    old.machine(),
                    old.rack(),
                    old.roles(),
                    false,
                    old.draining(),
                    false)));
        }
        return new Done();
    }

    /** Ends every incarnation, so that nothing of the nodes' present shards and segments counts. */
    void endAll() {
        machine.view().members().values().forEach(member -> end(List.of(member)));
    }

    private void end(List<Member> members) {
        List<Member> lost = members.stream()
                .filter(Member::up)
                .map(member -> member.with(member.incarnation(), false, isDrained(member.id())))
                .toList();
        if (!lost.isEmpty()) {
            lost.forEach(member -> machine.change(new ViewChange.MemberSet(member)));
            machine.parts().forEach(part -> part.onMembersLost(lost));
        }
    }

    private Done depart(Depart command) {
        if (machine.view().isUp(command.node(), command.incarnation())) {
            Member member = member(command.node());
            setDraining(member, member.asDeparting());
        }
        return new Done();
    }

    private Done drain(Drain command, List<Integer> barred) {
        Member member = member(command.node());
        if (command.draining() && !isDrained(member.id())) {
            checkCanDrain(member, barred);
        }
        notes.computeIfPresent(member.id(), (id, note) -> new Note(id, note.process, command.draining()));
        setDraining(member, member.with(member.incarnation(), member.up(), command.draining()));
        return new Done();
    }

    /**
     * Before format 3, voters check only a node that is up and not stopping, and count no machines. Nor do machines count for a
     * node that is down, since draining the nodes of a dead machine is how a cluster goes on without it. From format 3
     * on, a broker that cannot store counts as down, and so do the barred ones.
     */
    private void checkCanDrain(Member member, List<Integer> barred) {
        boolean strict = machine.view().hasFormat(3);
        Predicate<Role> isNeededAs = strict ? member::has : member::takes;
        Map<Integer, Member> left = new TreeMap<>(machine.view().members());
        left.remove(member.id());
        List<Integer> unfit = left.values().stream()
                .filter(other -> strict && other.takes(Role.BROKER))
                .filter(other -> !canStore(other) || barred.contains(other.id()))
                .map(Member::id)
                .toList();
        String hint = unfit.isEmpty()
                ? ""
                : ". The brokers " + unfit + " are full, have a failed disk, or are still starting";
        if (isNeededAs.test(Role.BROKER) && others(member, Role.BROKER) - unfit.size() <= machine.faults()) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "without node " + member.id() + " there are too few brokers for " + (machine.faults() + 1)
                            + " copies: add a broker first" + hint);
        }
        if (isNeededAs.test(Role.SEQUENCER) && others(member, Role.SEQUENCER) == 0) {
            throw new Refusal(
                    Failure.Code.INVALID, "node " + member.id() + " is the last sequencer: add another first");
        }
        if (strict && member.has(Role.BROKER) && canStore(member)) {
            left.replaceAll((id, other) -> unfit.contains(id) ? other.with(other.incarnation(), false, false) : other);
            int copies = machine.faults() + 1;
            String shortfall = new ReplicaPlacement(left.values(), copies, RackRule.isInsisted(machine.view(), copies))
                    .shortfall();
            if (!shortfall.isEmpty()) {
                boolean someAreDown = machine.view().members().values().stream()
                        .anyMatch(other -> other.staysAs(Role.BROKER) && !other.takes(Role.BROKER));
                String advice = someAreDown ? "Start the brokers that are down, or drain those first" : "Add one first";
                throw new Refusal(
                        Failure.Code.INVALID,
                        "without node " + member.id() + " publishers would wait for " + shortfall + ". " + advice
                                + hint);
            }
        }
    }

    private boolean canStore(Member broker) {
        return broker.up() && machine.parts().stream().allMatch(part -> part.canStore(broker.id()));
    }

    private long others(Member member, Role role) {
        return machine.view().members().values().stream()
                .filter(other -> other.id() != member.id() && other.takes(role))
                .count();
    }

    private void setDraining(Member member, Member changed) {
        if (member.draining() != changed.draining()) {
            machine.change(new ViewChange.MemberSet(changed));
            machine.parts().forEach(part -> part.onDrainingChanged(changed));
        }
    }

    private Done forget(Forget command) {
        Member member = machine.view().members().get(command.node);
        if (member == null) {
            return new Done();
        }
        if (member.up()) {
            throw new Refusal(Failure.Code.INVALID, "node " + member.id() + " is running: drain it and stop it first");
        }
        long segments = dependents(member.id());
        if (segments > 0) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    segments + " segments still depend on node " + member.id()
                            + ": drain it, and wait until they have been copied");
        }
        notes.remove(member.id());
        machine.change(new ViewChange.MemberRemoved(member.id()));
        machine.parts().forEach(part -> part.onMemberRemoved(member.id()));
        return new Done();
    }

    private Member member(int node) {
        Member member = machine.view().members().get(node);
        if (member == null) {
            throw new Refusal(Failure.Code.NOT_FOUND, "there is no node " + node + ": see `weft status`");
        }
        return member;
    }

    /** A drain deletes nothing that others lack. */
    @Override
    public void onWentBack(WayBack way) {}

    @Override
    public void save(ByteBuf out) {
        Wire.write(out, Saved.class, new Saved(clusterId, lastIncarnation, List.copyOf(notes.values())));
    }

    @Override
    public void load(ByteBuf in) {
        Saved saved = Wire.read(in, Saved.class);
        clusterId = saved.clusterId;
        lastIncarnation = saved.lastIncarnation;
        notes.clear();
        saved.notes.forEach(note -> notes.put(note.node, note));
    }
}
