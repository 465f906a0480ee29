package io.weft.cli.bench;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.client.Weft;
import io.weft.protocol.feed.Slots;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weft bench transactions}: workers that copy a topic in a closed loop. Latency is that of the call to commit. */
@Command(
        name = "transactions",
        description = "Times workers that copy a new topic in transactions, checks the copy, and prints JSON.")
public final class TransactionsBenchCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--workers", paramLabel = "N", description = "They share the keys. Default: 16.")
    private int workers = 16;

    @Option(names = "--messages", paramLabel = "N", description = "In a transaction. Default: 10.")
    private int messages = 10;

    @Option(names = "--size", paramLabel = "BYTES", description = "Of a value. Default: 100.")
    private int size = 100;

    @Option(
            names = "--input",
            paramLabel = "N",
            description = "How many messages there are to copy. It ends early if they run out. Default: 2000000.")
    private int input = 2_000_000;

    @Option(names = "--seconds", paramLabel = "N", description = "Default: 10.")
    private int seconds = 10;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Before those, and not timed. Default: 10.")
    private int warmup = 10;

    private final String topic = "transactions-" + System.currentTimeMillis();
    private final Histogram micros = new ConcurrentHistogram(3);
    private final LongAdder copied = new LongAdder();
    private final LongAdder aborted = new LongAdder();

    record Report(long commits, long commitsPerS, Result.Latency commitMs, long aborted, long violations) {}

    @Override
    public Integer call() throws IOException {
        UsageException.require(
                workers > 0 && workers <= Slots.COUNT && messages > 0 && input > 0 && seconds > 0 && warmup >= 0,
                "--workers must be from 1 to " + Slots.COUNT + ", and --messages, --input and --seconds above zero");
        UsageException.require(size >= Integer.BYTES && size < 1 << 20, "--size must be from 4 to 1048575");
        try (Weft weft = server.connect()) {
            long from = fill(weft);
            long end = weft.log().bounds().end();
            long timedFromNs = System.nanoTime() + warmup * Interval.SECOND_NS;
            IntStream.range(0, workers)
                    .mapToObj(number -> CompletableFuture.runAsync(
                            () -> work(weft, number, from, end, timedFromNs), task -> new Thread(task).start()))
                    .toList()
                    .forEach(CompletableFuture::join);
            long commits = micros.getTotalCount();
            Report report = new Report(
                    commits,
                    commits * Interval.SECOND_NS / Math.max(1, System.nanoTime() - timedFromNs),
                    Result.Latency.of(micros),
                    aborted.sum(),
                    violations(weft, end));
            System.out.println(Results.JSON.writeValueAsString(report));
            return report.violations == 0 ? 0 : 1;
        }
    }

    /** Each value begins with its number. Returns where the input begins. */
    private long fill(Weft weft) {
        long from = weft.log().bounds().end();
        SplittableRandom random = new SplittableRandom();
        ByteBuffer value = ByteBuffer.allocate(size);
        try (Publisher publisher = weft.publisher().open()) {
            for (int number = 0; number < input; number++) {
                random.nextBytes(value.array());
                publisher.publish(
                        topic,
                        ByteBuffer.allocate(Integer.BYTES)
                                .putInt(random.nextInt())
                                .array(),
                        value.putInt(0, number).array());
            }
        }
        return from;
    }

    private void work(Weft weft, int number, long from, long end, long timedFromNs) {
        ReaderBuilder member = weft.reader()
                .topics(topic)
                .group(topic)
                .sharedByKey()
                .from(from)
                .until(end);
        try (Transactor worker = weft.transactor("bench-" + number)
                        .timeout(Duration.ofHours(1))
                        .open();
                Reader reader = member.open()) {
            while (System.nanoTime() - timedFromNs < seconds * Interval.SECOND_NS && !reader.isFinished()) {
                try (Transaction transaction = worker.begin(reader)) {
                    copy(reader, transaction);
                    long startNs = System.nanoTime();
                    copied.add(transaction.commit().messages());
                    if (startNs - timedFromNs >= 0) {
                        micros.recordValue((System.nanoTime() - startNs) / 1000);
                    }
                } catch (TransactionAbortedException e) {
                    aborted.increment();
                }
            }
        }
    }

    private void copy(Reader reader, Transaction transaction) {
        for (int left = messages; left > 0; ) {
            List<Message> polled = reader.poll(Duration.ofSeconds(1), left);
            polled.forEach(message -> transaction.publish(topic + "-copy", message.key(), message.value()));
            left = polled.isEmpty() ? 0 : left - polled.size();
        }
    }

    /** Messages that are in the copy twice, and the difference between its size and what commits have acknowledged. */
    private long violations(Weft weft, long from) {
        BitSet seen = new BitSet(input);
        long found = 0;
        try (Reader reader =
                weft.reader().topics(topic + "-copy").from(from).untilEnd().open()) {
            while (!reader.isFinished()) {
                found += reader.poll(Duration.ofSeconds(1), view -> {
                    ByteBuffer value = Objects.requireNonNull(view.value());
                    seen.set(value.getInt(value.position()));
                });
            }
        }
        return found - seen.cardinality() + Math.abs(found - copied.sum());
    }
}
