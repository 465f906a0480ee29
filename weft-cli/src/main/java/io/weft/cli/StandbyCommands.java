package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.client.Weft;
import io.weft.protocol.admin.StandbyMessages.PromotionPlan;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.time.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands about a standby, and its lines in the status. */
final class StandbyCommands {
    private StandbyCommands() {}

    /** As `weft status --json` shows it. */
    record Shown(String role, long behindMs, List<String> partner, String problem) {
        static @Nullable Shown of(@Nullable Pairing pairing) {
            return pairing == null
                    ? null
                    : new Shown(pairing.role().label(), pairing.behindMs(), pairing.partner(), pairing.problem());
        }
    }

    static void print(Pairing pairing) {
        String other = Output.printable(String.join(",", pairing.partner()));
        String behind =
                pairing.behindMs() < 0 ? "making its first copy" : "%,d ms behind".formatted(pairing.behindMs());
        System.out.println(
                switch (pairing.role()) {
                    case ALONE, PRIMARY ->
                        "Its standby at " + other + " is "
                                + (pairing.behindMs() < 0 ? "not known to have a copy" : behind);
                    case STARTING, STANDBY -> "It is a standby of " + other + ", and is " + behind;
                    case DETACHED -> "IT HAS BEEN DETACHED from " + other + ", and only serves what it had then";
                    case PROMOTED ->
                        "It has been promoted, and has yet to tell its old primary at " + other
                                + ". If that is gone, run `weft admin detach`";
                    case SUPERSEDED ->
                        "ITS STANDBY AT " + other
                                + " HAS BEEN PROMOTED, so it only serves what it had then. See `weft admin failback`";
                });
        if (pairing.problem().equals(Pairing.BOTH_ORDER)) {
            System.out.println("THE LOG HAS PARTED: " + Pairing.BOTH_ORDER);
        } else if (!pairing.problem().isEmpty() && pairing.role() != Pairing.Role.PROMOTED) {
            System.out.println("THE STANDBY IS STUCK: " + Output.printable(pairing.problem()));
        }
    }

    private static void warn(PromotionPlan plan) {
        plan.weaknesses().forEach(each -> System.err.println("THE LOG WILL SURVIVE LESS: " + Output.printable(each)));
    }

    @Command(
            name = "switch",
            description = "Has a standby and its primary swap their roles, and loses nothing. Send it to the standby.")
    static final class Switch implements Callable<Integer> {
        private static final Duration PATIENCE = Duration.ofSeconds(60);

        @Mixin
        private ServerOptions server = new ServerOptions();

        private String told = "";

        @Override
        public Integer call() {
            try (Weft weft = server.connect()) {
                warn(weft.admin().standby().planPromotion().join());
                Pairing now =
                        weft.admin().standby().switchOver(PATIENCE, this::tell).join();
                System.err.println(
                        "This cluster is the primary now, and " + Output.printable(String.join(",", now.partner()))
                                + " follows it. Weft's running clients move by themselves. Point all others here.");
            }
            return 0;
        }

        private void tell(Pairing pairing) {
            if (!pairing.problem().isEmpty() && !pairing.problem().equals(told)) {
                told = pairing.problem();
                System.err.println("Waiting, because " + Output.printable(told));
            }
        }
    }

    @Command(
            name = "promote",
            description = "Makes a standby the primary when its primary is lost. Send it to the standby.")
    static final class Promote implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Option(names = "--accept-data-loss", description = "Does it. Without this, it only prints the plan.")
        private boolean accepts;

        @Override
        public Integer call() throws InterruptedException {
            try (Weft weft = server.connect()) {
                print(weft.admin().standby().planPromotion().join());
                if (!accepts) {
                    System.err.println("Nothing has changed. To go ahead, add --accept-data-loss.");
                    return 0;
                }
                weft.admin().standby().promote().join();
            }
            try (Weft weft = Weft.builder(server.servers())
                    .credentials(server.credentials())
                    .connect()) {
                AdminCommand.await(weft.admin(), report -> report.ready() ? "" : report.waitingFor());
                System.err.println("This cluster is the primary now, with the history " + weft.history()
                        + ". Start the clients again with its addresses.");
            }
            return 0;
        }

        private static void print(PromotionPlan plan) {
            System.out.printf(
                    "The standby has every position below %d, as the primary had them at %s (%,d ms ago).%n",
                    plan.end(),
                    Instant.ofEpochMilli(plan.wallMs()),
                    plan.pairing().behindMs());
            System.out.printf(
                    "The primary was last seen to end at %d, so at least %,d messages would be lost."
                            + " So would all that it has acknowledged or committed since, which is unknown here.%n",
                    plan.reportedEnd(), plan.reportedEnd() - plan.end());
            System.out.printf(
                    "The log would go on at position %d. Open transactions would be aborted.%n", plan.ceiling());
            warn(plan);
            if (plan.pairing().problem().isEmpty()
                    && plan.pairing().behindMs() < TimeUnit.NANOSECONDS.toMillis(Times.RELAYED_CALL_NS)) {
                System.out.println("THE PRIMARY HAS JUST ANSWERED. If it runs, `weft admin switch` loses nothing.");
            }
        }
    }

    @Command(name = "detach", description = "Has a primary forget its standby. Send it to the primary.")
    static final class Detach implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Override
        public Integer call() {
            try (Weft weft = server.connect()) {
                weft.admin().standby().detach().join();
            }
            System.err.println("The standby has been detached. If it is down or cut off, it has not heard of that."
                    + " Do not promote it then: it lacks all that follows.");
            return 0;
        }
    }
}
