package io.weft.core.topic;

import io.weft.core.context.TransactionRequests.AskAwaitedTopics;
import io.weft.core.context.TransactionRequests.AwaitTransactions;
import io.weft.core.context.TransactionRequests.AwaitedTopics;
import io.weft.core.root.Leadership;
import io.weft.core.root.RootState;
import io.weft.core.topic.TopicRegistry.ReviveTopic;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's wait until no transaction is open that may have staged a batch for some deleted topics before the wait began.
 *
 * <p>It gives up on a topic that one of Kafka's transactions has, since those may take a day. A topic that is awaited while a message wants
 * it comes back at once: that message would create it again, and may be what the transaction's commit waits for.
 */
final class TransactionWait {
    private final Leadership leadership;
    private final RootState root;
    private final TopicRegistry topics;
    private final BooleanSupplier hasPins;

    TransactionWait(Leadership leadership, RootState root, TopicRegistry topics, BooleanSupplier hasPins) {
        this.leadership = leadership;
        this.root = root;
        this.topics = topics;
        this.hasPins = hasPins;
    }

    /**
     * A transaction that has staged a batch has a pin. {@code onEnded} gets the topics that no transaction has any more, and never runs if
     * the lead is lost first.
     */
    void await(List<Topic> deleted, Consumer<List<Topic>> onEnded) {
        if (hasPins.getAsBoolean()) {
            askShards(leadership.loop().random().nextLong(1, Long.MAX_VALUE), deleted, onEnded);
        } else {
            onEnded.accept(deleted);
        }
    }

    /** Every shard is asked each time, so that their transactions' last seconds run together. */
    private void askShards(long round, List<Topic> deleted, Consumer<List<Topic>> onEnded) {
        List<ShardInfo> shards = root.view().shards();
        long[] ids = deleted.stream().mapToLong(Topic::id).toArray();
        List<AwaitedTopics> answers = new ArrayList<>();
        int[] left = {shards.size()};
        Consumer<@Nullable AwaitedTopics> onAnswer = answer -> {
            Optional.ofNullable(answer).ifPresent(answers::add);
            if (--left[0] == 0 && leadership.isActive()) {
                List<Topic> rest = stillAwaited(deleted, answers);
                boolean hasEnded = rest.isEmpty()
                        || (answers.size() == shards.size()
                                && answers.stream().allMatch(each -> each.briefly().length == 0));
                Runnable next = hasEnded ? () -> onEnded.accept(rest) : () -> askShards(round, rest, onEnded);
                leadership.loop().schedule(hasEnded ? 0 : Times.TICK_NS, () -> {
                    if (leadership.isActive()) {
                        next.run();
                    }
                });
            }
        };
        for (ShardInfo shard : shards) {
            Endpoint owner = GatheredShards.ownerOf(root.view(), shard);
            if (owner == null) {
                onAnswer.accept(null);
            } else if (root.view().hasFormat(7)) {
                OneCall.send(
                        leadership.loop(),
                        owner,
                        new AskAwaitedTopics(shard.firstBucket(), shard.generation(), round, ids),
                        Times.CALL_NS,
                        onAnswer::accept,
                        failure -> onAnswer.accept(null));
            } else {
                OneCall.send(
                        leadership.loop(),
                        owner,
                        new AwaitTransactions(shard.firstBucket(), shard.generation(), round, ids),
                        Times.CALL_NS,
                        done -> onAnswer.accept(AwaitedTopics.NONE),
                        failure -> onAnswer.accept(null));
            }
        }
    }

    /** If a topic fails to come back, its deletion stays unsettled, and the next round meets it. */
    private List<Topic> stillAwaited(List<Topic> deleted, List<AwaitedTopics> answers) {
        LongSet briefly = LongOpenHashSet.toSet(answers.stream().flatMapToLong(each -> LongStream.of(each.briefly())));
        LongSet untilEnded =
                LongOpenHashSet.toSet(answers.stream().flatMapToLong(each -> LongStream.of(each.untilEnded())));
        List<Topic> rest = new ArrayList<>();
        for (Topic topic : deleted) {
            if ((briefly.contains(topic.id()) || untilEnded.contains(topic.id())) && topics.isWanted(topic.name())) {
                leadership.submit(new ReviveTopic(topic.name(), topic.version()), done -> {}, failure -> {});
            } else if (!untilEnded.contains(topic.id()) && topics.unsettled().contains(topic.name())) {
                rest.add(topic);
            }
        }
        return rest;
    }
}
