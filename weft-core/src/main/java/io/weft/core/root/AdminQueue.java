package io.weft.core.root;

import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.ChangeMessages.Verdict;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Has a leader take admins' changes one at a time, in the order of their arrival. A sender that is turned away keeps its turn
 * while it asks again, so that the revision which it was told is still good, however near and busy the others are.
 *
 * <p>It only delays requests, so the {@link AdminLedger}'s rule does not depend on it. A turn ends a second after its change
 * arrived, or four if its sender has come back too late before. No change waits longer than that for senders that do not come back.
 */
final class AdminQueue {
    private static final long TURN_NS = 1_000_000_000L;
    private static final long FAR_TURN_NS = 4 * TURN_NS;
    private static final int MAX_WAITING = 4096;
    private static final int MAX_LAPSED = 64;

    private final Leadership leadership;
    private final AdminLedger ledger;
    private final Deque<Waiting> line = new ArrayDeque<>();
    /** The latest tickets whose turns ran out. */
    private final Deque<Ticket> lapsed = new ArrayDeque<>();

    private boolean submitted;

    /** The change whose sender is expected back. */
    private @Nullable Waiting turnedAway;

    private record Waiting(ChangeCluster change, Reply<Verdict> reply, long turnEndsNs) {}

    AdminQueue(Leadership leadership, AdminLedger ledger) {
        this.leadership = leadership;
        this.ledger = ledger;
        leadership.onEnd(() -> {
            line.forEach(waiting -> waiting.reply.fail(LeaderTerm.NOT_LEADER));
            line.clear();
        });
    }

    void add(ChangeCluster change, Reply<Verdict> reply) {
        // A malformed change throws here, where its frame is at hand.
        ledger.prepare(change);
        if (turnedAway != null && isReturnOf(turnedAway.change.ticket(), change.ticket())) {
            line.addFirst(new Waiting(change, reply, turnedAway.turnEndsNs));
            turnedAway = null;
        } else if (line.size() < MAX_WAITING) {
            boolean far = lapsed.removeIf(earlier -> isReturnOf(earlier, change.ticket()));
            line.add(new Waiting(change, reply, leadership.loop().nowNs() + (far ? FAR_TURN_NS : TURN_NS)));
        } else {
            reply.fail(Failure.Code.UNAVAILABLE, "too many changes wait at the root: try again later");
        }
        advance();
    }

    private static boolean isReturnOf(Ticket earlier, Ticket ticket) {
        return ticket.id() == earlier.id() && ticket.revision() != earlier.revision();
    }

    private void advance() {
        if (submitted || turnedAway != null || line.isEmpty()) {
            return;
        }
        Waiting next = line.remove();
        submitted = true;
        leadership.submit(
                ledger.prepare(next.change),
                verdict -> {
                    if (!verdict.isDecided()) {
                        keepTurn(next);
                    }
                    next.reply.send(verdict);
                    onAnswered();
                },
                failure -> {
                    next.reply.fail(failure);
                    onAnswered();
                });
    }

    private void onAnswered() {
        submitted = false;
        leadership.loop().execute(this::advance);
    }

    private void keepTurn(Waiting waiting) {
        turnedAway = waiting;
        leadership
                .loop()
                .schedule(Math.max(0, waiting.turnEndsNs - leadership.loop().nowNs()), () -> {
                    if (waiting.equals(turnedAway)) {
                        turnedAway = null;
                        lapsed.add(waiting.change.ticket());
                        if (lapsed.size() > MAX_LAPSED) {
                            lapsed.remove();
                        }
                        advance();
                    }
                });
    }
}
