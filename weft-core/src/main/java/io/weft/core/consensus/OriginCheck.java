package io.weft.core.consensus;

import io.weft.core.cluster.Origin;
import io.weft.core.consensus.Change.Entry;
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
 * Keeps logs of different {@link Origin}s apart, whose terms and indexes say nothing about each other. A voter that has
 * another one counts as missing. This node stops, with its folder untouched, if such a voter leads or they are a majority.
 */
final class OriginCheck {
    private static final int FIRST_RELEASE = 3;

    /** The peer may have to replay its log. */
    private static final long ANSWER_NS = TimeUnit.SECONDS.toNanos(3);

    @Tag(0x3B7D1F96)
    record AskOrigin() implements Request<LogOrigin> {}

    /** It is null if the node has no log, or one in which nothing has been stored. */
    record LogOrigin(@Nullable Origin origin) {}

    private final Consensus.StateMachine machine;
    private final Applier live;
    private final Supplier<@Nullable Image> image;
    private final Consumer<String> halt;
    private final SortedSet<Integer> strangers = new TreeSet<>();
    private Image.@Nullable Summary replayed;
    private @Nullable Origin own;

    OriginCheck(Consensus.StateMachine machine, Applier live, Supplier<@Nullable Image> image, Consumer<String> halt) {
        this.machine = machine;
        this.live = live;
        this.image = image;
        this.halt = halt;
    }

    void onAsked(AskOrigin request, Reply<LogOrigin> reply) {
        reply.send(new LogOrigin(own()));
    }

    /** Runs {@code onSame} if the log of the process that has just answered on a session can be compared with this node's. */
    void check(Session session, Standing peer, Runnable onSame, Runnable otherwise) {
        strangers.remove(peer.node());
        Origin mine = own();
        if (mine == null || peer.log() == null || session.connection().peerRelease() < FIRST_RELEASE) {
            onSame.run();
            return;
        }
        session.call(
                new AskOrigin(),
                ANSWER_NS,
                theirs -> {
                    if (theirs.origin == null || theirs.origin.isSameAs(mine)) {
                        onSame.run();
                    } else {
                        onStranger(peer, mine, theirs.origin);
                        otherwise.run();
                    }
                },
                failure -> {
                    session.close();
                    otherwise.run();
                });
    }

    /** What to add to the reason for a wait. */
    String remark() {
        return strangers.isEmpty()
                ? ""
                : ". Nodes " + strangers + " have the log of another cluster, or of another run of a backup";
    }

    private void onStranger(Standing peer, Origin mine, Origin theirs) {
        strangers.add(peer.node());
        Image log = image.get();
        Members members = log == null ? null : log.summary().members();
        boolean outvoted = members != null
                && members.seats().stream()
                                .filter(seat -> strangers.contains(seat.node()))
                                .count()
                        >= members.majority();
        if (peer.leads() || outvoted) {
            halt.accept("its root's log is of " + mine.describe() + ", and that of voters " + strangers + " is of "
                    + theirs.describe() + ". The log is as it was. Give the nodes their own folders, or start this"
                    + " one with empty ones. Restore all nodes from one run of a backup");
        }
    }

    /** A log is only ever replaced by one of the same origin, so a known one is kept. */
    private @Nullable Origin own() {
        if (!isFinal(own)) {
            // A restored log's snapshot still names the cluster that was backed up.
            Origin applied = live.applied() < RestoredLog.FIRST_ENTRY ? null : machine.origin();
            Image log = isFinal(applied) ? null : image.get();
            if (log == null) {
                own = applied;
            } else if (!log.summary().equals(replayed)) {
                replayed = log.summary();
                own = replay(log);
            }
        }
        return own;
    }

    private static boolean isFinal(@Nullable Origin origin) {
        return origin != null && !origin.isPending();
    }

    /**
     * The last entry may name a history that never commits. Those before it have committed, since a leader sends one at a time.
     * So has the entry of a restore, which is the only one in its term.
     */
    private @Nullable Origin replay(Image log) {
        Consensus.StateMachine blank = machine.blank();
        if (blank == null) {
            return null;
        }
        List<Entry> entries =
                log.entries().stream().filter(entry -> entry.data() != null).toList();
        Applier applier = new Applier(blank);
        applier.load(log.base().index(), log.snapshot());
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            if (i < entries.size() - 1 || RestoredLog.isFirstEntry(log, entry)) {
                applier.apply(entry.index(), Objects.requireNonNull(entry.data()));
            }
        }
        return blank.origin();
    }
}
