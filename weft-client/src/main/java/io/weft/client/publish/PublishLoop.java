package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.weft.client.context.ClientContext;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Crcs;
import io.weft.protocol.front.Describe.Server;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.publish.Reports;
import io.weft.protocol.segment.Records;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;

/** What the publishers of one loop share: links to brokers, a budget of memory, and what is known of latency. */
public final class PublishLoop {
    private static final long TROUBLE_NS = 10_000_000_000L;
    private static final int CALLED_IN_A_TURN = 1024;

    private final ClientContext context;
    private final Loop loop;
    private final int number;
    private final long maxBufferBytes;
    private final Runnable checkMayBlock;
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final Counts counts = new Counts();
    private final Latency latency = new Latency();
    private final Records checksums = new Records();
    private final LongObjectHashMap<Pipeline> pipelines = new LongObjectHashMap<>();
    private final ArrayDeque<Pipeline> woken = new ArrayDeque<>();
    /** Kept as long as the links that share them, also while a broker is away. */
    private final Map<String, Link.Broker> knownBrokers = new HashMap<>();

    private final OncePerTurn runWoken;
    private final Timers timers;
    private final Links probes;
    private final Prefetcher prefetcher = new Prefetcher();
    /** The publishers that callers have given work since they last had none, so each is in it about once. */
    private final Queue<Pipeline> called = new MpscUnboundedAtomicArrayQueue<>(CALLED_IN_A_TURN);

    private final AtomicBoolean calledWillBeTaken = new AtomicBoolean();
    private final Runnable takeCalled = this::takeCalled;
    private @Nullable Links shared;
    private List<String> brokers = List.of();
    private int brokersDigest;
    private String trouble = "";
    private long troubleNs;
    private long freedBytes;
    private int busyLinks;
    private boolean closed;

    /**
     * @param number this loop's number in its client, by which loops spread over a broker's lanes
     * @param checkMayBlock throws on a thread that must not wait for room
     */
    public PublishLoop(ClientContext context, int number, long maxBufferBytes, Runnable checkMayBlock) {
        this.context = context;
        this.loop = context.loop();
        this.timers = new Timers(loop);
        this.number = number;
        this.probes = new Links(this, number);
        this.maxBufferBytes = maxBufferBytes;
        this.checkMayBlock = checkMayBlock;
        this.runWoken = new OncePerTurn(loop, this::runWoken);
    }

    public Loop loop() {
        return loop;
    }

    public Counts counts() {
        return counts;
    }

    /** On the loop: opens a publisher. */
    public void open(Options options, Consumer<Pipeline> onOpened, Consumer<Failure> onFailure) {
        Links sharedLinks = sharedLinks();
        Identity.open(
                context,
                options,
                loop.nowNs() + options.deliveryTimeoutNs(),
                identity -> {
                    if (closed) {
                        onFailure.accept(Causes.CLOSED);
                        return;
                    }
                    Links links = options.ownConnections()
                            ? new Links(this, loop.random().nextInt(1 << 16))
                            : sharedLinks;
                    Pipeline pipeline = new Pipeline(this, options, identity, links);
                    pipelines.put(key(pipeline.id()), pipeline);
                    onOpened.accept(pipeline);
                },
                onFailure);
    }

    /** On the loop: closes every publisher, which waits for its outcomes, and then the links. */
    public void close(Runnable onClosed) {
        closed = true;
        List<Pipeline> open = List.copyOf(pipelines.values());
        int[] left = {open.size() + 1};
        Runnable countDown = () -> {
            if (--left[0] == 0) {
                if (shared != null) {
                    shared.close();
                }
                probes.close();
                onClosed.run();
            }
        };
        open.forEach(pipeline -> pipeline.close().thenRun(countDown));
        countDown.run();
    }

    ClientContext context() {
        return context;
    }

    Latency latency() {
        return latency;
    }

    List<String> brokers() {
        return brokers;
    }

    /** Links that carry nothing but pings. */
    Links probes() {
        return probes;
    }

    Link.Broker broker(String address) {
        return knownBrokers.computeIfAbsent(address, unused -> new Link.Broker());
    }

