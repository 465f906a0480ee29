package io.weft.client.read;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.net.RequestWindow;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts the log back together from the index and the replicas. It cuts the entries into windows, has several loops fetch
 * and check them at once, and delivers them in the order in which they were cut. At the tail a window is whatever
 * arrived in one turn, and in history it is full. A reader that stays at the tail also has the bytes pushed to it.
 * With a filter, the index leaves out the entries that tags rule out, and the replicas select from the other batches.
 *
 * <p>It cuts no window while those that are being fetched or are unreleased fill its buffer. While all loops are busy,
 * perhaps with other readers, it keeps to one window at a time, and its windows grow instead. While most of its fetches queue, it asks for no
 * more than a {@link RequestWindow}. More would only queue at replicas that were chosen long before, and leave them in bursts that publishers feel.
 *
 * <p>In a node, each window also draws on a share of its memory. The reader's next window waits its turn there, and those
 * further ahead are fetched only while there is memory to spare.
 */
public final class Assembler implements ChunkSource {
    /** After so many without word of the order, it probes only once in so many. A node that refuses is connected to anew each time. */
    private static final int OUTAGE_TICKS = 20;

    /** A reader that seeks again at once should not wait behind a buffer's worth of fetches that it has given up. */
    static final int FIRST_BYTES = 128 << 10;

    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int WINDOW_OVERHEAD_BYTES = 1024;
    private static final int SMALL_WINDOW_BYTES = 256 << 10;

    /** Each byte that is released lets it read so many more ahead. */
    private static final int GROWTH = 7;

    /** It keeps to its window of requests for so long after its fetches last queued. */
    private static final int QUEUED_TICKS = 10;

    /** Below this, a loop takes one more window sooner than another loop could be woken for it. */
    private static final int IDLE_BYTES = 256 << 10;

    /** More than this keeps a loop no busier. It only makes fetches so late that they are asked for again. */
    private static final int BUSY_BYTES = 8 << 20;

    private final Loop loop;
    private final List<ReadContext> workers;
    private final int bufferBytes;
    private final MemoryShare memory;
    private final Listener listener;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();
    private final Queue<Pending> released = new ConcurrentLinkedQueue<>();
    private final RequestWindow requests;
    private final OncePerTurn cutting;
    private final EntryFollower entries;
    private final PushedRecords ahead;
    private final Pushes pushes;
    private final @Nullable Filter filter;
    private final BooleanSupplier followsTail;
    private final Loop.Timer ticker;

    /** A window that has been cut, and has no memory yet. */
    private @Nullable FetchWindow unstarted;

    /** Whether a release must be seen at once. Otherwise the next cut or tick sees it. */
    private volatile boolean needsRoom;

    private boolean awaitsMemory;
    private long cutPosition;
    private long heldBytes;
    private long aheadBytes;
    private long probedPosition;
    private long ticks;
    private long queuedUntilTick;
    private int stalledTicks;
    private int unheardTicks;
    private boolean atTail;
    private boolean queues = true;
    private boolean allCut = true;
    private boolean asking = true;
    private boolean closed;

    /** Reads all messages of a range that is not empty, on a node's loop. */
    public Assembler(ReadContext context, long from, long to, int bufferBytes, Listener listener) {
        this(context, from, to, null, bufferBytes, listener);
    }

    /** The same, but it may leave out batches of which a filter passes nothing. */
    public Assembler(
            ReadContext context, long from, long to, @Nullable Filter filter, int bufferBytes, Listener listener) {
        this(List.of(context), from, to, filter, bufferBytes, bufferBytes, () -> 0, () -> false, listener);
    }

