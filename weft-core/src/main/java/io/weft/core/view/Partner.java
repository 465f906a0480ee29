package io.weft.core.view;

import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;

/**
 * The view's fact about the other cluster of a pair. There is none until a cluster is, or has, a standby.
 *
 * @param id of the pair, which the first standby drew. It outlives a detach, so that this standby is not taken again
 * @param switches how often the primary has handed over. Its standby counts a switch only once it has taken over
 * @param ceiling a primary grants no position from here on. A standby's is at least its primary's, and a promotion goes on there
 */
@Sized
@Tag(0x57DB0010)
public record Partner(Role role, long id, long switches, List<String> addresses, long ceiling) {
    private static final Partner NONE = new Partner(Role.ALONE, 0, 0, List.of(), Long.MAX_VALUE);

    public static Partner in(ClusterView view) {
        return Objects.requireNonNullElse(view.fact(Partner.class), NONE);
    }

    /** Whether the cluster makes no epoch, segment, sample or trim of its own. */
    public static boolean isReadOnly(ClusterView view) {
        return in(view).role.isReadOnly();
    }

    /** The answer to a change, while the cluster is read-only. */
    public static Failure refusalIn(ClusterView view) {
        return Pairing.refusal(in(view).addresses);
    }

    public Partner as(Role next) {
        return new Partner(next, id, switches, addresses, ceiling);
    }

    public Pairing describe(long behindMs, String problem) {
        return new Pairing(role, addresses, switches, behindMs, problem);
    }
}
