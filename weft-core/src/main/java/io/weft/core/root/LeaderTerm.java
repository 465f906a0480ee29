package io.weft.core.root;

import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Consensus;
import io.weft.core.epoch.Proposal;
import io.weft.core.epoch.Propose;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Pacer;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's present term as leader. It gathers proposals and commands into entries, and answers them when they have
 * been applied.
 *
 * <p>An entry goes out at the end of any turn that finds none in flight, unless the {@link Pacer} holds it, so epochs are small
 * and quick under light load and grow by themselves under heavy load. Slices always board first, and only a few commands
 * ride behind them, so a storm of control work waits and epochs do not.
 */
final class LeaderTerm implements Leadership {
    static final Failure NOT_LEADER = new Failure(Failure.Code.UNAVAILABLE, "this node does not lead the root");

    private static final Failure BUSY = new Failure(Failure.Code.UNAVAILABLE, "the root is busy: try again");
    private static final int MAX_ENTRY_BYTES = 2 << 20;
    /** Or a quarter of those that wait, up to {@link #MAX_BACKLOG_IN_ENTRY}. Askers that wait long ask again. */
    private static final int MAX_COMMANDS_IN_ENTRY = 32;

    private static final int MAX_BACKLOG_IN_ENTRY = 256;

    /** For slices, and for commands. Beyond it a request fails as unavailable, and its sender tries again. */
    private static final int MAX_QUEUED = 8192;

    private final Loop loop;
    private final Consensus consensus;
    private final RootMachine state;
    private final Timer commits;
    private final OncePerTurn flush;
    private final Pacer pacer;
    private final OncePerTurn viewChanged;
    private final Remedies remedies;
    private final Proposal checked = new Proposal();
    /** The bytes of the queued slices, as their shards sent them. */
    private final ByteBuf proposals = Unpooled.buffer();

    private final ArrayDeque<Queued> slices = new ArrayDeque<>();
    private final ArrayDeque<Queued> commands = new ArrayDeque<>();

    /** One entry at most. Each follower has one append in flight, so more would only make the leader sync more often. */
    private final Long2ObjectMap<List<Queued>> inFlight = new Long2ObjectArrayMap<>();

    private final ArrayDeque<Runnable> beforeEpoch = new ArrayDeque<>();
    private final List<Runnable> viewListeners = new ArrayList<>();
    private final List<Runnable> endListeners = new ArrayList<>();
    private long nextEntryId;
    private long lastSentNs;
    private long stalledNs;
    private boolean active = true;

    /** A command, or with none, a slice. */
    private record Queued(Entry.@Nullable Command command, int bytes, Consumer<Object> onOutcome) {}

    LeaderTerm(Loop loop, Consensus consensus, RootMachine state, Timer commits) {
        this.state = state;
        this.commits = commits;
        this.loop = loop;
        this.consensus = consensus;
        this.flush = new OncePerTurn(loop, this::flush);
        this.pacer = new Pacer(loop, flush::request);
        this.viewChanged =
                new OncePerTurn(loop, () -> List.copyOf(viewListeners).forEach(Runnable::run));
        this.nextEntryId = loop.random().nextLong(1, Long.MAX_VALUE / 2);
        this.remedies = new Remedies(this, state, consensus);
    }

    Remedies remedies() {
        return remedies;
    }

    @Override
    public long heldBackNs() {
        return remedies.heldBackNs();
    }

    /** Borrows an encoded {@link Propose}. */
    void propose(ByteBuf proposal, Reply<Propose.Grant> reply) {
        int start = proposal.readerIndex();
        checked.read(proposal);
        int bytes = proposal.readerIndex() - start;
        if (enqueue(slices, new Queued(null, bytes, granting(reply::send, reply::fail)))) {
            proposals.writeBytes(proposal, start, bytes);
        }
    }

    void propose(Propose slice, Consumer<Propose.Grant> onGrant, Consumer<Failure> onFailure) {
        int start = proposals.writerIndex();
        slice.write(proposals);
        int bytes = proposals.writerIndex() - start;
        if (!enqueue(slices, new Queued(null, bytes, granting(onGrant, onFailure)))) {
            proposals.writerIndex(start);
        }
    }

    void beforeEpoch(Runnable task) {
        beforeEpoch.add(task);
        onWork();
    }

    @Override
    public <R> void submit(Request<R> command, Consumer<R> onApplied, Consumer<Failure> onFailure) {
        Failure refusal = state.refusalOf(command);
        if (refusal != null) {
            loop.execute(() -> onFailure.accept(refusal));
            return;
        }
        Entry.Command encoded = Entry.Command.of(command);
        enqueue(
                commands,
                new Queued(encoded, encoded.encodedBytes(), outcome(Wire.replyType(command), onApplied, onFailure)));
    }

