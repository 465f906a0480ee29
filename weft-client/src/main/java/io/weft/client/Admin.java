package io.weft.client;

import io.weft.client.context.Call;
import io.weft.client.context.ClientContext;
import io.weft.client.context.GuardedChange;
import io.weft.protocol.admin.AccessMessages.LeftKeys;
import io.weft.protocol.admin.AccessMessages.ListLeftKeys;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.admin.AdminMessages.AcceptRepeats;
import io.weft.protocol.admin.AdminMessages.ChangeFaults;
import io.weft.protocol.admin.AdminMessages.Consented;
import io.weft.protocol.admin.AdminMessages.Drain;
import io.weft.protocol.admin.AdminMessages.MoveShard;
import io.weft.protocol.admin.AdminMessages.RecoverAt;
import io.weft.protocol.admin.AdminMessages.Remove;
import io.weft.protocol.admin.AdminMessages.Reshard;
import io.weft.protocol.admin.AdminMessages.StartWithout;
import io.weft.protocol.admin.AdminMessages.Trim;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.admin.BackupMessages;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.QuotaMessages.ChangeQuota;
import io.weft.protocol.admin.QuotaMessages.DescribeQuota;
import io.weft.protocol.admin.QuotaMessages.Quota;
import io.weft.protocol.admin.RecoveryMessages.AskRootRemains;
import io.weft.protocol.admin.RecoveryMessages.Consent;
import io.weft.protocol.admin.RecoveryMessages.PlanRecovery;
import io.weft.protocol.admin.RecoveryMessages.RecoveryState;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.admin.SettingsMessages.ChangeSettings;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.ListSettings;
import io.weft.protocol.admin.SettingsMessages.SettingsList;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.front.Status;
import io.weft.protocol.lag.LagMessages.AskGivenUp;
import io.weft.protocol.lag.LagMessages.GivenUpTopics;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Watches and changes a cluster. Get it from {@link Weft#admin()}. No call blocks, each may be repeated safely, and a
 * future fails with a {@link WeftException}. All but {@link #status} and {@link #settings} need the admin right.
 *
 * <p>One client's changes are made in the order of its calls. A change that fails as {@code UNREACHABLE} or {@code UNAVAILABLE} may
 * have been made, or be made before the next one. One that has succeeded or been refused has no later effect.
 */
public final class Admin {

    /** A node asks the voters several times over, and waits for those that are silent. */
    private static final long RECOVER_ATTEMPT_NS = Times.CALL_NS + Times.LONG_CALL_NS;

    private static final String TRIM_LEFT_OPEN = "the trim may still follow. Repeat it, to have it done or withdrawn: ";

    private final ClientContext context;
    private final Weft weft;
    private final ChangeTurns turns;

    Admin(ClientContext context, Weft weft, ChangeTurns turns) {
        this.turns = turns;
        this.weft = weft;
        this.context = context;
    }

    /** The state of the cluster. A cluster that has no leader answers too, and says what it waits for. */
    public CompletableFuture<Status.Report> status() {
        return ask(new Status(), Times.LONG_CALL_NS).thenApply(Status.Report::corrected);
    }

    /**
     * For Weft's own commands: fails as {@code DENIED} without the admin right, and changes nothing.
     *
     * @hidden
     */
    public CompletableFuture<Done> checkRight() {
        return ask(new ListUsers(-1), Times.REQUEST_NS).thenApply(users -> new Done());
    }

    /** The settings that belong to the whole cluster, such as its retention. */
    public CompletableFuture<List<ClusterSetting>> settings() {
        return ask(new ListSettings(), Times.REQUEST_NS).thenApply(SettingsList::settings);
    }

    /** Changes some of those at once, on every node and for good. Values are written as in a settings file. */
    public CompletableFuture<List<ClusterSetting>> changeSettings(Map<String, String> changes) {
        return change(new ChangeSettings(TopicAdmin.texts(changes))).thenApply(SettingsList::settings);
    }

    /** The quota that holds for a user, or with {@code "*"} for each one who has none of its own. */
    public CompletableFuture<Quota> quota(String user) {
        return ask(new DescribeQuota(user), Times.REQUEST_NS);
    }

    /** Sets {@code publish.rate}, {@code read.rate} or {@code topics}. A value may also be {@code unlimited} or {@code default}. */
    public CompletableFuture<Quota> changeQuota(String user, Map<String, String> changes) {
        return change(new ChangeQuota(user, TopicAdmin.texts(changes)));
    }

    /**
     * Deletes every message below a position, for good. The result is the first position that is kept. A trim that is held up
     * is withdrawn, and fails as {@code INVALID} with how far it got. If it fails as {@code UNREACHABLE}, it may still follow.
     */
    public CompletableFuture<Long> trim(long position) {
        return trim(new Trim(position, false));
    }

    /**
     * The same without waiting for the topic index. Kafka's offsets then jump, and it is not known which topics the deleted
     * messages were of, so every reader below the position is told of a loss.
     */
    public CompletableFuture<Long> forceTrim(long position) {
        return trim(new Trim(position, true));
    }

    /** As {@link PublisherBuilder#acceptRepeats}, for all names and all recoveries so far. */
    public CompletableFuture<Done> acceptRepeats() {
        return change(new AcceptRepeats());
    }

    /** The root makes a long trim in steps, so that it never holds up the log. */
    /** After a restore: the backup's keys that no node has taken, and that stay good while some node is away. */
    public CompletableFuture<LeftKeys> leftKeys() {
        return ask(new ListLeftKeys(), Times.REQUEST_NS);
    }

    private CompletableFuture<Long> trim(Trim trim) {
        return change(trim)
                .thenApply(Trimmed::start)
                .thenCompose(start -> start < trim.position()
                        ? trim(new Trim(trim.position())).exceptionallyCompose(Admin::failNoted)
                        : CompletableFuture.completedFuture(start));
    }

    /** Once the root has noted a trim, only its withdrawal is a refusal. */
    private static CompletableFuture<Long> failNoted(Throwable thrown) {
        return CompletableFuture.failedFuture(
                thrown.getCause() instanceof WeftException failure
                                && failure.code() != Failure.Code.INVALID
                                && failure.code() != Failure.Code.OTHER_HISTORY
                                && !String.valueOf(failure.getMessage()).startsWith(TRIM_LEFT_OPEN)
                        ? new WeftException(Failure.Code.UNREACHABLE, TRIM_LEFT_OPEN + failure.getMessage())
                        : thrown);
    }

    /** Ends a hold that {@link #status} lists. Files that only it has kept are deleted, so its backup can no longer be restored. */
    public CompletableFuture<Done> releaseHold(String id) {
        return ask(new BackupMessages.ReleaseHold(HexFormat.fromHexDigitsToLong(id), false), Times.REQUEST_NS);
    }

    public TransactionAdmin transactions() {
        return new TransactionAdmin(weft);
    }

    /** Switches to a standby, promotes it or detaches it. */
    public StandbyAdmin standby() {
        return new StandbyAdmin(weft, this, context);
    }

    public TopicAdmin topics() {
        return new TopicAdmin(weft, this);
    }

    /**
     * Deletes those of the topics that keep no message, which makes room under {@code topics.max}, and returns them.
     * A topic's next message creates it again, and one that was on its way brings it back.
     */
    public CompletableFuture<List<String>> deleteEmptyTopics(List<String> topics) {
        return topics().deleteEmpty(
                        topics.stream().distinct().map(Topics::check).toList());
    }

    /** No message at or after this position has been given up by a recovery. */
    public CompletableFuture<Long> endOfGivenUp() {
        return weft.log().askLag(new AskGivenUp(List.of())).thenApply(GivenUpTopics::end);
    }

    /** Starts moving a node's shards, copies and vote to other nodes. {@link #status} shows what is left. */
    public CompletableFuture<Done> drain(int node) {
        return change(new Drain(node, true));
    }

    /** Lets a drained node take work again. */
    public CompletableFuture<Done> undrain(int node) {
        return change(new Drain(node, false));
    }

    /** Forgets a node. It is refused while the node runs, votes, or holds copies that are still needed. */
    public CompletableFuture<Done> remove(int node) {
        return change(new Remove(node));
    }

    /** Starts splitting and merging shards until there are this many. Publishers carry on meanwhile. */
    public CompletableFuture<Done> reshard(int shards) {
        return change(new Reshard(shards));
    }

    /**
     * Starts changing f, the number of nodes that may fail at once. It is refused if the nodes are too few, or lack room for the
     * copies, or if it is above twice the lowest f that the cluster has had. The new f holds once the status has no {@code faultsChange}.
     */
    public CompletableFuture<Done> changeFaults(int faults) {
        return change(new ChangeFaults(faults));
    }

    /** Starts moving a shard to a node. It stays there until that node fails or drains, or the cluster is resharded. */
    public CompletableFuture<Done> move(int shard, int node) {
        return change(new MoveShard(shard, node));
    }

    /**
     * Lets a cold start go on without the voters that it waits for, if a majority is running. If only the missing have
     * the latest entries, <b>acknowledged messages are lost</b>. The log goes on after a hole, so that their positions stay unused.
     */
    public CompletableFuture<Done> recover() {
        return consent(RecoverAt::new);
    }

    /**
     * Tells the voters that are waiting in a cold start to go on without these, in the same history. Each counts as one of the f lost
     * disks. <b>Their processes must have ended:</b> one that is only paused or cut off may still acknowledge messages, which are then lost.
     * A voter that starts later has not been told, so call again if {@link #status} shows that it waits.
     */
    public CompletableFuture<Done> startWithout(List<Integer> nodes) {
        List<Integer> distinct = nodes.stream().distinct().toList();
        return consent(revision -> new StartWithout(revision, distinct));
    }

    private CompletableFuture<Done> consent(LongFunction<Request<Consented>> atRevision) {
        Call<Done> call = GuardedChange.of(context, atRevision, Times.RECOVERY_NS, RECOVER_ATTEMPT_NS)
                .map(consented -> new Done());
        return Weft.start(context.loop(), call);
    }

    /** While the root waits for an operator: how far the best log of the running voters goes, which {@link #recover} keeps. */
    public CompletableFuture<RootRemains> rootRemains() {
        return Weft.start(
                context.loop(),
                (onReply, onFailure) ->
                        context.ask(new AskRootRemains(), Times.REQUEST_NS, Times.REQUEST_NS, onReply, onFailure));
    }

    /**
     * Finds out what is lost with the segments that have no copy left, and changes nothing. It may read the whole epoch
     * log. It fails as {@code FENCED} if the cluster changes meanwhile: plan again.
     *
     * @param onWork hears what is being done or waited for, whenever that changes
     */
    public CompletableFuture<PlannedRecovery> planRecovery(Consumer<String> onWork) {
        return Weft.<Long>start(
                        context.loop(),
                        (onDrawn, never) ->
                                onDrawn.accept(context.loop().random().nextLong()))
                .thenCompose(ticket -> poll(new PlanRecovery(ticket, Consent.NONE), "", onWork)
                        .thenApply(state -> new PlannedRecovery(
                                state, consent -> accept(new PlanRecovery(ticket, consent), onWork))));
    }

    /** The new history usually ends this client before the answer can reach it. */
    private CompletableFuture<Done> accept(PlanRecovery request, Consumer<String> onWork) {
        return poll(request, "", onWork).thenApply(plan -> new Done()).exceptionallyCompose(Admin::endedByNewHistory);
    }

    /** A change that begins a history may end this client before its answer comes. */
    static CompletableFuture<Done> endedByNewHistory(Throwable thrown) {
        return thrown.getCause() instanceof WeftException failure && failure.code() == Failure.Code.OTHER_HISTORY
                ? CompletableFuture.completedFuture(new Done())
                : CompletableFuture.failedFuture(thrown);
    }

    private CompletableFuture<RecoveryState> poll(PlanRecovery request, String told, Consumer<String> onWork) {
        return ask(request, Times.REQUEST_NS).thenCompose(state -> {
            if (state.plan() != null) {
                return CompletableFuture.completedFuture(state);
            }
            if (!state.work().equals(told)) {
                onWork.accept(state.work());
            }
            return after(Times.POLL_NS).thenCompose(due -> poll(request, state.work(), onWork));
        });
    }

    CompletableFuture<Done> after(long delayNs) {
        return Weft.start(
                context.loop(), (onDue, never) -> context.loop().schedule(delayNs, () -> onDue.accept(new Done())));
    }

    /**
     * For Weft's own commands: makes any change, such as one to the cluster's users.
     *
     * @hidden
     */
    public <R> CompletableFuture<R> change(AdminChange<R> request) {
        return change(request, () -> true);
    }

    <R> CompletableFuture<R> change(AdminChange<R> request, BooleanSupplier isAwaited) {
        return turns.take(
                "",
                () -> Weft.start(context.loop(), (onMade, onFailure) -> {
                    // Learns of the present nodes too, so that this client outlasts the ones that it was first given.
                    context.refresh();
                    long id = context.loop().random().nextLong();
                    // A node may take a whole attempt to find that the root has no leader.
                    GuardedChange.of(
                                    context,
                                    revision -> ChangeCluster.of(new Ticket(id, revision), request),
                                    Times.REQUEST_NS,
                                    Times.RELAYED_CALL_NS,
                                    isAwaited)
                            .map(verdict -> Wire.fromBytes(verdict.reply(), Wire.replyType(request)))
                            .start(onMade, onFailure);
                }));
    }

    /** On this client's first loop. */
    <R> void ask(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        context.ask(request, Times.REQUEST_NS, Times.RELAYED_CALL_NS, onReply, onFailure);
    }

    private <R> CompletableFuture<R> ask(Request<R> request, long timeoutNs) {
        return Weft.start(
                context.loop(),
                (onReply, onFailure) -> context.ask(request, timeoutNs, Times.RELAYED_CALL_NS, onReply, onFailure));
    }
}
