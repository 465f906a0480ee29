package io.weft.core.consensus;

import static java.util.Objects.requireNonNull;

import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Image.Summary;
import io.weft.core.consensus.Messages.Standing;
import io.weft.core.history.Origin;
import io.weft.core.history.Rollback;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps logs of different {@link LogLineage} apart, whose terms and indexes say nothing about each other. A voter that has such a
 * log counts as missing. If it leads, or they are a majority, this node gives way. It drops a log that a later recovery of its
 * own cluster has given up. Otherwise it stops, with its log untouched. A {@link Roster} counts as a log.
 */
final class OriginCheck {
    enum Verdict {
        COMPARABLE,
        MISSING,
        /** This node's own log is to count as lost. */
        SUPERSEDED
    }

    @Tag(0x3B7D1F96)
    record AskOrigin() implements Request<LogOrigin> {}

    /** It is null if the node has no log, or one in which nothing has been stored. */
    record LogOrigin(@Nullable LogLineage descent) {}

    private final Host host;
    private final Loop loop;
    private final Consensus.StateMachine machine;
    private final Applier live;
    private final Supplier<@Nullable Image> image;
    private final Supplier<@Nullable Roster> roster;
    private final SortedSet<Integer> strangers = new TreeSet<>();
    /** Where logs of this origin have answered. */
    private final ArrayDeque<String> kin = new ArrayDeque<>();

    /** The logs that have been shown in this round. */
    private final SortedMap<Integer, LogLineage> offered = new TreeMap<>();

    private @Nullable Summary examined;
    private @Nullable LogLineage own;
    private boolean halting;

    /** {@code roster} gives the one that this node shows in place of its log, if any. */
    OriginCheck(
            Host host,
            RaftContext context,
            Consensus.StateMachine machine,
            Supplier<@Nullable Image> image,
            Supplier<@Nullable Roster> roster) {
        this.host = host;
        this.loop = context.loop();
        this.machine = machine;
        this.live = context.applier();
        this.image = image;
        this.roster = roster;
    }

    void onAsked(AskOrigin request, Reply<LogOrigin> reply) {
        reply.send(new LogOrigin(own()));
    }

    /** Compares this node's log with that of the process which has just answered on a session, and passes on the latter's descent. */
    void check(Session session, String address, Standing peer, BiConsumer<Verdict, @Nullable LogLineage> onVerdict) {
        strangers.remove(peer.node());
        Summary log = peer.log();
        if (log == null || (own() == null && !peer.leads() && (log.isRoster() || !log.isFormed()))) {
            onVerdict.accept(Verdict.COMPARABLE, null);
            return;
        }
        // The peer may have to replay its log.
        session.call(
                new AskOrigin(),
                Times.READING_CALL_NS,
                theirs -> onVerdict.accept(judge(address, peer, theirs.descent), theirs.descent),
                failure -> {
                    session.close();
                    onVerdict.accept(Verdict.MISSING, null);
                });
    }

    @Nullable
    Origin origin() {
        LogLineage mine = own();
        return mine == null ? null : mine.origin();
    }

    /** By the entries that have been applied, which takes no replay. Before a restore's own entry, those are the original's. */
    @Nullable
    Origin appliedOrigin() {
        return live.applied() < RestoredLog.FIRST_ENTRY ? null : Origin.of(machine.view());
    }

    /**
     * Ends a round, and says why these voters must not start, even by consent, or nothing. A voter with no log would give either
     * side a majority, and both sides' seats may look alike.
     */
    String obstacleAmong(List<Integer> voters) {
        LogLineage mine = own();
        if (mine != null) {
            offered.put(host.settings().get(NodeSettings.NODE_ID), mine);
        }
        offered.keySet().retainAll(voters);
        List<Integer> rivals = offered.entrySet().stream()
                .filter(one -> !offered.values().stream().allMatch(one.getValue()::isComparableTo))
                .map(Map.Entry::getKey)
                .toList();
        offered.clear();
        return rivals.isEmpty()
                ? ""
                : "an operator: nodes " + rivals
                        + " have the logs of different clusters, runs of a backup or recoveries. Give them their own folders, or stop the wrong ones";
    }

    /** What to add to the reason for a wait. */
    String remark() {
        return strangers.isEmpty()
                ? ""
                : ". Nodes " + strangers
                        + " have the log of another cluster, run of a backup or recovery, or of voters that were rolled back";
    }

