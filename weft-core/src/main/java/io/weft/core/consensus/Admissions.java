package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Admitted;
import io.weft.core.consensus.Messages.JoinVoters;
import io.weft.core.consensus.Messages.Vacate;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes other nodes' requests about seats to the {@link Seats} of this node's leader, while it has one. */
record Admissions(VoterConnections links, Supplier<@Nullable Leader> leading) {
    void serve(Routes routes) {
        routes.onRequest(JoinVoters.class, this::onJoin).onRequest(Vacate.class, this::onVacate);
    }

    private void onVacate(Vacate request, Reply<Done> reply) {
        Leader leader = leading.get();
        if (leader != null) {
            leader.seats().vacate(request.seats());
        }
        reply.send(new Done());
    }

    /** A leader that has been deposed without knowing must not speak for the log. */
    private void onJoin(JoinVoters join, Reply<Admitted> reply) {
        Leader leader = leading.get();
        if (leader == null || !leader.settle(passed -> admit(passed ? leader : null, join, reply))) {
            admit(null, join, reply);
        }
    }

    private void admit(@Nullable Leader leader, JoinVoters join, Reply<Admitted> reply) {
        if (leader == null) {
            reply.fail(Failure.Code.UNAVAILABLE, "this node does not lead the root");
        } else if (leader.isLiveElsewhere(join.node(), join.address())) {
            reply.fail(Failure.Code.INVALID, "another process runs as node " + join.node() + ". Check node.id");
        } else {
            Identity identity = leader.seats().admit(join);
            if (identity != null) {
                links.seen(join.node(), join.address());
            }
            reply.send(new Admitted(identity));
        }
    }
}
