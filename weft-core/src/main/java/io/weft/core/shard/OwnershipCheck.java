package io.weft.core.shard;

import io.weft.core.context.Cluster;
import io.weft.core.context.ConfirmShard;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.time.Times;
import java.util.function.Consumer;

/**
 * Confirms that a shard has not been deposed, for answers that depend on nothing else. It asks the root through a read
 * barrier, since an empty slice for each would grow the epoch log of an idle cluster. A barrier costs the leader a round with every voter, so
 * it rests between two.
 */
final class OwnershipCheck {
    private static final int PATIENCE_TICKS = 1;
    private static final long REST_NS = Times.TICK_NS / 2;

    private final Cluster cluster;
    private final long generation;
    private final SharedQuestion<Boolean> isOwner = new SharedQuestion<>(this::askAfterRest);
    private long askedNs;
    private boolean asking;
    private boolean confirmed = true;
    private int unconfirmedTicks;

    OwnershipCheck(Cluster cluster, long generation) {
        this.cluster = cluster;
        this.generation = generation;
        this.askedNs = cluster.loop().nowNs() - REST_NS;
    }

    <R> void reply(Reply<R> reply, R value) {
        if (isOwner.waiting() >= Slices.MAX_ANSWERS) {
            reply.fail(Slices.NOT_OWNER);
            return;
        }
        isOwner.ask(owner -> {
            if (owner) {
                reply.send(value);
            } else {
                reply.fail(Slices.NOT_OWNER);
            }
        });
    }

    /** Whether answers are being held up because the root does not confirm the shard. */
    boolean isInDoubt() {
        return unconfirmedTicks > PATIENCE_TICKS;
    }

    void onTick() {
        unconfirmedTicks = confirmed ? 0 : Math.min(unconfirmedTicks, PATIENCE_TICKS) + 1;
        if (!confirmed && !asking) {
            isOwner.ask(owner -> {});
        }
    }

    private void askAfterRest(Consumer<Boolean> onAnswer) {
        asking = true;
        cluster.loop().schedule(Math.max(0, askedNs + REST_NS - cluster.loop().nowNs()), () -> ask(onAnswer));
    }

    private void ask(Consumer<Boolean> onAnswer) {
        askedNs = cluster.loop().nowNs();
        confirmed = false;
        Consumer<Boolean> answer = owner -> {
            asking = false;
            confirmed = owner;
            unconfirmedTicks = owner ? 0 : unconfirmedTicks;
            onAnswer.accept(owner);
        };
        cluster.askRoot(new ConfirmShard(generation), done -> answer.accept(true), failure -> answer.accept(false));
    }
}
