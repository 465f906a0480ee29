package io.weft.core.front;

import io.weft.protocol.admin.AdminMessages.Consented;
import io.weft.protocol.admin.AdminMessages.RecoverAt;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Takes an operator's consent to a cold start to the voters. There is no root to hold a revision, so each voter names its present
 * wait by a random number, and the revision is made of those. Consent therefore never reaches a later wait.
 */
public final class ColdStarts {
    private static final long TIMEOUT_NS = 1_000_000_000L;

    private static final Failure NOBODY_WAITS =
            new Failure(Failure.Code.INVALID, "no voter that this node can reach is waiting: see `weft status`");

    private final Loop loop;
    private final List<String> voters;

    /** Fails as unavailable at a voter that waits for nothing. */
    @Tag(0x6C1A7E06)
    public record AskWait() implements Request<Wait> {}

    public record Wait(long number) {}

    /** Gives consent to the voter that gets this, if one of the waits is its present one. */
    @Tag(0x6C1A7E07)
    public record EndWaits(List<Wait> waits) implements Request<Done> {}

    ColdStarts(Loop loop, List<String> voters) {
        this.loop = loop;
        this.voters = voters;
    }

    void take(RecoverAt request, Reply<Consented> reply) {
        askWaits(waits -> {
            long revision = waits.values().stream().mapToLong(Wait::number).sum() & Long.MAX_VALUE;
            if (revision == request.revision()) {
                tell(waits, () -> reply.send(new Consented(true, revision)), reply::fail);
            } else {
                reply.send(new Consented(false, revision));
            }
        });
    }

    private void askWaits(Consumer<Map<String, Wait>> onWaits) {
        OneCall.sendToAll(loop, voters, Service.ROOT, new AskWait(), TIMEOUT_NS, onWaits);
    }

    /** One voter that waits is enough. */
    private void tell(Map<String, Wait> waits, Runnable onTold, Consumer<Failure> onFailure) {
        if (waits.isEmpty()) {
            onFailure.accept(NOBODY_WAITS);
            return;
        }
        EndWaits request = new EndWaits(List.copyOf(waits.values()));
        OneCall.sendToAll(loop, List.copyOf(waits.keySet()), Service.ROOT, request, TIMEOUT_NS, consenting -> {
            if (!consenting.isEmpty()) {
                onTold.run();
            } else {
                onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, "the waiting voters did not answer: try again"));
            }
        });
    }
}
