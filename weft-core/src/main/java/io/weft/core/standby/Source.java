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
        /** For a copy of everything. Only a broker of release 0.6 tells it from the other, and lets the primary pace only this. */
        PRIMARY_IN_BACKGROUND
    }

    boolean crosses() {
        return site != Site.OWN;
    }
}
