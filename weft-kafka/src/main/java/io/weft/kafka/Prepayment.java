package io.weft.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.weft.protocol.net.Loop;
import java.util.ArrayDeque;

/**
 * Has one connection of a flooded producer wait for its quota before it sends, and not after. Java's client sends its oldest batches
 * first, and reports them as failed if they expire while their request waits here to be stored.
 *
 * <p>Once the quota has held the connection back for long, it keeps places in the {@link UserGate} for the requests that the client will
 * send next, and asks it to pause until those are paid. They are then read at once. A request that comes early takes over the first
 * place, so a client that ignores the pause gains nothing.
 */
final class Prepayment {
    /** Parts of the client's request timeout, which its batches' lives are never shorter than. */
    private static final double LASTING_PART = 0.2;

    private static final double PAUSE_PART = 0.75;

    /** Full batches differ a little in size. What is missing becomes the user's debt. */
    private static final double COVERED_PART = 0.9;

    private final Loop loop;
    private final UserGate gate;
    private final ArrayDeque<UserGate.Pass> places = new ArrayDeque<>(0);
    private long paidBytes;
    private long paidUntilNs;
    private long heldSinceNs;
    private boolean held;

    Prepayment(Loop loop, UserGate gate) {
        this.loop = loop;
        this.gate = gate;
    }

    /** As {@link UserGate#enter}. */
    UserGate.Pass enter(String user, int bytes, Runnable onAdmitted) {
        if (places.isEmpty() && loop.nowNs() - paidUntilNs > 0) {
            // Idle connections must not save up for a burst.
            paidBytes = 0;
        }
        if (paidBytes >= COVERED_PART * bytes) {
            long used = Math.min(paidBytes, bytes);
            paidBytes -= used;
            return gate.enterPaid(user, bytes, used);
        } else if (!places.isEmpty()) {
            return gate.takeOver(places.remove(), bytes, onAdmitted);
        }
        UserGate.Pass pass = gate.enter(user, bytes, false, onAdmitted);
        heldSinceNs = held ? heldSinceNs : loop.nowNs();
        held = !pass.isAdmitted();
        return pass;
    }

    /** A request is about to be answered. Returns how many milliseconds its client should pause. */
    int onAnswer(String user, int bytes, int timeoutMs) {
        long timeoutNs = MILLISECONDS.toNanos(timeoutMs);
        if (!held || !gate.hasQuota(user) || loop.nowNs() - heldSinceNs < LASTING_PART * timeoutNs) {
            return 0;
        }
        long longestNs = (long) (PAUSE_PART * timeoutNs);
        while (paidBytes + unpaidBytes() < (long) SendDeadline.IN_FLIGHT * bytes * COVERED_PART
                && gate.earningNs(user, unpaidBytes() + bytes) < longestNs) {
            places.add(gate.enter(user, bytes, true, this::onPaid));
            if (places.element().isAdmitted()) {
                onPaid();
            }
        }
        paidUntilNs = loop.nowNs() + timeoutNs;
        return places.isEmpty()
                ? 0
                : (int) NANOSECONDS.toMillis(Math.min(longestNs, gate.queueNs(user, unpaidBytes())));
    }

    void close() {
        held = false;
        places.forEach(gate::leave);
        places.clear();
    }

    private long unpaidBytes() {
        return places.stream().mapToLong(UserGate.Pass::bytes).sum();
    }

    private void onPaid() {
        UserGate.Pass place = places.remove();
        paidBytes += place.bytes();
        gate.leave(place);
    }
}
