package io.weft.core.consensus;

import io.weft.core.cluster.ClusterView;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Image.Summary;
import io.weft.core.consensus.Messages.Standing;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps logs of different {@link Descent} apart, whose terms and indexes say nothing about each other. A voter that has such a
 * log counts as missing. If it leads, or they are a majority, this node gives way. It drops a log that a later recovery of its
 * own cluster has given up. Otherwise it stops, with its log untouched.
 */
final class OriginCheck {
    private static final int FIRST_RELEASE = 3;

    /** The peer may have to replay its log. */
    private static final long ANSWER_NS = TimeUnit.SECONDS.toNanos(3);

    enum Verdict {
        COMPARABLE,
        MISSING,
        /** This node's own log is to count as lost. */
        SUPERSEDED
    }

    @Tag(0x3B7D1F96)
    record AskOrigin() implements Request<LogOrigin> {}

    /** It is null if the node has no log, or one in which nothing has been stored. */
    record LogOrigin(@Nullable Descent descent) {}

    private final Consensus.StateMachine machine;
    private final Applier live;
    private final Supplier<@Nullable Image> image;
    private final Consumer<String> halt;
    private final SortedSet<Integer> strangers = new TreeSet<>();
    private @Nullable Summary examined;
    private @Nullable Descent own;

    OriginCheck(Consensus.StateMachine machine, Applier live, Supplier<@Nullable Image> image, Consumer<String> halt) {
        this.machine = machine;
        this.live = live;
        this.image = image;
        this.halt = halt;
    }

    void onAsked(AskOrigin request, Reply<LogOrigin> reply) {
        reply.send(new LogOrigin(own()));
    }

    /** Compares this node's log with that of the process which has just answered on a session. */
    void check(Session session, Standing peer, Consumer<Verdict> onVerdict) {
        strangers.remove(peer.node());
        if (own() == null || peer.log() == null || session.connection().peerRelease() < FIRST_RELEASE) {
            onVerdict.accept(Verdict.COMPARABLE);
            return;
        }
        session.call(new AskOrigin(), ANSWER_NS, theirs -> onVerdict.accept(judge(peer, theirs.descent)), failure -> {
            session.close();
            onVerdict.accept(Verdict.MISSING);
        });
    }

    /** What to add to the reason for a wait. */
    String remark() {
        return strangers.isEmpty()
                ? ""
                : ". Nodes " + strangers + " have the log of another cluster, run of a backup or recovery";
    }

    private Verdict judge(Standing peer, @Nullable Descent theirs) {
        Descent mine = own();
        if (mine == null || theirs == null) {
            return Verdict.COMPARABLE;
        }
        boolean sameOrigin = mine.origin().isSameAs(theirs.origin());
        if (sameOrigin && !mine.forksFrom(theirs)) {
            return Verdict.COMPARABLE;
        }
        strangers.add(peer.node());
        Members members = mine.log().members();
        long outvoting = members.seats().stream()
                .filter(seat -> strangers.contains(seat.node()))
                .count();
        if (!peer.leads() && outvoting < members.majority()) {
            return Verdict.MISSING;
        }
        // A state machine cannot go back, so only a process that has applied nothing can take another log.
        if (sameOrigin && mine.isOlderThan(theirs) && live.applied() == Image.FIRST_INDEX) {
            strangers.clear();
            return Verdict.SUPERSEDED;
        }
        halt.accept("its root's log is of "
                + (sameOrigin ? mine.describe() : mine.origin().describe()) + ", and that of voters " + strangers
                + " is of " + (sameOrigin ? theirs.describe() : theirs.origin().describe())
                + ". The log is as it was. Give the nodes their own folders, or start this one with empty ones. After a"
                + " restore, all nodes must have one run of the backup");
        return Verdict.MISSING;
    }

    /** The log is replayed only if neither the last answer nor the running machine is settled for it. */
    private @Nullable Descent own() {
        Image log = image.get();
        Summary summary = log == null ? null : log.summary();
        if (log == null || summary == null) {
            own = null;
        } else if (own != null && own.at(summary).isSettled()) {
            own = own.at(summary);
        } else if (!summary.equals(examined)) {
            Descent applied = Descent.of(machine.view(), machine.view(), summary);
            own = applied != null && applied.isSettled() ? applied : replay(log, summary);
        }
        examined = summary;
        return own;
    }

    /**
     * The last entry may name a history that never commits. Those before it have committed, since a leader sends one at a time.
     * So has the entry of a restore, which is the only one in its term.
     */
    private @Nullable Descent replay(Image log, Summary summary) {
        Consensus.StateMachine blank = machine.blank();
        if (blank == null) {
            return null;
        }
        List<Entry> entries =
                log.entries().stream().filter(entry -> entry.data() != null).toList();
        Applier applier = new Applier(blank);
        applier.load(log.base().index(), log.snapshot());
        ClusterView committed = blank.view();
        for (Entry entry : entries) {
            committed = blank.view();
            applier.apply(entry.index(), Objects.requireNonNull(entry.data()));
            committed = RestoredLog.isFirstEntry(log, entry) ? blank.view() : committed;
        }
        return Descent.of(committed, blank.view(), summary);
    }
}
