package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.client.Behind;
import io.weft.client.GroupInfo;
import io.weft.client.GroupLag;
import io.weft.client.Lag;
import io.weft.client.Trouble;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * A group as commands show it. What is not known is null.
 *
 * @param oldestUnread the position of the message whose age {@code behindMs} is
 * @param reason with {@code why}, it is null unless the group is notably behind
 */
record GroupSummary(
        String name,
        String mode,
        List<String> topics,
        @Nullable Long position,
        long end,
        @Nullable Long lag,
        boolean lagIsExact,
        @Nullable Long lost,
        boolean lostIsExact,
        @Nullable Long behindMs,
        @Nullable Long oldestUnread,
        @Nullable String reason,
        @Nullable String why,
        List<Long> skipped,
        List<Member> members,
        Map<String, GroupInfo.Offset> offsets,
        Map<String, Long> offsetLags) {
    /** Far below what a node lets wait. */
    private static final int AT_ONCE = 64;

    record Member(
            String id,
            @Nullable String name,
            @Nullable String host,
            @Nullable Long lastPollMs,
            int slots,
            @Nullable Long position,
            @Nullable Long lag) {
        static Member of(GroupInfo.Member member, Map<String, Long> lags) {
            String id = Long.toHexString(member.id());
            Optional<GroupInfo.Activity> activity = member.activity();
            return new Member(
                    id,
                    activity.map(GroupInfo.Activity::name).orElse(null),
                    activity.map(GroupInfo.Activity::host).orElse(null),
                    activity.map(its -> its.sinceLastPoll().toMillis()).orElse(null),
                    member.slots(),
                    orNull(member.position()),
                    lags.get(id));
        }

        List<?> row() {
            return List.of(id, slots, orDash(position), orDash(lag), age(lastPollMs), orDash(host), orDash(name));
        }
    }

    /** A group that is deleted meanwhile is left out. */
    static List<GroupInfo> describeAll(Weft weft) {
        List<GroupInfo> described = new ArrayList<>();
        Iterator<String> names = weft.groups().list().iterator();
        Queue<CompletableFuture<GroupInfo>> answers = new ArrayDeque<>();
        while (names.hasNext() || !answers.isEmpty()) {
            while (names.hasNext() && answers.size() < AT_ONCE) {
                answers.add(weft.groups().describeAsync(names.next()));
            }
            try {
                described.add(answers.remove().join());
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof WeftException cause && cause.code() == Failure.Code.NOT_FOUND)) {
                    throw e;
                }
            }
        }
        return described;
    }

    static List<GroupSummary> ofAll(Weft weft, boolean withMembers) {
        return weft.groups().describeWithLagsAsync(weft.groups().list(), withMembers, Long.MAX_VALUE).join().stream()
                .map(GroupSummary::of)
                .toList();
    }

    static List<GroupSummary> of(Weft weft, List<GroupInfo> groups, boolean withShares) {
        return weft.groups().withLagsAsync(groups, withShares, Long.MAX_VALUE).join().stream()
                .map(GroupSummary::of)
                .toList();
    }

    private static GroupSummary of(GroupLag counted) {
        GroupInfo group = counted.group();
        Lag lag = counted.lag().orElse(null);
        Map<String, Long> shares = new TreeMap<>(lag == null ? Map.of() : lag.shares());
        List<Member> members =
                group.members().stream().map(one -> Member.of(one, shares)).toList();
        shares.keySet().retainAll(group.partitionOffsets().keySet());
        return new GroupSummary(
                group.name(),
                group.mode(),
                group.topicsRead(),
                orNull(group.position()),
                group.end(),
                lag == null ? null : lag.messages(),
                lag != null && lag.exact(),
                lag == null ? null : lag.lost(),
                lag != null && lag.lostIsExact(),
                counted.behind().map(behind -> behind.age().toMillis()).orElse(null),
                orNull(counted.behind().map(Behind::position).orElse(OptionalLong.empty())),
                counted.trouble().map(trouble -> trouble.reason().label()).orElse(null),
                counted.trouble().map(Trouble::detail).orElse(null),
                group.skipped(),
                members,
                shown(group.offsets()),
                shares);
    }

    static void print(List<GroupSummary> groups) {
        Output.table(
                "GROUP MODE MEMBERS POSITION LAG LOST TOPICS BEHIND",
                groups.stream()
                        .map(group -> List.of(
                                group.name,
                                group.mode,
                                group.members.size(),
                                orDash(group.position),
                                orDash(group.lag),
                                (group.lost == null || group.lostIsExact ? "" : "<=") + orDash(group.lost),
                                group.topics.isEmpty() ? "*" : String.join(",", group.topics),
                                age(group.behindMs)))
                        .toList());
    }

    void printInFull() {
        print(List.of(this));
        if (oldestUnread != null) {
            System.out.println(
                    "\nIts oldest unread message is at " + oldestUnread + (why == null ? "" : ". It " + why));
        }
        if (!skipped.isEmpty()) {
            System.out.println("\nIt skips " + skipped);
        }
        printUnlessEmpty(
                "MEMBER SLOTS POSITION LAG LAST_POLL HOST NAME",
                members.stream().map(Member::row).toList());
        printUnlessEmpty(
                "NAME OFFSET LAG",
                offsets.entrySet().stream()
                        .map(named -> List.of(
                                named.getKey(), named.getValue().offset(), orDash(offsetLags.get(named.getKey()))))
                        .toList());
    }

    static String age(@Nullable Long ms) {
        return ms == null ? "-" : ms / 1000 + "s";
    }

    /** A name that starts with '#' is a coordinator's own bookkeeping, such as a Kafka group's members. */
    private static Map<String, GroupInfo.Offset> shown(Map<String, GroupInfo.Offset> offsets) {
        Map<String, GroupInfo.Offset> shown = new TreeMap<>(offsets);
        shown.keySet().removeIf(name -> name.startsWith("#"));
        return shown;
    }

    private static void printUnlessEmpty(String header, List<? extends List<?>> rows) {
        if (!rows.isEmpty()) {
            System.out.println();
            Output.table(header, rows);
        }
    }

    private static @Nullable Long orNull(OptionalLong number) {
        return number.isPresent() ? number.getAsLong() : null;
    }

    private static String orDash(@Nullable Object value) {
        return value == null || value.equals("") ? "-" : value.toString();
    }
}
