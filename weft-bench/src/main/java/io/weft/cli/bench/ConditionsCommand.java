package io.weft.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.topic.TopicSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weft bench conditions}: compare-and-sets on skewed keys, in an open loop. Latency counts from when a call fell due. */
@Command(
        name = "conditions",
        description =
                "Times conditional appends to a new topic, checks every outcome against the log, and prints JSON.")
public final class ConditionsCommand implements Callable<Integer> {
    private static final long MOST_CALLS = 100_000_000;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--rate", paramLabel = "N", description = "Calls a second. Default: 10000.")
    private int rate = 10_000;

    @Option(
            names = "--keys",
            paramLabel = "N",
            description = "The n-th busiest has 1/n of the busiest's calls. Default: 10000000.")
    private int keys = 10_000_000;

    @Option(names = "--size", paramLabel = "BYTES", description = "Of a value. Default: 100.")
    private int size = 100;

    @Option(names = "--clients", paramLabel = "N", description = "Default: 2.")
    private int clients = 2;

    @Option(names = "--seconds", paramLabel = "N", description = "Default: 20.")
    private int seconds = 20;

    @Option(
            names = "--warmup",
            paramLabel = "SECONDS",
            description = "Before those, and not timed. The rate rises during its first half. Default: 20.")
    private int warmup = 20;

    @Option(
            names = "--since",
            paramLabel = "reader|version",
            description =
                    "What a call names: how far a reader of the topic is, or one past the key's last message. Default: reader.")
    private Since since = Since.READER;

    private enum Since {
        READER,
        VERSION
    }

    record Report(
            long appendedPerS,
            long conflictsPerS,
            Result.Latency decisionMs,
            long keysUsed,
            long failures,
            long violations) {}

    @Override
    public Integer call() throws IOException {
        UsageException.require(
                rate > 0 && keys > 0 && clients > 0 && seconds > 0 && warmup >= 0,
                "--rate, --keys, --clients and --seconds must be above zero");
        UsageException.require(size >= Integer.BYTES && size <= 1 << 20, "--size must be from 4 to 1048576");
        long mostCalls = rate * ((long) warmup + seconds);
        UsageException.require(
                Math.max(keys, mostCalls) <= MOST_CALLS, "a run has " + MOST_CALLS + " calls and keys at most");
        List<Weft> callers = new ArrayList<>();
        try (Weft reading = server.connect()) {
            String topic = "conditions-" + System.currentTimeMillis();
            reading.admin()
                    .topics()
                    .create(topic, Map.of(TopicSettings.CONDITIONAL, "true"))
                    .join();
            while (callers.size() < clients) {
                callers.add(server.builder().threads(1).connect());
            }
            Report report = run(callers, reading, topic, new CallBook(keys, (int) mostCalls));
            System.out.println(Results.JSON.writeValueAsString(report));
            return report.failures + report.violations == 0 ? 0 : 1;
        } finally {
            callers.forEach(Weft::close);
        }
    }

    private Report run(List<Weft> callers, Weft reading, String topic, CallBook book) {
        CompletableFuture<Long> end = new CompletableFuture<>();
        Reader reader = reading.reader().topics(topic).fromEnd().open();
        CompletableFuture<Void> read = CompletableFuture.runAsync(() -> book.follow(reader, end));
        Histogram micros = new ConcurrentHistogram(3);
        int firstTimed = offer(callers, topic, book, micros);
        callers.forEach(Weft::close);
        end.complete(reading.log().bounds().end());
        read.join();
        return new Report(
                book.count(firstTimed, CallBook.Kind.ORDERED) / seconds,
                book.count(firstTimed, CallBook.Kind.CONFLICT) / seconds,
                Result.Latency.of(micros),
                book.keysUsed(),
                book.count(0, CallBook.Kind.FAILED),
                book.violations());
    }

    /** Returns how many calls were of the warm-up. */
    private int offer(List<Weft> callers, String topic, CallBook book, Histogram micros) {
        SplittableRandom random = new SplittableRandom();
        ByteBuffer value = ByteBuffer.allocate(size);
        long startNs = System.nanoTime();
        int untimed = 0;
        for (double atS = 0; atS < warmup + seconds && book.hasRoom(); atS += 1 / rateAt(atS)) {
            long dueNs = startNs + (long) (atS * Interval.SECOND_NS);
            while (System.nanoTime() < dueNs) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            int key = (int) Math.pow(keys + 1.0, random.nextDouble()) - 1;
            long position = since == Since.READER ? book.readerPosition() : book.endOf(key);
            int call = book.begin(key, position);
            boolean timed = atS >= warmup;
            untimed += timed ? 0 : 1;
            random.nextBytes(value.array());
            callers.get(call % clients)
                    .publishIf(
                            topic,
                            ("key-" + key).getBytes(UTF_8),
                            position,
                            value.putInt(0, call).array())
                    .thenAccept(decision -> {
                        book.end(call, decision);
                        if (timed) {
                            micros.recordValue((System.nanoTime() - dueNs) / 1000);
                        }
                    });
        }
        return untimed;
    }

    private double rateAt(double atS) {
        return 2 * atS >= warmup ? rate : rate * Math.max(0.02, 2 * atS / warmup);
    }
}
