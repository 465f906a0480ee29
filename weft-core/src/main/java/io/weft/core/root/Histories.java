package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.Lineage;
import io.weft.core.cluster.ViewChange;
import io.weft.core.segment.SegmentInfo;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins the cluster's histories: one with the cluster, and one whenever the root's log has been recovered. It keeps true
 * that a recovered root serves nothing in the earlier history, and uses no identity or segment id of that again.
 */
final class Histories implements RootPart {
    private static final Logger LOG = LoggerFactory.getLogger(Histories.class);
    private static final long RETRY_NS = 100_000_000;

    /** Serials have 37 bits. A cluster starts anywhere in the first quarter, above any that release 0.1 has reached. */
    private static final long FIRST_SERIALS = 1L << 35;

    /** Each recovery skips this many serials or up to twice as many, which is more than any bucket has used. */
    private static final long SERIAL_STEP = 1L << 26;

    /** Names the history of a new cluster or a new era, unless that has been done. {@code log} is drawn at random. */
    record BeginHistory(int era, long log) implements Request<Done> {}

    private final RootMachine machine;
    private final Members members;
    private int era;
    private boolean pending;

    Histories(RootMachine machine, Members members) {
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
            set(new Lineage(history, command.era, SERIAL_STEP + command.log % FIRST_SERIALS, History.NONE, 0));
        } else if (known == null) {
            set(new Lineage(History.inherited(members.clusterId()), command.era, 0, History.NONE, 0));
        } else if (known.era() < command.era) {
            long firstSerial = known.firstSerial() + SERIAL_STEP + command.log % SERIAL_STEP;
            set(new Lineage(history, command.era, firstSerial, known.history(), machine.end()));
            LOG.warn("A recovery has begun the history {} at position {}", history, machine.end());
            members.endAll();
            skipSegmentIds();
        }
        pending &= command.era < era;
        return new Done();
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
