package io.weft.protocol.admin;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Takes topics off the cluster's list, which makes room under {@code topics.max}. It deletes no message, and a topic is
 * listed again by its next one. The sender checks that they are empty, and needs the admin right.
 */
@Tag(0xDDEB72CF)
public record DeleteTopics(List<String> topics) implements Request<Done> {
    @Override
    public int release() {
        return 2;
    }
}
