package io.weft.cli.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.StandardOutput;
import io.weft.cli.common.UsageException;
import io.weft.client.Internals;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.Weft;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.batch.Topics;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Publishes standard input, a message for each line. */
@Command(description = "Publishes each line of standard input as a message. Fails unless all were acknowledged.")
public final class PublishCommand implements Callable<Integer> {
    private static final Duration INPUT_PATIENCE = Duration.ofMillis(200);
    private static final int BATCH_BYTES = 256 << 10;
    /** A name waits for its note after every few batches, so larger ones wait less. They stay under a limit of 1 MiB. */
    private static final int NAMED_BATCH_BYTES = 960 << 10;
    /** Whatever --max-bytes is now, an earlier run may have published a line this long. */
    private static final int LONGEST_LINE_BYTES = Batches.MAX_BYTES / 2;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--topic", paramLabel = "T", description = "Default: default.")
    private String topic = "default";

    @Option(
            names = "--name",
            paramLabel = "N",
            description = "Fences any earlier publisher of this name, and stops at the first loss.")
    private @Nullable String name;

    @Option(
            names = "--resume",
            description = "Skips the lines that the name has had ordered, and fails if they differ.")
    private boolean resume;

    @Option(
            names = "--trust-input",
            description = "Lets --resume skip lines that it cannot check, and a name repeat some after a recovery.")
    private boolean trustInput;

    @Option(
            names = "--key-separator",
            paramLabel = "S",
            description = "What comes before the first S is the line's key.")
    private String separator = "";

    @Option(
            names = "--if-unchanged-since",
            paramLabel = "POSITION",
            description = "For a conditional topic: a line is a conflict if its key has a message at or after this.")
    private @Nullable Long unchangedSince;

    @Option(
            names = "--acks",
            description = "Prints each line's position, lost, unknown, or conflict and the key's last position.")
    private boolean acks;

    @Option(names = "--compression", paramLabel = "none|lz4|zstd", description = "Default: none.")
    private Compression compression = Compression.NONE;

    @Option(names = "--max-bytes", paramLabel = "N", description = "The largest message. Default: 1048576.")
    private int maxBytes = 1 << 20;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long a line waits while none is acknowledged. Default: 30.")
    private int timeoutSeconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        UsageException.require(name != null || !resume, "--resume needs --name, which is what the count is kept under");
        UsageException.require(timeoutSeconds > 0, "--timeout must be above 0");
        UsageException.check(() -> Topics.checkWritable(topic));
        PrintWriter out = acks ? new PrintWriter(System.out, false, UTF_8) : null;
        LineSender.Format format = new LineSender.Format(topic, separator.getBytes(UTF_8), maxBytes);
        if (unchangedSince != null) {
            publishIf(unchangedSince, out, format);
            return 0;
        }
        try (Weft weft = server.connect();
                Publisher publisher =
                        UsageException.checked(() -> builder(weft)).open()) {
            long count = publisher.orderedBefore();
            Receipts receipts = new Receipts(out, name != null, resume ? count : 0, count);
            publishAll(sender(weft, publisher, receipts, format), receipts, format);
        }
        return 0;
    }

    private void publishIf(long position, @Nullable PrintWriter out, LineSender.Format format)
            throws IOException, InterruptedException {
        UsageException.require(position >= 0, "--if-unchanged-since cannot be negative");
        UsageException.require(
                !separator.isEmpty(), "--if-unchanged-since needs --key-separator, since a condition is on a key");
        UsageException.require(
                name == null && compression == Compression.NONE,
                "--if-unchanged-since cannot go with --name or --compression");
        try (Weft weft = server.connect()) {
            Receipts receipts = new Receipts(out, false, 0, 0);
            publishAll(
                    new ConditionalLines(weft, receipts, format, position, Duration.ofSeconds(timeoutSeconds)),
                    receipts,
                    format);
        }
    }

    private void publishAll(LineTaker sender, Receipts receipts, LineSender.Format format)
            throws IOException, InterruptedException {
        boolean readAll = pump(sender, format);
        String failure = receipts.finish();
        if (failure != null) {
            sender.onFailed();
            throw new IOException(failure + (readAll ? "" : ". The rest of the input was not read"));
        }
    }

    private PublisherBuilder builder(Weft weft) {
        PublisherBuilder builder = Internals.timeFromProgress(weft.publisher())
                .compression(compression)
                .batchBytes(name == null ? BATCH_BYTES : NAMED_BATCH_BYTES)
                .maxMessageBytes(maxBytes)
                .deliveryTimeout(Duration.ofSeconds(timeoutSeconds))
                .giveUpTimeout(Duration.ofSeconds(timeoutSeconds));
        return name == null ? builder : builder.name(name).acceptRepeats(trustInput);
    }

    private LineSender sender(Weft weft, Publisher publisher, Receipts receipts, LineSender.Format format) {
        long count = publisher.orderedBefore();
        Progress.Noted noted = Progress.noted(publisher);
        Optional<Fingerprint> stored = noted.stored();
        Fingerprint before = stored.filter(last -> last.to() == count).orElse(Fingerprint.emptyAt(count));
        LineSender sender = new LineSender(
                publisher,
                receipts,
                new InputWindow(Duration.ofSeconds(timeoutSeconds)),
                format,
                name == null ? null : new Progress(publisher, topic, before));
        if (resume && count > 0) {
            List<Fingerprint> known = new ArrayList<>(stored.stream().toList());
            long knownTo =
                    stored.filter(last -> last.from() == 0).map(Fingerprint::to).orElse(0L);
            boolean setBack = noted.wasSetBack();
            if (setBack && !trustInput) {
                throw Resumption.uncheckable(
                        "a recovery has set the name back to " + count + " lines, which cannot be checked");
            } else if (!setBack && knownTo < count) {
                known.addAll(new LogSearch(weft, publisher, topic, Duration.ofSeconds(timeoutSeconds)).backTo(knownTo));
            }
            sender.resume(new Resumption(count, known, noted.beyond(), topic, trustInput));
        }
        return sender;
    }

    /** Returns whether it came to the end of the input. After a stop, it reads on only to answer lines that are there. */
    private boolean pump(LineTaker sender, LineSender.Format format) throws IOException, InterruptedException {
        Input input = new Input(new FileInputStream(FileDescriptor.in));
        Lines lines = new Lines(LONGEST_LINE_BYTES + format.separator().length, sender);
        while (!input.hasEnded()) {
            StandardOutput.check();
            Input.Chunk chunk = input.next(INPUT_PATIENCE);
            lines.feed(chunk.bytes(), chunk.length());
            boolean givesUp = !input.hasEnded() && sender.hasStopped() && (!acks || chunk.length() == 0);
            if (givesUp || !input.hasMoreNow()) {
                sender.send();
            }
            if (givesUp) {
                return false;
            }
        }
        lines.finish();
        sender.finish();
        return true;
    }
}
