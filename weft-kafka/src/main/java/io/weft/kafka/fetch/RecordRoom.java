package io.weft.kafka.fetch;

import io.weft.kafka.common.Budget;
import io.weft.protocol.memory.FrameQueue;
import io.weft.protocol.memory.PeerSpeed;
import io.weft.protocol.memory.Reservation;
import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection's room for a large first record. A fetch gets that record however slow its client is, so it would fill the memory
 * for responses for as long as the link needs. Instead it takes its turn in a {@link FrameQueue}, and the room that it gets there is
 * lent to the responses' budget until the response has left. It keeps its place from one fetch to the next.
 */
final class RecordRoom {
    private final Loop loop;
    private final FrameQueue queue;
    private final Budget responses;
    private final PeerSpeed speed;

    private @Nullable Reservation asked;
    private Reservation lent = Reservation.NONE;
    private CompletableFuture<Void> granted = new CompletableFuture<>();
    private Loop.Timer expiry = () -> {};
    private boolean fetching;

    RecordRoom(Loop loop, FrameQueue queue, Budget responses) {
        this.loop = loop;
        this.queue = queue;
        this.responses = responses;
        this.speed = new PeerSpeed(loop, loop::nowNs);
    }

    void onFetch() {
        takeBack();
        fetching = true;
        granted = new CompletableFuture<>();
    }

    void onFetched() {
        fetching = false;
    }

    /** Lends the budget room for a record and returns true, or waits in line for it. */
    boolean lend(int bytes) {
        if (asked != null && asked.bytes() < bytes) {
            leaveLine();
        }
        if (asked == null) {
            asked = new Reservation(queue, speed, bytes, this::onGranted, ended -> {});
            asked.request();
        }
        if (!asked.isGranted()) {
            return false;
        }
        lent = asked;
        asked = null;
        expiry.cancel();
        responses.giveBack(lent.bytes());
        return true;
    }

    /** Completes when this fetch's wait in line is over. */
    CompletableFuture<Void> granted() {
        return granted;
    }

    /** What is lent now belongs to a response. The result must be run when that has left. It is null if nothing is lent. */
    @Nullable
    Runnable handOver() {
        Reservation room = lent;
        lent = Reservation.NONE;
        return room == Reservation.NONE
                ? null
                : () -> {
                    responses.take(room.bytes());
                    room.release();
                };
    }

    /** The last response will not be sent. */
    void takeBack() {
        responses.take(lent.bytes());
        lent.cancel();
        lent = Reservation.NONE;
    }

    void leaveLine() {
        expiry.cancel();
        if (asked != null) {
            asked.cancel();
            asked = null;
        }
    }

    /** Room that is not used goes to the next. It stays longer while the client fetches, since the record may have to be read again. */
    private void onGranted() {
        long grantedNs = loop.nowNs();
        expiry = loop.every(Times.HOUSEKEEPING_NS, () -> {
            if (!fetching || loop.nowNs() - grantedNs >= Times.IDLE_NS) {
                leaveLine();
            }
        });
        granted.complete(null);
    }
}
