package io.weft.testing.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.root.RootState;
import io.weft.core.view.ClusterView;
import io.weft.protocol.memory.MemoryUse;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.publish.Weights;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import io.weft.testing.sim.WorkCosts;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Brokers of one core in racks, whose work takes time, beside five voters and some sequencers of four cores. Each broker takes 75
 * {@link StandIns} a second, and a segment holds as many as it would of real batches under a {@code retention.bytes} of 1 GiB.
 */
final class BusyRacks {
    private static final int BATCHES_PER_S_FOR_A_BROKER = 75;
    private static final int BROKERS_FOR_A_CLIENT = 12;
    private static final int PUBLISHERS_FOR_A_CLIENT = 400;
    /** With it a broker is about 70% busy. */
    private static final long BROKERS_KIB_NS = 20_500;

    private static final Duration POLL_PAUSE = ofMillis(10);

    final SimCluster cluster;
    final SimWorld world;
    final List<SimMachine> voters;
    final List<SimMachine> sequencers;
    final List<SimMachine> brokers;
    private final int racks;
    private final List<RootState> roots = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final Histogram acksNs = new Histogram(2);
    private double share;
    private long sent;
    private long read;

    /** What happened in some time. {@code stallMs} counts batches that still wait. The last three are the mean shares of one core. */
    record Period(
            long ackP50Ms,
            long ackP99Ms,
            long stallMs,
            long elections,
            long deaths,
            long viewChanges,
            int unclosed,
            int brokersPercent,
            int busiestSequencerPercent,
            int busiestVoterPercent) {}

