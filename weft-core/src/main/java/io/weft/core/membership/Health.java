package io.weft.core.membership;

import io.weft.core.view.Member;
import io.weft.protocol.front.Status;
import java.util.Optional;

/**
 * How a node and its cluster are.
 *
 * @param report it may list only the voters, and is empty if the node has not joined or has no news of the root
 */
public record Health(Member self, int members, Optional<Status.Report> report) {
    /** Whether the node is a live member, votes if it should, and a publish would succeed. */
    public boolean isReady() {
        return self.up()
                && report.filter(known -> known.ready() && !known.absentVoters().contains(self.id()))
                        .isPresent()
                && asVoter()
                        .filter(listed -> listed.incarnation() != self.incarnation())
                        .isEmpty();
    }

    public boolean isVoter() {
        return asVoter().isPresent();
    }

    /** A report can be older than this process, and then says nothing of its vote. */
    private Optional<Status.Node> asVoter() {
        return report.stream()
                .flatMap(known -> known.nodes().stream())
                .filter(node -> node.id() == self.id() && node.voter())
                .findAny();
    }
}
