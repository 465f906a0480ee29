package io.weft.core.legacy;

import io.weft.core.view.Upgrade;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** A fact of the view, by which a leader of release 0.3 has its brokers slow publishers down while retention is behind. */
@Tag(0x5B7E20C9)
record RetentionLag(long mostMessages, long mostBytes, long roomBytes) {
    static final RetentionLag NONE = new RetentionLag(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    @Tag(0x19D4A6F3)
    record Declare(RetentionLag lag) implements Request<Done>, Upgrade.Format3 {}
}