    private Consumer<Object> granting(Consumer<Propose.Grant> onGrant, Consumer<Failure> onFailure) {
        return outcome(
                Propose.Grant.class,
                grant -> onGrant.accept(grant.inTerm(state.view().leaderTerm())),
                onFailure);
    }

    private static <R> Consumer<Object> outcome(Class<R> type, Consumer<R> onReply, Consumer<Failure> onFailure) {
        return outcome -> {
            if (outcome instanceof Failure failure) {
                onFailure.accept(failure);
            } else {
                onReply.accept(type.cast(outcome));
            }
        };
    }

    private boolean enqueue(ArrayDeque<Queued> queue, Queued queued) {
        Failure failure = !active
                ? NOT_LEADER
                : queue.size() >= MAX_QUEUED
                        ? BUSY
                        : queued.command == null ? state.refusal(RootPart::admitSlice) : null;
        if (failure == null) {
            onWork();
            return queue.add(queued);
        }
        loop.execute(() -> queued.onOutcome.accept(failure));
        return false;
    }

    private void onWork() {
        pacer.setPeers(Math.max(Pacer.USUAL_PEERS, state.view().members().size()));
        pacer.onWork(!inFlight.isEmpty());
        flush.request();
    }

    private void flush() {
        boolean idle = beforeEpoch.isEmpty() && slices.isEmpty() && commands.isEmpty();
        if (idle || !inFlight.isEmpty() || !pacer.tryStart()) {
            return;
        }
        for (int left = beforeEpoch.size(); left > 0; left--) {
            beforeEpoch.remove().run();
        }
        if (!slices.isEmpty() || !commands.isEmpty()) {
            List<Queued> waiting = new ArrayList<>();
            int sliceBytes = board(slices, MAX_QUEUED, waiting);
            int sliceCount = waiting.size();
            board(
                    commands,
                    Math.max(MAX_COMMANDS_IN_ENTRY, Math.min(MAX_BACKLOG_IN_ENTRY, commands.size() / 4)),
                    waiting);
            List<Entry.Command> boarded = new ArrayList<>();
            for (int i = sliceCount; i < waiting.size(); i++) {
                boarded.add(waiting.get(i).command);
            }
            long id = nextEntryId++;
            byte[] entry = Entry.encode(id, loop.wallMs(), sliceCount, proposals, sliceBytes, boarded);
            proposals.discardSomeReadBytes();
            inFlight.put(id, waiting);
            long sentNs = loop.nowNs();
            lastSentNs = sentNs;
            consensus.replicate(entry, applied -> {
                commits.record(loop.nowNs() - sentNs, TimeUnit.NANOSECONDS);
                stalledNs += overdueNs(sentNs);
                abandon(id);
            });
        }
    }

    /** A clock that stands still while a commit is overdue, since no slice can be granted then. */
    long workingNs() {
        return loop.nowNs() - stalledNs - (inFlight.isEmpty() ? 0 : overdueNs(lastSentNs));
    }

    private long overdueNs(long sentNs) {
        return Math.max(0, loop.nowNs() - sentNs - Times.TICK_NS);
    }

    private static int board(ArrayDeque<Queued> queue, int most, List<Queued> into) {
        int bytes = 0;
        for (int left = most; left > 0 && !queue.isEmpty() && bytes < MAX_ENTRY_BYTES; left--) {
            Queued queued = queue.remove();
            into.add(queued);
            bytes += queued.bytes;
        }
        return bytes;
    }

    void onApplied(long entryId, List<Object> outcomes) {
        List<Queued> waiting = inFlight.remove(entryId);
        if (waiting != null) {
            for (int i = 0; i < waiting.size(); i++) {
                waiting.get(i).onOutcome.accept(outcomes.get(i));
            }
            flush.request();
        }
    }

    /** Fails those who still wait for an entry. There are none if it was applied. */
    private void abandon(long entryId) {
        List<Queued> waiting = inFlight.remove(entryId);
        if (waiting != null) {
            waiting.forEach(waiter -> waiter.onOutcome.accept(NOT_LEADER));
            flush.request();
        }
    }

    void viewChanged() {
        viewChanged.request();
    }

    void end() {
        active = false;
        viewListeners.clear();
        endListeners.forEach(Runnable::run);
        List.copyOf(inFlight.keySet()).forEach(this::abandon);
        slices.forEach(queued -> queued.onOutcome.accept(NOT_LEADER));
        commands.forEach(queued -> queued.onOutcome.accept(NOT_LEADER));
        slices.clear();
        commands.clear();
        flush.request();
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public boolean isActive() {
        return active;
    }

    @Override
    public void barrier(Consumer<Boolean> onDone) {
        consensus.barrier(passed -> onDone.accept(passed && active));
    }

    @Override
    public void onViewChange(Runnable task) {
        if (active) {
            viewListeners.add(task);
        }
    }

    @Override
    public void onEnd(Runnable task) {
        if (active) {
            endListeners.add(task);
        } else {
            loop.execute(task);
        }
    }
}
