package io.weft.testing.scale;

import static java.time.Duration.ofMillis;

import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.WorkCosts;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Has so many {@link BusyRacks} brokers lose a rack and then the leader, and prints each half second. With {@code -Dweft.measured=N}, every task is also
 * charged N times what it really takes, and the loops' real times are printed. With {@code -Dweft.silent=true} they lose power.
 */
public final class LostRackBenchmark {
    private static final double MEASURED = Double.parseDouble(System.getProperty("weft.measured", "0"));

    private static final Consumer<SimMachine> FAULT =
            Boolean.getBoolean("weft.silent") ? SimMachine::cutPower : SimMachine::kill;

    private LostRackBenchmark() {}

    public static void main(String[] args) {
        BusyRacks racks = new BusyRacks(Long.getLong("weft.seed", 1), Integer.parseInt(args[args.length - 1]), 20);
        racks.start(WorkCosts.USUAL.withMeasured(MEASURED));
        racks.setShare(Double.parseDouble(System.getProperty("weft.share", "1")));
        racks.keepPausingBrokers(racks.brokers.size() / 100.0);
        run(racks, "steady", 8);
        racks.rack().forEach(FAULT);
        long rackMs = run(racks, "a rack is lost", 16);
        FAULT.accept(racks.leader());
        long leaderMs = run(racks, "the leader is lost", 6);
        racks.finish();
        System.out.printf("Publishers stalled for %d ms, and then for %d ms%n", rackMs, leaderMs);
        System.exit(Math.max(rackMs, leaderMs) < 1000 ? 0 : 1);
    }

    private static long run(BusyRacks racks, String phase, int halfSeconds) {
        System.out.println(phase);
        long stallMs = 0;
        for (int i = 0; i < halfSeconds; i++) {
            BusyRacks.Period period = racks.run(ofMillis(500));
            stallMs = Math.max(stallMs, period.stallMs());
            System.out.println("  " + period);
            if (MEASURED > 0) {
                System.out.println(racks.world.stopwatch().take().entrySet().stream()
                        .filter(loop -> loop.getValue().getSum() > 5_000_000)
                        .map(loop -> "%s %d (%d)"
                                .formatted(
                                        loop.getKey(),
                                        loop.getValue().getSum() / 1_000_000,
                                        loop.getValue().getMax() / 1_000_000))
                        .collect(Collectors.joining(", ", "    ms on all nodes (longest task): ", "")));
            }
        }
        return stallMs;
    }
}
