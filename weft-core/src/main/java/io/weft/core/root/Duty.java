package io.weft.core.root;

import io.weft.core.view.Partner;
import io.weft.protocol.front.Pairing;

/** Which work the root's leader does. When that changes, it begins a new leader term. */
enum Duty {
    ORDER,
    /** It makes no shards yet, since they would have nothing to load. */
    AWAIT_FIRST_CUT,
    SERVE_READERS;

    static Duty of(RootMachine machine, Histories histories) {
        if (histories.awaitsPrimary() || Partner.in(machine.view()).role() == Pairing.Role.STARTING) {
            return AWAIT_FIRST_CUT;
        }
        return machine.isReadOnly() ? SERVE_READERS : ORDER;
    }

    boolean includes(RootPart part) {
        return this == ORDER || Mirror.leadsWhenReadOnly(part);
    }
}
