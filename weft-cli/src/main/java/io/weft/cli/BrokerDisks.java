package io.weft.cli;

import io.weft.cli.common.Caller;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Finds the brokers that cannot store, which a status report does not show. */
final class BrokerDisks {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private BrokerDisks() {}

    /** Empty if that is not known, and then the user is told why. The caller must have had an answer from the servers. */
    static Optional<UnfitBrokers> findUnfit(Caller caller, String servers) {
        ListUnfitBrokers request = new ListUnfitBrokers();
        if (!caller.isKnown(request)) {
            return unknown("the node runs an earlier release. Give --server an upgraded one");
        }
        try {
            UnfitBrokers unfit = caller.askAny(servers, request, TIMEOUT);
            if (!unfit.nodesKnown()) {
                System.err.println("weft: which disks have failed is not known until every node is upgraded");
            }
            return Optional.of(unfit);
        } catch (IOException e) {
            return unknown(String.valueOf(e.getMessage()));
        }
    }

    private static Optional<UnfitBrokers> unknown(String reason) {
        System.err.println(
                "weft: the state of the brokers' disks is not known, nor how many failures the cluster survives: "
                        + reason);
        return Optional.empty();
    }
}
