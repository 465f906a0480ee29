package io.weft.core.root;

import io.netty.buffer.ByteBuf;
import io.weft.core.epoch.Epoch;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.core.view.Member;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subject of the root's state, such as the catalog. All calls come on the root's loop.
 *
 * <p>Its commands, its hooks and its snapshot run on every voter and must be deterministic: they may read only their
 * arguments and replicated state, never a clock or this node's settings. Whatever needs those belongs in {@link #lead},
 * which decides and then submits a command. Hooks run on the path of acknowledgements, so keep them short.
 */
public interface RootPart {
    /** Names this part's section of a snapshot. */
    String name();

    /** Declares what this part answers. It is called once, before any entry is applied. */
    default void register(Requests requests) {}

    void save(ByteBuf out);

    /** Replaces this part's whole state with what {@link #save} wrote. */
    void load(ByteBuf in);

    /** Bulky state, in blocks that never change. Snapshots share them, so a part encodes only what has changed. */
    default List<byte[]> blocks() {
        return List.of();
    }

    /** Reads exactly the bytes of {@link #blocks}, after {@link #load}. */
    default void loadBlocks(ByteBuf in) {}

    /** Returns why a slice that is next in turn must not be granted, or null. It must change nothing. */
    default @Nullable Failure checkSlice(ShardInfo shard, Proposal slice) {
        return null;
    }

    /** On the leader alone, so it may use this node's memory: returns why no slice may enter the log now, or null. */
    default @Nullable Failure admitSlice() {
        return null;
    }

    /** The same for a command. */
    default @Nullable Failure admit(Request<?> command) {
        return null;
    }

    /** On the leader, which refuses a command that could outgrow the voters' files. A part answers for its own commands. */
    default Growth growthBy(Request<?> command) {
        return Growth.NONE;
    }

    /** Runs once for each slice, never for a repeat. */
    default void onSliceGranted(ShardInfo shard, Proposal slice, Propose.Grant grant) {}

    /** Runs for each epoch, after its slices. A change of generation or of a topic makes an epoch with no slices. It is borrowed. */
    default void onEpoch(Epoch epoch) {}

    /** Runs once for each incarnation, when it has been declared dead, replaced by a new one, or removed. The view has all of them as down. */
    default void onMembersLost(List<Member> lost) {}

    /** Runs after a node has been given a new incarnation. */
    default void onMemberJoined(Member joined) {}

    /** Runs after a node has started or stopped draining. */
    default void onDrainingChanged(Member member) {}

    /**
     * Runs once for each step from format 3 on, in a new cluster too, when the view has just got this format. A part migrates
     * its state here. Parts hear it in the order in which they were added.
     */
    default void onFormatRaised(int format) {}

    /** Runs after the log's start has moved. */
    default void onTrimmed(long from, long to) {}

    /**
     * From a command: later entries may have been committed, and answered, which this state will never get. So a part must call off
     * whatever it has only been asked to do, if such an entry could have withdrawn that. It has no default, so that no part forgets to.
     */
    void onWentBack(WayBack way);

    /** From a command: the log ends with a hole, in which the last history may have given out positions and offsets. */
    default void onHole() {}

    /** Runs after a restore, since the backups that the state knows of are the original's. */
    default void forgetBackups() {}

    /** From a command: a history has followed another, and every shard is about to get a new generation. */
    default void onHistoryBegun() {}

    /** For a part that is costly to save: a value that stays equal only while {@link #save} would write the same. */
    default @Nullable Object changeMark() {
        return null;
    }

    /** From a command on a standby: the primary's state has been loaded, which may have {@code changed} this part's. */
    default void onCutLoaded(boolean changed) {}

    /** From a command: the cluster is about to stop ordering, or has taken that over, so no node's work for the log goes on. */
    default void onSiteChanged() {}

    /** From a promotion, before its hole: at least so long has passed since this state, and the old primary's clocks may have counted it. */
    default void onTimeUnseen(long unseenMs) {}

    /** On the leader, for the status. It is null unless the cluster has a partner. */
    default @Nullable Pairing pairing() {
        return null;
    }

    /** Runs after a node has left the cluster for good. */
    default void onMemberRemoved(int node) {}

    /** How many segments still depend on a node. It is drained, and can be removed, once all parts say none. */
    default long segmentsOn(int node) {
        return 0;
    }

    /** False unless a broker has shown, under its present incarnation, that its disk works. */
    default boolean canStore(int node) {
        return true;
    }

    /** How many segments have fewer than f+1 copies that count. */
    default long underReplicatedSegments() {
        return 0;
    }

    /** How many segments have their copies that count in one rack, in a cluster that has several. */
    default long segmentsInTooFewRacks() {
        return 0;
    }

    /** On the leader: how many segments lack a copy that repair can make, with the copies on nodes that are down counted or not. */
    default long repairableSegments(boolean countsDown) {
        return 0;
    }

    /** Runs after {@link RootState#faults} has changed. */
    default void onFaultsChanged() {}

    /** How many segments have too few copies that count for {@link RootState#faults}, or may still come to. */
    default long segmentsShortOfFaults() {
        return 0;
    }

    /** On the leader: how many segments have a copy too many that can be dropped. */
    default long segmentsWithSurplus() {
        return 0;
    }

    /** On the leader, for the status: the nodes whose indexers are behind the log. */
    default List<Integer> lateIndexers() {
        return List.of();
    }

    /** On the leader, for the status. */
    default List<Status.Warning> warnings(long wallMs) {
        return List.of();
    }

    /** On the leader: whether a node's certificate has ended. */
    default boolean hasExpired(int node, long wallMs) {
        return false;
    }

    /** On the leader: the nodes on which work that goes with their shards is stuck, while another node could do it. */
    default List<Integer> stuckNodes() {
        return List.of();
    }

    /** On the leader, for the status. It is null unless the cluster uses the archive. */
    default Status.@Nullable Archive archiveStatus() {
        return null;
    }

    /** Says why this part lets no message be ordered, for the status, or is empty. */
    default String waitingFor() {
        return "";
    }

    /** Starts the work that only a leader does. It is called each time this node takes the lead. */
    default void lead(Leadership leadership) {}
}
