package io.weft.core.api;

import io.weft.core.context.Cluster;
import io.weft.core.view.Upgrade;
import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Fate;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.ChangeMessages.Verdict;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Takes every {@link AdminChange} on a node's front, and sees that its command reaches the root only under a ticket. One change
 * of each kind is under way at a time, and one more whose turn the root is keeping.
 */
public final class AdminChanges {
    private final FrontRoutes front;
    private final Map<Integer, FrontRoutes.Handler<ChangeCluster, Verdict>> kinds = new HashMap<>();

    /** The id of the ticket that the root last turned away. Its sender must not wait here behind a change that waits for it there. */
    private long expected;

    /** Asks the root's leader which revision the next change must name. */
    @Tag(0x6C1A7E02)
    public record AskRevision() implements Request<Revision> {}

    public record Revision(long revision) {}

    private record Ticketed<Q>(Ticket ticket, Q request) {}

    AdminChanges(FrontRoutes front) {
        this.front = front;
    }

    void addRoute() {
        front.onRequest(ChangeCluster.class, this::take);
    }

    <R, Q extends AdminChange<R>> void add(Class<Q> type, PendingChange.Handler<Q, R> handler) {
        FrontRoutes.Handler<Ticketed<Q>, Verdict> start = (cluster, change, reply) -> {
            Consumer<Verdict> answer = verdict -> {
                expected = verdict.isDecided() ? expected : change.ticket.id();
                reply.send(verdict);
            };
            handler.handle(
                    cluster,
                    change.request,
                    new Pending<>(cluster, change.ticket, Wire.replyType(type), answer, reply::fail));
        };
        RequestLimiter<Ticketed<Q>, Verdict> fresh = new RequestLimiter<>(1, start);
        RequestLimiter<Ticketed<Q>, Verdict> returning = new RequestLimiter<>(1, start);
        kinds.put(
                Wire.tag(type),
                (cluster, change, reply) -> (change.ticket().id() == expected ? returning : fresh)
                        .handle(cluster, new Ticketed<>(change.ticket(), Wire.fromBytes(change.body(), type)), reply));
    }

    private void take(Cluster cluster, ChangeCluster change, Reply<Verdict> reply) {
        if (!FrontRoutes.isAdmin(reply)) {
            return;
        }
        FrontRoutes.Handler<ChangeCluster, Verdict> kind = kinds.get(change.tag());
        if (kind == null) {
            reply.fail(Request.TOO_NEW);
        } else if (change.revision() == Guarded.NO_REVISION) {
            cluster.askRoot(
                    new AskRevision(), read -> reply.send(Verdict.without(Fate.OVERTAKEN, read.revision)), reply::fail);
        } else {
            kind.handle(cluster, change, reply);
        }
    }

    private record Pending<R>(
            Cluster cluster,
            Ticket ticket,
            Class<R> replyType,
            Consumer<Verdict> onVerdict,
            Consumer<Failure> onFailure)
            implements PendingChange<R> {
        @Override
        public <T> void begin(Request<T> command, Consumer<T> onMade) {
            decide(command, verdict -> {
                if (!verdict.made()) {
                    onVerdict.accept(verdict);
                } else if (verdict.fate() == Fate.DECIDED) {
                    onMade.accept(Wire.fromBytes(verdict.reply(), Wire.replyType(command)));
                } else {
                    // The root does not know how far the copy that began it has got.
                    onVerdict.accept(Verdict.without(Fate.FORGOTTEN, verdict.revision()));
                }
            });
        }

        @Override
        public void submit(Request<R> command) {
            decide(command, onVerdict);
        }

        @Override
        public void finish(R reply) {
            onVerdict.accept(made(replyType, reply));
        }

        @Override
        public void fail(Failure failure) {
            onFailure.accept(failure);
        }

        private <T> void decide(Request<T> command, Consumer<Verdict> onDecided) {
            // A leader of an older release would close the connection at a command that it does not know.
            if (cluster.view().hasFormat(Upgrade.formatOf(command))) {
                cluster.askRoot(ChangeCluster.of(ticket, command), onDecided, onFailure);
            } else {
                fail(Upgrade.UNFINISHED);
            }
        }

        private static <T> Verdict made(Class<T> type, T reply) {
            return new Verdict(Fate.DECIDED, Guarded.NO_REVISION, Wire.toBytes(type, reply), null);
        }
    }
}
