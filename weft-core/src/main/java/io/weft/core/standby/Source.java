package io.weft.core.standby;

import io.weft.protocol.wire.Sized;
import java.util.List;

/** The brokers from which a standby's broker is to fetch a segment. */
@Sized
record Source(Site site, List<String> addresses) {
    /** The ordinal is on the wire. */
    enum Site {
        OWN,
        PRIMARY,
        /** A copy of everything yields to the primary's publishers. */
        PRIMARY_IN_BACKGROUND
    }
}
