package io.weft.cli.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest rate that a cluster sustains within a bound on the ack p99. It starts from the workload's rate, or
 * from what a run with no rate reaches, moves by a quarter up or by half down until it has a rate on each side, and
 * then bisects. The answer is always a run that really passed.
 *
 * @param best null if no run passed
 */
record RateSearch(
        double p99BoundMs, List<Trial> trials, @Nullable Result best) {
    private static final double PRECISION = 1.03;
    private static final double KEEPING_UP = 0.98;
    /** How much longer than the bound deliveries may take before readers count as falling behind. */
    private static final double DELIVERY_ALLOWANCE_MS = 100;

    record Trial(
            int rate,
            double ackedPerS,
            Result.Latency ackMs,
            Result.Latency deliveryMs,
            long violations,
            boolean passed) {}

    /** @param runAt runs the workload at a rate, where 0 is as high as the cluster takes */
    static RateSearch run(
            IntFunction<Result> runAt, int firstRate, double p99BoundMs, int runs, Consumer<Trial> onTrial) {
        List<Trial> trials = new ArrayList<>();
        Result best = null;
        double passed = 0;
        double failed = Double.POSITIVE_INFINITY;
        int rate = firstRate;
        while (trials.size() < runs && failed > passed * PRECISION + 1) {
            Result result = runAt.apply(rate);
            boolean good = rate > 0 && passes(result, p99BoundMs);
            Trial trial =
                    new Trial(rate, result.ackedPerS(), result.ackMs(), result.deliveryMs(), result.violations(), good);
            trials.add(trial);
            onTrial.accept(trial);
            if (result.violations() > 0) {
                return new RateSearch(p99BoundMs, trials, result); // Speed no longer matters.
            }
            if (rate == 0) {
                rate = (int) Math.max(1, 0.85 * result.ackedPerS());
                continue;
            }
            if (good) {
                best = result;
                passed = rate;
            } else {
                failed = rate;
            }
            rate = (int) Math.min(1e9, Math.ceil(Double.isInfinite(failed) ? 1.25 * rate : (passed + failed) / 2));
        }
        return new RateSearch(p99BoundMs, trials, best);
    }

    private static boolean passes(Result result, double p99BoundMs) {
        return result.violations() == 0
                && result.isComplete()
                && result.ackedPerS() > 0
                && result.ackedPerS() >= KEEPING_UP * result.offeredPerS()
                && result.ackMs().p99() <= p99BoundMs
                && result.deliveryMs().p99() <= p99BoundMs + DELIVERY_ALLOWANCE_MS;
    }
}