    /**
     * The assembler lives on the loop of the first of the workers. {@code to} must lie above {@code from}.
     *
     * @param filter null for raw bytes. Chunks may hold more than it passes
     * @param followsTail whether it is to stay at the tail, where it asks for pushes and looks for a quick index server
     * @param firstBytes how far it reads ahead at first. That grows as chunks are released, up to {@code bufferBytes}
     */
    Assembler(
            List<ReadContext> workers,
            long from,
            long to,
            @Nullable Filter filter,
            int firstBytes,
            int bufferBytes,
            LongSupplier pushedBytes,
            BooleanSupplier followsTail,
            Listener listener) {
        this.loop = workers.get(0).loop();
        this.workers = workers;
        this.bufferBytes = bufferBytes;
        this.memory = workers.get(0).memory();
        this.listener = listener;
        this.cutPosition = from;
        this.probedPosition = from;
        this.aheadBytes = Math.min(firstBytes, bufferBytes);
        this.requests = new RequestWindow(bufferBytes);
        this.ahead = new PushedRecords(pushedBytes, filter != null);
        this.pushes = new Pushes(workers, filter, ahead);
        this.filter = filter;
        this.followsTail = followsTail;
        this.cutting = new OncePerTurn(loop, this::cut);
        this.entries =
                new EntryFollower(workers.get(0), from, to, filter, bufferBytes / 16, cutting::request, this::shun);
        this.ticker = loop.every(TICK_NS, this::tick);
    }

    /** For a feed server's head. It lives on the loop of the first of the workers, and asks for pushes if it has no end. */
    public static Assembler following(
            List<ReadContext> workers, long from, long to, Filter filter, int bufferBytes, Listener listener) {
        return new Assembler(
                workers,
                from,
                to,
                filter.isAll() ? null : filter,
                FIRST_BYTES,
                bufferBytes,
                () -> bufferBytes / 2,
                () -> to == Long.MAX_VALUE,
                listener);
    }

    /** Whether it waits for replicas, and not just for the index. */
    public boolean isFetching() {
        return !pending.isEmpty();
    }

    /** It begins no more windows. Returns how far those that it has begun will take it. */
    public long stopAsking() {
        asking = false;
        return unstarted == null ? cutPosition : unstarted.firstPosition();
    }

    @Override
    public int stalledTicks() {
        return stalledTicks;
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        ticker.cancel();
        pushes.close();
        entries.disconnect();
        for (Pending window : pending) {
            window.abandon();
        }
        pending.clear();
        needsRoom = true;
        takeReleased();
    }

    /** A light load gathers on few brokers, so one that pushes nothing may only be idle, and a frozen one may silence all. */
    private void probe(List<String> silent) {
        // One of many has few of the last batches, and all readers' probes would be a storm.
        boolean rests = unheardTicks > OUTAGE_TICKS && unheardTicks % OUTAGE_TICKS != 0;
        List<String> brokers =
                rests || pushes.brokers().size() > ReadContext.FEW_SERVERS ? List.of() : pushes.brokers();
        workers.forEach(worker -> worker.loop().execute(() -> {
            brokers.forEach(worker.fetcher()::probe);
            silent.forEach(worker.index()::shun);
        }));
    }

    private void tick() {
        takeReleased();
        boolean heard = entries.tick();
        boolean waiting = !pending.isEmpty() || !(heard || hasWork());
        stalledTicks = waiting ? stalledTicks + 1 : 0;
        if (stalledTicks > 1 && !pending.isEmpty()) {
            pending.element().excuseIfProgressing();
        }
        List<String> silent = pushes.takeSilent();
        unheardTicks = heard ? 0 : unheardTicks + 1;
        if (!heard) {
            // The order has stalled. If a frozen broker is why, its last batches must not be fetched from it.
            probe(silent);
        }
        // A reader whose link is full can cut all that there is, and still be a whole buffer behind.
        long lateTicks = pending.isEmpty() ? 0 : ticks - pending.element().cutAtTick;
        boolean keepsUp = lateTicks < 2;
        pushes.tick(heard && allCut && keepsUp && followsTail.getAsBoolean(), !(heard && keepsUp), lateTicks);
        // A starved server answers some echoes at once, so a verdict may take many.
        boolean probeDue = ++ticks % (Delays.PERIOD_NS / TICK_NS) == 0 || entries.hasLateEcho();
        if (probeDue && cutPosition > probedPosition && followsTail.getAsBoolean()) {
            probedPosition = cutPosition;
            loop.schedule(loop.random().nextLong(TICK_NS), entries::watchDelay);
        }
    }

