package io.weft.client.publish;

import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.protocol.publish.Submissions;
import org.jspecify.annotations.Nullable;

/** Shares one link's credit among its publishers, and asks its broker for more. Its link must be up. */
final class CreditTurns {
    final Waiters waiters = new Waiters();

    private final Brokers brokers;
    private final Unanswered unanswered;
    private final UploadWindow window;
    private final Runnable onAdmitted;
    /** Whether its next batch has had its turn at the window. */
    private boolean admitted;
    /** What it keeps of the window until the broker answers its request for a call, or every link would ask at once. */
    private int reservedBytes;
    /** Whether the last batch went in a waiter's turn. */
    private boolean hasHadTurn;

    private boolean repeatsWant;
    /**
     * Whether its turn at the window is just beginning. It then asks and reserves even if it has asked before, since that call may have
     * lapsed. Otherwise the turn would pass on while it still counts as admitted, and all such links would send at once.
     */
    private boolean isNewTurn;

    /** @param serve has {@link #serve} called at once */
    CreditTurns(Brokers brokers, Unanswered unanswered, UploadWindow window, Runnable serve) {
        this.window = window;
        this.onAdmitted = () -> {
            admitted = true;
            isNewTurn = true;
            serve.run();
            isNewTurn = false;
        };
        this.brokers = brokers;
        this.unanswered = unanswered;
    }

    /** Whether a batch may go now. One that is sent again, or given up, holds up all after it, so it need not wait its turn. */
    boolean isFree(Uplink out, Batch batch, long nowNs) {
        boolean isFirst = waiters.isEmpty() || batch.sends > 0 || batch.givenUpFor != null;
        return out.connection.isWritable()
                && ((isFirst && fitsWindow(batch) && hasCredit(out, batch, nowNs)) || mayOverdraw(batch));
    }

    boolean hasSpare(Uplink out, long nowNs) {
        return waiters.isEmpty()
                && window.hasRoom()
                && out.connection.isWritable()
                && out.credit.covers(0, unanswered.units, nowNs);
    }

    void onSent() {
        hasHadTurn = false;
        admitted = false;
    }

    /** The broker has spoken, or will not, or nothing waits for it any more. */
    void endReservation() {
        window.remove(reservedBytes);
        reservedBytes = 0;
    }

    /** Has it say again what it wants, since the broker forgets a call that was not used. */
    void repeatWant() {
        repeatsWant = true;
    }

    /** Lets publishers take turns while the credit lasts, and tells the broker what is left. Returns whether that will answer. */
    boolean serve(Link link, Uplink out, long nowNs) {
        Batch blocked = null;
        while (link.isUp() && out.connection.isWritable() && blocked == null && !waiters.isEmpty()) {
            Waiters.Waiter first = waiters.first();
            Batch batch = first.nextBatch(nowNs);
            if (batch == null) {
                waiters.remove(first);
                first.wake();
            } else if (!fitsWindow(batch)) {
                window.await(onAdmitted);
                return false;
            } else if (hasCredit(out, batch, nowNs)) {
                waiters.remove(first);
                first.onTurn(batch, link, nowNs);
                hasHadTurn = true;
            } else {
                blocked = batch;
            }
        }
        admitted = blocked != null;
        if (!admitted) {
            endReservation();
        }
        return link.isUp() && out.connection.isWritable() && askForCall(out, blocked);
    }

    private boolean fitsWindow(Batch batch) {
        return admitted || batch.givenUpFor != null || window.hasRoom();
    }

    private boolean askForCall(Uplink out, @Nullable Batch blocked) {
        LinkCredit credit = out.credit;
        int first = blocked == null ? 0 : credit.units(blocked.payloadBytes());
        int all = (int) Math.max(first, Math.min(waiters.units(), credit.units(Submissions.MOST_WANTED_BYTES)));
        int clients = Math.max(1, brokers.clients.getAsInt());
        boolean asks = credit.hasHeard()
                && (credit.isOutdated(first, all, clients) || (blocked != null && (repeatsWant || isNewTurn)));
        if (asks) {
            out.want(first, all, clients);
            if (blocked != null && reservedBytes == 0 && (isNewTurn || !repeatsWant)) {
                reservedBytes = blocked.payloadBytes();
                window.add(reservedBytes);
            }
        }
        repeatsWant = false;
        return asks && blocked != null;
    }

    /** Credit that was given before a stall says nothing of who is alive now, so a resend needs a fresh word. */
    private boolean hasCredit(Uplink out, Batch batch, long nowNs) {
        LinkCredit credit = out.credit;
        boolean stale =
                batch.leftOn != null && credit.hasHeard() && nowNs - credit.heardNs() > brokers.latency.pingNs();
        return batch.givenUpFor != null || (!stale && credit.covers(batch.payloadBytes(), unanswered.units, nowNs));
    }

    /** A quiet publisher may take the next turn of busy ones early. */
    private boolean mayOverdraw(Batch batch) {
        return hasHadTurn
                && batch.isQuiet
                && batch.sends == 0
                && batch.payloadBytes() < BrokerOutcomes.IDLE_CREDIT_BYTES
                && waiters.hasBacklog();
    }
}
