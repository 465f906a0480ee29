package io.weft.cli.local;

import io.weft.cli.common.NodeCaller;
import io.weft.cli.keys.Secrets;
import io.weft.client.Weft;
import io.weft.core.context.ClusterSettings;
import io.weft.node.Configuration;
import io.weft.node.ProcessSettings;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.time.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Lays out a {@link LocalCluster} as the standby of another. */
public final class LocalStandby {
    private static final String USER = "standby";
    private static final String TOKEN_FILE = "follow.token";

    private LocalStandby() {}

    /** A secure primary gets a user for it, whose token is kept in the primary's folder. */
    public static Layout follow(LocalCluster primary, Layout layout) throws IOException {
        layout.set(ClusterSettings.FOLLOW.key(), primary.servers());
        Configuration first = primary.node(1).configuration();
        if (first.isSecure()) {
            Path file = primary.folder().resolve(TOKEN_FILE);
            if (!Files.exists(file)) {
                Secrets.write(file, addUser(primary));
            }
            layout.secure(true)
                    .set(ProcessSettings.FOLLOW_TOKEN_FILE.key(), file.toString())
                    .set(
                            ProcessSettings.FOLLOW_TLS_CA.key(),
                            first.path(ProcessSettings.TLS_CA).toString());
        }
        return layout;
    }

    /** Gives a secure primary what it needs to follow after a switch, and says whether its nodes must be started again for that. */
    public static boolean prepareSwitch(LocalCluster primary, LocalCluster standby) throws IOException {
        boolean changed = false;
        for (LocalNode node : primary.nodes()) {
            if (node.configuration().isSecure()) {
                changed |= node.set(Map.of(
                        ProcessSettings.FOLLOW_TOKEN_FILE.key(),
                        TOKEN_FILE,
                        ProcessSettings.FOLLOW_TLS_CA.key(),
                        standby.node(1)
                                .configuration()
                                .path(ProcessSettings.TLS_CA)
                                .toString()));
            }
        }
        return changed;
    }

    private static String addUser(LocalCluster primary) throws IOException {
        String token = Secrets.newToken();
        Rights rights = new Rights(List.of(), List.of(), List.of(), false).alsoFollowing();
        try (NodeCaller caller = new NodeCaller(primary.credentials());
                Weft weft = primary.connect()) {
            long revocations = caller.askAny(primary.servers(), new ListUsers(-1), Duration.ofNanos(Times.REQUEST_NS))
                    .revocations();
            weft.admin()
                    .change(new AddUser(new User(USER, AccessMessages.hash(token), rights), revocations))
                    .join();
        }
        return token;
    }
}
