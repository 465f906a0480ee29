package io.weft.protocol.publish;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Asks for the topics that the caller may read or publish to.
 *
 * @param beforeAdoption from a node to the root: refuse as {@code FENCED} if the topics have records by now
 */
@Tag(0x8E00E382)
public record ListTopics(@Added boolean beforeAdoption) implements Request<ListTopics.Names> {
    public ListTopics() {
        this(false);
    }

    /** In alphabetical order. */
    public record Names(List<String> topics) {}
}
