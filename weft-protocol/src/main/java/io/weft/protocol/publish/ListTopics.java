package io.weft.protocol.publish;

import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** Asks for the topics that the caller may read or publish to. A topic is listed shortly after its first message. */
@Tag(0x8E00E382)
public record ListTopics() implements Request<ListTopics.Names> {
    /** In alphabetical order. */
    public record Names(List<String> topics) {}
}
