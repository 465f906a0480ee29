package io.weft.client;

import io.weft.client.context.Binding;
import io.weft.client.context.BoundLoop;
import io.weft.client.context.Call;
import io.weft.client.context.ClientContext;
import io.weft.client.context.GuardedChange;
import io.weft.client.publish.Counts;
import io.weft.client.publish.PublishLoop;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.front.Describe.Topology;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.DeleteName;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Names;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster, with a few threads and connections that any number of publishers and readers share. Any
 * thread may use it. It keeps to the {@linkplain #history history} that it first meets.
 *
 * <pre>{@code
 * try (Weft weft = Weft.connect("broker1:7400");
 *      Publisher dispatch = weft.publisher().name("dispatch-7").open()) {
 *   CompletableFuture<Long> position = dispatch.publish("orders", key, value);
 * }
 * }</pre>
 */
public final class Weft implements AutoCloseable {
    /** The highest end of the log that {@link Log#bounds} has given. */
    final AtomicLong lastEnd = new AtomicLong();

    /** What its members of groups are called, unless they are given a name. */
    String processName = "";

    private final ChangeTurns groupTurns = new ChangeTurns();
    private final ChangeTurns adminTurns = new ChangeTurns();
    private final Binding binding;
    private final List<ClientContext> contexts;
    private final List<PublishLoop> publishLoops = new ArrayList<>();
    final List<ReadLoop> readLoops;
    private final ConditionalCalls conditions;
    private final Runnable stopThreads;
    private final Set<Thread> ownThreads = ConcurrentHashMap.newKeySet();
    private final List<Loop> ownLoops;
    private final AtomicInteger nextPublishLoop = new AtomicInteger();
    private final AtomicInteger nextReadLoop = new AtomicInteger();
    private final AtomicBoolean closing = new AtomicBoolean();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    boolean gateway;

    Weft(List<? extends Loop> loops, List<String> seeds, History expected, long bufferBytes, Runnable stopThreads) {
        this.ownLoops = List.copyOf(loops);
        this.binding = new Binding(expected);
        this.contexts = loops.stream()
                .map(loop -> new ClientContext(loop, seeds, binding))
                .toList();
        this.readLoops = ReadLoop.of(contexts);
        this.stopThreads = () -> {
            stopThreads.run();
            contexts.forEach(context -> context.loop().onStopped());
        };
        for (ClientContext context : contexts) {
            publishLoops.add(
                    new PublishLoop(context, publishLoops.size(), bufferBytes / loops.size(), this::checkMayBlock));
            context.loop().execute(() -> ownThreads.add(Thread.currentThread()));
        }
        this.conditions = new ConditionalCalls(this, publishLoops.get(0), readLoops.get(0));
    }

    /**
     * Connects with default settings, or throws {@link WeftException}.
     *
     * @param servers {@code host:port} of one or more nodes, separated by commas. The rest are found through them
     */
    public static Weft connect(String servers) {
        return builder(servers).connect();
    }

    public static WeftBuilder builder(String servers) {
        return new WeftBuilder(servers);
    }

    Weft inRack(String rack) {
        contexts.forEach(context -> context.setRack(rack));
        readLoops.forEach(loop -> loop.locate(rack, ""));
        return this;
    }

    /**
     * The id of the history to which this client's positions belong. A new cluster has a new one, and so has a recovered
     * one, after which every call fails as {@code OTHER_HISTORY}. Keep it beside a position that you store, and give it
     * to {@link WeftBuilder#history} when you come back.
     */
    public String history() {
        return await(historyAsync());
    }

    public CompletableFuture<String> historyAsync() {
        History known = binding.history();
        if (known.equals(History.NONE)) {
            throw new IllegalStateException("a client within a node has no history of its own");
        }
        return known.isKnown()
                ? CompletableFuture.completedFuture(known.toString())
                : describeAsync().thenCompose(described -> historyAsync());
    }

    public PublisherBuilder publisher() {
        return new PublisherBuilder(this);
    }

    /**
     * Publishes a message to a conditional topic, unless its key has one at or after a position. Calls have no order among them.
     * It waits while 32 MiB of calls are open. The future is completed on one of the client's threads, and fails with a
     * {@link LostException} or an {@link OutcomeUnknownException}.
     *
     * @param unchangedSince where your read of the key ended, or one past the last message of it that you know, or 0 for a new key
     */
    public CompletableFuture<Decision> publishIf(
            String topic, byte[] key, long unchangedSince, byte @Nullable [] value) {
        return publishIf(new ConditionalBatch(topic, key, unchangedSince).add(value));
    }

    /** The same for several messages of one key, or with headers or a timeout. */
    public CompletableFuture<Decision> publishIf(ConditionalBatch batch) {
        checkOpen();
        contexts.get(0).loop().neverLend();
        return conditions.start(batch);
    }

    /** Opening a name fences its earlier transactor. These names are apart from those of publishers. */
    public TransactorBuilder transactor(String name) {
        return new TransactorBuilder(this, name);
    }

    public Admin admin() {
        return new Admin(contexts().get(0), this, adminTurns);
    }

    public ReaderBuilder reader() {
        return new ReaderBuilder(this);
    }

    /** The log's bounds, and positions by time. */
    public Log log() {
        return new Log(this, firstReadLoop());
    }

    public Groups groups() {
        return new Groups(this, firstReadLoop(), groupTurns);
    }

    /** The topics that these credentials may read or publish to. */
    public List<String> topics() {
        return await(ask(new ListTopics())).topics();
    }

    public CompletableFuture<List<String>> topicsAsync() {
        return ask(new ListTopics()).thenApply(ListTopics.Names::topics);
    }

    /** The nodes that serve clients now, as one of them sees it. */
    public CompletableFuture<Topology> describeAsync() {
        checkOpen();
        return describe(Times.REQUEST_NS);
    }

    /**
     * Forgets a publisher's name and its count of messages, and ends the publisher that has it open.
     *
     * @throws WeftException as {@code UNREACHABLE} if it is not known whether it did, as when the name is opened meanwhile
     */
    public void deletePublisherName(String name) {
        await(deletePublisherNameAsync(name));
    }

    public CompletableFuture<Void> deletePublisherNameAsync(String name) {
        DeleteName asking = new DeleteName(Names.requireWhole("a publisher's name", name), 0);
        ClientContext context = contexts().get(0);
        Call<DeleteName.Remaining> ask =
                (onAnswer, onFailure) -> context.ask(asking, Times.REQUEST_NS, onAnswer, onFailure);
        return start(context.loop(), ask)
                .thenCompose(found -> found.identity() == 0
                        ? CompletableFuture.completedFuture(null)
                        : start(context.loop(), deleting(context, new DeleteName(name, found.identity()))));
    }

    /** A name with another identity may have been deleted by a copy of this request, and a second deletion would lose its new count. */
    private static Call<Void> deleting(ClientContext context, DeleteName request) {
        Failure reopened = new Failure(
                Failure.Code.UNREACHABLE,
                "the name '" + request.name()
                        + "' has been opened again, and was left as it is. The deletion may have taken"
                        + " effect before that: stop its publisher, and check before you repeat it");
        return (onDone, onFailure) -> context.ask(
                request,
                Times.REQUEST_NS,
                left -> {
                    if (left.identity() == 0) {
                        onDone.accept(null);
                    } else {
                        onFailure.accept(reopened);
                    }
                },
                failure -> onFailure.accept(GuardedChange.leftOpen(failure)));
    }

    public PublishStats publishStats() {
        return new PublishStats(
                sum(Counts::batches),
                sum(Counts::heldBatches),
                sum(Counts::resends),
                sum(Counts::refusedHedges),
                sum(Counts::brokersLeft));
    }

    /**
     * Closes all its publishers, which waits for their outcomes, and then its connections and threads. An interrupt ends only the
     * wait, with a {@link WeftException}.
     */
    @Override
    public void close() {
        try {
            awaitIfAllowed(closeAsync());
        } finally {
            if (closed.isDone() && !isInCallback()) {
                stopThreads.run();
            } else {
                // A thread cannot wait for its own end.
                closed.thenRunAsync(stopThreads);
            }
        }
    }

    /** Closes all its publishers and connections. Threads of its own remain until {@link #close}. */
    public CompletableFuture<Void> closeAsync() {
        if (!closing.getAndSet(true)) {
            conditions.close(this::closeLoops);
        }
        return closed.copy();
    }

    private void closeLoops() {
        AtomicInteger left = new AtomicInteger(contexts.size());
        for (int i = 0; i < contexts.size(); i++) {
            ClientContext context = contexts.get(i);
            PublishLoop publishers = publishLoops.get(i);
            ReadLoop readers = readLoops.get(i);
            context.loop()
                    .execute(() -> publishers.close(() -> {
                        readers.close();
                        context.close();
                        if (left.decrementAndGet() == 0) {
                            closed.complete(null);
                        }
                    }));
        }
    }

    List<ClientContext> contexts() {
        checkOpen();
        return contexts;
    }

    void publishFor(IntSupplier clients) {
        publishLoops.forEach(loop -> loop.publishFor(clients));
    }

    PublishLoop nextPublishLoop() {
        checkOpen();
        int number = Math.floorMod(nextPublishLoop.getAndIncrement(), publishLoops.size());
        contexts.get(number).loop().neverLend();
        return publishLoops.get(number);
    }

    ReadLoop nextReadLoop() {
        checkOpen();
        return readLoops.get(Math.floorMod(nextReadLoop.getAndIncrement(), readLoops.size()));
    }

    /** Its first, also while it closes. */
    ReadLoop homeLoop() {
        return readLoops.get(0);
    }

    private ReadLoop firstReadLoop() {
        checkOpen();
        return readLoops.get(0);
    }

    /** A node's own readers see the log as it is stored. */
    boolean readsAsStored() {
        return !gateway && binding.history().equals(History.NONE);
    }

    boolean isClosed() {
        return closed.isDone();
    }

    CompletableFuture<Topology> describe(long timeoutNs) {
        ClientContext context = contexts.get(0);
        return start(context.loop(), (onReply, onFailure) -> context.describe(timeoutNs, onReply, onFailure));
    }

    /** Sends a request to any node's {@code FRONT} service. It may take effect more than once. */
    <R> CompletableFuture<R> ask(Request<R> request) {
        ClientContext context = contexts().get(0);
        return start(
                context.loop(), (onReply, onFailure) -> context.ask(request, Times.REQUEST_NS, onReply, onFailure));
    }

    /** Starts a call from any thread. Its failure becomes a {@link WeftException}. */
    static <R> CompletableFuture<R> start(BoundLoop loop, Call<R> call) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Consumer<Failure> onFailure = cause -> result.completeExceptionally(new WeftException(cause));
        loop.failOnStop(result, onFailure);
        loop.execute(() -> call.start(result::complete, onFailure));
        return result;
    }

    /** Waits for a result. A failure is thrown with the caller's stack. */
    <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            checkMayBlock();
            ownLoops.forEach(Loop::recall);
        }
        try {
            return future.get();
        } catch (InterruptedException e) {
            throw interrupted();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException failure) {
                failure.fillInStackTrace();
                throw failure;
            }
            throw new IllegalStateException(e.getCause());
        }
    }

    void awaitIfAllowed(CompletableFuture<?> future) {
        if (!isInCallback()) {
            await(future);
        }
    }

    void checkMayBlock() {
        if (isInCallback()) {
            throw new IllegalStateException("a callback of the client may not wait for the client:"
                    + " use tryPublish or an asynchronous form, or hand the work to another thread");
        }
    }

    /** A thread that polls may be running one of the loops. */
    private boolean isInCallback() {
        boolean isOwn = ownThreads.contains(Thread.currentThread());
        for (int i = 0; !isOwn && i < ownLoops.size(); i++) {
            isOwn = ownLoops.get(i).isCurrent();
        }
        return isOwn;
    }

    static WeftException interrupted() {
        Thread.currentThread().interrupt();
        return new WeftException(Failure.Code.UNAVAILABLE, "interrupted while waiting");
    }

    private void checkOpen() {
        if (closing.get()) {
            throw new IllegalStateException("this Weft has been closed");
        }
    }

    private long sum(ToLongFunction<Counts> count) {
        return publishLoops.stream().map(PublishLoop::counts).mapToLong(count).sum();
    }
}
