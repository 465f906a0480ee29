package io.weft.core.view;

import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Set;

/** A fact of the view: the brokers that have less room than the others, and that the present load can do without. New segments go elsewhere if they can. */
@Tag(0x4D93A7E1)
public record FullestBrokers(List<Integer> nodes) {
    /** The root's leader sets the fact. */
    @Tag(0xB7052C6E)
    public record DeclareFullest(List<Integer> nodes) implements Request<Done>, Upgrade.Format4 {}

    public static Set<Integer> in(ClusterView view) {
        FullestBrokers fact = view.fact(FullestBrokers.class);
        return fact == null ? Set.of() : Set.copyOf(fact.nodes);
    }
}
