package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Software;
import io.weft.testing.cluster.RandomFaults;
import io.weft.testing.cluster.SimClients;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.Simulation;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DuplicateSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * One seed's run of Kafka's transactional producers amid {@link RandomFaults}. Each copier writes the numbers from its group's offset on,
 * and commits the next with them. Requests are held up and given up, an admin aborts transactions, and copiers are started again while
 * their predecessors run on.
 *
 * <p>In the end the log has each copier's numbers once, in order, up to its group's offset. Each transaction there is one whole run. All
 * that were confirmed are there, none whose abort was, and no record has a lower offset than its producer was told.
 */
public final class CopierSimulation implements SimClients {
    private static final List<TopicPartition> OUTPUTS =
            List.of(new TopicPartition("out", 0), new TopicPartition("out", 1), new TopicPartition("more", 0));
    private static final int COPIERS = 3;
    private static final String GROUP = "copiers";

    private final SplittableRandom random;
    private final SimCluster cluster;
    private final SimWorld world;
    private final Map<Integer, SimTransactions> listeners = new HashMap<>();
    private final SimProducer[] latest = new SimProducer[COPIERS];
    private final List<Attempt> attempts = new ArrayList<>();
    private Weft observer;
    private boolean faulty = true;
    private int running;

    /** One transaction. Its outcome is null until that is confirmed. */
    private static final class Attempt {
        final List<Long> told = new ArrayList<>();
        Boolean committed;
    }