    /** Whether this node is about to stop, and must change nothing more. */
    boolean isHalting() {
        return halting;
    }

    private Verdict judge(String address, Standing peer, @Nullable LogLineage theirs) {
        LogLineage mine = own();
        if (mine != null && theirs != null && mine.origin().isSameAs(theirs.origin()) && !kin.contains(address)) {
            kin.add(address);
        }
        if (halting) {
            return Verdict.MISSING;
        } else if (theirs == null) {
            return Verdict.COMPARABLE;
        }
        offered.put(peer.node(), theirs);
        if (mine == null) {
            return Verdict.COMPARABLE;
        }
        boolean sameOrigin = mine.origin().isSameAs(theirs.origin());
        if (mine.isComparableTo(theirs)) {
            // Under such a leader this node's term would take the others into an era that their logs know nothing of.
            return peer.leads() && mine.hasEnded(theirs) ? Verdict.MISSING : Verdict.COMPARABLE;
        }
        strangers.add(peer.node());
        Members members = mine.log().members();
        long outvoting = members.seats().stream()
                .filter(seat -> strangers.contains(seat.node()))
                .count();
        if (!peer.leads() && outvoting < members.majority()) {
            return Verdict.MISSING;
        }
        // A roster holds no messages, so one that a stopped root gave out is worth nothing once the latest disks are
        // back.
        boolean isGivenUp = mine.isOlderThan(theirs) || (roster.get() != null && mine.ifLost() == null);
        // A state machine cannot go back, so only a process that has applied nothing can take another log.
        if (sameOrigin && isGivenUp && live.applied() == Image.FIRST_INDEX) {
            strangers.clear();
            return Verdict.SUPERSEDED;
        }
        halting = true;
        if (sameOrigin && mine.goesOnFrom(theirs)) {
            haltForRollback(mine.ifLost());
            return Verdict.MISSING;
        }
        host.halt("its root's log is of "
                + (sameOrigin ? mine.describe() : mine.origin().describe()) + ", and that of voters " + strangers
                + " is of " + (sameOrigin ? theirs.describe() : theirs.origin().describe())
                + ". The log is as it was. Give the nodes their own folders, or start this one with empty ones. After a"
                + " restore, all nodes must have one run of the backup");
        return Verdict.MISSING;
    }

    /** Followers may have answered before their leader, or have yet to elect one, so each is told in turn. */
    private void haltForRollback(Rollback.@Nullable Report lost) {
        int node = host.settings().get(NodeSettings.NODE_ID);
        String cause = "its root's log has entries that voters " + strangers + " lack, and they have gone on without"
                + " them, so one side's disks were rolled back. The log is as it was. Stop all voters and give them"
                + " their latest disks, or start this node with empty folders if it is the one with an old disk";
        Rollback.report(
                loop,
                lost == null ? null : new Rollback.Report(lost.origin(), lost.historyNumber(), node, 0),
                () -> {
                    kin.addFirst(kin.removeLast());
                    return new Endpoint(kin.getFirst(), Service.ROOT);
                },
                () -> host.halt(cause));
    }

    private @Nullable LogLineage own() {
        Roster shown = roster.get();
        return shown != null ? shown.descent() : ofLog();
    }

    /** Once entries are applied, the log is replayed only if neither the last answer nor the running machine is settled for it. */
    private @Nullable LogLineage ofLog() {
        Image log = image.get();
        Summary summary = log == null ? null : log.summary();
        LogLineage applied = summary == null ? null : LogLineage.of(machine.view(), machine.view(), summary);
        if (log == null || summary == null) {
            own = null;
        } else if (applied != null && own != null && own.at(summary).isSettled()) {
            own = applied.isSettled() && applied.version() > own.version() ? applied : own.at(summary);
        } else if (!summary.equals(examined)) {
            own = applied != null && applied.isSettled() ? applied : replay(log, summary);
        }
        examined = summary;
        return own;
    }

    /**
     * The last entry may name a history that never commits. Those before it have committed, since a leader sends one at a time.
     * So has the entry of a restore, which is the only one in its term.
     */
    private @Nullable LogLineage replay(Image log, Summary summary) {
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
            applier.apply(entry.index(), requireNonNull(entry.data()));
            committed = RestoredLog.isFirstEntry(log, entry) ? blank.view() : committed;
        }
        return LogLineage.of(committed, blank.view(), summary);
    }
}
