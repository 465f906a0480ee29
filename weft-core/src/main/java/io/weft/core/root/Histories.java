package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.consensus.Consensus;
import io.weft.core.history.Lineage;
import io.weft.core.history.Origin;
import io.weft.core.history.Rollback;
import io.weft.core.history.SkippedSegments;
import io.weft.core.membership.MemberMessages.AcceptRollback;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.net.History;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Tag;
import java.util.Objects;

/**
 * Begins the cluster's histories: one with the cluster, and one whenever the root's log has been recovered. It keeps true
 * that a recovered root serves nothing in the earlier history, and uses no identity, position or segment id of that again.
 *
 * <p>An accepted rollback begins an era too. The forgotten entries may have higher terms than any since, and a node that still has
 * them must lose to the new history.
 */
final class Histories implements RootPart {

    /** Serials have 37 bits. A cluster starts anywhere in the first quarter, above any that release 0.1 has reached. */
    private static final long FIRST_SERIALS = 1L << 35;

    /** Each recovery skips this many serials or up to twice as many, which is more than any bucket has used. */
    private static final long SERIAL_STEP = 1L << 26;

    /**
     * A history's segment ids begin at its number times this, or so far above its ancestor's. That is more for each second than
     * the leader terms of a forgotten history can have skipped.
     */
    private static final long SEGMENTS_A_SECOND = 1L << 28;

    /** An accepted rollback must pass the forgotten ids even if the clock has gone back, and a promotion those of the old primary. */
    private static final long UNKNOWN_SEGMENTS = 1L << 44;

    /** More than the lost history can have given out, even with the holes of some promotions. */
    private static final long LEAST_HOLE = 1L << 42;

    /** A hole grows by so much with the time of day, so that one backup can be restored twice. The cycle bounds its epoch's size. */
    private static final long POSITIONS_A_SECOND = 1L << 20;

    private static final int HOLE_CYCLE_S = 1 << 24;

    /** Names the history of a new cluster or a new era, unless that has been done. {@code log} is drawn at random. */
    @Tag(0x10DEF7CB)
    record BeginHistory(int era, long log) implements Request<Done> {}

    /**
     * The same if a log of release 0.1, which stored no history, has been recovered.
     */
    @Tag(0x0D93B6E7)
    record BeginRecoveredHistory(int era, long log) implements Request<Done> {}

    /** In the first entry of a restored log, whatever the backup's format, since one release restores all voters. Up to release 0.4 it forgot no backups. */
    @Tag(0x6F24D8A2)
    record SetOrigin(Origin origin, @Added @Since(5) boolean forgetsBackups)
            implements Request<Done>, Upgrade.Format3 {}

    private static final int BRANCHES = 999_999_999;

    private final RootMachine machine;
    private final Members members;
    private final Shards shards;
    private final boolean follows;
    private int era;
    private boolean pending;

    private Runnable beginEra = () -> {};

    /** A new cluster that {@code follows} gets its first history from its primary. */
    Histories(RootMachine machine, Members members, Shards shards, boolean follows) {
        this.follows = follows;
        this.shards = shards;
        this.machine = machine;
        this.members = members;
    }

    @Override
    public String name() {
        return "histories";
    }

    @Override
    public void register(Requests requests) {
        requests.command(BeginHistory.class, this::begin);
        requests.command(BeginRecoveredHistory.class, this::beginRecovered);
        requests.command(SetOrigin.class, command -> {
            machine.change(ViewChange.FactSet.of(command.origin));
            machine.wentBack(WayBack.RESTORE);
            if (command.forgetsBackups) {
                machine.parts().forEach(RootPart::forgetBackups);
            }
            return new Done();
        });
        requests.command(AcceptRollback.class, this::accept);
    }