    /** A silent or slow index server is likely such a replica too, and finding that out again would add to the stall. */
    private void shun(String address) {
        workers.forEach(worker -> worker.loop().execute(() -> {
            worker.fetcher().shun(address);
            worker.index().shun(address);
        }));
    }

    private void takeReleased() {
        for (Pending window = released.poll(); window != null; window = released.poll()) {
            aheadBytes = Math.min(bufferBytes, aheadBytes + (long) GROWTH * window.chargedBytes);
            window.charge(0);
        }
    }

    private void cut() {
        takeReleased();
        while (asking && !closed && !awaitsMemory && hasWork() && heldBytes < aheadBytes) {
            int worker = leastBusyWorker();
            if (!pending.isEmpty() && (load(worker) >= BUSY_BYTES || (queues && !requests.hasRoom()))) {
                break;
            }
            FetchWindow window =
                    unstarted != null ? unstarted : entries.take(cutPosition, reachedPosition(), windowBytes());
            atTail = window.isAtTail();
            cutPosition = window.endPosition();
            unstarted = window;
            if (!takeMemory(window)) {
                break;
            }
            start(window, worker);
        }
        allCut = !hasWork();
        needsRoom = closed || !allCut || heldBytes > aheadBytes / 2 || memory.isHalfSpent();
        if (needsRoom && !released.isEmpty()) {
            cutting.request();
        }
        Failure failure = entries.failure();
        if (failure != null && !closed && pending.isEmpty() && !hasWork()) {
            fail(failure);
        }
    }

    private int windowBytes() {
        long allBytes = atTail ? aheadBytes : Math.min(aheadBytes, requests.limitBytes());
        return (int) Math.max(1, Math.min(MAX_WINDOW_BYTES, allBytes / 8));
    }

    private long reachedPosition() {
        return pending.isEmpty() ? cutPosition : pending.element().window.firstPosition();
    }

    private boolean hasWork() {
        return unstarted != null || entries.hasEntries();
    }

    private boolean takeMemory(FetchWindow window) {
        if (heldBytes > 0) {
            return memory.tryTakeSpare(cost(window));
        }
        awaitsMemory = !memory.takeOrWait(cost(window), loop, () -> {
            awaitsMemory = false;
            if (closed) {
                memory.giveBack(cost(window));
            } else {
                start(window, leastBusyWorker());
                cutting.request();
            }
        });
        return !awaitsMemory;
    }

    private static int cost(FetchWindow window) {
        return window.bytes() + WINDOW_OVERHEAD_BYTES;
    }

    private void start(FetchWindow window, int worker) {
        unstarted = null;
        Pending next = new Pending(window, worker);
        pending.add(next);
        next.start();
    }

    private int leastBusyWorker() {
        int best = 0;
        for (int worker = 1; worker < workers.size() && load(best) >= IDLE_BYTES; worker++) {
            best = load(worker) < load(best) ? worker : best;
        }
        return best;
    }

    private long load(int worker) {
        return workers.get(worker).fetchingBytes().get();
    }

    private void onProgress() {
        stalledTicks = 0;
        if (!closed) {
            listener.onProgress();
        }
    }

    private void deliver() {
        for (Pending head = pending.peek(); head != null && head.isDone(); head = pending.peek()) {
            pending.remove();
            if (head.slot != null) {
                // Not sooner, or it would read far ahead at quick replicas while it waits for a slow one.
                head.slot.onAnswer(head.window.bytes(), loop.nowNs());
                head.slot.end();
            }
            stalledTicks = 0;
            if (head.chunk != null) {
                head.chunk.afterRelease(head::onReleased);
                listener.onChunk(head.chunk);
            } else if (head.failure != null) {
                head.charge(0);
                fail(head.failure);
            }
        }
        cutting.request();
    }

