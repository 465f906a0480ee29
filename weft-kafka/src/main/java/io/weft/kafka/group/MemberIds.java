package io.weft.kafka.group;

import io.weft.protocol.net.HistoryGate;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;

/**
 * A member's id names the history in which it joined, so a consumer that outlives that history is stopped. Clients pass
 * over most errors of a heartbeat or a commit, and take a new id after others. So they are asked to join again, and fail there.
 */
final class MemberIds {
    private static final char SEPARATOR = '@';

    private final HistoryGate gate;

    MemberIds(HistoryGate gate) {
        this.gate = gate;
    }

    String next() {
        return UUID.randomUUID().toString() + SEPARATOR + gate.history();
    }

    /** Throws {@code error} for a member of another history. An id of release 0.1 names none. */
    void check(String id, Errors error) {
        if (id.indexOf(SEPARATOR) >= 0
                && !id.endsWith(SEPARATOR + gate.history().toString())) {
            throw error.exception();
        }
    }
}
