package io.weft.core.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.LocalRoot;
import io.weft.core.epoch.Propose;
import io.weft.core.epoch.SegmentUses;
import io.weft.core.epoch.SliceWriter;
import io.weft.core.host.BackgroundBudget;
import io.weft.core.host.BackgroundBudget.Stage;
import io.weft.core.view.ClusterView;
import io.weft.core.view.ShardInfo;
import io.weft.core.view.Shortage;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.index.OrderedBatch;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Pacer;
import io.weft.protocol.net.Reply;
import io.weft.protocol.publish.NameNote;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * One generation's slices: it fills the open one, seals it, and lets its answers go when it has been granted.
 *
 * <p>It keeps true that nothing which was put in a slice is said to anyone before that slice, and all before it, have
 * committed. Slices are clocked by load: the open one is sealed at the end of a turn if the pipeline has room and the {@link Pacer} allows, and
 * otherwise grows until a grant makes room or it is full. With {@link #MAX_SEALED} waiting, the shard takes no more work.
 * A shard on the root's loop seals just before each epoch instead, so it has one slice in each.
 */
final class Slices {
    static final int MAX_ANSWERS = 16_384;
    static final Failure NOT_OWNER =
            new Failure(Failure.Code.UNAVAILABLE, "the shard is moving or busy, so try again in a moment");

    private static final int MAX_RECORD_BYTES = 1 << 20;
    private static final int MAX_MESSAGES = 1 << 30;
    private static final int PACKETS_OF_A_FETCH = 3;
    private static final int MAX_SEALED = 2 * Propose.MAX_IN_FLIGHT;

    private final Loop loop;
    private final Cluster cluster;
    private final ShardMetrics metrics;
    private final BackgroundBudget background;
    private final OpenSegments segments;
    private final Proposer proposer;
    private final OncePerTurn sealIfRoom;
    private final Pacer pacer;
    private final boolean gathered;
    private final Grants grants = new Grants();

    private final SliceWriter open = new SliceWriter();
    private final ByteBuf records = open.records();
    private final SegmentUses uses = new SegmentUses();
    private final ArrayDeque<ShardOutcomeFrames> sentAnswers = new ArrayDeque<>();
    private ShardOutcomeFrames answers;
    private final List<SealedSlice.Waiter> waiters = new ArrayList<>();
    private int messages;
    private long lastPublisher;
    private boolean wanted;
    private boolean hasRun;

    private long nextNumber;
    private long nextOffset;

    /** By bucket: how many slices must have grants for its last change to have committed. */
    private final long[] changedBelow = new long[Buckets.COUNT];

    private long granted;
    private long grantedBelowEpoch;
    private Runnable beforeAnswers = () -> {};
    private boolean stopped;
    private Shortage.Level shortage;

    Slices(SequencerContext context, ShardInfo shard, OpenSegments segments) {
        this.loop = context.loop();
        this.cluster = context.cluster();
        this.shortage = Shortage.in(cluster.view()).level();
        this.metrics = context.metrics();
        this.background = context.host().background();
        this.answers = new ShardOutcomeFrames(context.brokers());
        this.segments = segments;
        this.grantedBelowEpoch = shard.firstEpoch();
        this.proposer = new Proposer(context, shard, this::onGranted);
        LocalRoot root = context.root();
        this.sealIfRoom = new OncePerTurn(root == null ? loop::afterTurn : root::beforeEpoch, this::sealIfRoom);
        this.pacer = new Pacer(loop, this::onRoom);
        this.gathered = root != null;
    }

    /** Has a task run before the answers of each granted slice leave. */
    void beforeAnswers(Runnable task) {
        beforeAnswers = task;
    }

    boolean awaitsGrant() {
        return wanted || proposer.waiting() > 0;
    }

    Grants grants() {
        return grants;
    }

    /** An epoch below which the slices have all that was done to a bucket, or 0 if some of that has no grant. */
    long committedBelow(int bucket) {
        return changedBelow[bucket] > granted ? 0 : grantedBelowEpoch;
    }

    boolean isFull() {
        return isCongested() || shortage == Shortage.Level.EVERYTHING;
    }

    /** Whether it is full for another cause than the disks. */
    boolean isCongested() {
        return proposer.waiting() >= MAX_SEALED;
    }

    /** Those of the open slice. It is not sealed before its next record or answer. */
    SegmentUses uses() {
        return uses;
    }

    boolean isShortOfSpace() {
        return shortage != Shortage.Level.NONE;
    }

    /** Releases a batch and answers its descriptor. Returns its provisional position. */
    long order(Descriptor batch, int kept) {
        long position = Grants.provisional(nextOffset);
        addEntry(batch);
        onChanged(Buckets.ofPublisher(batch.publisher));
        SliceRecords.writeOrder(open, batch.publisher, lastPublisher, kept);
        lastPublisher = batch.publisher;
        answer(batch, Outcomes.ORDERED, position);
        return position;
    }

    /** Records a transaction's batch, and answers its descriptor. */
    void stage(Descriptor batch, int kept, long told) {
        onChanged(Buckets.ofPublisher(batch.publisher));
        SliceRecords.writeStaged(records, batch, kept);
        uses.stage(batch);
        answer(batch, Outcomes.STAGED, told);
    }

    /** Gives staged batches the next positions, and returns the first, which is provisional. The commit's record must come next. */
    long addRun(StagedBatches run) {
        long position = Grants.provisional(nextOffset);
        run.forEach(this::addEntry);
        hasRun |= run.batches() > 0;
        return position;
    }

    void record(TransactorChange change) {
        onChanged(change.bucket());
        SliceRecords.writeTransactorChange(records, change);
        want();
    }

    /** Records that a batch is lost, and answers its descriptor. */
    void skip(Descriptor batch, int kept) {
        onChanged(Buckets.ofPublisher(batch.publisher));
        SliceRecords.writeSkip(records, batch.publisher, kept, batch.messages);
        answer(batch, Outcomes.LOST, 0);
    }

    void answer(Descriptor descriptor, byte code, long value) {
        answers.add(descriptor, code, value);
        want();
    }

    void record(Change change) {
        onChanged(change.bucket());
        SliceRecords.writeChange(records, change);
        want();
    }

    void record(CountsSetBack.Step step) {
        onChanged(step.bucket());
        SliceRecords.writeSetBack(records, step);
        want();
    }

    void record(NameNote note) {
        onChanged(note.bucket());
        SliceRecords.writeNote(records, note);
        want();
    }

    /** The value is made after the commit, when the positions that it may need have grants. */
    <R> void reply(Reply<R> reply, Supplier<R> value) {
        await(new SealedSlice.Waiter(grant -> reply.send(value.get()), () -> reply.fail(NOT_OWNER)));
    }

    void refuse(Reply<?> reply, Failure failure) {
        await(new SealedSlice.Waiter(grant -> reply.fail(failure), () -> reply.fail(NOT_OWNER)));
    }

    /** Seals the open slice at once, so that the state as it is now is that of a whole slice, and returns its number. */
    long sealFor(SealedSlice.Waiter waiter) {
        waiters.add(waiter);
        seal();
        return nextNumber - 1;
    }

    /** Has the open slice proposed soon, even if it is empty. */
    void want() {
        wanted = true;
        if (answers.size() + waiters.size() >= MAX_ANSWERS
                || records.writerIndex() >= MAX_RECORD_BYTES
                || open.count() >= MAX_ANSWERS
                || messages >= MAX_MESSAGES) {
            seal();
        } else {
            sealIfRoom.request();
        }
    }

    void onClusterChange() {
        shortage = Shortage.in(cluster.view()).level();
        proposer.followLeader();
    }

    void onTick() {
        proposer.inlineIfFull();
    }

    /** Gives up on all that has no grant. The next owner finds out which of it has committed. */
    void stop() {
        stopped = true;
        proposer.stop();
        answers.sendBack();
        waiters.forEach(waiter -> waiter.onDeposed().run());
    }

    private void addEntry(OrderedBatch batch) {
        nextOffset += batch.messages;
        messages += batch.messages;
        open.add(batch);
        uses.order(batch);
    }

    private void onChanged(int bucket) {
        changedBelow[bucket] = nextNumber + 1;
    }

    /** Has the open slice proposed, and tells a waiter what becomes of it. */
    void await(SealedSlice.Waiter waiter) {
        if (stopped) {
            waiter.onDeposed().run();
        } else {
            waiters.add(waiter);
            want();
        }
    }

    private void sealIfRoom() {
        if (wanted && !stopped && proposer.waiting() < Propose.MAX_IN_FLIGHT && isDue()) {

            seal();
        }
    }

    /** The leader hears from every shard, and paces those on its own loop itself. A slice that is stored may be fetched by every node. */
    private boolean isDue() {
        ClusterView view = cluster.view();
        int peers = proposer.isHeavy()
                ? PACKETS_OF_A_FETCH * view.members().size()
                : view.shards().size();
        pacer.setPeers(Math.max(Pacer.USUAL_PEERS, peers));
        pacer.onWork(proposer.waiting() > 0);
        return gathered || pacer.tryStart();
    }

    private void seal() {
        int count = open.count();
        ByteBuf bytes = open.finish(loop.allocator());
        SealedSlice slice = new SealedSlice(
                nextNumber++,
                messages,
                bytes,
                segments.viewVersion(),
                uses.segments(),
                uses.uses(cluster.view().hasFormat(7)),
                answers,
                waiters.isEmpty() ? List.of() : List.copyOf(waiters),
                loop.nowNs());
        lastPublisher = 0;
        uses.clear();
        answers = answers.successor(sentAnswers.poll());
        waiters.clear();
        messages = 0;
        wanted = false;
        metrics.released().increment(count);
        boolean commits = hasRun;
        hasRun = false;
        proposer.add(slice, commits);
    }

    private void onGranted(SealedSlice slice, Propose.Grant grant) {
        granted = slice.number() + 1;
        grantedBelowEpoch = grant.epoch() + 1;
        grants.add(grant.firstPosition(), slice.messages());
        beforeAnswers.run();
        slice.answers().sendCommitted(grants, grant.leaderTerm(), grant.firstPosition() + slice.messages());
        sentAnswers.push(slice.answers());
        slice.waiters().forEach(waiter -> waiter.onGranted().accept(grant));
        long nowNs = loop.nowNs();
        metrics.commit().record(nowNs - slice.sealedNs(), NANOSECONDS);
        if (slice.messages() > 0) {
            background.onDelay(Stage.COMMIT, nowNs - slice.sealedNs(), 0, nowNs);
        }
        onRoom();
    }

    private void onRoom() {
        if (wanted) {
            sealIfRoom.request();
        }
    }
}
