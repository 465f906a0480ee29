package io.weft.core.topic;

import static io.weft.core.topic.TopicChangeRefused.unless;
import static java.util.Objects.requireNonNull;

import io.weft.client.KafkaGroups;
import io.weft.core.broker.BrokerSettings;
import io.weft.core.broker.TopicRegistration.TopicsDeleted;
import io.weft.core.context.SettingsInForce;
import io.weft.core.host.Settings;
import io.weft.core.root.Refusal;
import io.weft.core.root.RootState;
import io.weft.core.settings.KafkaSettings;
import io.weft.core.view.ViewChange;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topic.TopicMessages.Reason;
import io.weft.protocol.topic.TopicMessages.Refusals;
import io.weft.protocol.topic.TopicMessages.Refused;
import io.weft.protocol.topic.TopicSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one command of the root on the table of topics. Every change takes effect at the log's end, so it moves no message.
 *
 * <p>It keeps true that floors and bases only rise, and that an empty epoch follows each change on which the counting of messages depends.
 */
final class TopicEditor {
    private static final int MOST_PARTITIONS_IN_ALL = 200_000;
    private static final int MOST_DELETED_TOPICS = 20_000;
    private static final int MOST_EARLIER_SPANS = 256;

    /** Before format 5, topics that a first message creates may pass it. */
    private static final long MOST_BYTES = MemoryUse.TOPICS_BYTES;

    private final RootState root;
    private final TopicStore store;
    private final OwnerLimit owners;
    private final Settings settings;
    private final TableRoom room;
    private final ToLongFunction<Topic> cleanTo;
    private final boolean checkOnly;

    TopicEditor(RootState root, TopicStore store, OwnerLimit owners, ToLongFunction<Topic> cleanTo, boolean checkOnly) {
        this.cleanTo = cleanTo;
        this.checkOnly = checkOnly;
        this.room = new TableRoom(root.view(), store, checkOnly);
        this.owners = owners;
        this.root = root;
        this.store = store;
        this.settings = SettingsInForce.of(root.view());
    }

    Refusals change(List<TopicChange> changes) {
        if (changes.stream().map(TopicChange::topic).anyMatch(store.unsettled()::contains)) {
            throw new Refusal(TopicRegistry.UNSETTLED.code(), TopicRegistry.UNSETTLED.message());
        }
        List<Refused> refused = new ArrayList<>();
        List<String> deleted = new ArrayList<>();
        for (int i = 0; i < changes.size(); i++) {
            try {
                Topic changed = changed(changes.get(i));
                if (!checkOnly) {
                    if (changes.get(i) instanceof TopicChange.Create create) {
                        store.setOwner(create.topic(), create.owner());
                    } else if (changed.isDeleted() && root.view().hasFormat(5)) {
                        store.beginDeletion(
                                changed.name(),
                                root.view().version(),
                                changes.get(i) instanceof TopicChange.DeleteEmpty);
                    }
                    put(changed);
                    if (changed.isDeleted()) {
                        deleted.add(changed.name());
                    }
                }
            } catch (TopicChangeRefused refusal) {
                refused.add(new Refused(i, refusal.reason, String.valueOf(refusal.getMessage())));
            }
        }
        if (!deleted.isEmpty()) {
            root.change(ViewChange.FactSet.of(TopicsDeleted.of(root.view(), deleted)));
        }
        return new Refusals(refused);
    }

    /**
     * Returns those of a message's topics that it cannot create yet: an earlier message may still bring them back, or the sender had
     * not heard of their deletion. One that is being deleted as empty comes back at once instead.
     */
    Set<String> holdBack(List<String> names, long viewVersion) {
        Set<String> held = new TreeSet<>();
        for (String name : names) {
            TopicStore.Deletion deletion = store.deletion(name);
            if (deletion == null || store.isConditional(name)) {
                continue;
            }
            boolean isUnsettled = store.unsettled().contains(name);
            if (isUnsettled && deletion.asEmpty()) {
                put(requireNonNull(store.find(name)).withDeleted(Topic.NOT_DELETED));
            } else if (isUnsettled || viewVersion <= deletion.viewVersion()) {
                held.add(name);
            }
        }
        return held;
    }

    /** Creates topics for their first messages. Returns whether all exist then, and room is left. */
    boolean use(List<String> names, int quota, String owner) {
        for (String name : names) {
            if (isCreatedByUse(name)
                    && store.liveTopics() < quota
                    && !store.hasIdOfAnother(name)
                    && hasRoom(owner, quota)) {
                Topic topic = created(name, presumedPartitions(owner), TopicSettings.NONE);
                if (root.view().hasFormat(5) && !makeRoomFor(topic)) {
                    continue;
                }
                // A node that publishes for a user may not have heard of a deletion yet. Then the topic stays its
                // owner's.
                if (!owner.isEmpty()) {
                    store.setOwner(name, owner);
                }
                put(topic);
            }
        }
        return store.liveTopics() < quota && names.stream().noneMatch(this::isCreatedByUse);
    }

