package io.weft.cli.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * What a run measured and found. As JSON its names are in snake case. docs/benchmark.md defines each field.
 *
 * @param heldShare null for a system that has no shards
 * @param leastShare null for a run with no publishers of the workload
 * @param serverCpuSecondsPerGb null unless the servers' processes were named
 */
public record Result(
        String system,
        double ackedPerS,
        double deliveredBytesPerS,
        Latency ackMs,
        Latency deliveryMs,
        double longestStallMs,
        @Nullable Double heldShare,
        long violations,
        double offeredPerS,
        double ackedBytesPerS,
        double deliveredPerS,
        Latency sendLagMs,
        double publisherStallMs,
        double readerStallMs,
        @Nullable Double leastShare,
        Messages messages,
        long clientErrors,
        @Nullable Double serverCpuSecondsPerGb,
        @Nullable Double serverCores,
        double clientCores,
        double clientGcMs,
        double openSeconds,
        long measuredFromMs,
        List<String> violationExamples,
        List<String> notChecked,
        Map<String, String> workload,
        List<Second> timeline,
        Map<String, String> histograms) {

    /** In milliseconds. */
    public record Latency(double p50, double p99, double p999, double max) {
        static Latency of(Histogram micros) {
            return new Latency(
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }

        @Override
        public String toString() {
            return String.format("p50 %.2f   p99 %.2f   p99.9 %.2f   max %.2f ms", p50, p99, p999, max);
        }
    }

    /**
     * Messages in the whole run, warm-up and drain included.
     *
     * @param unanswered those of the unknown ones that had no outcome at all when the drain ended
     */
    public record Messages(
            long acknowledged,
            long acknowledgedAndRead,
            long delivered,
            long lost,
            long unknown,
            long unanswered,
            long unsent,
            long undelivered) {}

    /**
     * What finished in one second. Measuring starts at second 0.
     *
     * @param lateBehindMs how far the slowest late or crashing reader was behind. Their deliveries count in no other wait
     */
    public record Second(
            int second,
            long acked,
            long delivered,
            double ackP99Ms,
            double ackMaxMs,
            double deliveryP99Ms,
            double deliveryMaxMs,
            double lateBehindMs) {}

    /** Whether everything that fell due was acknowledged, and reached every reader. */
    @JsonIgnore
    public boolean isComplete() {
        return messages.lost + messages.unknown + messages.unsent + messages.undelivered == 0;
    }

    /** A few lines for a person. */
    public String summary() {
        StringBuilder text = new StringBuilder();
        line(text, "measured", "%s s after %s s of warm-up", workload.get("seconds"), workload.get("warmup"));
        line(
                text,
                "acked",
                "%,.0f messages/s, %,.1f MB/s, of %,.0f/s offered",
                ackedPerS,
                ackedBytesPerS / 1e6,
                offeredPerS);
        line(text, "delivered", "%,.0f messages/s, %,.1f MB/s", deliveredPerS, deliveredBytesPerS / 1e6);
        line(text, "ack", "%s", ackMs);
        line(text, "delivery", "%s", deliveryMs);
        line(text, "send lag", "%s", sendLagMs);
        line(text, "stall", "%.1f ms for a publisher, %.1f ms for a reader", publisherStallMs, readerStallMs);
        if (heldShare != null) {
            line(text, "held", "%.1f%% of batches", 100 * heldShare);
        }
        if (serverCpuSecondsPerGb != null) {
            line(text, "servers", "%.1f cores, %.2f CPU s/GB", serverCores, serverCpuSecondsPerGb);
        }
        line(
                text,
                "client",
                "%.1f cores, %.0f ms in garbage collection, %,d errors",
                clientCores,
                clientGcMs,
                clientErrors);
        if (!isComplete()) {
            line(
                    text,
                    "incomplete",
                    "%,d lost, %,d unknown, %,d never sent, %,d never delivered",
                    messages.lost,
                    messages.unknown,
                    messages.unsent,
                    messages.undelivered);
        }
        line(
                text,
                "checked",
                "%,d acknowledged messages and %,d deliveries: %,d violations",
                messages.acknowledged,
                messages.delivered,
                violations);
        if (!notChecked.isEmpty()) {
            line(text, "not checked", "%s", String.join(", ", notChecked));
        }
        violationExamples.forEach(example -> line(text, "violation", "%s", example));
        return text.toString().stripTrailing();
    }

    private static void line(StringBuilder text, String label, String format, @Nullable Object... arguments) {
        text.append(String.format("%-12s", label))
                .append(String.format(format, arguments))
                .append('\n');
    }

    static String encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity() + 1024);
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    }

    Histogram histogram(String name) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histograms.getOrDefault(name, ""))), 0);
        } catch (DataFormatException | RuntimeException e) {
            throw new IllegalArgumentException("a result has no readable histogram '" + name + "'", e);
        }
    }
}
