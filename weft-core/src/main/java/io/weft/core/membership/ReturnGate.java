package io.weft.core.membership;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;

/**
 * Keeps a node that has joined unready until the copies and votes that its start may have cost are back, so that whoever waits for
 * all running nodes to be ready takes no second one too early. Once open it stays so for the incarnation, so one node's loss takes
 * no running node out of service.
 */
public final class ReturnGate {
    private volatile long openFor;

    public boolean isOpenFor(Member self) {
        return !(self.has(Role.BROKER) || self.has(Role.ROOT))
                || (self.incarnation() != 0 && openFor == self.incarnation());
    }

    /** Returns whether the node is ready. */
    public boolean passes(Health health) {
        Member self = health.self();
        if (health.report().filter(report -> letsPass(report, self)).isPresent()) {
            openFor = self.incarnation();
        }
        return isOpenFor(self) && health.isReady();
    }

    private static boolean letsPass(Status.Report report, Member self) {
        if (report.latestIncarnation() == 0) {
            // A leader of release 0.5 gives only the count.
            return !self.has(Role.BROKER) || report.underReplicatedSegments() == 0;
        }
        return report.latestIncarnation() >= self.incarnation()
                && report.startWaits().stream()
                        .noneMatch(wait -> wait.node() == self.id()
                                || (wait.node() == Status.StartWait.EVERY_BROKER && self.has(Role.BROKER)));
    }
}
