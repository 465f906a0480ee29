package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.cli.pipe.LogPlace;
import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Lists, describes, unsticks, resets and deletes consumer groups.",
        subcommands = {
            GroupsCommand.ListAll.class,
            GroupsCommand.Describe.class,
            GroupsCommand.Evict.class,
            GroupsCommand.Skip.class,
            GroupsCommand.Reset.class,
            GroupsCommand.Delete.class
        })
final class GroupsCommand {
    private GroupsCommand() {}

    @Command(name = "list", description = "Lists the groups, with their members, lag and lost messages.")
    static final class ListAll implements Callable<Integer> {
        /** Far below what a node lets wait. */
        private static final int AT_ONCE = 64;

        @Mixin
        private ServerOptions server = new ServerOptions();

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            List<Summary> groups;
            List<GroupInfo> described = new ArrayList<>();
            try (Weft weft = server.connect()) {
                Iterator<String> names = weft.groups().list().iterator();
                Queue<CompletableFuture<GroupInfo>> answers = new ArrayDeque<>();
                while (names.hasNext() || !answers.isEmpty()) {
                    while (names.hasNext() && answers.size() < AT_ONCE) {
                        answers.add(weft.groups().describeAsync(names.next()));
                    }
                    try {
                        described.add(answers.remove().join());
                    } catch (CompletionException e) {
                        // A group that was deleted meanwhile is left out.
                        if (!(e.getCause() instanceof WeftException cause && cause.code() == Failure.Code.NOT_FOUND)) {
                            throw e;
                        }
                    }
                }
                groups = Summary.of(weft, described, json);
            }
            if (json) {
                Output.json(groups);
            } else {
                Summary.print(groups);
            }
            return 0;
        }
    }

    @Command(name = "describe", description = "Shows a group's position, lag, members and named offsets.")
    static final class Describe implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Mixin
        private Name group = new Name();

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            String name = group.checked();
            Summary summary;
            try (Weft weft = server.connect()) {
                summary = Summary.of(weft, List.of(weft.groups().describe(name)), true)
                        .get(0);
            }
            if (json) {
                Output.json(summary);
                return 0;
            }
            Summary.print(List.of(summary));
            printUnlessEmpty(
                    "MEMBER SLOTS POSITION LAG LAST_POLL HOST NAME",
                    summary.members.stream()
                            .map(one -> List.of(
                                    one.id,
                                    one.slots,
                                    orDash(one.position),
                                    orDash(one.lag),
                                    age(one.lastPollMs),
                                    orDash(one.host),
                                    orDash(one.name)))
                            .toList());
            printUnlessEmpty(
                    "NAME OFFSET LAG",
                    summary.offsets.entrySet().stream()
                            .map(named -> List.of(
                                    named.getKey(),
                                    named.getValue().offset(),
                                    orDash(summary.offsetLags.get(named.getKey()))))
                            .toList());
            return 0;
        }

        private static void printUnlessEmpty(String header, List<? extends List<?>> rows) {
            if (!rows.isEmpty()) {
                System.out.println();
                Output.table(header, rows);
            }
        }
    }

    @Command(
            name = "evict",
            description =
                    "Takes a member out of its group, so that the others get its keys. It rejoins when it next polls.")
    static final class Evict implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Mixin
        private Name group = new Name();

        @Parameters(
                index = "1",
                paramLabel = "MEMBER",
                description = "Its id or its name, as `weft groups describe` shows them.")
        private String member = "";

        @Override
        public Integer call() {
            String name = group.checked();
            try (Weft weft = server.connect()) {
                weft.groups().evict(name, find(weft.groups().describe(name)));
            }
            return 0;
        }

        private long find(GroupInfo known) {
            if (known.position().isEmpty()) {
                throw new IllegalStateException(
                        "group " + known.name() + " has none of Weft's readers. A Kafka consumer"
                                + " leaves by itself after its max.poll.interval.ms");
            }
            List<Long> found = ids(known, one -> Long.toHexString(one.id()).equals(member));
            if (found.isEmpty()) {
                found = ids(
                        known,
                        one -> one.activity()
                                .filter(its -> its.name().equals(member))
                                .isPresent());
            }
            if (found.size() != 1) {
                throw new IllegalStateException("group " + known.name() + " has "
                        + (found.isEmpty() ? "no such member" : found.size() + " members of that name")
                        + ": give an id from `weft groups describe`");
            }
            return found.get(0);
        }

        private static List<Long> ids(GroupInfo known, Predicate<GroupInfo.Member> meant) {
            return known.members().stream()
                    .filter(meant)
                    .map(GroupInfo.Member::id)
                    .toList();
        }
    }

    @Command(
            name = "skip",
            description = "Has a group pass over one message. It moves no commit, and the group may be running.")
    static final class Skip implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Mixin
        private Name group = new Name();

        @Parameters(index = "1", paramLabel = "POSITION", description = "The message's position.")
        private long position;

        @Override
        public Integer call() {
            String name = group.checked();
            UsageException.require(position >= 0, "a position is 0 or more");
            try (Weft weft = server.connect()) {
                GroupInfo known = weft.groups().describe(name);
                if (position < known.position().orElse(0)) {
                    throw new IllegalStateException("group " + name + " has committed past " + position
                            + " already: it is at " + known.position().getAsLong());
                }
                weft.groups().skip(name, position);
                if (known.members().stream()
                        .anyMatch(member -> member.activity().isEmpty())) {
                    System.err.println("weft: some members seem to use the client of release 0.5, which skips nothing");
                }
            }
            return 0;
        }
    }

    @Command(name = "reset", description = "Sets where a group resumes, and prints that. It must have no members.")
    static final class Reset implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Mixin
        private Name group = new Name();

        @Option(
                names = "--to",
                required = true,
                paramLabel = LogPlace.LABEL,
                description =
                        "A time is like 2027-01-05T12:00:00Z. kept:POSITION passes over what is gone from there on.")
        private String to = "";

        @Override
        public Integer call() {
            String name = group.checked();
            LogPlace place = LogPlace.parse("--to", to);
            try (Weft weft = server.connect()) {
                if (hasOnlyNamedOffsets(weft, name)) {
                    throw new IllegalStateException("group " + name + " has only named offsets, which a reset does not"
                            + " move. For Kafka's consumers, use `kafka-consumer-groups --reset-offsets`");
                }
                System.out.println(place.reset(weft, name));
            }
            return 0;
        }

        /** A group that cannot be described is new, or its reset fails for the same reason. */
        private static boolean hasOnlyNamedOffsets(Weft weft, String name) {
            return weft.groups()
                    .describeAsync(name)
                    .thenApply(known ->
                            known.position().isEmpty() && !known.offsets().isEmpty())
                    .exceptionally(thrown -> false)
                    .join();
        }
    }

    @Command(name = "delete", description = "Forgets a group and its positions. It must have no members.")
    static final class Delete implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Mixin
        private Name group = new Name();

        @Override
        public Integer call() {
            String name = group.checked();
            try (Weft weft = server.connect()) {
                // Deleting succeeds for any name, which would hide a typing mistake, and knows nothing of Kafka's
                // members.
                if (!weft.groups().describe(name).members().isEmpty()) {
                    throw new IllegalStateException("group " + name + " has members: stop its readers first");
                }
                weft.groups().delete(name);
            }
            return 0;
        }
    }

    static final class Name {
        @Parameters(index = "0", paramLabel = "GROUP", description = "The group's name.")
        private String name = "";

        String checked() {
            UsageException.require(GroupMessages.isValidName(name), GroupMessages.NAME_RULE);
            return name;
        }
    }

    record Member(
            String id,
            @Nullable String name,
            @Nullable String host,
            @Nullable Long lastPollMs,
            int slots,
            @Nullable Long position,
            @Nullable Long lag) {}

    record Summary(
            String name,
            String mode,
            List<String> topics,
            @Nullable Long position,
            long end,
            @Nullable Long lag,
            boolean lagIsExact,
            @Nullable Long lost,
            boolean lostIsExact,
            List<Member> members,
            Map<String, GroupInfo.Offset> offsets,
            Map<String, Long> offsetLags) {
        static List<Summary> of(Weft weft, List<GroupInfo> groups, boolean withShares) {
            return weft.groups().withLagsAsync(groups, withShares, Long.MAX_VALUE).join().stream()
                    .map(counted -> of(counted.group(), counted.lag().orElse(null)))
                    .toList();
        }

        static Summary of(GroupInfo group, @Nullable Lag lag) {
            Map<String, Long> shares = new TreeMap<>(lag == null ? Map.of() : lag.shares());
            List<Member> members = group.members().stream()
                    .map(one -> new Member(
                            Long.toHexString(one.id()),
                            one.activity().map(GroupInfo.Activity::name).orElse(null),
                            one.activity().map(GroupInfo.Activity::host).orElse(null),
                            one.activity()
                                    .map(its -> its.sinceLastPoll().toMillis())
                                    .orElse(null),
                            one.slots(),
                            orNull(one.position()),
                            shares.get(Long.toHexString(one.id()))))
                    .toList();
            shares.keySet().retainAll(group.partitionOffsets().keySet());
            return new Summary(
                    group.name(),
                    group.mode(),
                    group.topicsRead(),
                    orNull(group.position()),
                    group.end(),
                    lag == null ? null : lag.messages(),
                    lag != null && lag.exact(),
                    lag == null ? null : lag.lost(),
                    lag != null && lag.lostIsExact(),
                    members,
                    shown(group.offsets()),
                    shares);
        }

        /** A name that starts with '#' is a coordinator's own bookkeeping, such as a Kafka group's members. */
        private static Map<String, GroupInfo.Offset> shown(Map<String, GroupInfo.Offset> offsets) {
            Map<String, GroupInfo.Offset> shown = new TreeMap<>(offsets);
            shown.keySet().removeIf(name -> name.startsWith("#"));
            return shown;
        }

        static void print(List<Summary> groups) {
            Output.table(
                    "GROUP MODE MEMBERS POSITION LAG LOST TOPICS",
                    groups.stream()
                            .map(group -> List.of(
                                    group.name,
                                    group.mode,
                                    group.members.size(),
                                    orDash(group.position),
                                    orDash(group.lag),
                                    (group.lost == null || group.lostIsExact ? "" : "<=") + orDash(group.lost),
                                    group.topics.isEmpty() ? "*" : String.join(",", group.topics)))
                            .toList());
        }
    }

    private static @Nullable Long orNull(OptionalLong number) {
        return number.isPresent() ? number.getAsLong() : null;
    }

    private static String orDash(@Nullable Object value) {
        return value == null || value.equals("") ? "-" : value.toString();
    }

    private static String age(@Nullable Long ms) {
        return ms == null ? "-" : ms / 1000 + "s";
    }
}
