package io.weft.testing.cluster;

import io.netty.util.ResourceLeakDetector;
import io.weft.cli.check.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One seed's run: a cluster of a random shape takes load and random faults. Then the faults heal, the cluster must make
 * progress and become whole, and the history must keep every promise. So must the topic index.
 * With a negative seed the cluster also has two
 * more spares, dead voters are soon replaced, and nodes are drained at random. From {@link #FIRST_GARBLING_SEED} on, every
 * disk garbles blocks that it was writing when it lost power.
 */
public final class Simulation {
    public static final long FIRST_GARBLING_SEED = 1_000_000;

    private static final Duration FAULTY_TIME = Duration.ofSeconds(6);

    /** What a run did. Two runs of one seed give equal results. */
    public record Result(Verdict verdict, int faults, long events) {}

    private Simulation() {}

    /** Runs the seeds from the first argument to below the second on all cores, and prints each failure. */
    public static void main(String[] args) {
        LongAdder faults = new LongAdder();
        LongAdder messages = new LongAdder();
        runSeeds(
                args,
                seed -> {
                    Result result = run(seed);
                    faults.add(result.faults());
                    messages.add(result.verdict().acknowledged());
                },
                () -> faults + " faults, " + messages + " messages acknowledged");
    }

    /** It ends the process. */
    public static void runSeeds(String[] args, LongConsumer run, Supplier<String> summary) {
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        long first = Long.parseLong(args[0]);
        long end = args.length > 1 ? Long.parseLong(args[1]) : first + 1;
        LongAdder failed = new LongAdder();
        LongStream.range(first, end).parallel().forEach(seed -> {
            try {
                run.accept(seed);
            } catch (AssertionError | RuntimeException e) {
                failed.increment();
                System.out.println("FAILED " + seed + ": " + String.valueOf(e).replace('\n', ' '));
                if (end == first + 1) {
                    e.printStackTrace();
                }
            }
        });
        System.out.printf("%d seeds, %d failed, %s%n", end - first, failed.sum(), summary.get());
        System.exit(failed.sum() == 0 ? 0 : 1);
    }

    public static Result run(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        SimCluster cluster = shape(seed, random);
        boolean votersChange = seed < 0;
        if (votersChange) {
            cluster.addNode("broker,sequencer,root");
            cluster.addNode("broker,sequencer,root");
            cluster.set("voter.replace.after", "1s");
        }
        cluster.start();
        Duration deliveryTimeout = Duration.ofMillis(random.nextBoolean() ? 30_000 : 100 + random.nextInt(1000));
        SimLoad load = new SimLoad(cluster, 3 + random.nextInt(12), 50 << random.nextInt(3), deliveryTimeout);
        IndexCheck index = new IndexCheck(cluster);
        load.onDelivered(index::add);
        cluster.world().run(Duration.ofMillis(random.nextInt(1000)));
        RandomFaults faults = new RandomFaults(cluster, load, () -> Long.MAX_VALUE, votersChange);
        if (seed >= FIRST_GARBLING_SEED) {
            faults.garbleTornBlocks();
        }
        faults.run(FAULTY_TIME);
        faults.heal();
        Verdict verdict = load.finish();
        cluster.awaitHealthy();
        index.finish();
        return new Result(verdict, faults.staged(), cluster.world().eventCount());
    }

    public static SimCluster shape(long seed, SplittableRandom random) {
        SimCluster cluster = new SimCluster(seed, 1 + (int) (seed & 1));
        String[] extraRoles = {"broker", "broker,sequencer", "broker,sequencer,root", "relay"};
        for (int extra = random.nextInt(3); extra > 0; extra--) {
            cluster.addNode(extraRoles[random.nextInt(extraRoles.length)]);
        }
        return cluster.set("shards", oneOf(random, "1", "2", "4"))
                .set(
                        "shard.gather.batches",
                        List.of("600000", "600000", "600000", "100", "0").get(Math.floorMod(seed, 5)))
                .set("lanes", oneOf(random, "1", "1", "2"))
                .set("ring.slots", oneOf(random, "4", "16", "4096"))
                .set("segment.bytes", oneOf(random, "16KiB", "64KiB", "1MiB"))
                .set("shard.inline.bytes", oneOf(random, "64", "128", "16KiB"))
                .set("shard.hold.time", oneOf(random, "100ms", "2s"))
                .set("publisher.expiry", oneOf(random, "3s", "10m"))
                .set("root.snapshot.entries", oneOf(random, "32", "512"))
                .set("voter.replace.after", oneOf(random, "2s", "60s"))
                .set("index.cache.bytes", oneOf(random, "2KiB", "1MiB"))
                .set("index.sample.messages", List.of("1", "200", "16384").get(Math.floorMod(seed, 3)))
                .set("relay.cache.bytes", oneOf(random, "64KiB", "4MiB"));
    }

    private static String oneOf(SplittableRandom random, String... values) {
        return values[random.nextInt(values.length)];
    }
}
