package io.weft.cli;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.ServerOptions;
import io.weft.client.Admin;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "start-without",
        description = {
            "Lets a cold start go on without a voter whose process has ended for good, and keeps the history.",
            "It counts as one of the f lost disks. Never name a voter that may only be paused or cut off."
        })
final class StartWithoutCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The ids of up to f voters.")
    private List<Integer> nodes = new ArrayList<>();

    /** Voters that are still starting miss the word, so it is repeated until there is a leader. */
    @Override
    public Integer call() throws InterruptedException, IOException {
        if (!server.credentials().token().isEmpty()) {
            // It seldom works without the root. Each node is asked once, since publishers are waiting.
            try (NodeCaller caller = server.caller()) {
                caller.askAny(server.servers(), new Status(), Duration.ofNanos(Times.LONG_CALL_NS));
            }
        }
        try (Weft weft = server.builder().connectLazily()) {
            Admin admin = weft.admin();
            admin.startWithout(nodes).join();
            long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
            while (true) {
                Thread.sleep(AdminCommand.POLL_MS);
                Status.Report report = admin.status().join();
                if (report.rootLeader() != 0) {
                    System.err.println("Node " + report.rootLeader() + " leads the root, in the same history.");
                    return 0;
                }
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new IllegalStateException("the running voters no longer wait for nodes " + nodes
                            + ", but the cluster still waits for " + report.waitingFor());
                }
                repeat(admin);
            }
        }
    }

    private void repeat(Admin admin) {
        try {
            admin.startWithout(nodes).join();
        } catch (CompletionException ignored) {
            // As when they have just stopped waiting. The next status tells.
        }
    }
}
