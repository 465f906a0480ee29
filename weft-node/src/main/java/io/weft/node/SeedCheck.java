package io.weft.node;

import io.weft.core.Node;
import io.weft.core.host.Host;
import io.weft.core.host.NodeSettings;
import io.weft.core.membership.PeerMessages;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stops a node that has not joined since it started, and that all of its seeds turn away for good. One seed's word is not
 * enough, since its address may have gone to another cluster.
 */
public final class SeedCheck {
    /** The transport reports these as an address that is dead, so only their wording tells them apart. */
    private static final String OTHER_CLUSTER = "belongs to another cluster";

    private final Host host;
    private final Loop loop;
    private final List<String> seeds;
    private boolean joined;

    private SeedCheck(Host host, Loop loop) {
        this.host = host;
        this.loop = loop;
        String own = NodeSettings.address(host.settings());
        this.seeds = host.settings().get(NodeSettings.SEEDS).stream()
                .filter(seed -> !seed.equals(own))
                .toList();
    }

    static void start(Host host, Loop loop, Node node) {
        SeedCheck check = new SeedCheck(host, loop);
        node.onJoined(loop, () -> check.joined = true);
        loop.execute(() -> loop.schedule(Times.LONG_CALL_NS, check::askAll));
    }

    /** Whether a node's last words, or a refusal, say that its own key was revoked. */
    public static boolean saysRevoked(String text) {
        return text.contains(SecureGate.REVOKED.message());
    }

    private void askAll() {
        if (joined) {
            return;
        }
        Set<String> refusing = new HashSet<>();
        for (String seed : seeds) {
            OneCall.send(
                    loop,
                    new Endpoint(seed, Service.PEER),
                    new PeerMessages.AskProcess(),
                    Times.LONG_CALL_NS,
                    welcome -> {},
                    failure -> onFailure(seed, failure, refusing));
        }
        loop.schedule(Times.LONG_CALL_NS, this::askAll);
    }

    private void onFailure(String seed, Failure failure, Set<String> refusing) {
        if (failure.message().contains(OTHER_CLUSTER) || saysRevoked(failure.message())) {
            refusing.add(seed);
            if (!joined && refusing.containsAll(seeds)) {
                host.halt("every seed turns it away: " + failure.message());
            }
        }
    }
}
