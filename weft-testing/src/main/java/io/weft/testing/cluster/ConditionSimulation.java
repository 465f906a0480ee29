package io.weft.testing.cluster;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * One seed's run of contended conditions under {@link RandomFaults}. Then the faults heal, every contender must get a decision, and
 * the {@link ConditionHistory} must hold. Seeds differ in the number of keys, in the shards' memory for them, and in whether the topic is compacted.
 */
public final class ConditionSimulation implements SimClients {
    private static final String TOPIC = "decided";
    private static final int CLIENTS = 3;
    private static final int CONTENDERS_IN_CLIENT = 4;
    private static final Duration PATIENCE = Duration.ofSeconds(120);

    private final SimCluster cluster;
    private final SimWorld world;
    private final SplittableRandom random;
    private final Duration timeout;
    private final List<String> keys;
    private final ConditionHistory history = new ConditionHistory(TOPIC);
    private boolean finishing;
    private int finished;

    private ConditionSimulation(SimCluster cluster, SplittableRandom random) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = random;
        this.timeout = Duration.ofMillis(random.nextInt(4) > 0 ? 60_000 : 100 + random.nextInt(1000));
        this.keys = Contender.keys(random.nextInt(3) == 0 ? 8 : 1000, 4);
    }

    /** Runs the seeds from the first argument to below the second on all cores. */
    public static void main(String[] args) {
        AtomicReference<ConditionHistory.Totals> sum = new AtomicReference<>(new ConditionHistory.Totals(0, 0, 0, 0));
        Simulation.runSeeds(
                args, seed -> sum.accumulateAndGet(run(seed), ConditionHistory.Totals::plus), sum::toString);
    }

    public static ConditionHistory.Totals run(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        SimCluster cluster = Simulation.shape(seed, random);
        if (random.nextBoolean()) {
            cluster.machines().forEach(machine -> machine.limitMemory(MemoryUse.CONDITION_KEYS, 1));
        }
        return new ConditionSimulation(cluster.start(), random).run(random.nextBoolean());
    }

    private ConditionHistory.Totals run(boolean compacts) {
        Weft admin = cluster.client("admin");
        cluster.await(admin.admin()
                .topics()
                .create(TOPIC, Map.of("conditional", "true", "retention.time", "unlimited", "compact", "" + compacts)));
        IntStream.range(0, CLIENTS).forEach(this::startClient);
        world.run(Duration.ofMillis(random.nextInt(1000)));
        // The check needs every message, which of a compacted topic only the log has.
        RandomFaults faults = new RandomFaults(cluster, this, () -> compacts ? 0 : Long.MAX_VALUE, false);
        faults.run(Duration.ofSeconds(6));
        faults.heal();
        cluster.awaitHealthy();
        finishing = true;
        world.runUntil("every contender has a decision", PATIENCE, () -> finished == CLIENTS * CONTENDERS_IN_CLIENT);
        return history.check(read(compacts ? admin.reader() : admin.reader().topics(TOPIC)));
    }

    @Override
    public List<SimMachine> machines() {
        return IntStream.range(0, CLIENTS)
                .mapToObj(index -> cluster.clientMachine("client" + index))
                .toList();
    }

    @Override
    public long delivered() {
        return history.highestPosition() + 1;
    }

    @Override
    public void crashClient(int index) {
        machines().get(index).kill();
        startClient(index);
    }

    private void startClient(int index) {
        Weft weft = cluster.client("client" + index);
        Loop loop = machines().get(index).newLoop();
        for (int i = 0; i < CONTENDERS_IN_CLIENT; i++) {
            contend(loop, new Contender(weft, history, random.split(), keys, timeout));
        }
    }

    private void contend(Loop loop, Contender contender) {
        loop.schedule(
                random.nextLong(20_000_000),
                () -> contender.next().whenComplete((decided, failure) -> {
                    if (finishing && failure == null) {
                        finished++;
                    } else {
                        loop.execute(() -> contend(loop, contender));
                    }
                }));
    }

    private List<Message> read(ReaderBuilder builder) {
        Reader reader = cluster.await(builder.untilEnd().openAsync());
        List<Message> log = new ArrayList<>();
        world.runUntil("the topic has been read", PATIENCE, () -> {
            log.addAll(reader.poll(Duration.ZERO));
            return reader.isFinished();
        });
        return log;
    }
}
