package io.weft.cli;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Admin;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.RevokeKey;
import io.weft.protocol.front.AskPin;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.front.Status;
import io.weft.protocol.front.Survival;
import io.weft.protocol.net.netty.Addresses;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Changes a running cluster: its settings, its nodes, its shards and the start of its log.",
        subcommands = {
            ClusterSettingsCommand.class,
            QuotaCommand.class,
            TrimCommand.class,
            AbortCommand.class,
            StartWithoutCommand.class,
            RecoverCommand.class,
            BackupCommand.class,
            StandbyCommands.Switch.class,
            StandbyCommands.Promote.class,
            FailbackCommand.class,
            StandbyCommands.Detach.class,
            KeysCommand.class
        })
final class AdminCommand {
    static final long POLL_MS = 200;

    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final String NO_WAIT = "Returns once the change has begun.";

    @Command(description = "Prints the settings of a new node. It joins when `weft node --config FILE` starts it.")
    void add(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "HOST:PORT", description = "Where the new node will listen.") String listen,
            @Option(names = "--id", paramLabel = "N", description = "Its node id. Default: one above the highest.")
                    @Nullable
                    Integer id) {
        UsageException.checked(() -> Addresses.parse(listen));
        try (Weft weft = server.connectAsAdmin()) {
            Status.Report report = weft.admin().status().join();
            if (report.rootLeader() == 0) {
                throw new IllegalStateException(
                        "no node can be added while the cluster waits for " + report.waitingFor());
            }
            List<Status.Node> nodes = report.nodes();
            int newId = id != null
                    ? id
                    : nodes.stream().mapToInt(Status.Node::id).max().orElse(0) + 1;
            if (nodes.stream()
                    .anyMatch(node -> node.id() == newId || node.address().equals(listen))) {
                throw new IllegalStateException(
                        "the cluster has a node " + newId + " or a node at " + listen + ": see `weft status`");
            }
            System.out.println("cluster.id=" + report.clusterId());
            System.out.println("node.id=" + newId);
            System.out.println("listen=" + listen);
            System.out.println("faults=" + report.faults());
            System.out.println("seeds=" + voters(report));
            System.out.println("data.dir=node" + newId);
            Optional.ofNullable(report.archive())
                    .ifPresent(archive -> archive.nodeSettings().forEach(System.out::println));
            if (server.credentials().tls() != null) {
                String name = "node-" + newId;
                System.out.printf("tls.ca=ca.pem%ntls.cert=%s.pem%ntls.key=%s.key%n", name, name);
                System.err.println("Run `weft certificate " + name + " --node-host "
                        + Addresses.parse(listen).getHostString()
                        + "`, and put its two files and ca.pem beside these settings.");
            }
        }
    }

    @Command(description = "Moves a node's shards, copies and vote to other nodes, so that it can be removed.")
    void drain(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "NODE", description = "The node's id.") int node,
            @Option(names = "--cancel", description = "Lets the node take work again.") boolean cancel,
            @Option(names = "--no-wait", description = NO_WAIT) boolean noWait)
            throws InterruptedException {
        try (Weft weft = server.connect()) {
            (cancel ? weft.admin().undrain(node) : weft.admin().drain(node)).join();
            if (!cancel && !noWait) {
                await(weft.admin(), report -> leftOn(report, node));
                System.err.println("Node " + node + " is drained. Stop it, then run `weft admin remove " + node + "`.");
                warnOfSurvival(server);
            }
        }
    }

    /** The change is done, so nothing here fails the command. */
    private static void warnOfSurvival(ServerOptions server) {
        String unknown = "weft: how many failures the cluster survives now is not known: ";
        try (NodeCaller caller = server.caller()) {
            Status.Report report = caller.askAny(server.servers(), new Status(), STATUS_TIMEOUT);
            if (report.rootLeader() == 0) {
                System.err.println(unknown + "the root has no leader");
                return;
            }
            BrokerDisks.findUnfit(caller, server.servers())
                    .map(unfit -> Survival.of(report, unfit).warning())
                    .filter(warning -> !warning.isEmpty())
                    .ifPresent(System.err::println);
        } catch (IOException e) {
            System.err.println(unknown + e.getMessage());
        }
    }

    private static String leftOn(Status.Report report, int id) {
        Status.Node node = report.nodes().stream()
                .filter(listed -> listed.id() == id && listed.draining())
                .findAny()
                .orElseThrow(() -> new IllegalStateException("the drain of node " + id + " was cancelled"));
        long shards =
                report.shards().stream().filter(shard -> shard.node() == id).count();
        if (shards > 0 || node.segments() > 0) {
            return shards + " shards and " + node.segments() + " segments to move";
        }
        if (node.voter() && report.nodes().stream().noneMatch(AdminCommand::isSpare)) {
            throw new IllegalStateException("node " + id
                    + " is empty but still votes: add a node with the root role, which will take its place."
                    + " Until then it stays draining, unless you run `weft admin drain " + id + " --cancel`");
        }
        return node.voter() ? "a spare to take its vote" : "";
    }

    private static boolean isSpare(Status.Node node) {
        return node.up() && !node.voter() && !node.draining() && node.roles().contains("root");
    }

    @Command(
            description =
                    "Ends the access of a certificate's key, for good. Removed and replaced nodes' keys end by themselves.")
    void revoke(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "CERTIFICATE", description = "The certificate's file, in PEM.") Path certificate)
            throws IOException {
        X509Certificate revoked = KeyId.read(certificate);
        if (revoked.getBasicConstraints() >= 0) {
            throw new UsageException(certificate
                    + " is a CA's certificate, and revoking its key would end nobody's access."
                    + " Revoke those that it signed, or change the CA");
        }
        KeyId key = KeyId.of(revoked);
        try (Weft weft = server.connect()) {
            weft.admin().change(new RevokeKey(key)).join();
        }
        System.err.println("Revoked the key " + key.hex());
    }

    @Command(description = "Ends a hold on the object store's files, such as that of a backup which you have deleted.")
    void release(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "HOLD", description = "Its id, as `weft status` shows it.") String id) {
        try (Weft weft = server.connectAsAdmin()) {
            Status.Archive archive = weft.admin().status().join().archive();
            if (archive == null
                    || archive.holds().stream().noneMatch(hold -> hold.id().equals(id))) {
                throw new IllegalStateException("there is no such hold: see `weft status`");
            }
            weft.admin().releaseHold(id).join();
        }
    }

    @Command(description = "Forgets a node that has been drained and stopped, and revokes its key.")
    void remove(
            @Mixin ServerOptions server, @Parameters(paramLabel = "NODE", description = "The node's id.") int node) {
        try (Weft weft = server.connect()) {
            if (weft.admin().status().join().nodes().stream().noneMatch(listed -> listed.id() == node)) {
                throw new IllegalStateException("there is no node " + node + ": see `weft status`");
            }
            weft.admin().remove(node).join();
        }
    }

    @Command(description = "Changes f, under load: how many nodes may fail at once. Returns when the new f holds.")
    void faults(
            @Mixin ServerOptions server,
            @Parameters(
                            paramLabel = "F",
                            description =
                                    "From 0 to 4, and at most twice the lowest f that the cluster has had. It takes 2F+1 brokers and as many nodes with the role root.")
                    int faults,
            @Option(names = "--no-wait", description = NO_WAIT) boolean noWait)
            throws InterruptedException {
        try (Weft weft = server.connect()) {
            weft.admin().changeFaults(faults).join();
            if (!noWait) {
                await(weft.admin(), report -> leftToChange(report, faults));
                System.err.println("f is " + faults + ". A node's seeds should name the root's voters: "
                        + voters(weft.admin().status().join()));
                warnOfSurvival(server);
            }
        }
    }

    private static String leftToChange(Status.Report report, int faults) {
        if (report.wantedFaults() != faults) {
            throw new IllegalStateException("someone else has asked for f = " + report.wantedFaults() + " since");
        }
        return report.faultsChange() == null ? "" : report.faultsChange().waitingFor();
    }

    private static String voters(Status.Report report) {
        return report.nodes().stream()
                .filter(Status.Node::voter)
                .map(Status.Node::address)
                .collect(Collectors.joining(","));
    }

    @Command(description = "Splits and merges shards, under load, until there are this many.")
    void reshard(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "SHARDS", description = "From 1 to 256.") int shards,
            @Option(names = "--no-wait", description = NO_WAIT) boolean noWait)
            throws InterruptedException {
        try (Weft weft = server.connect()) {
            weft.admin().reshard(shards).join();
            if (!noWait) {
                await(weft.admin(), report -> leftToReshard(report, shards));
            }
        }
    }

    private static String leftToReshard(Status.Report report, int shards) {
        if (report.wantedShards() != shards) {
            throw new IllegalStateException("someone else has asked for " + report.wantedShards() + " shards since");
        }
        return leftToRecut(report.shards(), shards);
    }

    /** Amid an earlier reshard their number can be right while their sizes are not. */
    static String leftToRecut(List<Status.Shard> present, int shards) {
        long done = present.stream()
                .filter(shard -> Math.abs((shard.endBucket() - shard.firstBucket()) * shards - Buckets.COUNT) < shards)
                .count();
        return done == shards && present.size() == shards ? "" : shards + " equal shards, of which there are " + done;
    }

    @Command(description = "Moves a shard to a node, and keeps it there while that node is up.")
    void move(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "SHARD", description = "The shard's id.") int shard,
            @Parameters(paramLabel = "NODE", description = "The node's id.") int node,
            @Option(names = "--no-wait", description = NO_WAIT) boolean noWait)
            throws InterruptedException {
        try (Weft weft = server.connect()) {
            weft.admin().move(shard, node).join();
            if (!noWait) {
                await(weft.admin(), report -> leftToMove(server, report, shard, node));
            }
        }
    }

    static String leftToMove(ServerOptions server, Status.Report report, int id, int node) {
        Status.Shard shard = report.shards().stream()
                .filter(listed -> listed.id() == id)
                .findAny()
                .orElseThrow(() -> new IllegalStateException("shard " + id + " has been merged into another"));
        if (report.nodes().stream().noneMatch(listed -> listed.id() == node && listed.up() && !listed.draining())) {
            throw new IllegalStateException("node " + node + " can no longer take a shard: see `weft status`");
        }
        if (shard.node() == node) {
            return "";
        }
        AskPin.Pin pin = askPin(server, id, node);
        if (pin.node() != node) {
            throw new IllegalStateException(
                    "another move, a reshard or a failure of node " + node + " has called this move off");
        }
        return "node " + node + " to take shard " + id
                + (pin.isSlow() ? ". It is listed as slow or badly connected, and gets no shards until that ends" : "");
    }

    /** The move counts as standing if that cannot be learned now. */
    private static AskPin.Pin askPin(ServerOptions server, int shard, int node) {
        try (NodeCaller caller = server.caller()) {
            return caller.askAny(server.servers(), new AskPin(shard), ASK_TIMEOUT);
        } catch (IOException e) {
            return new AskPin.Pin(node, false);
        }
    }

    /** Polls until nothing is left, and tells the user each time that what is left changes. */
    static void await(Admin admin, Function<Status.Report, String> left) throws InterruptedException {
        await(() -> {
            Status.Report report = admin.status().join();
            return report.rootLeader() == 0 ? report.waitingFor() : left.apply(report);
        });
    }

    /** The change goes on while no node answers, so that is no failure of it. */
    static void await(Supplier<String> left) throws InterruptedException {
        String told = "";
        while (true) {
            String now;
            try {
                now = left.get();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof WeftException cause && new Failure(cause.code(), "").isPassing())) {
                    throw e;
                }
                now = "a node to answer";
            }
            if (now.isEmpty()) {
                return;
            }
            if (!now.equals(told)) {
                System.err.println("Waiting for " + now);
                told = now;
            }
            Thread.sleep(POLL_MS);
        }
    }
}
