package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.consensus.Messages.Append;
import io.weft.core.consensus.Messages.Appended;
import io.weft.core.consensus.Messages.AskVote;
import io.weft.core.consensus.Messages.Beat;
import io.weft.core.consensus.Messages.Body;
import io.weft.core.consensus.Messages.Echo;
import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.FetchImage;
import io.weft.core.consensus.Messages.Letter;
import io.weft.core.consensus.Messages.Vote;
import io.weft.core.host.Host;
import io.weft.core.host.Settings;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One real {@link Replica}, on node 1 of three. The test speaks for the other two. */
final class ScriptedPeers implements Replica.Owner, Consensus.StateMachine {
    static final Identity SELF = new Identity(1, 1, "self:7400", 1);
    static final Identity SECOND = new Identity(2, 1, "peers:7400", 2);
    static final Identity THIRD = new Identity(3, 1, "peers:7400", 3);
    static final Members SEATS = new Members(List.of(SELF, SECOND, THIRD), List.of());
    static final Duration TICK = Duration.ofMillis(25);

    final SimWorld world = new SimWorld(1);
    final List<byte[]> applied = new ArrayList<>();
    Replica replica;
    Image offered;
    Image copied;
    Consumer<Envelope> script = envelope -> {};

    private final List<Envelope> sent = new ArrayList<>();
    private final Map<Integer, Session> sessions = new HashMap<>();
    private final Loop loop;
    private final Loop peers;
    private final Routes peerRoutes = new Routes().onNotice(Letter.class, (session, letter) -> {
        sent.add(letter.envelope());
        script.accept(letter.envelope());
    });

    ScriptedPeers(Image image) {
        SimHost others = world.machine(SECOND.address()).start(new Settings(Map.of()));
        peers = others.newLoop("peers");
        peerRoutes.onRequest(FetchImage.class, (request, reply) -> ImageCopy.serve(request, reply, () -> offered));
        others.serve(Service.RAFT, List.of(new Host.Lane(peers, peerRoutes)));
        SimHost host = world.machine(SELF.address()).start(new Settings(Map.of("cluster.id", "test", "node.id", "1")));
        loop = host.newLoop("root");
        VoterConnections links =
                new VoterConnections(loop, SELF.address(), Long.MAX_VALUE, envelope -> replica.receive(envelope));
        host.serve(Service.RAFT, List.of(new Host.Lane(loop, links.accept(new Routes(), sender -> false, node -> {}))));
        LogStore store = new LogStore(host, loop, 1 << 16);
        RaftContext context = new RaftContext(loop, store, links, new Applier(this), TICK.toNanos(), 1024);
        loop.execute(() -> store.read(found -> store.replace(image, () -> {
            replica = new Replica(context, image, SELF, null, this);
            replica.start();
        })));
        await("it runs", () -> replica != null);
    }

    /** A log of entries from index 2 on, all of one term. */
    static Image log(int term, long lastIndex) {
        List<Entry> entries = LongStream.rangeClosed(2, lastIndex)
                .mapToObj(index -> new Entry(index, term, Unpooled.wrappedBuffer(new byte[1]), null))
                .toList();
        return new Image(term, new Change.Base(1, 1, 1, SEATS), List.of(), entries);
    }

    RaftInstance instance() {
        return replica.instance();
    }

    /** Has the peers elect it and echo its beats. They acknowledge no entry. */
    void elect() {
        script = this::support;
        await("it leads", instance()::leads);
    }

    void support(Envelope envelope) {
        if (envelope.body() instanceof AskVote ask) {
            answer(envelope, new Vote(ask.pre(), true));
        } else if (envelope.body() instanceof Beat beat) {
            answer(envelope, new Echo(beat.round()));
        }
    }

    void acknowledge(Envelope envelope) {
        if (envelope.body() instanceof Append append) {
            answer(envelope, new Appended(append.prevIndex() + append.entries().size(), append.flow()));
        }
    }

    void answer(Envelope asked, Body body) {
        send(asked.to(), asked.term(), body);
    }

    void send(Identity from, int term, Body body) {
        peers.execute(() -> sessions.computeIfAbsent(
                        from.node(),
                        node -> Session.connect(peers, new Endpoint(SELF.address(), Service.RAFT), peerRoutes))
                .tell(new Letter(from.address(), new Envelope(from, SELF, term, body), 0, 0)));
    }

    void onLoop(Runnable task) {
        loop.execute(task);
    }

    /** Runs for some ticks, and returns the messages of a kind that it sent meanwhile. */
    <B extends Body> List<B> run(int ticks, Class<B> kind) {
        sent.clear();
        world.run(TICK.multipliedBy(ticks));
        return sent.stream()
                .map(Envelope::body)
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }

    void await(String what, BooleanSupplier condition) {
        world.runUntil(what, Duration.ofSeconds(2), condition);
    }

    @Override
    public void onSettled() {}

    @Override
    public void onUnwanted(Replica unwanted) {}

    @Override
    public void onImage(Replica behind, Image image) {
        copied = image;
    }

    @Override
    public void apply(ByteBuf bytes) {
        byte[] entry = ByteBufUtil.getBytes(bytes);
        if (entry.length == 0) {
            throw new IllegalArgumentException("an empty entry");
        }
        applied.add(entry);
    }

    @Override
    public void save(ByteBuf out) {}

    @Override
    public void load(ByteBuf in) {}
}
