package io.weft.core.access;

import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** Asks the root which topics a {@link Principal#readScope} stands for. Deleted ones count, since their messages are still read. */
@Tag(0x47B8D20F)
public record ReadableTopics(long readScope) implements Request<ReadableTopics.Found> {
    /** {@code known} is false, and there are no topics, if no user has those rights any more. */
    public record Found(boolean known, List<String> topics) {}
}
