package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.Lineage;
import io.weft.core.cluster.MemberMessages.AcceptRollback;
import io.weft.core.cluster.ViewChange;
import io.weft.core.consensus.Consensus;
import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;

/**
 * Begins the cluster's histories: one with the cluster, and one whenever the root's log has been recovered. It keeps true
 * that a recovered root serves nothing in the earlier history, and uses no identity or segment id of that again.
 */
final class Histories implements RootPart {

    private static final long RETRY_NS = 100_000_000;

    /** Serials have 37 bits. A cluster starts anywhere in the first quarter, above any that release 0.1 has reached. */
    private static final long FIRST_SERIALS = 1L << 35;

    /** Each recovery skips this many serials or up to twice as many, which is more than any bucket has used. */
    private static final long SERIAL_STEP = 1L << 26;

    /** Names the history of a new cluster or a new era, unless that has been done. {@code log} is drawn at random. */
    @Tag(0x10DEF7CB)
    record BeginHistory(int era, long log) implements Request<Done> {}

    private static final int BRANCHES = 999_999_999;

    private final RootMachine machine;
    private final Members members;
    private final Shards shards;
    private int era;
    private boolean pending;

    Histories(RootMachine machine, Members members, Shards shards) {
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
        requests.command(AcceptRollback.class, command -> {
            if (Lineage.of(machine.view(), members.clusterId()).history().equals(command.ending())) {
                branch(command.random());
            }
            return new Done();
        });
    }

    /** Call it before {@link #lead}, with the era of the leader's term. */
    void onElected(int leaderEra) {
        Lineage known = machine.view().fact(Lineage.class);
        era = leaderEra;
        pending = known == null ? isNew() : known.era() < era;
    }

    /** Whether the leader must answer nobody yet. */
    boolean isPending() {
        return pending;
    }

    @Override
    public void lead(Leadership leadership) {
        Runnable check = () -> {
            if (pending || (machine.view().upgraded() && machine.view().fact(Lineage.class) == null)) {
                leadership.submit(
                        new BeginHistory(era, leadership.loop().random().nextLong(1, Long.MAX_VALUE)));
            }
        };
        check.run();
        leadership.every(RETRY_NS, check);
    }

    private boolean isNew() {
        return machine.view().members().isEmpty();
    }

    private Done begin(BeginHistory command) {
        Lineage known = machine.view().fact(Lineage.class);
        History history = new History(command.log, 0);
        if (!machine.view().upgraded()) {
            return new Done();
        } else if (known == null && isNew()) {
            set(Lineage.first(history, command.era, SERIAL_STEP + command.log % FIRST_SERIALS, machine.wallMs()));
        } else if (known == null) {
            set(Lineage.inherited(members.clusterId(), command.era));
            if (command.era >= Consensus.FIRST_OWN_ERA) {
                // It was recovered during the upgrade, when no history could be stored.
                branch(command.log);
            }
        } else if (known.era() < command.era) {
            follow(known, history, command.era, command.log);
            members.endAll();
        }
        pending &= command.era < era;
        return new Done();
    }

    /** From a command: begins a history that the nodes follow without stopping. It is drawn, in case this is a restored copy. */
    void branch(long random) {
        Lineage known = Objects.requireNonNull(machine.view().fact(Lineage.class));
        int branch = (int) ((known.history().branch() + random % (BRANCHES - 1)) % BRANCHES) + 1;
        follow(known, new History(known.history().log(), branch), known.era(), random);
        shards.renewAll();
    }

    private void follow(Lineage known, History next, int nextEra, long random) {
        long firstSerial = known.firstSerial() + SERIAL_STEP + random % SERIAL_STEP;
        set(known.next(next, nextEra, firstSerial, machine.end(), machine.wallMs()));
        skipSegmentIds();
    }

    /**
     * Brokers may have segments that the root has forgotten. With their ids skipped, those count as gone. The time of day
     * keeps ids apart when one backup is restored twice.
     */
    private void skipSegmentIds() {
        long skipped = Math.max(machine.view().nextSegment() + (1L << 32), machine.wallMs() << 8);
        SegmentInfo.Replica nobody = new SegmentInfo.Replica(0, 0);
        machine.change(
                new ViewChange.SegmentSet(new SegmentInfo(skipped, SegmentInfo.Kind.BATCHES, nobody, List.of(), true)));
        machine.change(new ViewChange.SegmentClosed(skipped));
    }

    private void set(Lineage lineage) {
        machine.change(ViewChange.FactSet.of(lineage));
    }

    /** All its state is in the view. */
    @Override
    public void save(ByteBuf out) {}

    @Override
    public void load(ByteBuf in) {}
}
