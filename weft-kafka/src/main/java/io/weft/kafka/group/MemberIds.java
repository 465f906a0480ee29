package io.weft.kafka.group;

import io.weft.protocol.net.HistoryGate;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.Errors;

/**
 * A member's id names the history in which it joined, so a consumer that outlives that history is stopped. Clients pass
 * over most errors of a heartbeat or a commit, and take a new id after others. So they are asked to join again, and fail there.
 */
final class MemberIds {
    private static final char SEPARATOR = '@';
    private static final Pattern GENERATION = Pattern.compile("\\.(\\d{1,10})" + SEPARATOR);

    private final HistoryGate gate;

    MemberIds(HistoryGate gate) {
        this.gate = gate;
    }

    /** An id for a member that comes while its group is in that generation. */
    String next(int generation) {
        return UUID.randomUUID() + "." + generation + SEPARATOR + gate.history();
    }

    /** Whether an id was given out in time for a generation's roster. Those of earlier releases do not say. */
    static boolean isOlderThan(String id, int generation) {
        Matcher issued = GENERATION.matcher(id);
        return issued.find() && Long.parseLong(issued.group(1)) < generation;
    }

    /** Throws {@code error} for a member of another history. An id of release 0.1 names none. */
    void check(String id, Errors error) {
        if (id.indexOf(SEPARATOR) >= 0
                && !id.endsWith(SEPARATOR + gate.history().toString())) {
            throw error.exception();
        }
    }
}
