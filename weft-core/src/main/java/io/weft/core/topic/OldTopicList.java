package io.weft.core.topic;

import io.weft.core.broker.BrokerSettings;
import io.weft.core.broker.TopicRegistration.RegisterTopics;
import io.weft.core.broker.TopicRegistration.TopicsDeleted;
import io.weft.core.context.SettingsInForce;
import io.weft.core.legacy.SummaryTable;
import io.weft.core.root.RootState;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The root's list of names before it has adopted the topics. Its commands have the results that they had in earlier releases. */
public final class OldTopicList implements SummaryTable.TopicList {
    private final RootState root;
    private final SortedSet<String> topics = new TreeSet<>();
    private Consumer<String> onListing = topic -> {};
    private Predicate<String> forget = topic -> true;

    /** The reply leaves out those of which the root knows a message that is kept. They stay listed. */
    @Tag(0x9F6FBEDB)
    record UnlistTopics(List<String> topics) implements Request<ListTopics.Names>, Upgrade.Required {}

    /** A fact of the view, for lanes of release 0.3: a power of two that the number of topics does not exceed. */
    @Tag(0x64D2A9B3)
    record TopicCount(int atMost) {
        static final TopicCount LEAST = new TopicCount(64);
    }

    OldTopicList(RootState root) {
        this.root = root;
    }

    /** {@code forgetIfEmpty} says whether a topic may be deleted. */
    public void observe(Consumer<String> beforeListing, Predicate<String> forgetIfEmpty) {
        onListing = beforeListing;
        forget = forgetIfEmpty;
    }

    @Override
    public boolean has(String topic) {
        return topics.contains(topic);
    }

    @Override
    public List<String> all() {
        return List.copyOf(topics);
    }

    /** From a command: the log holds a message of this topic, which may have been on its way while the topic was deleted. */
    @Override
    public void relist(String topic) {
        if (!topics.contains(topic)
                && topics.size() < SettingsInForce.of(root.view()).get(BrokerSettings.TOPICS_MAX)) {
            topics.add(topic);
        }
    }

    void set(List<String> names) {
        topics.clear();
        topics.addAll(names);
    }

    /** Returns whether room is left. */
    boolean add(RegisterTopics request) {
        for (String topic : request.topics()) {
            if (topics.size() < request.quota()) {
                onListing.accept(topic);
                topics.add(topic);
            }
        }
        TopicCount count = new TopicCount(Math.max(TopicCount.LEAST.atMost, 2 * Integer.highestOneBit(topics.size())));
        if (root.view().hasFormat(2)
                && !count.equals(Objects.requireNonNullElse(root.view().fact(TopicCount.class), TopicCount.LEAST))) {
            root.change(ViewChange.FactSet.of(count));
        }
        return topics.size() < request.quota();
    }

    ListTopics.Names delete(UnlistTopics command) {
        List<String> deleted =
                command.topics.stream().filter(Topics::isValid).filter(forget).toList();
        if (topics.removeAll(Set.copyOf(deleted))) {
            root.change(ViewChange.FactSet.of(TopicsDeleted.of(root.view(), List.of())));
        }
        return new ListTopics.Names(deleted);
    }
}
