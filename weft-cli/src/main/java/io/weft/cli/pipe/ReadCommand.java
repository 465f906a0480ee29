package io.weft.cli.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.StandardOutput;
import io.weft.cli.common.UsageException;
import io.weft.client.GroupInfo;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the log. A group's position is committed only after the lines have left this process. */
@Command(description = "Prints messages in the log's order, up to the end that it found when it began.")
public final class ReadCommand implements Callable<Integer> {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
    private static final long LEAVE_SECONDS = 3;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(
            names = "--from",
            paramLabel = LogPlace.LABEL,
            description = "Where to start, unless the group has a position. A time is like 2027-01-05T12:00:00Z."
                    + " kept:POSITION passes over what is gone from there on.")
    private @Nullable String from;

    @Option(names = "--count", paramLabel = "N", description = "Stops after this many messages.")
    private long count = Long.MAX_VALUE;

    @Option(names = "--follow", description = "Waits for new messages at the end.")
    private boolean follow;

    @Option(names = "--topic", paramLabel = "T", description = "Reads only this topic. It may be repeated.")
    private List<String> topics = new ArrayList<>();

    @Option(
            names = "--group",
            paramLabel = "G",
            description = "Starts where the group left off, and commits what was printed.")
    private @Nullable String group;

    @Option(names = "--key", paramLabel = "K", description = "Reads only the messages with this key.")
    private @Nullable String key;

    @Option(names = "--last", description = "Prints only the key's last message.")
    private boolean last;

    @Option(names = "--shared", description = "Divides the keys among the group's members.")
    private boolean shared;

    @Option(names = "--name", paramLabel = "N", description = "What `weft groups describe` calls this member.")
    private @Nullable String name;

    @Option(
            names = "--poll-timeout",
            paramLabel = "SECONDS",
            description = "How long its output may be blocked before another member gets its keys. Default: 300.")
    private @Nullable Integer pollTimeoutSeconds;

    @Option(names = "--format", paramLabel = "value|json", description = "Default: value.")
    private Format format = Format.VALUE;

    private volatile boolean leaving;

    private enum Format {
        VALUE,
        JSON
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        UsageException.require(count >= 0, "--count cannot be negative");
        UsageException.require(group != null || !shared, "--shared needs --group");
        UsageException.require(
                group != null || (name == null && pollTimeoutSeconds == null),
                "--name and --poll-timeout need --group");
        UsageException.require(key == null || group == null, "--key cannot go with --group");
        UsageException.require(!last || (key != null && !follow), "--last needs --key, and cannot go with --follow");
        LogPlace start = LogPlace.parse("--from", Objects.requireNonNullElse(from, "start"));
        FileOutputStream out = new FileOutputStream(FileDescriptor.out);
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        try (Weft weft = server.connect();
                Reader reader = open(weft, start)) {
            if (group != null) {
                Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(reader, left)));
            }
            try {
                if (last) {
                    printLast(reader, out);
                } else {
                    print(reader, printer(out));
                }
            } catch (TrimmedException e) {
                throw withRemedy(e, weft);
            }
        } catch (IOException | UncheckedIOException e) {
            if (!StandardOutput.isClosedPipe(e)) {
                throw e;
            }
        } finally {
            left.complete(true);
        }
        return 0;
    }

    private Reader open(Weft weft, LogPlace start) throws InterruptedException {
        ReaderBuilder builder = UsageException.checked(() -> start.startHere(builder(weft)));
        GroupInfo known = group == null
                ? null
                : weft.groups()
                        .describeAsync(group)
                        .exceptionally(isNew -> null)
                        .join();
        if (known != null) {
            noteSurprises(known);
        }
        if (follow && (known == null || known.position().isEmpty())) {
            start.awaitTime();
        }
        return builder.open();
    }

    private ReaderBuilder builder(Weft weft) {
        ReaderBuilder builder = weft.reader().topics(topics);
        if (group != null) {
            builder.group(group);
        }
        if (name != null) {
            builder.memberName(name);
        }
        if (pollTimeoutSeconds != null) {
            builder.pollTimeout(Duration.ofSeconds(pollTimeoutSeconds));
        }
        if (key != null) {
            builder.key(key.getBytes(UTF_8));
        }
        if (shared) {
            builder.sharedByKey();
        }
        return follow ? builder : builder.untilEnd().stallTimeout(STALL_TIMEOUT);
    }

    private Printer printer(OutputStream out) throws IOException {
        return format == Format.JSON ? new Printer.Json(out) : new Printer.Values(out);
    }

    private void printLast(Reader reader, OutputStream out) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        Printer printer = printer(line);
        while (count > 0 && !reader.isFinished()) {
            reader.poll(POLL_TIMEOUT, message -> {
                try {
                    line.reset();
                    printer.print(message);
                    printer.flush();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        line.writeTo(out);
    }

    /** A group goes on from its lowest position, since other members may be behind this one. */
    private WeftException withRemedy(TrimmedException loss, Weft weft) {
        String remedy = group == null
                ? "read with `--from kept:" + loss.start() + "`"
                : "run `weft groups reset " + group + " --to kept:"
                        + weft.groups().describe(group).position().orElse(0) + "`";
        return new WeftException(loss.code(), loss.getMessage() + ". To accept the loss, " + remedy);
    }

    private void noteSurprises(GroupInfo known) {
        if (known.position().isPresent() && from != null) {
            System.err.println("weft: --from is ignored, since the group has a position. `weft groups reset` moves it");
        }
        if (known.position().isPresent() && !Set.copyOf(known.topics()).equals(Set.copyOf(topics))) {
            System.err.println("weft: the group has one position for all topics, which is "
                    + known.position().getAsLong());
        }
    }

    private void print(Reader reader, Printer printer) throws IOException {
        long committed = -1;
        for (long wanted = count; wanted > 0 && !reader.isFinished() && !leaving; ) {
            try {
                int printed = reader.poll(POLL_TIMEOUT, (int) Math.min(wanted, Integer.MAX_VALUE), message -> {
                    try {
                        printer.print(message);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
                wanted -= printed;
                // A member that gains keys goes back, and one poll can take it to the same position again.
                committed = printed > 0 ? -1 : committed;
            } finally {
                printer.flush();
            }
            if (group != null && reader.position() != committed && commit(reader, wanted == 0)) {
                committed = reader.position();
            }
        }
    }

    /** A commit that fails is fatal only if no later one can make up for it. */
    private boolean commit(Reader reader, boolean isLast) {
        try {
            reader.commit();
            return true;
        } catch (WeftException e) {
            if (isLast || reader.isFinished()) {
                throw e;
            }
            System.err.println("weft: a commit failed, so lines may be printed again: " + e.getMessage());
            return false;
        }
    }

    /** On a signal, lets the reader commit and leave its group, so that the next member need not wait. */
    private void leave(Reader reader, CompletableFuture<Boolean> left) {
        leaving = true;
        reader.wakeup();
        left.completeOnTimeout(false, LEAVE_SECONDS, TimeUnit.SECONDS).join();
    }
}
