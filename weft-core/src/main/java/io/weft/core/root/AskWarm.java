package io.weft.core.root;

import io.weft.core.view.GatheredShards;
import io.weft.core.view.Member;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.function.Consumer;

/**
 * Before a planned move, the root's leader asks the standby's {@code SHARD} service whether it has replayed these
 * buckets up to an epoch, and so can take over without a stall. The answer affects only timing.
 */
@Tag(0x38BF347E)
public record AskWarm(int shard, int firstBucket, int endBucket, long sinceEpoch) implements Request<AskWarm.Warm> {
    public record Warm(boolean warm) {}

    /** A node that does not answer counts as cold. */
    void send(Sessions sessions, Member node, boolean gathered, Consumer<Boolean> onAnswer) {
        sessions.to(GatheredShards.endpoint(node, shard, gathered))
                .call(
                        this,
                        Times.SHORT_CALL_NS,
                        answer -> onAnswer.accept(answer.warm),
                        failure -> onAnswer.accept(false));
    }
}