    BusyRacks(long seed, int brokerCount, int racks) {
        this.racks = racks;
        int shards = Math.max(2, brokerCount / 75);
        cluster = new SimCluster(seed, 2)
                .set("shards", String.valueOf(shards))
                .set("shard.gather.batches", "0")
                .set("shard.checkpoint.time", "10s")
                .set("segment.bytes", "128MiB")
                .set("retention.bytes", "1536KiB")
                .set("ring.bytes", "256KiB")
                .set("index.cache.bytes", "16MiB")
                .set("index.page.spans", "256")
                .set("root.snapshot.entries", "8192")
                .set("repair.delay", "5s");
        world = cluster.world();
        cluster.ids().forEach(voter -> cluster.set(voter, "roles", "root"));
        voters = cluster.machines();
        sequencers = add("sequencer", shards + 1);
        brokers = add("broker", brokerCount);
        cluster.ids()
                .forEach(id -> cluster.set(id, "machine", "m" + (10_000 + id)).set(id, "rack", "r" + id % racks));
        cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.TAIL_CACHE, 1 << 20));
        cluster.onEachRoot(root -> roots.add(root.state()));
        world.network().setDelay(ofMillis(1));
        world.network().intercept(Weights::zero);
        world.weighFrames(StandIns::bytesOf);
    }

    private List<SimMachine> add(String role, int count) {
        return Stream.generate(() -> cluster.machine(cluster.addNode(role)))
                .limit(count)
                .toList();
    }

    /** Starts the nodes and the clients, whose connections cost nothing yet, and raises the load to its full rate. */
    void start(WorkCosts costs) {
        cluster.start();
        List<CompletableFuture<?>> opening = new ArrayList<>();
        for (int client = 0; client < Math.max(1, brokers.size() / BROKERS_FOR_A_CLIENT); client++) {
            Weft weft = cluster.client("app" + client);
            String topic = "t" + client;
            for (int i = 0; i < PUBLISHERS_FOR_A_CLIENT; i++) {
                opening.add(weft.publisher().openAsync().thenAccept(opened -> sources.add(new Source(opened, topic))));
            }
            opening.add(weft.reader().topics(topic).group(topic).openAsync().thenAccept(this::poll));
        }
        opening.forEach(cluster::await);
        publishSoon();
        share = 0.2;
        world.run(ofSeconds(2));
        brokers.forEach(machine -> machine.limitCores(1, costs.withKibNs(BROKERS_KIB_NS)));
        Stream.concat(voters.stream(), sequencers.stream()).forEach(machine -> machine.limitCores(4, costs));
        share = 1;
    }

    /** From now on, so many times a second some broker does not run for 150 to 1,000 ms, as on rented machines. */
    void keepPausingBrokers(double perS) {
        world.after(ofNanos((long) (world.random().nextExponential() * 1e9 / perS)), () -> {
            SimMachine broker = brokers.get(world.random().nextInt(brokers.size()));
            broker.pause();
            world.after(ofMillis(150 + (long) (850 * Math.pow(world.random().nextDouble(), 3))), broker::resume);
            keepPausingBrokers(perS);
        });
    }

    void setShare(double ofFullLoad) {
        share = ofFullLoad;
    }

    /** The rack of the first sequencer but one, which has no voter if the racks are many. */
    List<SimMachine> rack() {
        return cluster.ids().stream()
                .filter(id -> id % racks == (voters.size() + 2) % racks)
                .map(cluster::machine)
                .toList();
    }

    SimMachine leader() {
        return cluster.machine(view().leader());
    }

    /** The latest that any voter has. */
    ClusterView view() {
        return roots.stream()
                .map(RootState::view)
                .max(Comparator.comparingLong(ClusterView::version))
                .orElseThrow();
    }

    Period run(Duration time) {
        acksNs.reset();
        ClusterView before = view();
        double deaths = cluster.metric("weft.root.deaths");
        List<Long> busyNs = cluster.machines().stream().map(SimMachine::busyNs).toList();
        long elections = 0;
        for (long left = time.toMillis(), term = before.leaderTerm(); left > 0; left -= POLL_PAUSE.toMillis()) {
            world.run(POLL_PAUSE);
            elections += view().leaderTerm() == term ? 0 : 1;
            term = view().leaderTerm();
        }
        long waitingNs = sources.stream()
                .filter(source -> !source.sentNs.isEmpty())
                .mapToLong(source -> world.nowNs() - source.sentNs.firstLong())
                .max()
                .orElse(0);
        List<SimMachine> machines = cluster.machines();
        int[] percents = IntStream.range(0, machines.size())
                .map(i -> (int) (100 * (machines.get(i).busyNs() - busyNs.get(i)) / time.toNanos()))
                .toArray();
        int firstBroker = voters.size() + sequencers.size();
        return new Period(
                acksNs.getValueAtPercentile(50) / 1_000_000,
                acksNs.getValueAtPercentile(99) / 1_000_000,
                Math.max(waitingNs, acksNs.getMaxValue()) / 1_000_000,
                elections,
                (long) (cluster.metric("weft.root.deaths") - deaths),
                view().version() - before.version(),
                view().unclosedSegments().size(),
                (int) IntStream.of(percents)
                        .skip(firstBroker)
                        .filter(percent -> percent > 0)
                        .average()
                        .orElse(0),
                IntStream.of(percents)
                        .limit(firstBroker)
                        .skip(voters.size())
                        .max()
                        .orElseThrow(),
                IntStream.of(percents).limit(voters.size()).max().orElseThrow());
    }

    /** Ends the load, and checks that every batch was acknowledged and read. */
    void finish() {
        share = 0;
        world.runUntil("every batch is read", ofSeconds(60), () -> read >= sent);
        world.run(ofMillis(500));
        assertThat(sources).allMatch(source -> source.sentNs.isEmpty());
        assertThat(read).isEqualTo(sent);
    }

    private void publishSoon() {
        double gapNs = 1e9 / BATCHES_PER_S_FOR_A_BROKER / brokers.size();
        world.after(ofNanos((long) (world.random().nextExponential() * gapNs)), () -> {
            if (world.random().nextDouble() < share) {
                sources.get(world.random().nextInt(sources.size())).send();
            }
            publishSoon();
        });
    }

    private void poll(Reader reader) {
        for (var some = reader.poll(Duration.ZERO); !some.isEmpty(); some = reader.poll(Duration.ZERO)) {
            read += some.size();
        }
        world.after(POLL_PAUSE, () -> poll(reader));
    }

    private final class Source implements BatchCallback {
        private final Publisher publisher;
        private final String topic;
        private final MessageBatch batch;
        private final LongArrayFIFOQueue sentNs = new LongArrayFIFOQueue();

        Source(Publisher publisher, String topic) {
            this.publisher = publisher;
            this.topic = topic;
            this.batch = publisher.newBatch();
        }

        void send() {
            assertThat(publisher.tryPublish(batch.add(topic, null, StandIns.value(world.nowNs())), this))
                    .isTrue();
            sentNs.enqueue(world.nowNs());
            sent++;
        }

        @Override
        public void onOrdered(long firstPosition, int messages) {
            for (int i = 0; i < messages; i++) {
                acksNs.recordValue(world.nowNs() - sentNs.dequeueLong());
            }
        }

        @Override
        public void onFailed(PublishException failure, int messages) {
            throw new AssertionError(failure);
        }
    }
}
