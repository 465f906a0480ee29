package io.weft.core.membership;

import io.weft.core.context.Cluster;
import io.weft.core.view.Member;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.function.Consumer;

/** A node's part in finding out which members can still open connections to each other. */
public final class Dials {
    /** From format 3: asks a node for one call to each of these incarnations, on a new connection. */
    @Tag(0x5D1A7C43)
    public record Dial(List<Long> incarnations, long timeoutNs) implements Request<Dialed> {}

    /** A member that the node's view lacks was not tried, and so has not failed. */
    public record Dialed(List<Long> failed) {}

    private Dials() {}

    static void answer(Cluster cluster, Dial request, Consumer<Dialed> onDone) {
        List<Member> targets = cluster.view().members().values().stream()
                .filter(member -> request.incarnations.contains(member.incarnation()))
                .toList();
        OneCall.sendToAll(
                cluster.loop(),
                targets.stream().map(Member::address).distinct().toList(),
                Service.PEER,
                new Dial(List.of(), 0),
                request.timeoutNs,
                replies -> onDone.accept(new Dialed(targets.stream()
                        .filter(member -> !replies.containsKey(member.address()))
                        .map(Member::incarnation)
                        .toList())));
    }
}
