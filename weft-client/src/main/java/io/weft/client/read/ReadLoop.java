package io.weft.client.read;

import io.weft.client.context.Binding;
import io.weft.client.context.BoundLoop;
import io.weft.client.context.Call;
import io.weft.client.context.ClientContext;
import io.weft.client.context.GuardedChange;
import io.weft.protocol.feed.FeedMessages.PlanSelectedRead;
import io.weft.protocol.front.Describe;
import io.weft.protocol.index.IndexMessages.AskBounds;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.TopicIndexClient;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One of a client's loops as a home for readers, which have its other loops help with their fetches. */
public final class ReadLoop {
    /** How long a question to the cluster is repeated before it fails. */
    static final long TIMEOUT_NS = 15_000_000_000L;

    static final Failure CLOSED = new Failure(Failure.Code.INVALID, "this Weft has been closed");

    private static final long REFRESH_NS = 2_000_000_000L;
    private static final int MAX_WORKERS = 8;

    final Lending lending;
    private final List<LongConsumer> endAskers = new ArrayList<>();
    private final ClientContext client;
    private final ReadContext context;
    private final List<ReadContext> workers = new ArrayList<>();

    /** The index servers, as any of the loops last heard of them. */
    private final AtomicReference<List<String>> servers;

    private final Set<Consumer<Failure>> closeListeners = new LinkedHashSet<>();

    /** One for each use of relays. All loops have the same tails, and each its own fanouts. */
    private final List<SharedTail> tails;

    private final List<Fanout> fanouts;
    private final TopicIndexClient topicIndex;
    private final ArchiveClient archive;
    private final ArchiveTurns archiveTurns;
    private long recentEnd = -1;
    private long recentEndNs;
    private volatile @Nullable ExpansionRoom expansionRoom;
    private volatile boolean sharing = true;
    private volatile String rack = "";
    private volatile String node = "";
    private long refreshedNs;
    private long nextBeatNs;
    private boolean loadsKeys;

    /** The loops take consecutive lanes from a random one. If each drew its own, some of a server's loops would get most. */
    private ReadLoop(
            ClientContext client,
            AtomicReference<List<String>> servers,
            AtomicInteger firstLane,
            AtomicInteger subscriptions,
            List<SharedTail> tails,
            int number) {
        this.tails = tails;
        this.lending = new Lending(client.loop(), subscriptions);
        this.fanouts = Stream.of(RelayUse.values())
                .map(use -> new Fanout(client.loop(), () -> !isInNode()))
                .toList();
        this.client = client;
        this.topicIndex = new TopicIndexClient(client.loop(), this::findIndexers);
        this.archive = new ArchiveClient(client.loop(), client.silences(), this::indexServers);
        this.servers = servers;
        this.context = new ReadContext(client.loop(), client.silences(), this::indexServers, () -> {
            firstLane.compareAndSet(-1, loop().random().nextInt(1 << 20));
            return firstLane.get() + number;
        });
        this.archiveTurns = new ArchiveTurns(context);
        this.refreshedNs = client.loop().nowNs();
    }

    /** Any thread may call it. Nothing is connected until it is needed. */
    public static List<ReadLoop> of(List<ClientContext> clients) {
        AtomicReference<List<String>> servers = new AtomicReference<>(List.of());
        AtomicInteger firstLane = new AtomicInteger(-1);
        AtomicInteger subscriptions = new AtomicInteger();
        List<SharedTail> tails = new ArrayList<>();
        List<ReadLoop> loops = IntStream.range(0, clients.size())
                .mapToObj(number -> new ReadLoop(clients.get(number), servers, firstLane, subscriptions, tails, number))
                .toList();
        for (RelayUse use : RelayUse.values()) {
            tails.add(new SharedTail(loops.get(0), use));
        }
        for (int i = 0; i < loops.size(); i++) {
            IntStream.range(i, i + Math.min(loops.size(), MAX_WORKERS))
                    .mapToObj(worker -> loops.get(worker % loops.size()).context)
                    .forEach(loops.get(i).workers::add);
        }
        return loops;
    }

    /** A home for the readers that a node runs for its clients. They follow its own index, and draw on a share of its memory. */
    public static ReadLoop inNode(Loop loop, String address, MemoryShare share) {
        ReadLoop home = of(List.of(new ClientContext(loop, List.of(address), new Binding(History.NONE))))
                .get(0);
        home.context.drawOn(share);
        home.context.rank(() -> Stream.concat(Stream.of(address), home.indexServers().stream())
                .distinct()
                .toList());
        home.locate("", address);
        home.refreshedNs -= REFRESH_NS;
        return home;
    }

    public BoundLoop loop() {
        return client.loop();
    }

    /** See {@link ReadContext#drawOn}. Such readers share no tail, where an idle one could keep much of that memory. */
    public void drawOn(MemoryShare share) {
        context.drawOn(share);
        sharing = false;
    }

    /** Has its readers, which must be polled on this loop, take turns at a share for the batches that they expand. */
    public void expandWithin(MemoryShare share) {
        expansionRoom = new ExpansionRoom(loop(), share);
    }

    @Nullable
    ExpansionRoom expansionRoom() {
        return expansionRoom;
    }

    /** From now on its reads are for a shard's keys: nobody paces them, and they may lack headers and values. Call it on the loop. */
    public void loadKeysOnly() {
        loadsKeys = true;
        fetchUnpaced();
    }

    /** Has replicas serve all that this loop fetches from now on outside their background budget. Call it on the loop. */
    public void fetchUnpaced() {
        context.fetchUnpaced();
    }