    /** A conditional topic needs settings that a message cannot give. */
    private boolean isCreatedByUse(String name) {
        return !store.isLive(name) && !store.isConditional(name);
    }

    private boolean hasRoom(String owner, int topicsMax) {
        return owner.isEmpty()
                || owners.allowsTopic(owner, store.ownedBy(owner), topicsMax - store.liveTopics(), topicsMax);
    }

    private boolean hasRoomForPartitions(String owner, int added) {
        return owner.isEmpty()
                || !root.view().hasFormat(5)
                || owners.allowsPartitions(
                        owner,
                        store.partitionsOf(owner),
                        added,
                        MOST_PARTITIONS_IN_ALL - store.livePartitions(),
                        MOST_PARTITIONS_IN_ALL);
    }

    private int presumedPartitions(String owner) {
        int partitions = settings.get(KafkaSettings.PARTITIONS);
        return hasRoomForPartitions(owner, partitions) ? presumedPartitions(partitions, store.livePartitions()) : 1;
    }

    /** A topic that was not created with a number gets one partition if no more fit, since a publisher may need none. */
    static int presumedPartitions(int partitions, long inUse) {
        return inUse + partitions <= MOST_PARTITIONS_IN_ALL ? partitions : 1;
    }

    void put(Topic record) {
        boolean begins = root.view().hasFormat(6) && !record.isDeleted() && !store.isLive(record.name());
        Topic topic = begins ? record.withBorn(store.nextVersion()) : record;
        Topic before = store.find(topic.name());
        store.put(topic.withReach(before == null ? null : reachOf(before, topic)));
        if (before == null
                || before.base() != topic.base()
                || before.partitions() != topic.partitions()
                || before.deleted() != topic.deleted()) {
            root.markEpoch();
        }
    }

    /** Floors that Weft's readers have been given stay, even where the topic is not clean. */
    private Topic.@Nullable Reach reachOf(Topic before, Topic topic) {
        if (!root.view().hasFormat(6) || !topic.settings().compact()) {
            return null;
        }
        long position = Math.max(before.forReaders().highestFloor(), cleanTo.applyAsLong(topic));
        return topic.highestFloor() <= Math.max(position, topic.lowestFloor())
                ? null
                : new Topic.Reach(
                        position, topic.reach() == null ? 0 : topic.reach().askedTo());
    }

    private Topic changed(TopicChange change) {
        unless(Topics.isValid(change.topic()), Reason.NAME, "a name has 1 to 249 letters, digits, '.', '_' and '-'");
        if (change instanceof TopicChange.Create create) {
            return create(create);
        }
        Topic topic = store.find(change.topic());
        if (topic == null
                || topic.isDeleted()
                || (change instanceof TopicChange.DeleteExactly exact && exact.born() != topic.born())) {
            throw new TopicChangeRefused(Reason.NOT_FOUND, "there is no topic " + change.topic());
        } else if (change instanceof TopicChange.AddPartitions add) {
            return fitted(addPartitions(topic, add.partitions()));
        } else if (change instanceof TopicChange.Configure configure) {
            TopicSettings changed = configured(topic.settings(), configure);
            ConditionalNames.check(store, topic.name(), changed);
            return fitted(topic.withSettings(changed));
        } else if (change instanceof TopicChange.RaiseFloors raise) {
            return raisedByUser(topic, raiseFloors(topic, raise));
        }
        makeRoomForDeleted(topic);
        if (change instanceof TopicChange.DeleteEmpty empty) {
            long claimed = Math.max(root.view().start(), Math.min(root.end(), empty.emptyBelow()));
            return topic.withDeleted(root.view().hasFormat(5) ? root.end() : claimed);
        }
        return topic.withFloors(root.end(), new long[0])
                .withUsersFloors(new long[0])
                .withDeleted(root.end());
    }

    private TopicSettings configured(TopicSettings before, TopicChange.Configure change) {
        return root.view().hasFormat(5)
                ? SettingRules.apply(before, change)
                : SettingRules.applyInFormat4(before, change);
    }

    private static TopicChange.Configure settingsOf(TopicChange.Create create) {
        return new TopicChange.Configure(create.topic(), create.settings(), false);
    }

    private Topic create(TopicChange.Create create) {
        String name = create.topic();
        unless(
                !store.isLive(name) && !store.unsettled().contains(name),
                Reason.EXISTS,
                "the topic " + name + " already exists");
        unless(
                !name.equals(KafkaGroups.WHOLE_LOG) && !store.hasIdOfAnother(name),
                Reason.NAME,
                "the name " + name + " is reserved: use another");
        int partitions = create.partitions() == TopicChange.DEFAULT_PARTITIONS
                ? settings.get(KafkaSettings.PARTITIONS)
                : create.partitions();
        checkPartitions(partitions, partitions);
        unless(
                hasRoomForPartitions(create.owner(), partitions),
                Reason.FULL,
                "the last partitions are for users who have few: ask for fewer, or delete topics");
        TopicSettings own = configured(TopicSettings.NONE, settingsOf(create));
        ConditionalNames.check(store, name, own);
        unless(
                store.liveTopics() < settings.get(BrokerSettings.TOPICS_MAX),
                Reason.FULL,
                "the cluster has as many topics as topics.max allows: delete some, or raise it");
        unless(
                hasRoom(create.owner(), settings.get(BrokerSettings.TOPICS_MAX)),
                Reason.FULL,
                "this user has as many topics as it may: delete some, or raise its quota with `weft admin quota`");
        return fitted(created(name, partitions, own));
    }