    private void fail(Failure failure) {
        close();
        listener.onFailure(failure);
    }

    /** A window from when it is cut until its chunk is released. Its fields belong to the assembler's loop. */
    private final class Pending {
        private final FetchWindow window;
        private final int worker;
        private final long cutAtTick = ticks;
        private final RequestWindow.@Nullable Slot slot;
        private int loadBytes;
        private int chargedBytes;
        private @Nullable ReadChunk chunk;
        private @Nullable Failure failure;

        Pending(FetchWindow window, int worker) {
            this.window = window;
            this.worker = worker;
            this.slot = window.isAtTail() ? null : requests.begin(window.bytes(), loop.nowNs());
            chargedBytes = cost(window);
            heldBytes += chargedBytes;
        }

        boolean isDone() {
            return chunk != null || failure != null;
        }

        void start() {
            setLoad(window.bytes());
            ReadContext context = workers.get(worker);
            onWorker(() -> window.fetch(
                    context,
                    filter,
                    ahead,
                    this::onProgress,
                    fetched -> onAssembler(() -> finish(fetched, null)),
                    cause -> onAssembler(() -> finish(null, cause))));
        }

        /** A window waits for the slowest of many brokers, and the loop must not stand idle meanwhile. See journal 342. */
        private void onProgress(int leftBytes) {
            if (window.bytes() >= IDLE_BYTES) {
                onAssembler(() -> {
                    setLoad(Math.min(loadBytes, leftBytes));
                    if (leftBytes < window.bytes() / 4 * 3 && pending.contains(this)) {
                        excuseEarlier();
                    }
                    cutting.request();
                });
            }
        }

        /** What is left of earlier windows has been overtaken, so it waits for late brokers and not for the loop or its link. */
        private void excuseEarlier() {
            pending.stream()
                    .takeWhile(earlier -> earlier != this)
                    .filter(earlier -> earlier.worker == worker)
                    .forEach(earlier -> earlier.setLoad(0));
        }

        void excuseIfProgressing() {
            onWorker(() -> {
                if (window.isProgressing()) {
                    onAssembler(Assembler.this::onProgress);
                }
            });
        }

        void abandon() {
            setLoad(0);
            charge(0);
            if (chunk != null) {
                chunk.release();
            } else {
                onWorker(window::cancel);
            }
        }

        private void finish(@Nullable ReadChunk fetched, @Nullable Failure cause) {
            // A quick answer from one replica does not show that the others' queues have gone. Under a filter, asking
            // for too much
            // costs less than asking for too little, since only a part is sent.
            queuedUntilTick = window.wasQueued() ? ticks + QUEUED_TICKS : queuedUntilTick;
            queues = filter == null ? ticks < queuedUntilTick : window.wasQueued();
            setLoad(0);
            charge(window.fetchedBytes() + WINDOW_OVERHEAD_BYTES);
            chunk = fetched;
            failure = cause;
            if (closed) {
                abandon();
            } else {
                deliver();
            }
        }

        /** On any thread. Waking the loop for each small chunk would cost as much as receiving it. */
        private void onReleased() {
            released.add(this);
            if (needsRoom || window.bytes() >= SMALL_WINDOW_BYTES) {
                loop.execute(cutting::request);
            }
        }

        private void setLoad(int bytes) {
            workers.get(worker).fetchingBytes().addAndGet(bytes - loadBytes);
            loadBytes = bytes;
        }

        private void charge(int bytes) {
            if (bytes > chargedBytes) {
                memory.take(bytes - chargedBytes);
            } else if (bytes < chargedBytes) {
                memory.giveBack(chargedBytes - bytes);
            }
            heldBytes += bytes - chargedBytes;
            chargedBytes = bytes;
        }

        private void onWorker(Runnable task) {
            hop(workers.get(worker).loop(), task);
        }

        private void onAssembler(Runnable task) {
            hop(loop, task);
        }

        private void hop(Loop target, Runnable task) {
            if (worker == 0) {
                task.run();
            } else {
                target.execute(task);
            }
        }
    }
}
