package io.weft.core.broker;

import io.netty.buffer.ByteBuf;
import io.weft.core.cluster.SettingsInForce;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.summary.SummaryTable;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.publish.ListTopics;
import io.weft.protocol.wire.MalformedException;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The root's list of the topics that have been published to and not deleted since, up to a quota. Nothing about ordering depends on it. */
public final class TopicRegistry implements RootPart, SummaryTable.TopicList {
    private static final int VERSION = 1;

    private final RootState root;
    private final SortedSet<String> topics = new TreeSet<>();
    private Consumer<String> onListing = topic -> {};
    private Predicate<String> forget = topic -> true;

    /** Lists the topics that fit. The reply is empty while there is room left, and otherwise names every topic. */
    @Tag(0xA907F9C7)
    record RegisterTopics(List<String> topics, int quota) implements Request<ListTopics.Names> {}

    /** The reply leaves out those of which the root knows a message that is kept. They stay listed. */
    @Tag(0x9F6FBEDB)
    record UnlistTopics(List<String> topics) implements Request<ListTopics.Names>, Upgrade.Required {}

    /** A fact of the view, by which lanes notice that what they know of the topics is out of date. */
    @Tag(0xAF734E35)
    record TopicsDeleted(long viewVersion) {}

    /** A fact of the view: a power of two that the number of topics does not exceed, once that is above the least. */
    @Tag(0x64D2A9B3)
    record TopicCount(int atMost) {
        static final TopicCount LEAST = new TopicCount(64);

        static TopicCount in(ClusterView view) {
            return Objects.requireNonNullElse(view.fact(TopicCount.class), LEAST);
        }
    }

    public TopicRegistry(RootState root) {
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

    /**
     * From a command: the log holds a message of this topic. It may have been on its way, through a lane that knew the topic,
     * while the topic was deleted.
     */
    @Override
    public void relist(String topic) {
        if (!topics.contains(topic)
                && topics.size() < SettingsInForce.of(root.view()).get(BrokerSettings.TOPICS_MAX)) {
            topics.add(topic);
        }
    }

    @Override
    public String name() {
        return "topics";
    }

    @Override
    public void register(Requests requests) {
        requests.command(RegisterTopics.class, this::add);
        requests.command(UnlistTopics.class, this::delete);
        requests.query(ListTopics.class, request -> names());
    }

    @Override
    public void save(ByteBuf out) {
        Wire.write(out.writeByte(VERSION), ListTopics.Names.class, names());
    }

    @Override
    public void load(ByteBuf in) {
        MalformedException.require(in.readByte() == VERSION, "unknown version of the list of topics");
        topics.clear();
        topics.addAll(Wire.read(in, ListTopics.Names.class).topics());
    }

    private ListTopics.Names add(RegisterTopics request) {
        for (String topic : request.topics()) {
            if (topics.size() < request.quota()) {
                onListing.accept(topic);
                topics.add(topic);
            }
        }
        TopicCount count = new TopicCount(Math.max(TopicCount.LEAST.atMost, 2 * Integer.highestOneBit(topics.size())));
        if (root.view().upgraded() && !count.equals(TopicCount.in(root.view()))) {
            root.change(ViewChange.FactSet.of(count));
        }
        return topics.size() < request.quota() ? new ListTopics.Names(List.of()) : names();
    }

    private ListTopics.Names delete(UnlistTopics command) {
        List<String> deleted =
                command.topics.stream().filter(Topics::isValid).filter(forget).toList();
        if (topics.removeAll(Set.copyOf(deleted))) {
            root.change(ViewChange.FactSet.of(new TopicsDeleted(root.view().version())));
        }
        return new ListTopics.Names(deleted);
    }

    public ListTopics.Names names() {
        return new ListTopics.Names(List.copyOf(topics));
    }
}
