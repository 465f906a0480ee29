package io.weft.client.read;

import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tail once for all of a client's readers that are there, under a filter that passes what any of them wants. It
 * lives on one loop, and hands each chunk to a {@link Fanout} on every loop that has members.
 *
 * <p>A member is admitted at a position from which the filter covers its own, and gets every chunk from there on. No
 * application holds the tail up. Chunks stay in memory while members hold parts of them, so a member that is too many
 * bytes behind is left to read alone.
 *
 * <p>It serves only a client that may read every topic. The wider filter may name none, and then no server would see, and
 * deny, a topic that one member names.
 */
final class SharedTail implements ChunkSource.Listener {
    /** Members may be behind by this many of the largest one's buffers, if their own add up to that. */
    private static final int MOST_BUFFERS = 4;

    /** A reader that has left may soon be back, so the filter is narrowed only this often. */
    private static final int NARROWING_TICKS = 60;

    private final ReadLoop home;
    private final Loop loop;
    private final RelayUse relays;
    private final AtomicInteger candidates = new AtomicInteger();
    private final Map<Subscription, Fanout> members = new LinkedHashMap<>();
    private final Map<Fanout, Integer> fanouts = new LinkedHashMap<>();
    private final OncePerTurn reopening;
    private final BatchReader batches = new BatchReader();
    private @Nullable PlannedSource source;
    private Loop.@Nullable Timer ticker;
    private volatile Filter filter = Filter.ALL;

    /** The sum of the members' {@link Filter#size}s. */
    private volatile long wantedSize;

    private volatile long pushedBytes;
    private long position;
    private long readBytes;
    private int ticks;
    private boolean shrunk;

    /** Since a member of a group joined, only servers that let the client read every topic may filter for it. */
    private boolean scoped;

    private volatile boolean moving;

    SharedTail(ReadLoop home, RelayUse relays) {
        this.home = home;
        this.loop = home.loop();
        this.relays = relays;
        this.reopening = new OncePerTurn(loop, this::reopen);
    }

    /** Counts the readers that could join. Any thread may call it, and the next three. */
    void count(int change) {
        candidates.addAndGet(change);
    }

    boolean hasCompany() {
        return candidates.get() > 1;
    }

    boolean suits(Filter candidate) {
        long wanted = wantedSize;
        return wanted == 0 || filter.widensWellTo(candidate, wanted);
    }

    boolean isMoving() {
        return moving;
    }

    /** On the member's loop. {@code recentEnd} is where the tail begins if it has no member yet. */
    void join(ReadLoop from, Subscription member, long recentEnd) {
        Fanout fanout = from.fanout(relays);
        Fanout.Member stay = fanout.expect(member);
        loop.execute(() -> {
            if (!suits(member.wish().filter())) {
                fanout.loop().execute(() -> fanout.refuse(stay));
                return;
            }
            if (members.isEmpty()) {
                position = recentEnd;
                ticker = loop.every(ChunkSource.TICK_NS, this::tick);
                moving = true;
            }
            Filter wider = members.isEmpty()
                    ? member.wish().filter()
                    : filter.or(member.wish().filter());
            boolean scoping = !scoped && member.wish().readScope() != Principal.UNKNOWN_SCOPE;
            scoped |= scoping;
            if (members.isEmpty() || !wider.equals(filter) || scoping) {
                read(wider);
            }
            members.put(member, fanout);
            wantedSize += member.wish().filter().size();
            fanouts.merge(fanout, 1, Integer::sum);
            long admitted = position;
            fanout.loop().execute(() -> fanout.admit(stay, admitted));
        });
    }

    /** On the member's loop. No part follows. */
    void leave(ReadLoop from, Subscription member) {
        from.fanout(relays).remove(member);
        loop.execute(() -> {
            Fanout fanout = members.remove(member);
            if (fanout != null) {
                fanouts.computeIfPresent(fanout, (same, count) -> count == 1 ? null : count - 1);
                wantedSize -= member.wish().filter().size();
                shrunk = true;
                stopIfEmpty();
            }
        });
    }

    @Override
    public void onChunk(ReadChunk chunk) {
        position = chunk.endPosition();
        SharedChunk shared = new SharedChunk(chunk, batches, readBytes, fanouts.size());
        long bytes = shared.memoryBytes();
        readBytes += bytes;
        MemoryShare memory = home.workers().get(0).memory();
        memory.take(bytes);
        chunk.afterRelease(() -> memory.giveBack(bytes));
        for (Fanout fanout : fanouts.keySet()) {
            fanout.loop().execute(() -> fanout.spread(shared));
        }
    }

    /** Each member finds out for itself whether the failure concerns it. */
    @Override
    public void onFailure(Failure failure) {
        dismissAll();
    }

    private void dismissAll() {
        fanouts.keySet().forEach(fanout -> fanout.loop().execute(fanout::dismissAll));
        members.clear();
        wantedSize = 0;
        fanouts.clear();
        stopIfEmpty();
    }

    /** Many may join in one turn, so the new source is opened at its end. */
    private void read(Filter wanted) {
        filter = wanted;
        closeSource();
        reopening.request();
    }

    private void reopen() {
        if (!members.isEmpty() && source == null) {
            long readScope = scoped ? Principal.ALL_TOPICS : Principal.UNKNOWN_SCOPE;
            sizePushes();
            PlannedSource.Wish wish =
                    new PlannedSource.Wish(filter, readScope, relays, largestBuffer(), () -> pushedBytes);
            source = new PlannedSource(home, wish, position, Long.MAX_VALUE, () -> true, this);
        }
    }

    private void tick() {
        if (source != null && source.isLimited()) {
            dismissAll();
            return;
        }
        moving = source != null && source.stalledTicks() <= PlannedSource.STALLED_TICKS;
        sizePushes();
        long oldestKept = readBytes - Math.min(allBuffers(), (long) MOST_BUFFERS * largestBuffer());
        fanouts.keySet().forEach(fanout -> fanout.loop().execute(() -> fanout.tick(oldestKept)));
        if (++ticks % NARROWING_TICKS == 0 && shrunk) {
            shrunk = false;
            Filter needed = members.keySet().stream()
                    .map(member -> member.wish().filter())
                    .distinct()
                    .reduce(Filter::or)
                    .orElseThrow();
            if (!needed.equals(filter)) {
                read(needed);
            }
        }
    }

    /** What is pushed while the order stalls must not have to be fetched again. A node has set no memory aside for that. */
    private void sizePushes() {
        pushedBytes = home.isInNode()
                ? largestBuffer() / 2
                : Math.min(allBuffers() / 2, (long) MOST_BUFFERS * largestBuffer());
    }

    private long allBuffers() {
        return members.keySet().stream()
                .mapToLong(member -> member.wish().bufferBytes())
                .sum();
    }

    private int largestBuffer() {
        int largest = 0;
        for (Subscription member : members.keySet()) {
            largest = Math.max(largest, member.wish().bufferBytes());
        }
        return largest;
    }

    private void stopIfEmpty() {
        if (members.isEmpty()) {
            scoped = false;
            closeSource();
            Objects.requireNonNull(ticker).cancel();
        }
    }

    private void closeSource() {
        if (source != null) {
            source.close();
            source = null;
        }
    }
}
