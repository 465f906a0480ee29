package io.weft.core.shard;

import io.weft.core.cluster.Cluster;
import io.weft.core.cluster.ConfirmShard;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.SharedQuestion;
import java.util.function.Consumer;

/**
 * Confirms that a shard has not been deposed, for answers that depend on nothing else. It asks the root through a read
 * barrier, since an empty slice for each would grow the epoch log of an idle cluster.
 */
final class Tenure {
    private static final int PATIENCE_TICKS = 1;

    private final Cluster cluster;
    private final long generation;
    private final SharedQuestion<Boolean> isOwner = new SharedQuestion<>(this::ask);
    private boolean asking;
    private boolean confirmed = true;
    private int unconfirmedTicks;

    Tenure(Cluster cluster, long generation) {
        this.cluster = cluster;
        this.generation = generation;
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

    private void ask(Consumer<Boolean> onAnswer) {
        asking = true;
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
