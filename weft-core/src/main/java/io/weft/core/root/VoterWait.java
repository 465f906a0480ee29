package io.weft.core.root;

import io.weft.core.api.ColdStarts;
import io.weft.core.api.ColdStarts.AskWait;
import io.weft.core.api.ColdStarts.EndWaits;
import io.weft.core.api.ColdStarts.SkipVoters;
import io.weft.core.api.ColdStarts.Skipped;
import io.weft.core.api.ColdStarts.Wait;
import io.weft.core.consensus.Consensus;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/** A voter's side of {@link ColdStarts}. A wait's number is good for one consent, and ends with the wait. */
final class VoterWait {
    private static final Failure NOT_WAITING = new Failure(Failure.Code.UNAVAILABLE, "this voter is not in that wait");

    private final Loop loop;
    private final Consensus consensus;
    private @Nullable Wait present;

    VoterWait(Loop loop, Consensus consensus) {
        this.loop = loop;
        this.consensus = consensus;
    }

    void addRoutes(Routes routes) {
        routes.onRequest(AskWait.class, (ask, reply) -> name(reply));
        routes.onRequest(
                EndWaits.class,
                (end, reply) -> consentIf(present != null && end.waits().contains(present), reply));
        routes.onRequest(SkipVoters.class, (skip, reply) -> {
            boolean meant = present != null && skip.waits().contains(present);
            present = meant ? null : present;
            reply.send(new Skipped(meant ? consensus.startWithout(skip.nodes()) : NOT_WAITING));
        });
    }

    void onConsensusChange() {
        if (!isWaiting()) {
            present = null;
        }
    }

    private void name(Reply<Wait> reply) {
        if (isWaiting()) {
            present = present == null ? new Wait(loop.random().nextLong()) : present;
            reply.send(present);
        } else {
            reply.fail(NOT_WAITING);
        }
    }

    private void consentIf(boolean meant, Reply<Done> reply) {
        if (meant && isWaiting()) {
            present = null;
            consensus.recover();
            reply.send(new Done());
        } else {
            reply.fail(NOT_WAITING);
        }
    }

    private boolean isWaiting() {
        return !consensus.waitingFor().isEmpty();
    }
}
