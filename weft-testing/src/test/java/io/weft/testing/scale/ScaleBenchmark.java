package io.weft.testing.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Runs a {@link Metropolis} with so many brokers, prints the busiest link of each role, and then loses a rack and the leader.
 * It fails if a node's link is over 60% full, or if a fault stalls anybody for a second. All times are simulated.
 */
public final class ScaleBenchmark {
    static final double FULLEST = 0.6;
    private static final List<String> NODES = List.of("root", "sequencer", "broker", "relay");

    private ScaleBenchmark() {}

    public static void main(String[] args) {
        Metropolis city = new Metropolis(Long.getLong("weft.seed", 1), Integer.parseInt(args[args.length - 1]));
        city.start();
        System.out.printf(
                "%d nodes are ready after %d ms%n", city.cluster.ids().size(), city.world.nowNs() / 1_000_000);
        double fullest = warmAndMeasure(city);

        int leader = city.cluster.status().rootLeader();
        int rack = (Metropolis.RACKS / 2 - 3) % Metropolis.RACKS;
        city.cluster.ids().stream()
                .filter(id -> id % Metropolis.RACKS == rack)
                .forEach(id -> city.cluster.machine(id).cutPower());
        long rackNs = longestWaitNs(city, "a rack with a sequencer is lost");
        city.cluster.machine(leader).cutPower();
        longestWaitNs(city, "the leader is lost");
        city.finish();
        long leaderNs = Math.max(city.acksNs.getMaxValue(), city.deliveriesNs.getMaxValue());
        System.out.printf("Every reader has all of its topic, in order. The last waited %d ms%n", leaderNs / 1_000_000);
        System.exit(
                fullest <= FULLEST && Math.max(rackNs, leaderNs) < ofSeconds(1).toNanos() ? 0 : 1);
    }

    /** Returns how full the fullest link of any node is. */
    static double warmAndMeasure(Metropolis city) {
        city.connect();
        // Readers report their rates after two seconds.
        step(city, "a fiftieth of the load", 0.02, ofSeconds(1));
        step(city, "a tenth", 0.1, ofMillis(500));
        // The most that still goes inline, through the root's log.
        step(city, "nearly half", 0.45, ofMillis(600));
        printLinks(city, ofMillis(600));
        step(city, "the full load begins", 1, ofMillis(400));
        Duration time = ofSeconds(1);
        step(city, "the full load", 1, time);
        return printLinks(city, time);
    }

    private static long longestWaitNs(Metropolis city, String fault) {
        Duration time = ofSeconds(1);
        step(city, fault, 1, time);
        printLinks(city, time);
        return Math.max(city.acksNs.getMaxValue(), city.deliveriesNs.getMaxValue());
    }

    private static void step(Metropolis city, String name, double share, Duration time) {
        city.run(share, time);
        System.out.printf(
                "%s: %,d batches/s, ack %s, delivery %s%n",
                name,
                city.acksNs.getTotalCount() * 1000 / time.toMillis(),
                waits(city.acksNs),
                waits(city.deliveriesNs));
    }

    private static String waits(Histogram ns) {
        return Stream.of(50, 99, 100)
                .map(percent -> String.valueOf(ns.getValueAtPercentile(percent) / 1_000_000))
                .collect(Collectors.joining(" / ", "", " ms"));
    }

    private static double printLinks(Metropolis city, Duration time) {
        double fullest = 0;
        double seconds = time.toNanos() / 1e9;
        for (String role : city.roles.keySet()) {
            for (int direction : List.of(StandIns.IN, StandIns.OUT)) {
                ToLongFunction<SimMachine> bytes = machine ->
                        LongStream.of(city.links.of(machine).bytes[direction]).sum();
                List<SimMachine> machines = city.roles.get(role);
                SimMachine busiest = Collections.max(machines, Comparator.comparingLong(bytes));
                double share = bytes.applyAsLong(busiest) / seconds / StandIns.LINK_BYTES_PER_S;
                fullest = NODES.contains(role) ? Math.max(fullest, share) : fullest;
                StandIns.Use use = city.links.of(busiest);
                System.out.printf(
                        "  %-9s %-3s mean %2.0f%%, busiest %3.0f%% (%s, %,.0f frames/s, %,d connections) MB/s: %s%n",
                        role,
                        direction == StandIns.IN ? "in" : "out",
                        100
                                * machines.stream().mapToLong(bytes).average().orElseThrow()
                                / seconds
                                / StandIns.LINK_BYTES_PER_S,
                        100 * share,
                        busiest,
                        use.frames[direction] / seconds,
                        Arrays.stream(Service.values())
                                .mapToInt(busiest.traffic()::connections)
                                .sum(),
                        byService(use.bytes[direction], seconds));
            }
        }
        return fullest;
    }

    private static String byService(long[] bytes, double seconds) {
        return Arrays.stream(Service.values())
                .filter(service -> bytes[service.ordinal()] / seconds > 0.5e6)
                .map(service -> "%s %.0f".formatted(service, bytes[service.ordinal()] / seconds / 1e6))
                .collect(Collectors.joining(", "));
    }
}
