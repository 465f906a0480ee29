package io.weft.testing.cluster;

import io.weft.protocol.admin.AdminChange;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.ChangeMessages.Verdict;
import io.weft.protocol.wire.Guarded;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Wire;
import java.util.function.Function;

/** Lets a test send any request to one node's front, where an admin's change needs a ticket. */
public final class AdminCalls {
    private AdminCalls() {}

    /** Both this and {@code send} return a reply or a failure. */
    public static Object ask(Request<?> request, Function<Request<?>, Object> send) {
        if (!(request instanceof AdminChange<?>)) {
            return send.apply(request);
        }
        Object outcome = send.apply(ChangeCluster.of(new Ticket(0, Guarded.NO_REVISION), request));
        while (outcome instanceof Verdict verdict && !verdict.isDecided()) {
            outcome = send.apply(ChangeCluster.of(new Ticket(verdict.revision(), verdict.revision()), request));
        }
        if (outcome instanceof Verdict verdict) {
            return verdict.refusal() != null
                    ? verdict.refusal()
                    : Wire.fromBytes(verdict.reply(), Wire.replyType(request));
        }
        return outcome;
    }
}
