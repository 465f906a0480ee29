package io.weft.cli.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.weft.cli.check.Promise;
import io.weft.cli.check.Verdict;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Makes a {@link Result} of one run's counts, or of the results of processes that ran side by side. */
final class Results {
    static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

    /** What the run's own thread saw. CPU time is that of the measured window. */
    record Overview(
            double openSeconds,
            long measuredFromMs,
            @Nullable Double serverCpuSeconds,
            double clientCpuSeconds,
            long clientGcMs,
            @Nullable Double heldShare) {}

    private Results() {}

    static Result of(Run run, Tally tally, Overview overview, Verdict verdict) {
        double seconds = run.workload.get(Workload.SECONDS);
        Double serverCores = overview.serverCpuSeconds == null ? null : overview.serverCpuSeconds / seconds;
        return new Result(
                run.driver.name(),
                tally.acked / seconds,
                tally.deliveredBytes / seconds,
                Result.Latency.of(tally.ack),
                Result.Latency.of(tally.delivery),
                millis(Math.max(tally.publisherStallNs, tally.readerStallNs)),
                overview.heldShare,
                verdict.violations(),
                tally.offered / seconds,
                tally.ackedBytes / seconds,
                tally.delivered / seconds,
                Result.Latency.of(tally.sendLag),
                millis(tally.publisherStallNs),
                millis(tally.readerStallNs),
                tally.accounts.isEmpty() ? null : Fairness.leastShare(tally.accounts),
                new Result.Messages(
                        verdict.acknowledged(),
                        verdict.acknowledgedAndRead(),
                        verdict.delivered(),
                        verdict.lost(),
                        verdict.unknown(),
                        tally.unanswered,
                        tally.unsent,
                        tally.undelivered),
                tally.clientErrors,
                perGigabyte(serverCores, tally.ackedBytes / seconds),
                serverCores,
                overview.clientCpuSeconds / seconds,
                overview.clientGcMs,
                overview.openSeconds,
                overview.measuredFromMs,
                verdict.examples(),
                verdict.waived().stream().map(Promise::label).toList(),
                run.workload.describe(),
                run.timeline.all(),
                encode(tally.ack, tally.delivery, tally.sendLag));
    }

    /** Rates add up only if the processes measured the same stretch of time, so others are refused. */
    static Result merge(List<Result> parts) {
        Result first = parts.get(0);
        for (Result part : parts) {
            if (Math.abs(part.measuredFromMs() - first.measuredFromMs()) > 500
                    || !Objects.equals(
                            part.workload().get("seconds"), first.workload().get("seconds"))) {
                throw new IllegalArgumentException("these results cover different times; give every process the same"
                        + " --start-at, --warmup and --seconds");
            }
        }
        Histogram ack = sumOf(parts, "ack_us");
        Histogram delivery = sumOf(parts, "delivery_us");
        Histogram sendLag = sumOf(parts, "send_lag_us");
        double ackedPerS = sum(parts, Result::ackedPerS);
        double heldPerS = sum(parts, part -> part.heldShare() == null ? 0 : part.heldShare() * part.ackedPerS());
        double cores = sum(parts, part -> part.serverCores() == null ? 0 : part.serverCores());
        Double serverCores = cores == 0 ? null : cores;
        return new Result(
                first.system(),
                ackedPerS,
                sum(parts, Result::deliveredBytesPerS),
                Result.Latency.of(ack),
                Result.Latency.of(delivery),
                most(parts, Result::longestStallMs),
                first.heldShare() == null || ackedPerS == 0 ? null : heldPerS / ackedPerS,
                count(parts, Result::violations),
                sum(parts, Result::offeredPerS),
                sum(parts, Result::ackedBytesPerS),
                sum(parts, Result::deliveredPerS),
                Result.Latency.of(sendLag),
                most(parts, Result::publisherStallMs),
                most(parts, Result::readerStallMs),
                parts.stream()
                        .map(Result::leastShare)
                        .filter(Objects::nonNull)
                        .min(Double::compare)
                        .orElse(null),
                mergeMessages(parts.stream().map(Result::messages).toList()),
                count(parts, Result::clientErrors),
                perGigabyte(serverCores, sum(parts, Result::ackedBytesPerS)),
                serverCores,
                sum(parts, Result::clientCores),
                most(parts, Result::clientGcMs),
                most(parts, Result::openSeconds),
                first.measuredFromMs(),
                union(parts, Result::violationExamples),
                union(parts, Result::notChecked),
                first.workload(),
                mergeTimelines(parts),
                encode(ack, delivery, sendLag));
    }

    private static Result.Messages mergeMessages(List<Result.Messages> parts) {
        return new Result.Messages(
                count(parts, Result.Messages::acknowledged),
                count(parts, Result.Messages::acknowledgedAndRead),
                count(parts, Result.Messages::delivered),
                count(parts, Result.Messages::lost),
                count(parts, Result.Messages::unknown),
                count(parts, Result.Messages::unanswered),
                count(parts, Result.Messages::unsent),
                count(parts, Result.Messages::undelivered));
    }

    /** A second's p99 becomes that of its worst process. */
    private static List<Result.Second> mergeTimelines(List<Result> parts) {
        Map<Integer, Result.Second> seconds = new TreeMap<>();
        for (Result part : parts) {
            part.timeline()
                    .forEach(second -> seconds.merge(
                            second.second(),
                            second,
                            (one, other) -> new Result.Second(
                                    one.second(),
                                    one.acked() + other.acked(),
                                    one.delivered() + other.delivered(),
                                    Math.max(one.ackP99Ms(), other.ackP99Ms()),
                                    Math.max(one.ackMaxMs(), other.ackMaxMs()),
                                    Math.max(one.deliveryP99Ms(), other.deliveryP99Ms()),
                                    Math.max(one.deliveryMaxMs(), other.deliveryMaxMs()),
                                    Math.max(one.lateBehindMs(), other.lateBehindMs()))));
        }
        return List.copyOf(seconds.values());
    }

    private static Map<String, String> encode(Histogram ack, Histogram delivery, Histogram sendLag) {
        return new TreeMap<>(Map.of(
                "ack_us", Result.encode(ack),
                "delivery_us", Result.encode(delivery),
                "send_lag_us", Result.encode(sendLag)));
    }

    private static Histogram sumOf(List<Result> parts, String name) {
        Histogram sum = new Histogram(3);
        parts.forEach(part -> sum.add(part.histogram(name)));
        return sum;
    }

    private static @Nullable Double perGigabyte(@Nullable Double cores, double bytesPerSecond) {
        return cores == null || bytesPerSecond == 0 ? null : cores / (bytesPerSecond / 1e9);
    }

    private static double millis(long durationNs) {
        return durationNs / 1000 / 1e3;
    }

    private static List<String> union(List<Result> parts, Function<Result, List<String>> field) {
        return parts.stream().map(field).flatMap(List::stream).distinct().toList();
    }

    private static double sum(List<Result> parts, ToDoubleFunction<Result> field) {
        return parts.stream().mapToDouble(field).sum();
    }

    private static double most(List<Result> parts, ToDoubleFunction<Result> field) {
        return parts.stream().mapToDouble(field).max().orElseThrow();
    }

    private static <T> long count(List<T> parts, ToLongFunction<T> field) {
        return parts.stream().mapToLong(field).sum();
    }
}
