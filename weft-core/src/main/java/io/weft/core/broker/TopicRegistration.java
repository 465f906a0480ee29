package io.weft.core.broker;

import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What lanes and the root say to each other about topics. */
public final class TopicRegistration {
    private TopicRegistration() {}

    /** Creates the topics that are missing and fit. The reply is empty if all do and room is left, and otherwise names every topic. */
    @Tag(0xA907F9C7)
    public record RegisterTopics(List<String> topics, int quota) implements Request<ListTopics.Names> {}

    /** A fact of the view, by which lanes notice that what they know of the topics is out of date. */
    @Tag(0xAF734E35)
    public record TopicsDeleted(long viewVersion) {}
}