    /** Offsets of an earlier topic of this name may still be stored. Its counts go on, or else begin at the log's end, which none exceeds. */
    private Topic created(String name, int partitions, TopicSettings own) {
        Topic earlier = store.find(name);
        Topic anew = Topic.of(name, root.end(), store.mayHaveBeenUsed(name) ? root.end() : 0, partitions, own);
        if (earlier == null) {
            return anew;
        }
        Topic next = anew.after(earlier);
        return (next.earlierSpans().size() <= MOST_EARLIER_SPANS ? next : anew)
                .withFloors(earlier.highestFloor(), new long[0]);
    }

    private Topic addPartitions(Topic topic, int partitions) {
        unless(
                partitions > topic.partitions(),
                Reason.PARTITIONS,
                "the topic has " + topic.partitions() + " partitions, and their number can only rise");
        checkPartitions(partitions, partitions - topic.partitions());
        return topic.withSpans(Stream.concat(
                        topic.spans().stream(),
                        Stream.of(new Topic.Span(
                                root.end(), partitions, root.view().hasFormat(5))))
                .toList());
    }

    private void checkPartitions(int partitions, int added) {
        unless(
                partitions >= 1 && partitions <= Topic.MAX_PARTITIONS,
                Reason.PARTITIONS,
                "a topic has from 1 to " + Topic.MAX_PARTITIONS + " partitions");
        unless(
                store.livePartitions() + added <= MOST_PARTITIONS_IN_ALL,
                Reason.FULL,
                "all topics together may have " + MOST_PARTITIONS_IN_ALL
                        + " partitions: ask for fewer, or delete topics");
    }

    /** Kafka's listeners must tell a deletion of records from the work of retention. */
    private Topic raisedByUser(Topic before, Topic after) {
        return root.view().hasFormat(6)
                ? after.withUsersFloors(IntStream.range(0, Math.max(after.floors().length, before.usersFloors().length))
                        .mapToLong(i -> after.floor(i) > Math.max(before.floor(i), after.floor())
                                ? after.floor(i)
                                : before.usersFloor(i))
                        .toArray())
                : after;
    }

    private Topic raiseFloors(Topic topic, TopicChange.RaiseFloors raise) {
        unless(raise.created() == topic.created(), Reason.NOT_FOUND, "the topic was deleted meanwhile");
        unless(raise.floors().length <= topic.partitions(), Reason.PARTITIONS, "the topic has fewer partitions");
        Topic raised = raised(topic, raise.floor(), raise.floors());
        long askedTo = Math.min(root.end(), Arrays.stream(raise.floors()).max().orElse(0));
        // How far they reach is worked out when the record is stored.
        return raised.withReach(new Topic.Reach(
                0, Math.max(askedTo, topic.reach() == null ? 0 : topic.reach().askedTo())));
    }

    /** No floor falls, or passes the log's end. */
    Topic raised(Topic topic, long ofAll, long[] ofEach) {
        long floor = Math.max(topic.floor(), Math.min(root.end(), ofAll));
        long[] floors = Arrays.copyOf(topic.floors(), Math.max(topic.floors().length, ofEach.length));
        for (int i = 0; i < ofEach.length; i++) {
            floors[i] = Math.max(floors[i], Math.min(root.end(), ofEach[i]));
        }
        return topic.withFloors(floor, Arrays.stream(floors).allMatch(own -> own <= floor) ? new long[0] : floors);
    }

    private Topic fitted(Topic topic) {
        unless(
                makeRoomFor(topic),
                Reason.FULL,
                "the table of topics is full: delete topics or their settings, and trim the log");
        return topic;
    }

    private boolean makeRoomFor(Topic topic) {
        Topic before = store.find(topic.name());
        long added = TopicStore.bytes(topic) - (before == null ? 0 : TopicStore.bytes(before));
        return added <= 0 || room.make(store.bytes() + added - MOST_BYTES, TableRoom.Unit.BYTES);
    }

    private void makeRoomForDeleted(Topic topic) {
        unless(
                room.make(
                                store.deletedPartitions() + topic.partitions() - MOST_PARTITIONS_IN_ALL,
                                TableRoom.Unit.PARTITIONS)
                        && room.make(store.deletedTopics() + 1L - MOST_DELETED_TOPICS, TableRoom.Unit.TOPICS),
                Reason.FULL,
                "too many deleted topics still have messages in the log: wait for retention, or run `weft admin trim`");
    }
}
