package io.weft.core.view;

import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** A fact of the view: the highest position at which an admin has asked the log to begin, unless that was withdrawn. The root's leader trims up to it. */
@Tag(0x4B93E17A)
public record RequestedTrim(long position) {
    /** Raises the fact. The sender asks again while the reply is below the position. */
    @Tag(0x7D2C58B1)
    public record Declare(long position) implements Request<Trimmed>, Upgrade.Format3 {}

    /** 0 if there has been none. */
    public static long positionIn(ClusterView view) {
        RequestedTrim fact = view.fact(RequestedTrim.class);
        return fact == null ? 0 : fact.position;
    }
}
