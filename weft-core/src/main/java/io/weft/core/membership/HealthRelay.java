package io.weft.core.membership;

import io.weft.core.membership.MemberMessages.AskHealth;
import io.weft.core.view.Tree;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link AskHealth} for this node and for its children in the {@link Tree}, by asking the node from which it follows the
 * view. All who ask at about the same time share one question, and only the leader's node asks the root. So probes and
 * scrapes of every node cost the root no more than those of one, and open no connection. See journal 340.
 */
final class HealthRelay {
    private final Loop loop;
    private final ClusterHandle cluster;
    private final ViewFollower follower;
    private final StatusService status;
    private final List<Consumer<Optional<Status.Report>>> waiting = new ArrayList<>();

    private Optional<Status.Report> latest = Optional.empty();
    private long freshUntilNs;
    private long deadlineNs;
    private boolean asking;

    HealthRelay(ClusterHandle cluster, ViewFollower follower, StatusService status, Routes routes) {
        this.loop = cluster.loop();
        this.cluster = cluster;
        this.follower = follower;
        this.status = status;
        this.freshUntilNs = loop.nowNs();
        routes.onRequest(
                AskHealth.class,
                (request, reply) -> ask(health -> health.ifPresentOrElse(
                        reply::send, () -> reply.fail(Failure.Code.UNAVAILABLE, "this node has no news of the root"))));
    }

    /** The answer is empty if the node has not joined, or has had no news in time. */
    void ask(Consumer<Optional<Status.Report>> onHealth) {
        if (loop.nowNs() - freshUntilNs < 0 || cluster.self().incarnation() == 0) {
            onHealth.accept(latest);
            return;
        }
        if (waiting.isEmpty()) {
            deadlineNs = loop.nowNs() + Times.RELAYED_CALL_NS;
        }
        waiting.add(onHealth);
        tick();
    }

    /** A question that failed is asked again, since the node may have found another to follow. */
    void tick() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        Session source = follower.session();
        long leftNs = deadlineNs - loop.nowNs();
        if (leftNs <= 0) {
            onAnswer(null);
        } else if (cluster.self().incarnation() == 0) {
            asking = true;
            status.inquire(new MemberMessages.AskReport(), this::onAnswer);
        } else if (follower.isLeading()) {
            asking = true;
            status.inquire(new AskHealth(), this::onAnswer);
        } else if (source != null) {
            asking = true;
            source.call(new AskHealth(), leftNs, this::onAnswer, failure -> asking = false);
        }
    }

    private void onAnswer(Status.@Nullable Report health) {
        asking = false;
        latest = Optional.ofNullable(health);
        freshUntilNs = loop.nowNs() + Times.FRESH_NS;
        waiting.forEach(asker -> asker.accept(latest));
        waiting.clear();
    }
}