    private Done accept(AcceptRollback command) {
        if (!Lineage.of(machine.view(), members.clusterId()).history().equals(command.ending())) {
            return new Done();
        }
        Rollback found = Rollback.in(machine.view());
        if (!machine.view().hasFormat(3)) {
            branch(command.random());
        } else if (!isAccepted()) {
            machine.change(
                    ViewChange.FactSet.of(new Rollback(command.ending(), found == null ? 0 : found.witness(), true)));
        }
        return new Done();
    }

    private boolean isAccepted() {
        Rollback found = Rollback.in(machine.view());
        return found != null && found.accepted();
    }

    /** Call it before {@link #lead}. */
    void onElected(Consensus consensus) {
        Lineage known = machine.view().fact(Lineage.class);
        era = consensus.era();
        beginEra = consensus::beginEra;
        pending = known == null || known.era() < era || !machine.view().hasFormat(Upgrade.OLDEST_SERVED_FORMAT);
    }

    /** Whether the leader must answer nobody yet. */
    boolean isPending() {
        return pending;
    }

    @Override
    public void lead(Leadership leadership) {
        Runnable check = () -> {
            if (pending && !awaitsPrimary()) {
                boolean unnamed = machine.view().fact(Lineage.class) == null;
                long log = leadership.loop().random().nextLong(1, Long.MAX_VALUE);
                leadership.submit(
                        unnamed && !isNew() && era >= Consensus.FIRST_OWN_ERA
                                ? new BeginRecoveredHistory(era, log)
                                : new BeginHistory(era, log));
            } else if (isAccepted()) {
                beginEra.run();
            }
        };
        check.run();
        leadership.every(Times.TICK_NS, check);
    }

    /** On the leader: whether this is a new standby that has not reached its primary yet. */
    boolean awaitsPrimary() {
        return follows && isNew() && machine.view().fact(Lineage.class) == null;
    }

    int era() {
        return era;
    }

    /** From a command: the first history is that of another cluster, while the folders and the root's log are this one's. */
    void adopt(Lineage other, int ownEra, long log) {
        set(new Lineage(other.history(), ownEra, other.firstSerial(), other.number(), other.ancestors()));
        machine.change(ViewChange.FactSet.of(new Origin(0, log, other.number(), true)));
        machine.change(ViewChange.FactSet.of(SkippedSegments.NONE));
        pending &= ownEra < era;
    }

    /** From a command: the cluster goes on in a history that has parted from its own. No incarnation or shard outlasts that. */
    void rewindInto(Lineage other) {
        Lineage known = Objects.requireNonNull(machine.view().fact(Lineage.class));
        machine.change(ViewChange.FactSet.of(Objects.requireNonNull(Origin.of(machine.view()))));
        set(new Lineage(other.history(), known.era(), other.firstSerial(), other.number(), other.ancestors()));
        shards.removeAll();
        members.endAll();
    }

    /** From a command that has begun a history: passes the ids of the last that this root cannot know of. */
    void passUnknownSegments() {
        Rollbacks.skipTo(machine, machine.view().nextSegment() + UNKNOWN_SEGMENTS);
    }

    /** The last history may have gone on beyond this state. What it gave out there, positions and Kafka's offsets, is not given again. */
    private void passUnknownPositions() {
        if (machine.view().hasFormat(7)) {
            long second =
                    Objects.requireNonNull(machine.view().fact(Lineage.class)).number() % HOLE_CYCLE_S;
            machine.addHole(machine.end() + LEAST_HOLE + second * POSITIONS_A_SECOND);
        }
    }

    private boolean isNew() {
        return machine.view().members().isEmpty();
    }

