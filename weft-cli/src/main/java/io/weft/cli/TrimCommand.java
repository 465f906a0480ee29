package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.PlannedRecovery;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.front.Status;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "trim",
        description = {
            "Deletes every message below a position, for good, and prints the first position kept.",
            "Topics with a retention of their own, or with compaction, keep theirs in the archive.",
            "It first names the groups that lose unread messages of their own."
        })
final class TrimCommand implements Runnable {
    private static final int GROUPS_AT_ONCE = 64;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "POSITION", description = "The first position to keep.")
    private long position;

    @Option(names = "--dry-run", description = "Only names those groups, and deletes nothing.")
    private boolean dryRun;

    @Option(
            names = "--force",
            description =
                    "Waits neither for the topic index nor for the archive. Kafka's offsets jump, and every reader below the position is told of a loss.")
    private boolean force;

    @Override
    public void run() {
        UsageException.require(position >= 0, "a position is 0 or more");
        try (Weft weft = dryRun ? server.connectAsAdmin() : server.connect()) {
            Status.Report status = weft.admin().status().join();
            if (force && status.archive() != null && position > status.start()) {
                System.err.println(
                        "Kept topics lose what the archive has not copied. The groups' losses below leave that out.");
            }
            if (dryRun) {
                if (status.rootLeader() == 0 || position > status.end()) {
                    throw new IllegalStateException(
                            status.rootLeader() == 0
                                    ? "the cluster waits for " + status.waitingFor()
                                    : "position " + position + " is past the end of the log, which is " + status.end());
                }
                nameGroups(weft, status.start());
                List<Long> holes =
                        status.holes() == null ? List.of() : status.holes().bounds();
                long positions = new PromotionHoles(
                                holes.stream().mapToLong(Long::longValue).toArray())
                        .messagesIn(status.start(), position);
                boolean someGivenUp =
                        positions > 0 && weft.admin().endOfGivenUp().join() > status.start();
                boolean someKept = positions > 0 && status.archive() != null;
                System.err.println("This would delete " + (someGivenUp || someKept ? "up to " : "") + positions
                        + " messages."
                        + (someKept ? " Topics with a retention of their own, or with compaction, keep theirs." : ""));
                return;
            }
            if (position <= status.end()) {
                try {
                    nameGroups(weft, status.start());
                } catch (WeftException | CompletionException e) {
                    // A trim may be the very thing that the shards, which keep the groups, are waiting for.
                    System.err.println("weft: cannot tell which groups lose unread messages: " + Output.describe(e));
                }
            }
            if (force && position > status.start() && position <= status.end()) {
                System.err.printf(
                        "Positions %d to %d go uncounted, so Kafka's offsets jump and every reader below them is told of a loss%n",
                        status.start(), position - 1);
            }
            System.out.println(
                    (force ? weft.admin().forceTrim(position) : weft.admin().trim(position)).join());
            if (position == status.end() && status.rootLeader() != 0 && !status.ready()) {
                try {
                    goOnAfterLoss(weft);
                } catch (CompletionException e) {
                    System.err.println("weft: the log is trimmed, but may stay stopped, so see `weft status`: "
                            + Output.describe(e));
                }
            }
        }
    }

    /**
     * With every message given up, only lost checkpoints and epochs can still stop the log. No disk is left to bring them
     * back. The trim has not asked to give up groups or names, so those wait for {@code weft admin recover}.
     */
    private static void goOnAfterLoss(Weft weft) {
        Status.Report status = weft.admin().status().join();
        if (status.ready()
                || !status.waitingFor().contains("`weft admin recover`")
                || !status.nodes().stream().allMatch(Status.Node::up)) {
            return;
        }
        try {
            RecoverCommand.recoverSegments(weft, TrimCommand::judge, PlannedRecovery::acceptForMessages);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean judge(PlannedRecovery recovery) {
        boolean goesOn = mayGoOn(recovery.plan(), recovery.lostArchiveSegments(), recovery.archive());
        PlanText.aborted(recovery.abortedTransactions()).forEach(System.err::println);
        return goesOn;
    }

    static boolean mayGoOn(RecoveryPlan plan, int lostArchiveSegments, @Nullable ArchivePlan archive) {
        PlanText.lines(plan, lostArchiveSegments, archive).forEach(System.err::println);
        if (plan.lostMessages() > 0
                || lostArchiveSegments > 0
                || Stream.of(plan.downNodes(), plan.groups(), plan.names()).anyMatch(list -> !list.isEmpty())) {
            throw new IllegalStateException(
                    "the log is trimmed, but stays stopped, since that is more than the trim asked"
                            + " for. To give it up, run `weft admin recover --accept-data-loss --plan " + plan.id()
                            + "`");
        }
        if (plan.setBackBuckets().length + plan.emptiedBuckets().length + plan.unconfirmedBuckets().length > 0) {
            System.err.println(
                    "Groups and names in those ranges are refused until you confirm that with `weft admin recover`.");
        }
        return plan.lostSegments() > 0;
    }

    private void nameGroups(Weft weft, long start) {
        List<String> names = position > start ? weft.groups().list() : List.of();
        for (int from = 0; from < names.size(); from += GROUPS_AT_ONCE) {
            List<String> some = names.subList(from, Math.min(names.size(), from + GROUPS_AT_ONCE));
            weft.groups()
                    .describeWithLagsAsync(some, false, position)
                    .join()
                    .forEach(counted -> counted.lag().ifPresent(lag -> name(counted.group(), start, lag)));
        }
    }

    private void name(GroupInfo group, long start, Lag lag) {
        long lowest = group.end() - group.lag().orElse(0);
        long lost = Math.min(lag.messages(), position - Math.max(start, lowest));
        if (lost > 0) {
            String place = group.position().isPresent() ? " is at " + lowest + ", and" : "";
            System.err.printf(
                    "Group %s%s %s %s%d unread messages%n",
                    group.name(), place, dryRun ? "would lose" : "loses", lag.exact() ? "" : "up to ", lost);
        }
    }
}
