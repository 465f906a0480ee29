package io.weft.core.membership;

import io.weft.core.history.LeaderTerms;
import io.weft.core.view.ViewChange;
import io.weft.core.view.WholeView;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What agents say to each other on the {@code PEER} service. */
public final class PeerMessages {
    private PeerMessages() {}

    /** Answered only by the process that has this incarnation. */
    @Tag(0x0025F592)
    public record Ping(long incarnation) {}

    /** {@code leaderTerm} is that of the latest leader that the sender knows. */
    @Tag(0x00260C18)
    public record Pong(long leaderTerm) {}

    /**
     * One leader term of a node as the root's leader.
     *
     * @param leader term higher for every later leader
     * @param viewVersion the first version of this leader term
     * @param voters their addresses when the leader term began: where to ask for the next leader
     */
    public record Leader(long leaderTerm, long viewVersion, int node, String address, List<String> voters) {
        public static final Leader UNKNOWN = new Leader(0, 0, 0, "", List.of());
    }

    /** Both sides learn of the later of the leaders that they know, and of what the other {@linkplain LeaderTermWitness could show}. */
    @Tag(0xEAEA2805)
    public record CompareLeaders(Leader known, @Added LeaderTerms.@Nullable Show shown) implements Request<Compared> {}

    /** Earlier releases send and read a bare {@link Leader}, which has the same bytes. */
    public record Compared(Leader known, @Added LeaderTerms.@Nullable Show shown) {}

    /** A node asks this at the address that it advertises, to find out whether it is the one that answers there. */
    @Tag(0x2E94B7C3)
    public record AskProcess() implements Request<Process> {}

    /** {@code number} is drawn at each start. */
    public record Process(int node, int number) {}

    /** Asks for {@link News} of all that follows a version, for good. */
    @Tag(0xFE008616)
    public record FollowView(long version) {}

    /** The same from a node that has a view. It names the follower's view, so that no changes are added to one of another root. */
    @Tag(0x7C2A5D08)
    public record FollowViewFrom(long leaderTerm, long version) {}

    /** Instead of news: neither of the two views leads to the other. */
    @Tag(0x18E6B4F3)
    public record ViewsDiffer() {}

    /**
     * Changes that follow a version, or a {@link WholeView} and its facts for a follower that is too far behind. It is sent with
     * neither as a heartbeat, and has the leader only if the follower has not been told.
     */
    @Tag(0x0024FEF3)
    public record News(
            @Nullable Leader leader,
            long afterVersion,
            List<ViewChange> changes,
            @Nullable WholeView whole) {}
}
