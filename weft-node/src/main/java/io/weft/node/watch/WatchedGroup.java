package io.weft.node.watch;

import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.protocol.net.Principal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What the page and the metrics keep of a group's description, which can take a MiB.
 *
 * @param bare has just enough to ask for its lag, and to say why it is behind
 * @param readScope whose topics its lag counts, if it names none. Otherwise it is 0
 * @param mayBeWide whether its lag may take many lookups
 */
record WatchedGroup(GroupInfo bare, String mode, int members, List<String> topics, long readScope, boolean mayBeWide) {
    /** No pattern but {@code *} matches this. */
    private static final String UNKNOWN_TOPICS = "…";

    private static final int KEPT_MEMBERS = 16;
    private static final int SHOWN_TOPICS = 16;
    private static final int BYTES_PER_NAME = 48;
    private static final int USUAL_LOOKUPS = 128;

    static WatchedGroup of(GroupInfo group, long readScope) {
        OptionalLong position =
                group.lag().stream().map(lag -> group.end() - lag).findAny();
        GroupInfo bare = new GroupInfo(
                group.name(),
                false,
                List.of(),
                0,
                suspects(group),
                position,
                group.end(),
                Map.of(),
                0,
                List.of(),
                group.restarts());
        boolean mayBeWide = readScope != 0
                || (group.sharedByKey() && group.topics().isEmpty())
                || group.topics().size() + group.offsets().size() > USUAL_LOOKUPS;
        return new WatchedGroup(bare, group.mode(), group.members().size(), group.topicsRead(), readScope, mayBeWide);
    }

    /** Those with the lowest commits. An oldest unread message is seldom another's. */
    private static List<GroupInfo.Member> suspects(GroupInfo group) {
        return group.members().stream()
                .sorted(Comparator.comparingLong(member -> member.position().orElse(Long.MAX_VALUE)))
                .limit(KEPT_MEMBERS)
                .toList();
    }

    String name() {
        return bare.name();
    }

    long topicBytes() {
        return topics.stream()
                .mapToLong(topic -> BYTES_PER_NAME + topic.length())
                .sum();
    }

    /** With only its first topics. No pattern but {@code *} matches the words that stand for the others. */
    WatchedGroup abridged() {
        if (topics.size() <= SHOWN_TOPICS + 1) {
            return this;
        }
        Stream<String> others = Stream.of("… and " + (topics.size() - SHOWN_TOPICS) + " more");
        return new WatchedGroup(
                bare,
                mode,
                members,
                Stream.concat(topics.stream().limit(SHOWN_TOPICS), others).toList(),
                readScope,
                mayBeWide);
    }

    /** One mark stands for all that the watcher may not see. */
    List<String> topicsShownTo(Principal watcher) {
        return abridged().topics.stream()
                .map(topic -> topic.equals(KafkaGroups.WHOLE_LOG) || watcher.maySeeLag(name(), List.of(topic))
                        ? topic
                        : UNKNOWN_TOPICS)
                .distinct()
                .toList();
    }

    boolean showsLagTo(Principal watcher) {
        if (readScope != 0 && readScope != watcher.readScope()) {
            return watcher.maySeeLag(name(), List.of(UNKNOWN_TOPICS));
        }
        return watcher.maySeeLag(
                name(),
                topics.stream()
                        .filter(topic -> !topic.equals(KafkaGroups.WHOLE_LOG))
                        .toList());
    }
}
