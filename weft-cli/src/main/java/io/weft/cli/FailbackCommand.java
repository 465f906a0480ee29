package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.StandbyAdmin;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.node.http.MessagePrinter;
import io.weft.protocol.admin.StandbyMessages.FailbackPlan;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Nothing is dropped until the tail is whole and synced under its name. */
@Command(
        name = "failback",
        description =
                "Makes an old primary the standby of the cluster that was promoted, and copies only what it lacks."
                        + " Send it to the old primary. Without an option, it only prints the plan.")
final class FailbackCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(
            names = "--tail",
            paramLabel = "FILE",
            description =
                    "Does it, after saving the messages that the promoted cluster did not get in this new file, as JSON lines.")
    private @Nullable Path tail;

    @Option(names = "--accept-data-loss", description = "Does it without saving those messages.")
    private boolean accepts;

    @Override
    public Integer call() throws IOException {
        UsageException.require(tail == null || !accepts, "give --tail or --accept-data-loss, not both");
        UsageException.require(
                tail == null || Files.notExists(tail, LinkOption.NOFOLLOW_LINKS),
                tail + " exists, and a tail is never overwritten: name a new file");
        announcePromotion();
        try (Weft weft = server.connect()) {
            StandbyAdmin admin = weft.admin().standby();
            FailbackPlan plan = admin.planFailback(tail != null).join();
            print(plan);
            if (tail != null) {
                System.out.printf(
                        "Saved %,d messages in %s.%n", save(admin.tail(plan).join(), tail), tail);
            } else if (!accepts) {
                System.err.println("Nothing has been dropped. To go ahead, add --tail FILE.");
                return 0;
            }
            failBack(admin);
        }
        return 0;
    }

    /** A cluster that hears of it only now ends its clients. */
    private void announcePromotion() {
        try (Weft weft = server.connect()) {
            weft.admin().standby().planFailback(false).join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof WeftException failure) || failure.code() != Failure.Code.OTHER_HISTORY) {
                throw e;
            }
        }
    }

    private static void print(FailbackPlan plan) {
        System.out.printf(
                "The new primary at %s has this cluster's log below position %d. This cluster ends at %d.%n",
                Output.printable(String.join(",", plan.primary())), plan.sharedEnd(), plan.end());
        System.out.printf(
                "Failing back drops those %,d positions, and this cluster's later commits and changes to topics, users and quotas.%n",
                plan.end() - plan.sharedEnd());
    }

    private static long save(List<ReaderBuilder> readers, Path file) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        UsageException.require(Files.isDirectory(folder), "there is no folder " + folder);
        Path draft = Files.createTempFile(folder, "tail", ".part");
        long messages = 0;
        try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
            MessagePrinter lines = new MessagePrinter(new BufferedOutputStream(out));
            for (ReaderBuilder builder : readers) {
                messages += copy(builder, lines);
            }
            lines.flush();
            out.getFD().sync();
            Files.move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        }
        return messages;
    }

    private static long copy(ReaderBuilder builder, MessagePrinter lines) {
        long messages = 0;
        try (Reader reader =
                builder.stallTimeout(Duration.ofNanos(Times.CLIENT_TIMEOUT_NS)).open()) {
            while (!reader.isFinished()) {
                messages += reader.poll(Duration.ofNanos(Times.CALL_NS), message -> {
                    try {
                        lines.print(message);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
            }
        }
        return messages;
    }

    /** The nodes stop before they can answer. Those that are back at once know no users yet. */
    private static void failBack(StandbyAdmin admin) {
        System.err.println("Every node of this cluster stops now. Start each again, unless a supervisor does.");
        try {
            admin.failBack().join();
            System.err.println("This cluster is a standby now, and copies what it lacks: see `weft status`.");
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof WeftException failure) || failure.code() == Failure.Code.INVALID) {
                throw e;
            }
            System.err.println(
                    "The nodes no longer answer. Once they run, `weft status` must say that this cluster is a standby.");
        }
    }
}
