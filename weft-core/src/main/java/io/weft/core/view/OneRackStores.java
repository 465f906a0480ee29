package io.weft.core.view;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** A fact of the view: whether all live brokers outside one rack have said that their disks are full, have failed or hang. */
@Tag(0x3C58E1B7)
public record OneRackStores(boolean only) {
    /** The root's leader sets the fact. */
    @Tag(0x92D6047B)
    public record DeclareOneRack(boolean only) implements Request<Done>, Upgrade.Format6 {}

    public static boolean isIn(ClusterView view) {
        OneRackStores fact = view.fact(OneRackStores.class);
        return fact != null && fact.only;
    }
}
