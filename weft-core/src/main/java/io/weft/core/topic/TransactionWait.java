package io.weft.core.topic;

import io.weft.core.context.TransactionRequests.AwaitTransactions;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.time.Times;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The leader's wait until no transaction is open that may have staged a batch for some topics before the wait began. */
final class TransactionWait {
    private final Leadership leadership;
    private final RootState root;
    private final BooleanSupplier hasPins;

    TransactionWait(Leadership leadership, RootState root, BooleanSupplier hasPins) {
        this.leadership = leadership;
        this.root = root;
        this.hasPins = hasPins;
    }

    /** A transaction that has staged a batch has a pin. {@code onEnded} never runs if the lead is lost first. */
    void await(long[] topics, Runnable onEnded) {
        if (hasPins.getAsBoolean()) {
            askShards(leadership.loop().random().nextLong(1, Long.MAX_VALUE), topics, onEnded);
        } else {
            onEnded.run();
        }
    }

    /** Every shard is asked each time, so that their transactions' last seconds run together. */
    private void askShards(long round, long[] topics, Runnable onEnded) {
        List<ShardInfo> shards = root.view().shards();
        int[] left = {shards.size()};
        boolean[] failed = {false};
        Consumer<Boolean> onAnswer = ended -> {
            failed[0] |= !ended;
            if (--left[0] == 0) {
                Runnable next = failed[0] ? () -> askShards(round, topics, onEnded) : onEnded;
                leadership.loop().schedule(failed[0] ? Times.TICK_NS : 0, () -> {
                    if (leadership.isActive()) {
                        next.run();
                    }
                });
            }
        };
        for (ShardInfo shard : shards) {
            Endpoint owner = GatheredShards.ownerOf(root.view(), shard);
            if (owner == null) {
                onAnswer.accept(false);
            } else {
                OneCall.send(
                        leadership.loop(),
                        owner,
                        new AwaitTransactions(shard.firstBucket(), shard.generation(), round, topics),
                        Times.CALL_NS,
                        done -> onAnswer.accept(true),
                        failure -> onAnswer.accept(false));
            }
        }
    }
}
