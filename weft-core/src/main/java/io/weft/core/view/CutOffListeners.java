package io.weft.core.view;

import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * A fact of the view: the nodes with a Kafka listener that stay up on their old connections, but get no new ones, as when a certificate has
 * expired. Kafka's clients are sent to other listeners.
 */
@Tag(0x6C1F83D7)
public record CutOffListeners(List<Integer> nodes) {
    private static final CutOffListeners NONE = new CutOffListeners(List.of());

    /** The root's leader sets the fact. */
    @Tag(0x6C1F83D8)
    public record DeclareCutOff(CutOffListeners listeners) implements Request<Done>, Upgrade.Format6 {}

    public static CutOffListeners in(ClusterView view) {
        CutOffListeners fact = view.fact(CutOffListeners.class);
        return fact == null ? NONE : fact;
    }

    public boolean includes(Member member) {
        return nodes.contains(member.id());
    }

    public static Stream<Status.Warning> warnings(ClusterView view) {
        CutOffListeners listed = in(view);
        return view.members().values().stream()
                .filter(member -> member.up() && listed.includes(member))
                .map(member -> new Status.Warning(
                        member.id(),
                        "connections",
                        "it gets no new connections, so Kafka's clients are sent to other listeners."
                                + " Check its certificate, its firewall and its `ulimit -n`"));
    }
}
