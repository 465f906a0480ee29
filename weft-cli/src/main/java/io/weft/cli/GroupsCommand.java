package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.cli.pipe.LogPlace;
import io.weft.client.GroupInfo;
import io.weft.client.Weft;
import io.weft.protocol.group.GroupMessages;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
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
        @Mixin
        private ServerOptions server = new ServerOptions();

        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            List<GroupSummary> groups;
            try (Weft weft = server.connect()) {
                groups = GroupSummary.ofAll(weft, json);
            }
            if (json) {
                Output.json(groups);
            } else {
                GroupSummary.print(groups);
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
            GroupSummary summary;
            try (Weft weft = server.connect()) {
                summary = GroupSummary.of(weft, List.of(weft.groups().describe(name)), true)
                        .get(0);
            }
            if (json) {
                Output.json(summary);
                return 0;
            }
            summary.printInFull();
            return 0;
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
}