    private CopierSimulation(long seed) {
        random = new SplittableRandom(~seed);
        cluster = Simulation.shape(seed, random).set("kafka.port", "9092");
        world = cluster.world();
    }

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder commits = new LongAdder();
        Simulation.runSeeds(args, seed -> commits.add(run(seed)), () -> commits + " commits confirmed");
    }

    /** Returns how many commits were confirmed. */
    static long run(long seed) {
        return new CopierSimulation(seed).run();
    }

    @Override
    public List<SimMachine> machines() {
        return List.of(cluster.clientMachine("bystander"));
    }

    /** Nothing is trimmed. */
    @Override
    public long delivered() {
        return 0;
    }

    @Override
    public void crashClient(int index) {
        start(random.nextInt(COPIERS));
    }

    private long run() {
        cluster.start();
        observer = cluster.client("observer-of-the-copiers");
        for (String topic : List.of("in", "out", "more")) {
            cluster.await(observer.admin().topics().create(topic, COPIERS, Map.of()));
        }
        IntStream.range(0, COPIERS).forEach(this::start);
        disturb();
        RandomFaults faults = new RandomFaults(cluster, this, () -> 0, false);
        for (int spell = 0; spell < 4; spell++) {
            world.run(ofMillis(random.nextInt(6_000)));
            faults.run(ofMillis(2_000));
            faults.heal();
        }
        cluster.awaitHealthy();
        world.run(ofSeconds(5));
        faulty = false;
        world.runUntil("all copiers have ended", Duration.ofMinutes(3), () -> running == 0);
        world.run(ofSeconds(10));
        check();
        return attempts.stream()
                .filter(attempt -> Boolean.TRUE.equals(attempt.committed))
                .count();
    }

    private void disturb() {
        int copier = random.nextInt(COPIERS);
        if (faulty) {
            if (random.nextBoolean()) {
                start(copier);
            } else {
                observer.admin().transactions().abort("copier-" + copier);
            }
            world.after(ofMillis(random.nextInt(5_000)), this::disturb);
        }
    }

    private void start(int copier) {
        Software software = random.nextInt(3) == 0 ? Software.PERHAPS_KAFKAJS : Software.JAVA;
        SimProducer producer = newProducer(copier, software, random.nextInt(4));
        latest[copier] = producer;
        running++;
        producer.init(ofSeconds(5))
                .thenCompose(opened -> copy(copier, producer, software))
                .whenComplete((done, thrown) -> world.after(ofMillis(10), () -> {
                    running--;
                    if (thrown != null && !isFenced(thrown)) {
                        throw new AssertionError("a copier has failed: " + thrown, thrown);
                    } else if (faulty && latest[copier] == producer) {
                        start(copier);
                    }
                }));
    }

    private SimProducer newProducer(int copier, Software software, int heldPercent) {
        return new SimProducer(cluster, random, listeners, "copier-" + copier, software, heldPercent);
    }

    /** After a batch that it has given up, kafkajs goes on in its epoch, and Java's client in the next. */
    private CompletableFuture<Void> copy(int copier, SimProducer producer, Software software) {
        if (!faulty) {
            return completedFuture(null);
        }
        Attempt attempt = new Attempt();
        attempts.add(attempt);
        int number = attempts.size() - 1;
        boolean commit = random.nextInt(5) > 0;
        TopicPartition input = new TopicPartition("in", copier);
        return producer.committed(GROUP, input)
                .thenCompose(from -> write(copier, producer, number, from))
                .thenCompose(next -> producer.sendOffset(GROUP, input, next, random.nextBoolean()))
                .handle((sent, thrown) -> {
                    Throwable cause = thrown == null ? null : Futures.cause(thrown);
                    if (cause != null
                            && !(isFenced(cause)
                                    || isAbortable(cause)
                                    || cause instanceof RetriableException
                                    || cause instanceof DuplicateSequenceException)) {
                        throw new AssertionError(cause);
                    }
                    CompletableFuture<Void> ended = producer.end(commit && cause == null)
                            .thenApply(done -> commit && cause == null)
                            .exceptionallyCompose(refusal -> isAbortable(refusal) && commit
                                    ? producer.end(false).thenApply(done -> false)
                                    : CompletableFuture.failedFuture(refusal))
                            .thenAccept(committed -> attempt.committed = committed);
                    return cause != null && software == Software.JAVA
                            ? ended.thenCompose(done -> producer.init(ofSeconds(5)))
                            : ended;
                })
                .thenCompose(ended -> ended)
                .thenCompose(ended -> copy(copier, producer, software));
    }

    /** Gives the number after its last. */
    private CompletableFuture<Long> write(int copier, SimProducer producer, int attempt, long from) {
        SimpleRecord[] records = LongStream.range(from, from + 1 + random.nextInt(3))
                .mapToObj(value -> new SimpleRecord(
                        0,
                        new byte[] {(byte) copier},
                        ByteBuffer.allocate(12).putLong(value).putInt(attempt).array()))
                .toArray(SimpleRecord[]::new);
        long next = from + records.length;
        return producer.send(OUTPUTS.get(random.nextInt(OUTPUTS.size())), random.nextBoolean(), records)
                .thenCompose(offset -> {
                    LongStream.range(offset, offset + records.length).forEach(attempts.get(attempt).told::add);
                    return random.nextBoolean() ? completedFuture(next) : write(copier, producer, attempt, next);
                });
    }

    private static boolean isFenced(Throwable thrown) {
        Errors error = Errors.forException(thrown);
        return error == Errors.PRODUCER_FENCED || error == Errors.INVALID_PRODUCER_EPOCH;
    }

    private static boolean isAbortable(Throwable thrown) {
        Errors error = Errors.forException(thrown);
        return error == Errors.TRANSACTION_ABORTABLE || error == Errors.ILLEGAL_GENERATION;
    }

    private void check() {
        List<Message> log = readLog();
        for (int copier = 0; copier < COPIERS; copier++) {
            int key = copier;
            long end = cluster.await(
                    newProducer(copier, Software.JAVA, 0).committed(GROUP, new TopicPartition("in", copier)));
            assertThat(log.stream()
                            .filter(message -> message.key()[0] == key)
                            .map(message -> ByteBuffer.wrap(message.value()).getLong()))
                    .as("the numbers of copier %d", copier)
                    .isEqualTo(LongStream.range(0, end).boxed().toList());
        }
        Map<Integer, List<Long>> runs = new HashMap<>();
        Map<String, Long> ends = new HashMap<>();
        for (Message message : log) {
            int number = ByteBuffer.wrap(message.value()).getInt(Long.BYTES);
            List<Long> run = runs.computeIfAbsent(number, any -> new ArrayList<>());
            long offset = ends.merge(message.topic() + message.partition(), 1L, Long::sum) - 1;
            assertThat(attempts.get(number).told.get(run.size())).isLessThanOrEqualTo(offset);
            run.add(message.position());
        }
        for (int number = 0; number < attempts.size(); number++) {
            Attempt attempt = attempts.get(number);
            List<Long> run = runs.getOrDefault(number, List.of());
            assertThat(attempt.committed)
                    .as("the outcome of %d, at %s", number, run)
                    .isIn(null, !run.isEmpty());
            if (!run.isEmpty()) {
                assertThat(run).hasSameSizeAs(attempt.told).endsWith(run.get(0) + run.size() - 1);
            }
        }
        assertThat(cluster.await(observer.admin().transactions().list())).isEmpty();
    }

    private List<Message> readLog() {
        Reader reader = cluster.await(observer.reader().untilEnd().openAsync());
        List<Message> log = new ArrayList<>();
        for (int turns = 0; !reader.isFinished() && turns < 3_000; turns++) {
            world.run(ofMillis(10));
            log.addAll(reader.poll(Duration.ZERO));
        }
        return log;
    }
}
