package io.weft.core.quota;

import io.weft.protocol.quota.Direction;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What nodes and the root's leader say to each other about quotas. */
final class ShareMessages {
    private ShareMessages() {}

    /** A fact of the view. Without it no quota has ever been set, and nodes ask nothing. */
    @Tag(0x9007A010)
    record QuotasChanged(long viewVersion) {}

    /** It changes only the leader's memory. */
    @Tag(0x9007A011)
    record AskShares(int node, List<Claim> claims) implements Request<Shares> {}

    /** What a user has had at a node in the last {@code elapsedNs}, and for what part of that it was held back. */
    @Sized
    record Claim(String user, Direction direction, long paidBytes, long elapsedNs, double throttled) {
        boolean isIdle() {
            return paidBytes == 0 && throttled == 0;
        }
    }

    /** A rate for each claim, and when to report again. */
    record Shares(List<Share> shares, long periodNs) {}

    /** It is infinite for a user without a quota. */
    @Sized
    record Share(double bytesPerS) {}
}
