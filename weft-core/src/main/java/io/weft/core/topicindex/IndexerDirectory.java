package io.weft.core.topicindex;

import io.weft.core.api.FrontRoutes;
import io.weft.core.context.Cluster;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskIndexers.Owners;
import io.weft.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients where the indexers are. A listener takes "not counted" to mean that all it has read so far is numbered by
 * position, so that answer never comes from this node's view, which may be stale. It follows a barrier at the root.
 */
public final class IndexerDirectory {
    private static final int MAX_WAITING = 4096;

    private @Nullable SharedQuestion<Consumer<Reply<Owners>>> fromRoot;

    private IndexerDirectory() {}

    public static void addTo(FrontRoutes front) {
        front.onRequest(AskIndexers.class, new IndexerDirectory()::onAsked);
    }

    private void onAsked(Cluster cluster, AskIndexers request, Reply<Owners> reply) {
        if (IndexPlan.in(cluster.view()).hasOffsets()) {
            reply.send(Indexers.ownersIn(cluster.view()));
            return;
        }
        if (fromRoot == null) {
            fromRoot = new SharedQuestion<>(onAnswer -> askRoot(cluster, onAnswer));
        }
        if (fromRoot.waiting() < MAX_WAITING) {
            fromRoot.ask(answer -> answer.accept(reply));
        } else {
            reply.fail(Failure.Code.UNAVAILABLE, "too many requests wait for the root: try again later");
        }
    }

    private static void askRoot(Cluster cluster, Consumer<Consumer<Reply<Owners>>> onAnswer) {
        cluster.askRoot(
                new AskIndexers(),
                owners -> onAnswer.accept(reply -> reply.send(owners)),
                failure -> onAnswer.accept(reply -> reply.fail(failure)));
    }
}