    void compareBrokers(int digest) {
        if (digest != brokersDigest) {
            context.dispute();
        }
    }

    void onLinkDown(String address, Failure cause) {
        trouble = " (broker " + address + ": " + cause.message() + ")";
        troubleNs = loop.nowNs();
        context.refresh();
    }

    /** The latest failure of a link, to be put into a sentence, or nothing. */
    String trouble() {
        return loop.nowNs() - troubleNs < TROUBLE_NS ? trouble : "";
    }

    @Nullable
    Pipeline pipeline(long publisher) {
        return pipelines.get(key(publisher));
    }

    void rename(Pipeline pipeline, long newId) {
        forget(pipeline);
        pipelines.put(key(newId), pipeline);
    }

    void forget(Pipeline pipeline) {
        pipelines.remove(key(pipeline.id()));
    }

    void runAfterTurn(Pipeline pipeline) {
        woken.add(pipeline);
        runWoken.request();
    }

    /** From any thread: has a publisher run soon. All that are called meanwhile share one task of the loop. */
    void call(Pipeline pipeline) {
        called.add(pipeline);
        if (!calledWillBeTaken.get() && !calledWillBeTaken.getAndSet(true)) {
            loop.execute(takeCalled);
        }
    }

    Timers timers() {
        return timers;
    }

    Prefetcher prefetcher() {
        return prefetcher;
    }

    int crc(ByteBuf batch, int crcAfterHeader) {
        int headerCrc = checksums.crc(batch, 0, Batches.HEADER_BYTES);
        return Crcs.join(headerCrc, crcAfterHeader, batch.readableBytes() - Batches.HEADER_BYTES);
    }

    void checkMayBlock() {
        checkMayBlock.run();
    }

    long freeBufferBytes() {
        return maxBufferBytes - bufferedBytes.get();
    }

    void addBufferedBytes(long bytes) {
        bufferedBytes.addAndGet(bytes);
    }

    /** The count is shared with the callers' threads, so it is lowered once in a turn, or when one of them waits. */
    void onFreed(long bytes) {
        freedBytes += bytes;
        runWoken.request();
    }

    void countFreed() {
        if (freedBytes > 0) {
            bufferedBytes.addAndGet(-freedBytes);
            freedBytes = 0;
        }
    }

    /** Counts a link in, with 1, when it begins to owe answers, and out, with -1, when it owes none. */
    void countBusyLink(int sign) {
        busyLinks += sign;
    }

    int busyLinks() {
        return busyLinks;
    }

    /** A crowd is spread over several turns, so that the loop's sockets are not kept waiting. */
    private void takeCalled() {
        calledWillBeTaken.set(false);
        for (int left = CALLED_IN_A_TURN; left > 0 && called.peek() != null; left--) {
            runAfterTurn(called.remove());
        }
        if (called.peek() != null && !calledWillBeTaken.getAndSet(true)) {
            loop.afterTurn(() -> loop.execute(takeCalled));
        }
    }

    private void runWoken() {
        try {
            while (!woken.isEmpty()) {
                for (int left = prefetcher.readForRuns(woken); left > 0; left--) {
                    woken.remove().onWoken();
                }
            }
        } finally {
            countFreed();
            if (!woken.isEmpty()) {
                runWoken.request(); // An error from one publisher's callback must not strand the others.
            }
        }
    }

    private Links sharedLinks() {
        if (shared == null) {
            shared = new Links(this, number);
            context.onTopology(this::onTopology);
            context.onHistoryEnded(cause -> List.copyOf(pipelines.values()).forEach(pipeline -> pipeline.abort(cause)));
            onTopology();
            if (brokers.isEmpty()) {
                context.refresh();
            }
        }
        return shared;
    }

    private void onTopology() {
        List<Server> servers =
                context.topology().servers().stream().filter(Server::broker).toList();
        brokers = servers.stream().map(Server::address).toList();
        brokersDigest = Reports.digest(servers.stream().mapToInt(Server::id));
        sharedLinks().onLinkChange();
    }

    /** Identities are nearly consecutive, and the map does not scatter its keys. An odd factor keeps them distinct. */
    private static long key(long publisher) {
        return publisher * 0x9E3779B97F4A7C15L;
    }
}
