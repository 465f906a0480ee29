package io.weft.testing.transaction;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.core.catalog.Catalog;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.testing.cluster.RandomFaults;
import io.weft.testing.cluster.SimClients;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.Simulation;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One seed's run of a pool of {@link Worker}s amid {@link RandomFaults}, while workers crash, pause and are aborted by an admin.
 *
 * <p>In the end each input has each of its outputs once, in the order of its key. Each transaction in the log is one run, where its commit
 * said, and none that was reported aborted is there. No pin is left.
 */
public final class WorkerPoolSimulation implements SimClients {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    final SplittableRandom random;
    final SimCluster cluster;
    final Map<Integer, CommittedRun> committed = new TreeMap<>();
    final Set<Integer> aborted = new TreeSet<>();

    private final SimWorld world;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Message> log = new ArrayList<>();
    private final Supplier<Catalog> catalog;
    private Weft observer;
    private Publisher source;
    private int sent;
    private int transactions;
    private boolean faulty = true;

    private WorkerPoolSimulation(long seed) {
        random = new SplittableRandom(~seed);
        cluster = Simulation.shape(seed, random);
        world = cluster.world();
        catalog = Desk.watchCatalog(cluster);
    }

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder commits = new LongAdder();
        Simulation.runSeeds(args, seed -> commits.add(run(seed)), () -> commits + " commits acknowledged");
    }

    /** Returns how many commits were acknowledged. */
    static int run(long seed) {
        return new WorkerPoolSimulation(seed).run();
    }

    int begin() {
        return transactions++;
    }

    @Override
    public List<SimMachine> machines() {
        return workers.stream().map(Worker::machine).toList();
    }

    /** Inputs must stay, so nothing is trimmed. */
    @Override
    public long delivered() {
        return 0;
    }

    @Override
    public void crashClient(int index) {
        workers.get(index).crash();
    }

    private int run() {
        cluster.start();
        observer = cluster.client("observer-of-the-pool");
        source = cluster.await(
                observer.publisher().name("source").deliveryTimeout(PATIENCE).openAsync());
        IntStream.range(0, 2 + random.nextInt(3)).forEach(number -> workers.add(new Worker(this, "worker-" + number)));
        tick();
        RandomFaults faults = new RandomFaults(cluster, this, () -> 0, false);
        for (int spell = 0; spell < 4; spell++) {
            world.run(ofMillis(random.nextInt(3_000)));
            faults.run(ofMillis(2_000));
            faults.heal();
        }
        faulty = false;
        cluster.awaitHealthy();
        readUntilAllIsDone();
        check();
        return committed.size();
    }

    private void tick() {
        if (faulty) {
            source.publish("in", new byte[] {(byte) random.nextInt(40)}, new byte[1]);
            sent++;
            disturb(random.nextInt(workers.size()));
        }
        workers.forEach(Worker::tick);
        world.after(ofMillis(1 + random.nextInt(10)), this::tick);
    }

    private void disturb(int number) {
        SimMachine machine = workers.get(number).machine();
        switch (random.nextInt(600)) {
            case 0 -> crashClient(number);
            case 1 -> {
                machine.pause();
                world.after(ofMillis(random.nextInt(3_000)), machine::resume);
            }
            case 2 -> observer.admin().transactions().abort("worker-" + number);
            default -> {}
        }
    }

    /** It reads on for a while, in case something comes twice. */
    private void readUntilAllIsDone() {
        Reader reader = cluster.await(observer.reader().openAsync());
        long endNs = world.nowNs() + PATIENCE.toNanos();
        for (int quietTurns = 0; quietTurns < 50 && world.nowNs() < endNs; ) {
            world.run(ofMillis(100));
            log.addAll(reader.poll(Duration.ZERO));
            quietTurns += log.size() >= sent * (1 + Worker.OUTPUTS.size()) ? 1 : 0;
        }
    }

    private void check() {
        Map<Byte, List<Long>> inputs = byKey("in", Message::position);
        assertThat(inputs.values().stream().mapToInt(List::size).sum()).isEqualTo(sent);
        for (String topic : Worker.OUTPUTS) {
            Map<Byte, List<Long>> outputs =
                    byKey(topic, output -> ByteBuffer.wrap(output.value()).getLong());
            inputs.forEach((key, all) ->
                    assertThat(outputs.get(key)).as("key %d in %s", key, topic).isEqualTo(all));
        }
        Map<Integer, List<Long>> runs = log.stream()
                .filter(message -> !message.topic().equals("in"))
                .collect(Collectors.groupingBy(
                        output -> ByteBuffer.wrap(output.value()).getInt(Long.BYTES),
                        Collectors.mapping(Message::position, Collectors.toList())));
        runs.forEach((number, positions) -> {
            assertThat(aborted).as("the aborted transactions").doesNotContain(number);
            assertThat(positions.get(positions.size() - 1) - positions.get(0) + 1)
                    .as("the run of %d", number)
                    .isEqualTo(positions.size());
        });
        committed.forEach((number, run) -> assertThat(runs.get(number))
                .as("the run of %d", number)
                .startsWith(run.firstPosition())
                .hasSize(run.messages()));
        checkNothingIsPinned();
    }

    /** Each worker's next open has aborted what it had left. */
    private void checkNothingIsPinned() {
        assertThat(cluster.await(observer.admin().transactions().list())).isEmpty();
        assertThat(catalog.get().hasPins()).as("pins are left").isFalse();
    }

    private Map<Byte, List<Long>> byKey(String topic, Function<Message, Long> input) {
        return log.stream()
                .filter(message -> message.topic().equals(topic))
                .collect(Collectors.groupingBy(
                        message -> message.key()[0], Collectors.mapping(input, Collectors.toList())));
    }
}
