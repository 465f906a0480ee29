package io.weft.core.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.weft.protocol.time.Times;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What MicroRaft is plugged into: its clock, executor, transport, store and state machine, all on the root's loop.
 *
 * <p>Nothing here blocks. The store only queues, so {@link RaftInstance} holds back whatever depends on a sync. The library
 * logs and swallows exceptions, so the first one is kept here and thrown again once it has returned.
 */
final class RaftAdapters extends Clock implements RaftNodeExecutor, Transport, RaftStore, StateMachine {
    /** The library counts whole seconds. Its second, for which a follower stays loyal to a leader, is this long. */
    private static final int TICKS_A_SECOND = 8;

    private static final int SECOND_MS = 1000;

    private final RaftContext context;
    private final RaftInstance instance;
    private long nowMs = SECOND_MS;
    private long loyalTicks;
    private int storedTerm;
    private boolean snapshotTaken;
    private @Nullable Throwable failure;

    RaftAdapters(RaftContext context, RaftInstance instance, int storedTerm) {
        this.context = context;
        this.instance = instance;
        this.storedTerm = storedTerm;
    }

    void tick() {
        nowMs += --loyalTicks == 0 ? SECOND_MS : SECOND_MS / TICKS_A_SECOND;
    }

    /** Loyalty is cut short by a leap of the library's clock. */
    void setLoyalty(int ticks) {
        loyalTicks = ticks;
        nowMs += ticks == 0 ? SECOND_MS : 0;
    }

    /** Whether a snapshot has been taken since the last call. */
    boolean tookSnapshot() {
        boolean taken = snapshotTaken;
        snapshotTaken = false;
        return taken;
    }

    void rethrow() {
        if (failure != null) {
            throw new IllegalStateException("the root failed: " + failure, failure);
        }
    }

    private void guarded(Runnable task) {
        try {
            if (failure == null) {
                task.run();
            }
        } catch (RuntimeException | Error e) {
            failure = e;
        }
    }

    @Override
    public long millis() {
        return nowMs;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(nowMs);
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }

    @Override
    public void execute(Runnable task) {
        guarded(task);
    }

    /** The only task that comes this way would count the leader's log as synced before it is. */
    @Override
    public void submit(Runnable task) {
        if (!(task instanceof FlushTask)) {
            failure = new IllegalArgumentException("unexpected task " + task);
        }
    }

    /** Only the resending of appends is left to the library. {@link Replica} times heartbeats and elections. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof LeaderBackoffResetTask) {
            // A long election timeout is no reason to be slow in sending a lost append again.
            long tickNs = Math.min(context.tickNs(), Times.TICK_NS);
            long delayNs = unit.toMillis(delay) * TICKS_A_SECOND * tickNs / SECOND_MS;
            context.loop().schedule(delayNs, () -> instance.call(task));
        }
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        guarded(() -> instance.onSend((Identity) target, message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        if (state.getTerm() != storedTerm) {
            storedTerm = state.getTerm();
            context.store().append(new Change.Term(storedTerm));
        }
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        guarded(() -> {
            entries.forEach(entry -> context.store().append(RaftModels.entry(entry)));
            instance.onAppend(entries.get(entries.size() - 1).getIndex());
            // The disk can start while the library goes on to apply the entries before these.
            context.store().flush();
        });
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        snapshotTaken = true;
    }

    // The rest need no record of their own. The restart rule picks the identity, the image names the members, an entry
    // replaces those from its index on, and a new image replaces the whole file.

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunks) {}

    @Override
    public void flush() {}

    @Override
    public Object runOperation(long index, Object operation) {
        if (operation instanceof ByteBuf entry) {
            guarded(() -> {
                context.applier().apply(index, entry);
                instance.onApply(index, entry.readableBytes());
            });
        }
        return operation;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        guarded(() -> chunks.accept(context.applier().save(index)));
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        guarded(() -> context.applier().load(index, RaftModels.pieces(chunks.get(0))));
    }

    @Override
    public Object getNewTermOperation() {
        return RaftModels.NEW_TERM;
    }
}