    boolean loadsKeys() {
        return loadsKeys;
    }

    /** Asks any node. */
    public <R> void askFront(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        client.ask(request, TIMEOUT_NS, onReply, onFailure);
    }

    /** Makes a change through any node's {@code FRONT} service. */
    public <A extends Guarded.Answer> Call<A> change(LongFunction<Request<A>> atRevision, BooleanSupplier isAwaited) {
        return GuardedChange.of(client, atRevision, TIMEOUT_NS, Times.SHORT_CALL_NS, isAwaited);
    }

    /** Asks any node's {@code LAG} service. */
    public <R> void askLag(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        client.askLag(request, TIMEOUT_NS, onReply, onFailure);
    }

    /** Ends its readers, and closes its connections. Call it on its loop. */
    public void close() {
        List.copyOf(closeListeners).forEach(listener -> listener.accept(CLOSED));
        context.close();
        topicIndex.close();
        archive.close();
    }

    public ArchiveClient archive() {
        return archive;
    }

    ArchiveTurns archiveTurns() {
        return archiveTurns;
    }

    /** Asks the topic index, as {@link TopicIndexClient#ask} does. Until old messages are counted it fails as {@link AskIndexers#NOT_COUNTED}. */
    public void askPlaces(
            long atLeast, List<Question> questions, Consumer<List<Answer>> onAnswers, Consumer<Failure> onFailure) {
        topicIndex.ask(atLeast, questions, TIMEOUT_NS, onAnswers, onFailure);
    }

    private void findIndexers(Consumer<AskIndexers.Owners> onFound, Consumer<Failure> onFailure) {
        askFront(new AskIndexers(), onFound, onFailure);
    }

    /** Asks any index server. */
    public <R> void askIndex(Request<R> request, Consumer<R> onReply, Consumer<Failure> onFailure) {
        Runnable ask = () -> context.index().ask(request, TIMEOUT_NS, onReply, onFailure);
        if (known().isEmpty()) {
            client.describe(TIMEOUT_NS, learning(ask), onFailure);
        } else {
            ask.run();
        }
    }

    /** On the loop: tells a listener when this is closed, unless the returned task has been run by then. */
    Runnable onClose(Consumer<Failure> listener) {
        closeListeners.add(listener);
        return () -> closeListeners.remove(listener);
    }

    @Nullable
    SharedTail sharedTail(RelayUse relays) {
        return sharing ? tails.get(relays.ordinal()) : null;
    }

    Fanout fanout(RelayUse relays) {
        return fanouts.get(relays.ordinal());
    }

    /** Whether it has been told to {@link #drawOn} a share of memory. */
    boolean isMetered() {
        return !sharing;
    }

    boolean isInNode() {
        return !node.isEmpty();
    }

    /** Tells where the log ended about a tick ago or later, unless that fails. All readers of the loop share the question. */
    void askRecentEnd(LongConsumer onEnd) {
        if (endAskers.isEmpty()) {
            Consumer<Long> tell = end -> {
                recentEnd = end;
                recentEndNs = loop().nowNs();
                List.copyOf(endAskers).forEach(asker -> asker.accept(end));
                endAskers.clear();
            };
            if (recentEnd >= 0 && loop().nowNs() - recentEndNs < Times.FAST_TICK_NS) {
                onEnd.accept(recentEnd);
                return;
            }
            askIndex(new AskBounds(), bounds -> tell.accept(bounds.end()), failure -> endAskers.clear());
        }
        endAskers.add(onEnd);
    }

    FeedClient feeds() {
        return context.feeds();
    }

    /** Says where its readers run: in a rack, or in the node with an address. Either may be empty. Any thread may call it. */
    public void locate(String inRack, String inNode) {
        rack = inRack;
        node = inNode;
    }

    /** How long a member should wait for its next heartbeat, at most a period. Those of one loop fall together, and so share packets. */
    long untilBeatNs(long periodNs) {
        long leftNs = nextBeatNs - loop().nowNs();
        if (leftNs <= 0 || leftNs > periodNs) {
            nextBeatNs = loop().nowNs() + periodNs;
            return periodNs;
        }
        return leftNs;
    }

    String rack() {
        return rack;
    }

    PlanSelectedRead planRequest(int reader) {
        // The brokers must be known by the time that it asks them to push.
        if (known().isEmpty()) {
            indexServers();
        }
        return new PlanSelectedRead(reader, rack, node);
    }

    ClientContext client() {
        return client;
    }

    /** This loop's own context, and then those of the others. */
    List<ReadContext> workers() {
        return workers;
    }

    private List<String> indexServers() {
        long nowNs = loop().nowNs();
        if (nowNs - refreshedNs > (known().isEmpty() ? REFRESH_NS / 10 : REFRESH_NS)) {
            refreshedNs = nowNs;
            client.describe(REFRESH_NS, learning(() -> {}), failure -> {});
        }
        return known();
    }

    private List<String> known() {
        return Objects.requireNonNull(servers.get());
    }

    private Consumer<Describe.Topology> learning(Runnable then) {
        return topology -> {
            // The first take in the whole index. Where that is much, a relay has the link for it.
            boolean isLarge = topology.servers().size() > 4 * ReadContext.MOST_INDEX_SERVERS;
            servers.set(topology.servers().stream()
                    .filter(server -> server.broker() || server.relay())
                    .sorted(Comparator.comparing(server -> isLarge && !server.relay()))
                    .map(Describe.Server::address)
                    .toList());
            then.run();
        };
    }
}
