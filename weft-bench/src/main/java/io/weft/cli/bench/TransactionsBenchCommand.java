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
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weft bench transactions}: workers that copy a topic in a closed loop. Latency is that of the call to commit, or with Kafka's clients of the whole transaction. */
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

    @Option(
            names = "--kafka",
            paramLabel = "HOST:PORT[,...]",
            description = "Drive these brokers with Kafka's clients.")
    private String kafka = "";

    private final String topic = "transactions-" + System.currentTimeMillis();
    private final Histogram micros = new ConcurrentHistogram(3);
    private final LongAdder copied = new LongAdder();
    private final LongAdder aborted = new LongAdder();
    private long timedFromNs;
    private volatile long lastCommitNs;

    record Report(long commits, long commitsPerS, Result.Latency commitMs, long aborted, long violations) {}

    @Override
    public Integer call() throws IOException {
        UsageException.require(
                workers > 0 && workers <= Slots.COUNT && messages > 0 && input > 0 && seconds > 0 && warmup >= 0,
                "--workers must be from 1 to " + Slots.COUNT + ", and --messages, --input and --seconds above zero");
        UsageException.require(size >= Integer.BYTES && size < 1 << 20, "--size must be from 4 to 1048575");
        Report report = kafka.isEmpty() ? runWeft() : runKafka();
        System.out.println(Results.JSON.writeValueAsString(report));
        return report.violations == 0 ? 0 : 1;
    }

    private Report runWeft() throws IOException {
        try (Weft weft = server.connect()) {
            long from = fill(weft);
            long end = weft.log().bounds().end();
            return run(number -> work(weft, number, from, end), action -> forEachCopied(weft, end, action));
        }
    }

    private Report runKafka() {
        KafkaCopiers copiers = new KafkaCopiers(kafka, topic, workers);
        copiers.fill(input, size);
        return run(
                number -> copiers.work(number, messages, () -> hasTime() && copied.sum() < input, this::onCommitted),
                copiers::forEachCopied);
    }

    /** A violation is a message that is in the copy twice, or a difference between its size and what commits have acknowledged. */
    private Report run(IntConsumer worker, Consumer<IntConsumer> forEachCopied) {
        timedFromNs = System.nanoTime() + warmup * Interval.SECOND_NS;
        IntStream.range(0, workers)
                .mapToObj(number ->
                        CompletableFuture.runAsync(() -> worker.accept(number), task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
        long commits = micros.getTotalCount();
        long perS = commits * Interval.SECOND_NS / Math.max(1, lastCommitNs - timedFromNs);
        BitSet seen = new BitSet(input);
        LongAdder found = new LongAdder();
        forEachCopied.accept(number -> {
            seen.set(number);
            found.increment();
        });
        long violations = found.sum() - seen.cardinality() + Math.abs(found.sum() - copied.sum());
        return new Report(commits, perS, Result.Latency.of(micros), aborted.sum(), violations);
    }

    private boolean hasTime() {
        return System.nanoTime() - timedFromNs < seconds * Interval.SECOND_NS;
    }

    private void onCommitted(int count, long startNs) {
        copied.add(count);
        lastCommitNs = System.nanoTime();
        if (startNs - timedFromNs >= 0) {
            micros.recordValue((System.nanoTime() - startNs) / 1000);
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

    private void work(Weft weft, int number, long from, long end) {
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
            while (hasTime() && !reader.isFinished()) {
                try (Transaction transaction = worker.begin(reader)) {
                    copy(reader, transaction);
                    long startNs = System.nanoTime();
                    onCommitted(transaction.commit().messages(), startNs);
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

    private void forEachCopied(Weft weft, long from, IntConsumer action) {
        try (Reader reader =
                weft.reader().topics(topic + "-copy").from(from).untilEnd().open()) {
            while (!reader.isFinished()) {
                reader.poll(Duration.ofSeconds(1), view -> {
                    ByteBuffer value = Objects.requireNonNull(view.value());
                    action.accept(value.getInt(value.position()));
                });
            }
        }
    }
}
