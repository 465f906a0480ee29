package io.weft.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.PlannedRecovery;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = {
            "Says what a loss beyond f has cost, and with --accept-data-loss goes on without it in a new history.",
            "Bring back the missing nodes or disks instead if you can."
        })
final class RecoverCommand implements Callable<Integer> {
    private static final int MOST_TRIES = 30;

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--accept-data-loss", description = "Gives up what is lost, for good.")
    private boolean accepted;

    @Option(
            names = "--accept-repeats",
            description = "Lets all names whose counts a recovery has lost open again. They may repeat messages.")
    private boolean acceptsRepeats;

    @Option(names = "--plan", paramLabel = "ID", description = "Goes on only if the loss is still that of this plan.")
    private @Nullable String planId;

    @Option(names = "--json", description = "Prints the plan as JSON, with its whole lists.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Weft weft = server.builder().connectLazily()) {
            Status.Report report = weft.admin().status().join();
            if (report.rootLeader() == 0 && acceptsRepeats) {
                throw new IllegalStateException(
                        "--accept-repeats needs a leader, and the root has none: start the voters, or"
                                + " recover them without that flag, and then run this again. Nothing has been changed");
            } else if (report.rootLeader() == 0) {
                recoverRoot(weft, report);
            } else if (recoverSegments(weft, this::decide, PlannedRecovery::accept)) {
                if (acceptsRepeats) {
                    acceptRepeatsInNewHistory();
                }
            } else if (acceptsRepeats) {
                acceptRepeats(weft);
            } else {
                throw new IllegalStateException("node " + report.rootLeader()
                        + " leads the root, and every segment has a copy, so there is nothing to recover");
            }
        }
        return 0;
    }

    /** The recovery has ended its own client, and the history of {@code --history-id}. A new client may still meet a node that lags. */
    private void acceptRepeatsInNewHistory() throws InterruptedException {
        for (int tries = 1; ; tries++) {
            try (Weft weft = Weft.builder(server.servers())
                    .credentials(server.credentials())
                    .connectLazily()) {
                acceptRepeats(weft);
                return;
            } catch (CompletionException e) {
                if (tries == MOST_TRIES || !hasCode(e, Failure.Code.OTHER_HISTORY)) {
                    throw new IllegalStateException(
                            "the recovery has been made, but names may still be refused."
                                    + " Run `weft admin recover --accept-repeats`: " + Output.describe(e),
                            e);
                }
                Thread.sleep(AdminCommand.POLL_MS);
            }
        }
    }

    private static void acceptRepeats(Weft weft) {
        weft.admin().acceptRepeats().join();
        System.err.println("Every name can be opened again.");
    }

    private static boolean hasCode(CompletionException thrown, Failure.Code code) {
        return thrown.getCause() instanceof WeftException cause && cause.code() == code;
    }

    /** Says whether to go on with a plan. */
    interface Judge {
        boolean accepts(PlannedRecovery recovery) throws IOException;
    }

    /** Plans, and plans again for as long as the cluster changes under it. Returns whether it has recovered. */
    static boolean recoverSegments(Weft weft, Judge judge, Function<PlannedRecovery, CompletableFuture<Done>> accept)
            throws IOException {
        for (int plans = 1; ; plans++) {
            try {
                PlannedRecovery recovery = weft.admin()
                        .planRecovery(work -> System.err.println("The leader is " + work))
                        .join();
                if (recovery.plan().givesUpNothing() || !judge.accepts(recovery)) {
                    return false;
                }
                accept.apply(recovery).join();
                System.err.println(
                        recovery.plan().lostSegments() == 0
                                ? "Groups and names are served again."
                                : "The log goes on in a new history. Restart its clients, and see `weft status`.");
                return true;
            } catch (CompletionException e) {
                if (plans == MOST_TRIES || !hasCode(e, Failure.Code.FENCED)) {
                    throw e;
                }
                System.err.println("Planning again: " + Output.describe(e));
            }
        }
    }

    private record Shown(
            @JsonUnwrapped RecoveryPlan plan,
            int lostArchiveSegments,
            @Nullable ArchivePlan archive,
            List<String> abortedTransactions) {}

    private boolean decide(PlannedRecovery recovery) throws IOException {
        RecoveryPlan plan = recovery.plan();
        if (json) {
            Output.json(new Shown(
                    plan, recovery.lostArchiveSegments(), recovery.archive(), recovery.abortedTransactions()));
        } else {
            PlanText.lines(plan, recovery.lostArchiveSegments(), recovery.archive())
                    .forEach(System.out::println);
            PlanText.aborted(recovery.abortedTransactions()).forEach(System.out::println);
        }
        requireConsent(plan.id(), "Nothing has been changed");
        return true;
    }

    private void recoverRoot(Weft weft, Status.Report report) throws IOException {
        RootRemains best = weft.admin().rootRemains().join();
        String id = best.term() + "-" + best.index();
        if (json) {
            Output.json(best);
        } else {
            PlanText.lines(id, best).forEach(System.out::println);
        }
        requireConsent(id, "The cluster waits for " + report.waitingFor());
        weft.admin().recover().join();
        System.err.println(
                "The voters that are running will go on in a new history if they are a majority. If `weft status`"
                        + " then says that segments are lost too, run this again.");
    }

    private void requireConsent(String id, String state) {
        if (planId != null && !planId.equals(id)) {
            throw new IllegalStateException(
                    "the loss is no longer that of plan " + planId + ". Nothing has been changed");
        }
        UsageException.require(accepted, state + ". To give that up, add --accept-data-loss --plan " + id);
    }
}
