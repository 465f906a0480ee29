package io.weft.cli.bench;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Bounds;
import io.weft.client.MessageView;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weft bench replay}: one reader of history, timed. It checks every byte, and the order of what it gets. */
@Command(
        name = "replay",
        description = "Times one reader of a log that weft bench wrote, until it has caught up, and prints JSON.")
final class ReplayCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration STALL = Duration.ofSeconds(15);

    /** A reader has caught up when it reaches what was the end of the log this long ago. */
    private static final long CAUGHT_UP_NS = 100_000_000;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--passes", paramLabel = "N", description = "How often to read the log. Default: 1.")
    private int passes = 1;

    @Option(names = "--behind", paramLabel = "SECONDS", description = "Start this far back, not at the log's start.")
    private @Nullable Integer behindSeconds;

    @Option(names = "--topic", paramLabel = "NAME", description = "Read only this topic.")
    private @Nullable String topic;

    @Option(names = "--shares", paramLabel = "N", description = "Read only the last of this many shares of the keys.")
    private int shares = 1;

    @Option(names = "--direct", description = "Pass over the relays.")
    private boolean direct;

    @Option(names = "--seeks", paramLabel = "N", description = "Then time this many seeks, up to the first message.")
    private int seeks;

    /** @param bytes of the values */
    record Pass(long messages, long bytes, double seconds) {}

    record Report(List<Pass> passes, Result.Latency seekMs) {}

    @Override
    public Integer call() throws IOException {
        try (Weft weft = server.connect()) {
            Bounds bounds = weft.log().bounds();
            UsageException.require(bounds.end() > bounds.start(), "the log is empty: run weft bench first");
            List<Pass> done = new ArrayList<>();
            while (done.size() < passes) {
                done.add(pass(weft));
            }
            System.out.println(Results.JSON.writeValueAsString(new Report(done, seek(weft, bounds))));
        }
        return 0;
    }

    private ReaderBuilder reader(Weft weft) {
        ReaderBuilder builder = weft.reader().useRelays(!direct).stallTimeout(STALL);
        return (topic == null ? builder : builder.topics(topic)).keyShare(shares - 1, shares);
    }

    private Pass pass(Weft weft) {
        long from = behindSeconds == null
                ? weft.log().bounds().start()
                : weft.log().positionAt(Instant.now().minusSeconds(behindSeconds));
        Check check = new Check(from);
        long beganNs = System.nanoTime();
        try (Reader reader = reader(weft).from(from).open()) {
            long askedNs;
            do {
                askedNs = System.nanoTime();
                for (long end = weft.log().bounds().end(); reader.position() < end; ) {
                    reader.poll(POLL, check);
                }
            } while (System.nanoTime() - askedNs > CAUGHT_UP_NS);
            return new Pass(check.messages, check.bytes, (System.nanoTime() - beganNs) / 1e9);
        }
    }

    private Result.Latency seek(Weft weft, Bounds bounds) {
        Histogram micros = new Histogram(3);
        SplittableRandom random = new SplittableRandom(1);
        try (Reader reader = reader(weft).fromEnd().open()) {
            for (int i = 0; i < seeks; i++) {
                long position = random.nextLong(bounds.start(), bounds.end());
                Check check = new Check(position);
                long beganNs = System.nanoTime();
                reader.seek(position);
                while (check.messages == 0 && reader.position() < bounds.end()) {
                    reader.poll(POLL, 1, check);
                }
                micros.recordValue((System.nanoTime() - beganNs) / 1000);
            }
        }
        return Result.Latency.of(micros);
    }

    /** Throws at a message that is damaged, unwanted or out of order, and without a filter at a gap. */
    private final class Check implements Consumer<MessageView> {
        private final boolean filtered = topic != null || shares > 1;
        private final Payloads payloads = new Payloads();
        private final Map<Long, long[]> nextSequences = new HashMap<>();
        private long[] nextSequence = {-1};
        private long publisher;
        private long nextPosition;
        private long messages;
        private long bytes;

        Check(long from) {
            nextPosition = from;
        }

        @Override
        public void accept(MessageView message) {
            ByteBuffer value = message.value();
            boolean intact = payloads.check(message.key(), value) == Payloads.Finding.INTACT;
            if (messages++ == 0 || payloads.publisher() != publisher) {
                publisher = payloads.publisher();
                nextSequence = nextSequences.computeIfAbsent(publisher, first -> new long[] {payloads.sequence()});
            }
            if (!intact
                    || !follows(message.position(), nextPosition)
                    || !follows(payloads.sequence(), nextSequence[0])
                    || (topic != null && !topic.equals(message.topic()))) {
                throw new IllegalStateException("the message at position " + message.position()
                        + " is out of place, damaged, or not from weft bench");
            }
            nextPosition = message.position() + 1;
            nextSequence[0] = payloads.sequence() + 1;
            bytes += message.valueLength();
        }

        private boolean follows(long number, long next) {
            return filtered ? number >= next : number == next;
        }
    }
}
