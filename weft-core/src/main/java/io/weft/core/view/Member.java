package io.weft.core.view;

import io.weft.core.host.NodeSettings.Role;
import java.util.List;

/**
 * A node as the root knows it.
 *
 * @param incarnation from one counter for the whole cluster. New at every start, and again when a node that was declared dead turns out to be alive
 * @param up false once this incarnation has been declared dead, which is final for the incarnation
 * @param draining takes no new segments, shards or publishers
 * @param departing it drains only because its process is stopping, and is expected back
 */
public record Member(
        int id,
        long incarnation,
        String address,
        String kafkaAddress,
        String machine,
        String rack,
        List<Role> roles,
        boolean up,
        boolean draining,
        boolean departing) {
    public boolean has(Role role) {
        return roles.contains(role);
    }

    /** Whether it can be given new work in a role. */
    public boolean takes(Role role) {
        return up && !draining && has(role);
    }

    /** Whether it counts towards a role's lasting capacity, though it may be down or stopping now. */
    public boolean staysAs(Role role) {
        return has(role) && (!draining || departing);
    }

    /** The same node in another state. */
    public Member with(long newIncarnation, boolean isUp, boolean isDraining) {
        return new Member(id, newIncarnation, address, kafkaAddress, machine, rack, roles, isUp, isDraining, false);
    }

    public Member asDeparting() {
        return new Member(id, incarnation, address, kafkaAddress, machine, rack, roles, up, true, true);
    }
}
