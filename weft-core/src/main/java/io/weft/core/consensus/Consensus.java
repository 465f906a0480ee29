package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.context.ProgressJudge.Progress;
import io.weft.core.view.ClusterView;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The root's replicated log, with the restart rule for voters behind it. All calls and callbacks, and the state machine,
 * run on the root's loop, which never waits for the disk.
 */
public interface Consensus {
    /** This release's recoveries lead to this era or a later one. Release 0.1 counted up from 0. */
    int FIRST_OWN_ERA = 64;

    /** Whether this node leads, and has applied everything that earlier leaders committed. It may be out of date. */
    boolean isLeader();

    /** The id of the node that is believed to lead, or 0. */
    int leader();

    /** How much longer than usual a leader may be silent, because the lead has changed again and again to no avail. It is mostly 0. */
    long churnNs();

    /** How much longer than usual any node may take, for want of processors. It is 0 where all run when they should. */
    long starvedNs();

    /** Runs after {@link #isLeader}, {@link #leader} or {@link #voters} has changed. */
    void onChange(Runnable listener);

    /** Appends an entry. {@code onDone} gets true just after it was applied here, and false if its fate is unknown. */
    void replicate(byte[] entry, Consumer<Boolean> onDone);

    /** {@code onDone} gets true once the state here holds all that was committed before this call. Calls are batched. */
    void barrier(Consumer<Boolean> onDone);

    /** How much more this voter's log can take, if its disk lets it grow no further. Otherwise {@link Long#MAX_VALUE}. */
    long roomBytes();

    List<Voter> voters();

    /** On the leader: whether that voter is this one, or has just answered it as a follower. */
    boolean isFollowedBy(Voter voter);

    /** This node has joined its cluster, which therefore has a log, and whose leader the seeds may not lead to. */
    void onJoined(Cluster cluster);

    /** Says what this voter waits for before it takes part, or is empty. */
    String waitingFor();

    /** On the leader, by node: how much of the log each voter has stored. This node's own figure is as of the last call. */
    Map<Integer, Progress> storedEntries();

    /** On the leader: has a spare node with the root role take a voter's place. Asking again does no harm. */
    void replaceVoter(int oldNode, Voter spare);

    /** On the leader: takes back {@link #replaceVoter}, unless the seat is changing hands already. Asking again does no harm. */
    void keepVoter(int node);

    /** On the leader, which must ask again as things change: works towards a plan, or none. */
    SeatProgress resize(@Nullable SeatPlan plan);

    /** On the leader: hands the lead to another voter. */
    default void handOver(Consumer<Boolean> onDone) {
        handOver(node -> true, onDone);
    }

    /** The same, to one of the nodes that are eligible. */
    void handOver(IntPredicate eligible, Consumer<Boolean> onDone);

    /** Lets a waiting cold start go on without the voters that are missing, at the operator's risk. */
    void recover();

    /** Tells a waiting cold start that these voters' processes have ended. Returns why it cannot go on without them, or null. */
    @Nullable
    Failure startWithout(List<Integer> nodes);

    /** On the leader: a number that rises whenever committed entries may have been given up. */
    int era();

    /** On the leader: gives up the lead, so that the next one is elected in a later era. */
    void beginEra();

    /** While this voter waits: applies all of its log to a blank machine, and says how far that goes. Otherwise null. */
    @Nullable
    LogEnd preview(StateMachine blank);

    /** The last entry of a log. A later term, and then a higher index, makes a better one. */
    record LogEnd(int term, long index) {}

    /**
     * How many seats there are to be, which is odd.
     *
     * @param newcomers the spares for the next two seats, if there are too few
     * @param leaving the voters that should go first, after those that are away, if there are too many
     * @param mayBeAway whether the plan is fulfilled before every voter has stored its outcome
     */
    record SeatPlan(int seats, List<Voter> newcomers, List<Integer> leaving, boolean mayBeAway) {}

    /** @param caughtUp the newcomers that are ready for their seats */
    record SeatProgress(boolean fulfilled, List<Integer> caughtUp) {
        public static final SeatProgress NONE = new SeatProgress(false, List.of());
    }

    /** A node that votes. */
    record Voter(int node, String address) {}

    /** What the log drives. Every voter applies the same entries in the same order. */
    interface StateMachine {
        void apply(ByteBuf entry);

        void save(ByteBuf out);

        /** The rest of a snapshot, which follows what {@link #save} wrote. Blocks are not copied, and never change. */
        default List<byte[]> blocks() {
            return List.of();
        }

        /** Replaces the whole state. */
        void load(ByteBuf in);

        /** What the state says of its cluster, such as where it comes from. */
        default ClusterView view() {
            return ClusterView.EMPTY;
        }

        /** A new machine of this kind, in which to find a log's origin, or null if its logs have none. */
        default @Nullable StateMachine blank() {
            return null;
        }
    }
}
