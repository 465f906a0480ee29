package io.weft.core.topicindex;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.core.context.Cluster;
import io.weft.core.host.Steps;
import io.weft.core.topicindex.IndexMessages.AskIndex;
import io.weft.core.topicindex.IndexMessages.IndexState;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.topic.TopicFollower;
import io.weft.protocol.wire.Failure;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Brings an indexer's topics and its {@link IndexState} up to date together, with one question at a time for all who wait. */
final class RootSync {
    private final Cluster cluster;
    private final TopicFollower topics;
    private final long[] buckets;
    private final BiConsumer<RootSync, IndexState> onState;
    private final SharedQuestion<Optional<Failure>> syncs = new SharedQuestion<>(this::ask);
    private IndexState last = new IndexState(IndexPlan.NONE, -1, 0, 0, List.of());
    private long nextEpoch;
    private boolean refreshing;

    RootSync(Cluster cluster, TopicFollower topics, BitSet buckets, BiConsumer<RootSync, IndexState> onState) {
        this.cluster = cluster;
        this.topics = topics;
        this.buckets = buckets.toLongArray();
        this.onState = onState;
    }

    /** Every change that an epoch below this number marks is known. */
    long nextEpoch() {
        return nextEpoch;
    }

    /** Whether a view shows a plan or a start that the root has not told of yet. */
    boolean isBehind(IndexPlan plan, long start) {
        return start > last.start()
                || plan.generation() > last.plan().generation()
                || plan.trimNumber() > last.plan().trimNumber();
    }

    /** {@code onEnd} gets the log's end, once all that was committed before the call is known. */
    void sync(LongConsumer onEnd, Consumer<Failure> onFailure) {
        syncs.ask(failure -> failure.ifPresentOrElse(onFailure, () -> onEnd.accept(last.end())));
    }

    /** Asks, unless an earlier call of this is still waiting. Whoever still lacks something afterwards calls again. */
    void refresh() {
        if (!refreshing) {
            refreshing = true;
            syncs.ask(failure -> refreshing = false);
        }
    }

    private void ask(Consumer<Optional<Failure>> onOutcome) {
        CompletableFuture<?> synced = syncTopics();
        CompletableFuture<IndexState> asked = new CompletableFuture<>();
        cluster.askRoot(
                new AskIndex(buckets, last.plan().generation(), last.start()), asked::complete, Steps.failing(asked));
        Steps.await(
                cluster.loop(),
                asked.thenCombine(synced, (state, done) -> state).thenCompose(this::withItsTopics),
                state -> {
                    last = state;
                    nextEpoch = Math.min(state.nextEpoch(), topics.nextEpoch());
                    refreshing = false;
                    onState.accept(this, state);
                    onOutcome.accept(Optional.empty());
                },
                failure -> onOutcome.accept(Optional.of(failure)));
    }

    /** A sample may count a topic that was created between the two answers. */
    private CompletableFuture<IndexState> withItsTopics(IndexState state) {
        return state.buckets().isEmpty() || topics.nextEpoch() >= state.nextEpoch()
                ? completedFuture(state)
                : syncTopics().thenApply(done -> state);
    }

    private CompletableFuture<?> syncTopics() {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        topics.sync(() -> synced.complete(true), Steps.failing(synced));
        return synced;
    }
}
