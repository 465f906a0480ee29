package io.weft.core.membership;

import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.Member;
import io.weft.protocol.front.Status;

/**
 * Keeps a broker that has joined unready until the copies that it may have lost are back, so that whoever waits for all nodes to be
 * ready takes no second one too early. Once open it stays so for the incarnation: what another node loses is for that node's gate.
 */
public final class ReturnGate {
    private volatile long openFor;

    public boolean isOpenFor(Member self) {
        return !self.has(Role.BROKER) || (self.incarnation() != 0 && openFor == self.incarnation());
    }

    /** Returns whether the node is ready. */
    public boolean passes(Health health) {
        Member self = health.self();
        if (health.report().filter(report -> hasCopiesBack(report, self)).isPresent()) {
            openFor = self.incarnation();
        }
        return isOpenFor(self) && health.isReady();
    }

    private static boolean hasCopiesBack(Status.Report report, Member self) {
        // A leader of release 0.5 gives only the count.
        return report.copiesBackUpTo() == 0
                ? report.underReplicatedSegments() == 0
                : report.copiesBackUpTo() >= self.incarnation();
    }
}