    private Done begin(BeginHistory command) {
        Lineage known = machine.view().fact(Lineage.class);
        History history = new History(command.log, 0);
        if (!machine.view().hasFormat(2)) {
            return new Done();
        } else if (known == null && isNew()) {
            Lineage first =
                    Lineage.first(history, command.era, SERIAL_STEP + command.log % FIRST_SERIALS, machine.wallMs());
            set(first);
            if (machine.view().hasFormat(3)) {
                machine.change(ViewChange.FactSet.of(new Origin(0, history.log(), first.number(), true)));
            }
        } else if (known == null) {
            set(Lineage.inherited(members.clusterId(), command.era));
            if (command.era >= Consensus.FIRST_OWN_ERA) {
                // Release 0.2 recovered it during the upgrade, when no history could be stored.
                branch(command.log);
            }
        } else if (known.era() < command.era && isAccepted()) {
            machine.wentBack(WayBack.OLD_LOG);
            branch(command.era, command.log);
            passUnknownSegments();
            passUnknownPositions();
        } else if (known.era() < command.era) {
            if (!Objects.requireNonNull(Origin.of(machine.view())).isPending()) {
                machine.wentBack(WayBack.OLD_LOG);
            }
            follow(known, history, command.era, command.log);
            members.endAll();
            passUnknownPositions();
        }
        pending &= command.era < era;
        return new Done();
    }

    private Done beginRecovered(BeginRecoveredHistory command) {
        named();
        return begin(new BeginHistory(command.era, command.log));
    }

    /** From a command: the present history. In an old log this may end format 1, which cannot store one. */
    Lineage named() {
        if (!machine.view().hasFormat(2)) {
            machine.change(ViewChange.FactSet.of(new Upgrade.Finished(2)));
        }
        if (machine.view().fact(Lineage.class) == null) {
            set(Lineage.inherited(members.clusterId(), 0));
        }
        return Lineage.of(machine.view(), members.clusterId());
    }

    /** From a command: begins a history that the nodes follow without stopping. It is drawn, in case this is a restored copy. */
    void branch(long random) {
        branch(Objects.requireNonNull(machine.view().fact(Lineage.class)).era(), random);
    }

    private void branch(int nextEra, long random) {
        Lineage known = Objects.requireNonNull(machine.view().fact(Lineage.class));
        int branch = (int) ((known.history().branch() + random % (BRANCHES - 1)) % BRANCHES) + 1;
        follow(known, new History(known.history().log(), branch), nextEra, random);
        shards.renewAll();
    }

    private void follow(Lineage known, History next, int nextEra, long random) {
        long firstSerial = known.firstSerial() + SERIAL_STEP + random % SERIAL_STEP;
        Origin origin = Objects.requireNonNull(Origin.of(machine.view()));
        Lineage lineage = known.next(next, nextEra, firstSerial, machine.end(), machine.wallMs());
        set(lineage);
        if (origin.isPending()) {
            machine.change(ViewChange.FactSet.of(new Origin(origin.backup(), next.log(), lineage.number(), true)));
        } else if (machine.view().hasFormat(3)) {
            machine.change(ViewChange.FactSet.of(origin));
        }
        skipSegmentIds(lineage);
        machine.parts().forEach(RootPart::onHistoryBegun);
    }

    /**
     * Brokers may have segments that the root has forgotten. With their ids skipped, those count as gone. The time of day
     * keeps ids apart when one backup is restored twice.
     */
    private void skipSegmentIds(Lineage lineage) {
        long next = machine.view().nextSegment();
        if (machine.view().hasFormat(3)) {
            Rollbacks.skipTo(machine, Math.max(next + SEGMENTS_A_SECOND, lineage.number() * SEGMENTS_A_SECOND));
            machine.change(ViewChange.FactSet.of(SkippedSegments.NONE));
        } else {
            Rollbacks.skipTo(machine, Math.max(next + (1L << 32), machine.wallMs() << 8));
        }
    }

    private void set(Lineage lineage) {
        machine.change(ViewChange.FactSet.of(lineage));
    }

    /** It calls this. */
    @Override
    public void onWentBack(WayBack way) {}

    /** All its state is in the view. */
    @Override
    public void save(ByteBuf out) {}

    @Override
    public void load(ByteBuf in) {}
}
