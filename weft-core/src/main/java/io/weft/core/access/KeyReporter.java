package io.weft.core.access;

import io.weft.core.api.FrontRoutes;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.host.Host;
import io.weft.core.view.Member;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.ListLeftKeys;
import io.weft.protocol.admin.AccessMessages.RevokeKey;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A node's side of {@link NodeKeys}: it tells the root its key and its certificate's end, and passes on which keys are revoked. */
public final class KeyReporter {
    private final Host host;
    private final Cluster cluster;
    private final KeyId own;
    private final long endMs;
    private final Consumer<List<KeyId>> onRevoked;
    private Map<?, ?> facts = Map.of();
    private boolean reported;
    private long reportedEndMs;

    private KeyReporter(Host host, Cluster cluster, KeyId own, long endMs, Consumer<List<KeyId>> onRevoked) {
        this.host = host;
        this.cluster = cluster;
        this.own = own;
        this.endMs = endMs;
        this.onRevoked = onRevoked;
    }

    public static void addFrontRoutes(FrontRoutes front) {
        front.forwardAdmin(RevokeKey.class, request -> new NodeKeys.Revoke(request.key()));
        front.onRequest(ListLeftKeys.class, FrontRoutes.asAdmin(request -> request));
    }

    /** {@code onRevoked} gets all the revoked keys, on the front's loop, whenever there may be more. */
    public static void start(
            Host host, Agent agent, FrontRoutes front, KeyId own, long endMs, Consumer<List<KeyId>> onRevoked) {
        agent.onJoined(front.loop(), cluster -> {
            KeyReporter reporter = new KeyReporter(host, cluster, own, endMs, onRevoked);
            cluster.onChange(reporter::update);
            reporter.update();
        });
    }

    private void update() {
        if (cluster.view().facts() != facts) {
            facts = cluster.view().facts();
            onRevoked.accept(NodeKeys.revoked(cluster.view()));
        }
        Member self = cluster.self();
        long knownEndMs = cluster.view().hasFormat(6) ? endMs : 0;
        if ((!reported || knownEndMs != reportedEndMs) && self.up()) {
            reported = true;
            reportedEndMs = knownEndMs;
            cluster.askRoot(
                    new NodeKeys.UseKey(self.id(), self.incarnation(), own, knownEndMs), done -> {}, this::onFailure);
        }
    }

    private void onFailure(Failure failure) {
        if (failure.code() == Failure.Code.DENIED) {
            host.halt(failure.message());
            return;
        }
        cluster.loop().schedule(Times.RETRY_NS, () -> {
            reported = false;
            update();
        });
    }
}
