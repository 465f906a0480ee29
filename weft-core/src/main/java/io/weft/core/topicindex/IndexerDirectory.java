package io.weft.core.topicindex;

import io.weft.core.catalog.CatalogMessages.AskLeaderTerm;
import io.weft.core.cluster.Cluster;
import io.weft.core.front.FrontRoutes;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Session;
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

    /** A leader of release 0.3 would drop the connection at the question, so one that it knows goes first. */
    private static void askRoot(Cluster cluster, Consumer<Consumer<Reply<Owners>>> onAnswer) {
        Consumer<Owners> onFound = owners -> onAnswer.accept(reply -> reply.send(owners));
        Consumer<Failure> onFailure = failure -> onAnswer.accept(reply -> reply.fail(failure));
        Endpoint leader = cluster.rootLeader();
        if (cluster.view().hasFormat(4)) {
            cluster.askRoot(new AskIndexers(), onFound, onFailure);
            return;
        } else if (leader == null) {
            onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, "the root has no leader: see `weft status`"));
            return;
        }
        Session session = Session.connect(cluster.loop(), leader, new Routes());
        session.call(
                new AskLeaderTerm(),
                Indexer.PATIENCE_NS,
                term -> {
                    boolean isOld = session.connection().peerRelease() < new AskIndexers().release();
                    session.close();
                    if (isOld) {
                        onFailure.accept(AskIndexers.NOT_COUNTED);
                    } else {
                        OneCall.send(
                                cluster.loop(), leader, new AskIndexers(), Indexer.PATIENCE_NS, onFound, onFailure);
                    }
                },
                failure -> {
                    session.close();
                    cluster.doubtRootLeader();
                    onFailure.accept(failure);
                });
    }
}
