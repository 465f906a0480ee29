package io.weft.cli;

import io.weft.cli.common.NodeCaller;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Finds the brokers that cannot store, which a status report does not show. */
final class BrokerDisks {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private BrokerDisks() {}

    /** Empty if that is not known, and then the user is told why. */
    static Optional<UnfitBrokers> findUnfit(NodeCaller caller, String servers) {
        try {
            return Optional.of(caller.askAny(servers, new ListUnfitBrokers(), TIMEOUT));
        } catch (IOException e) {
            System.err.println(
                    "weft: the state of the brokers' disks is not known, nor how many failures the cluster survives: "
                            + e.getMessage());
            return Optional.empty();
        }
    }
}
