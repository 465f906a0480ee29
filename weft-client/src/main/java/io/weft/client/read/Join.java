package io.weft.client.read;

import io.weft.client.context.Change;
import io.weft.client.context.ClientContext;
import io.weft.protocol.group.GroupMessages.JoinAt;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.group.GroupMessages.Joined;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Guarded;
import java.util.function.Consumer;

/** Sends a member's join under a revision, so that a late copy does nothing, or bare to a node that knows no other way. */
final class Join {
    private Join() {}

    static void ask(ClientContext client, JoinGroup join, Consumer<Joined> onJoined, Consumer<Failure> onFailure) {
        Change.of(client, revision -> new JoinAt(join, revision), ReadLoop.TIMEOUT_NS)
                .orIfTooNew((onReply, onRefused) -> client.ask(
                        join,
                        ReadLoop.TIMEOUT_NS,
                        assignment ->
                                onReply.accept(new Joined(assignment, Guarded.NO_REVISION, Principal.UNKNOWN_SCOPE)),
                        onRefused))
                .start(onJoined, onFailure);
    }
}
