package io.weft.testing.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.weft.core.consensus.Consensus;
import io.weft.core.consensus.RaftConsensus;
import io.weft.core.host.Settings;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Root voters and spares under load, with nothing on top but a list of numbers. It checks all the time that no two
 * nodes ever apply different entries at one place, across restarts too, and that no barrier passes on a stale state.
 */
final class Group {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    final SimWorld world;
    final List<Node> nodes;

    /** Every entry that any node has applied, each with a digest of all before it. */
    private final List<Long> history = new ArrayList<>();

    private String seeds;
    private int faults;
    private boolean lossAllowed;
    private int snapshotPadding;
    private int snapshotEntries = 64;
    private long nextValue;
    private long acknowledged;
    private long barriersPassed;
    private int entryBytes = Long.BYTES;

    Group(long seed, int voters, int spares) {
        world = new SimWorld(seed);
        faults = voters / 2;
        seeds = IntStream.rangeClosed(1, voters).mapToObj(Group::address).collect(Collectors.joining(","));
        nodes = IntStream.rangeClosed(1, voters + spares)
                .mapToObj(id -> new Node(id, address(id)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** A new cluster that has committed some entries. */
    static Group running(long seed, int voters, int spares) {
        return running(seed, voters, spares, 64);
    }

    /** Followers are let lag only where snapshots are far apart. */
    static Group running(long seed, int voters, int spares, int snapshotEntries) {
        Group group = new Group(seed, voters, spares);
        group.snapshotEntries = snapshotEntries;
        group.nodes.forEach(Node::init);
        group.nodes.forEach(Node::start);
        group.awaitHealth();
        return group;
    }

    private static String address(int id) {
        return "node" + id + ":7400";
    }

    void padSnapshots(int bytes) {
        snapshotPadding = bytes;
    }

    void setSeeds(List<Node> named) {
        seeds = named.stream().map(node -> node.machine.address()).collect(Collectors.joining(","));
    }

    void setFaults(int count) {
        faults = count;
    }

    void setEntryBytes(int bytes) {
        entryBytes = bytes;
    }

    long acknowledged() {
        return acknowledged;
    }

    int committed() {
        return history.size();
    }

    /** Accepts that the next node to apply a different entry has been told to give up the rest. */
    void allowLoss() {
        lossAllowed = true;
    }

    List<Node> leaders() {
        return nodes.stream()
                .filter(node -> node.isRunning() && node.consensus().isLeader())
                .toList();
    }

    Node leader() {
        world.runUntil("there is one leader", PATIENCE, () -> leaders().size() == 1);
        return leaders().get(0);
    }

    List<Node> voters() {
        return leader().consensus().voters().stream()
                .map(voter -> nodes.get(voter.node() - 1))
                .toList();
    }

    List<Node> followers() {
        Node leader = leader();
        return voters().stream().filter(node -> node != leader).toList();
    }

    void partition(List<Node> side) {
        world.network()
                .partition(
                        side.stream().map(node -> node.machine).toList(),
                        nodes.stream()
                                .filter(node -> !side.contains(node))
                                .map(node -> node.machine)
                                .toList());
    }

    void awaitProgress() {
        long entries = acknowledged + 10;
        long barriers = barriersPassed + 1;
        world.runUntil("entries commit", PATIENCE, () -> acknowledged >= entries && barriersPassed >= barriers);
    }

    /** Waits until entries commit, and every voter votes and has applied all that was ever committed before. */
    void awaitHealth() {
        awaitProgress();
        int count = committed();
        world.runUntil("every voter has caught up", PATIENCE, () -> {
            List<Node> leaders = leaders();
            return leaders.size() == 1
                    && leaders.get(0).consensus().voters().stream()
                            .map(voter -> nodes.get(voter.node() - 1))
                            .allMatch(node -> node.votes() && node.applied() >= count);
        });
    }

    /** Has a spare take a voter's seat, and waits for health. */
    void replace(Node old, Node spare) {
        for (int i = 0; i < 10 && voters().contains(old); i++) {
            leader().tell(consensus -> consensus.replaceVoter(old.id, spare.asVoter()));
            world.run(Duration.ofMillis(500));
        }
        assertThat(voters()).doesNotContain(old);
        awaitHealth();
    }

    /** One machine. */
    final class Node {
        final int id;
        final SimMachine machine;
        String advertised;
        private @Nullable Process process;

        Node(int id, String address) {
            this.id = id;
            this.machine = world.machine(address);
            this.advertised = address;
        }

        Settings settings() {
            return new Settings(Map.of(
                    "cluster.id",
                    "test",
                    "node.id",
                    String.valueOf(id),
                    "listen",
                    machine.address(),
                    "advertise",
                    advertised,
                    "faults",
                    String.valueOf(faults),
                    "seeds",
                    seeds,
                    "root.snapshot.entries",
                    String.valueOf(snapshotEntries)));
        }

        void init() {
            try {
                RaftConsensus.init(machine.disk().folder("root"), settings());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void start() {
            process = new Process(machine.start(settings()));
        }

        boolean isRunning() {
            return machine.isRunning();
        }

        boolean votes() {
            return isRunning()
                    && consensus().leader() != 0
                    && consensus().waitingFor().isEmpty();
        }

        long syncs() {
            return Objects.requireNonNull(machine.host())
                    .metrics()
                    .timer("weft.root.sync")
                    .count();
        }

        int applied() {
            return Objects.requireNonNull(process).count;
        }

        Consensus consensus() {
            return Objects.requireNonNull(process).consensus;
        }

        void tell(Consumer<Consensus> order) {
            Process current = Objects.requireNonNull(process);
            current.loop.execute(() -> order.accept(current.consensus));
        }

        Consensus.Voter asVoter() {
            return new Consensus.Voter(id, machine.address());
        }
    }

    /** One life of a node: the state machine, and a client that writes and reads whenever the node leads. */
    private final class Process implements Consensus.StateMachine {
        final Loop loop;
        final Consensus consensus;
        int count;
        long digest;
        long lastValue;

        Process(SimHost host) {
            loop = host.newLoop("root");
            consensus = RaftConsensus.start(host, loop, this);
            loop.execute(() -> loop.every(Duration.ofMillis(5).toNanos(), this::work));
        }

        private void work() {
            if (!consensus.isLeader()) {
                return;
            }
            for (int i = loop.random().nextInt(4); i > 0; i--) {
                long value = ++nextValue;
                consensus.replicate(
                        ByteBuffer.allocate(entryBytes).putLong(value).array(), done -> {
                            if (done) {
                                assertThat(lastValue)
                                        .as("the entry just applied")
                                        .isEqualTo(value);
                                acknowledged++;
                            }
                        });
            }
            int before = lossAllowed ? 0 : committed();
            consensus.barrier(passed -> {
                if (passed) {
                    assertThat(count)
                            .as("seed %d: entries at a barrier", world.seed())
                            .isGreaterThanOrEqualTo(before);
                    barriersPassed++;
                }
            });
        }

        @Override
        public void apply(ByteBuf bytes) {
            byte[] entry = ByteBufUtil.getBytes(bytes);
            lastValue = ByteBuffer.wrap(entry).getLong();
            digest = digest * 1_000_003 + lastValue;
            if (lossAllowed && count < history.size() && history.get(count) != digest) {
                lossAllowed = false;
                history.subList(count, history.size()).clear();
            }
            if (count++ == history.size()) {
                history.add(digest);
            }
            check();
        }

        private void check() {
            if (count > 0 && history.get(count - 1) != digest) {
                throw new IllegalStateException("entry " + count + " differs from the one that was committed there");
            }
        }

        @Override
        public void save(ByteBuf out) {
            out.writeInt(count).writeLong(digest).writeZero(snapshotPadding);
        }

        @Override
        public void load(ByteBuf in) {
            int loaded = in.readInt();
            assertThat(loaded).as("the state never goes back").isGreaterThanOrEqualTo(count);
            count = loaded;
            digest = in.readLong();
            check();
        }
    }
}
