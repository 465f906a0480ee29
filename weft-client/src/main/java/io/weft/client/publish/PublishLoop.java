package io.weft.client.publish;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.weft.client.context.BoundLoop;
import io.weft.client.context.ClientContext;
import io.weft.protocol.net.OncePerTurn;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.OpenPublisher.Opened;
import io.weft.protocol.publish.Outcomes;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Runs the publishers of one loop, passes each its reports, and holds what they share: brokers, links and memory. */
public final class PublishLoop implements PipelineHome {

    private final ClientContext context;
    private final BoundLoop loop;
    private final int number;
    private final Brokers brokers;
    private final BufferBudget budget;
    private final Records checksums = new Records();
    private final LongObjectHashMap<Pipeline> pipelines = new LongObjectHashMap<>();
    private final ArrayDeque<Pipeline> woken = new ArrayDeque<>();
    private final OncePerTurn runWoken;
    private final IdleRenewals renewals;
    private final PipelinePrefetcher prefetcher = new PipelinePrefetcher();
    /** The publishers that callers have given work since they last had none, so each is in it about once. */
    private final HandOff<Pipeline> called;

    private @Nullable LinkPool shared;

    private boolean closed;

    /**
     * @param number this loop's number in its client, by which loops spread over a broker's lanes
     * @param checkMayBlock throws on a thread that must not wait for room
     */
    public PublishLoop(ClientContext context, int number, long maxBufferBytes, Runnable checkMayBlock) {
        this.context = context;
        this.loop = context.loop();
        this.number = number;

        this.brokers = new Brokers(context, number);
        this.budget = new BufferBudget(loop, maxBufferBytes, checkMayBlock);
        this.called = newHandOff(this::runAfterTurn);
        this.runWoken = new OncePerTurn(loop, this::runWoken);
        this.renewals = new IdleRenewals(brokers.timers, pipelines.values());
    }

    public BoundLoop loop() {
        return loop;
    }

    public Counts counts() {
        return brokers.counts;
    }

    /** From any thread. The count is read on the loop. */
    public void publishFor(IntSupplier clients) {
        brokers.clients = clients;
    }

    /** On the loop: opens a publisher. */
    public void open(Options options, Consumer<Pipeline> onOpened, Consumer<Failure> onFailure) {
        sharedLinks();
        PublisherIdentity.open(
                context,
                options,
                loop.nowNs() + options.deliveryTimeoutNs(),
                identity -> start(options, identity, onOpened, onFailure),
                onFailure);
    }

    /** On the loop. It lasts as long as that does. */
    public RelaySender newRelaySender() {
        sharedLinks();
        return new RelaySender(context, brokers, number, checksums);
    }

    /** On the loop: publishes under an identity that the caller has opened, and that does not expire. */
    public void adopt(Options options, Opened identity, Consumer<Pipeline> onOpened, Consumer<Failure> onFailure) {
        start(options, new PublisherIdentity(identity, false, loop, loop.nowNs()), onOpened, onFailure);
    }

    /** From any thread: closes a publisher without sending what it has left. */
    public CompletableFuture<Void> discard(Pipeline pipeline, Failure cause) {
        loop.execute(() -> pipeline.abort(cause));
        return pipeline.close();
    }

    private void start(
            Options options, PublisherIdentity identity, Consumer<Pipeline> onOpened, Consumer<Failure> onFailure) {
        if (closed) {
            onFailure.accept(PublishErrors.CLOSED);
            return;
        }
        LinkPool links = options.ownConnections()
                ? new LinkPool(brokers, this::onReports, loop.random().nextInt(1 << 16))
                : sharedLinks();
        Pipeline pipeline = new Pipeline(this, brokers, budget, options, identity, links);
        add(pipeline, identity.opened());
        onOpened.accept(pipeline);
    }

    public <T> HandOff<T> newHandOff(Consumer<T> taker) {
        return new HandOff<>(brokers, taker);
    }

    /** On the loop. The caller closes it. */
    public KeyedSender newKeyedSender() {
        sharedLinks();
        return new KeyedSender(context, brokers, number, checksums);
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
                brokers.close();
                onClosed.run();
            }
        };
        open.forEach(pipeline -> pipeline.close().thenRun(countDown));
        countDown.run();
    }

    @Override
    public ClientContext context() {
        return context;
    }

    @Override
    public void rename(Pipeline pipeline, Opened renewed) {
        forget(pipeline);
        add(pipeline, renewed);
    }

    private void add(Pipeline pipeline, Opened opened) {
        pipelines.put(key(opened.publisher()), pipeline);
        renewals.onOpened(opened.expiryNs());
    }

    @Override
    public void forget(Pipeline pipeline) {
        pipelines.remove(key(pipeline.id()));
    }

    @Override
    public void runAfterTurn(Pipeline pipeline) {
        woken.add(pipeline);
        runWoken.request();
    }

    /** All that are called meanwhile share one task of the loop. */
    @Override
    public void call(Pipeline pipeline) {
        called.add(pipeline);
    }

    @Override
    public Records checksums() {
        return checksums;
    }

    private void onReports(Link link, ByteBuf frame, int from, long nowNs) {
        int runBytes = PipelinePrefetcher.RUN * BrokerOutcomes.BYTES;
        for (int at = from; at < frame.writerIndex(); at += runBytes) {
            onReports(link, frame, at, Math.min(at + runBytes, frame.writerIndex()), nowNs);
        }
    }

    private void onReports(Link link, ByteBuf frame, int from, int to, long nowNs) {
        for (int at = from; at < to; at += BrokerOutcomes.BYTES) {
            prefetcher.add(pipelines.get(key(BrokerOutcomes.publisher(frame, at))), BrokerOutcomes.sequence(frame, at));
        }
        prefetcher.readForReports();
        for (int at = from; at < to; at += BrokerOutcomes.BYTES) {
            Pipeline pipeline = pipelines.get(key(BrokerOutcomes.publisher(frame, at)));
            byte code = BrokerOutcomes.code(frame, at);
            if (pipeline != null && code != Outcomes.STALE) {
                pipeline.onReport(
                        link, code, BrokerOutcomes.sequence(frame, at), BrokerOutcomes.value(frame, at), nowNs);
            }
            link.onReport(code, nowNs);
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
            if (!woken.isEmpty()) {
                runWoken.request(); // An error from one publisher's callback must not strand the others.
            }
        }
    }

    private LinkPool sharedLinks() {
        if (shared == null) {
            shared = new LinkPool(brokers, this::onReports, number);
            context.onTopology(this::onTopology);
            context.onHistoryEnded(cause -> List.copyOf(pipelines.values()).forEach(pipeline -> pipeline.abort(cause)));
            onTopology();
            if (brokers.addresses().isEmpty()) {
                context.refresh();
            }
        }
        return shared;
    }

    private void onTopology() {
        brokers.onTopology();
        sharedLinks().stranded().wakeAll();
    }

    /** Identities are nearly consecutive, and the map does not scatter its keys. An odd factor keeps them distinct. */
    private static long key(long publisher) {
        return publisher * 0x9E3779B97F4A7C15L;
    }
}
