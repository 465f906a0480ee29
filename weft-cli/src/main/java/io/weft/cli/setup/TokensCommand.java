package io.weft.cli.setup;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.cli.keys.Secrets;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.admin.AccessMessages.Users;
import io.weft.protocol.admin.AdminChange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages users. A token is made here, and only its hash is sent. */
@Command(
        description = "Creates, lists and revokes the credentials of clients. It needs the admin right.",
        subcommands = {TokensCommand.Create.class, TokensCommand.Show.class, TokensCommand.Revoke.class})
public final class TokensCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private TokensCommand() {}

    private abstract static class Asking implements Callable<Integer> {
        @Mixin
        private ServerOptions server = new ServerOptions();

        void change(AdminChange<?> request) {
            try (Weft weft = server.connect()) {
                weft.admin().change(request).join();
            }
        }

        Users users() throws IOException {
            try (NodeCaller caller = server.caller()) {
                return caller.askAny(server.servers(), new ListUsers(-1), TIMEOUT);
            }
        }
    }

    @Command(
            name = "create",
            description = "Adds a user, and prints its token this once. A name that ends in * is a prefix.")
    static final class Create extends Asking {
        @Parameters(paramLabel = "NAME", description = "The user's name.")
        private String name = "";

        @Option(names = "--publish", split = ",", paramLabel = "TOPIC", description = "Topics it may publish to.")
        private List<String> publish = new ArrayList<>();

        @Option(names = "--read", split = ",", paramLabel = "TOPIC", description = "Topics it may read.")
        private List<String> read = new ArrayList<>();

        @Option(
                names = "--group",
                split = ",",
                paramLabel = "GROUP",
                description = "Groups it may join, reset and delete.")
        private List<String> groups = new ArrayList<>();

        @Option(
                names = "--watch",
                split = ",",
                paramLabel = "GROUP",
                description = "Groups it may only look at, as for their lag.")
        private List<String> watched = new ArrayList<>();

        @Option(names = "--follow", description = "Lets a standby copy everything, and take over.")
        private boolean follow;

        @Option(names = "--admin", description = "Gives it every right.")
        private boolean admin;

        @Option(names = "--certificate", description = "It gets no token, and shows a certificate of this name.")
        private boolean certificate;

        @Override
        public Integer call() throws IOException {
            UsageException.require(
                    admin || follow || !publish.isEmpty() || !read.isEmpty() || !groups.isEmpty() || !watched.isEmpty(),
                    "give it some right: --publish, --read, --group, --watch, --follow or --admin");
            String token = Secrets.newToken();
            Rights rights = new Rights(publish, read, groups, admin).alsoWatching(watched);
            User user = new User(
                    name, certificate ? "" : AccessMessages.hash(token), follow ? rights.alsoFollowing() : rights);
            change(new AddUser(user, users().revocations()));
            System.out.println(certificate ? "Certificates for " + name + " are accepted now" : token);
            return 0;
        }
    }

    @Command(name = "list", description = "Lists the users and their rights.")
    static final class Show extends Asking {
        @Option(names = "--json", description = "Prints JSON.")
        private boolean json;

        record Shown(
                List<String> publish,
                List<String> read,
                List<String> groups,
                List<String> watch,
                boolean admin,
                boolean follow) {
            Shown(Rights rights) {
                this(
                        rights.publish(),
                        rights.read(),
                        rights.used(),
                        rights.watched(),
                        rights.admin(),
                        rights.follows());
            }
        }

        record Row(String name, String proof, Shown rights) {
            List<?> cells() {
                return List.of(
                        name,
                        proof,
                        rights.admin() ? "yes" : "no",
                        cell(rights.publish()),
                        cell(rights.read()),
                        cell(rights.groups()),
                        cell(rights.watch()),
                        rights.follow() ? "yes" : "no");
            }

            private static String cell(List<String> names) {
                return names.isEmpty() ? "-" : String.join(",", names);
            }
        }

        @Override
        public Integer call() throws IOException {
            List<Row> rows = users().users().stream()
                    .map(user -> new Row(
                            user.name(),
                            user.tokenHash().isEmpty() ? "certificate" : "token",
                            new Shown(user.rights())))
                    .toList();
            if (json) {
                Output.json(rows);
            } else {
                Output.table(
                        "NAME PROOF ADMIN PUBLISH READ GROUPS WATCH FOLLOW",
                        rows.stream().map(Row::cells).toList());
            }
            return 0;
        }
    }

    @Command(name = "revoke", description = "Removes a user. Its open connections end within about a second.")
    static final class Revoke extends Asking {
        @Parameters(paramLabel = "NAME", description = "The user's name.")
        private String name = "";

        @Override
        public Integer call() throws IOException {
            if (users().users().stream().noneMatch(user -> user.name().equals(name))) {
                throw new IOException("there is no user " + name + ". See `weft tokens list`");
            }
            change(new RevokeUser(name));
            System.out.println("Revoked " + name);
            return 0;
        }
    }
}
