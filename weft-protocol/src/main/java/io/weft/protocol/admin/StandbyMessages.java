package io.weft.protocol.admin;

import io.weft.protocol.front.Pairing;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an admin asks about a standby, of any node's {@code FRONT} service. */
public final class StandbyMessages {
    private static final int FIRST_RELEASE = 6;

    private StandbyMessages() {}

    /**
     * Has a standby take over from its primary, once it is close behind. The wish lapses within seconds, so ask until the role has changed.
     *
     * @param switches as last seen, so that a late copy does nothing
     */
    @Tag(0x57DB0001)
    public record SwitchRoles(long switches) implements Request<Pairing> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    @Tag(0x57DB0002)
    public record PlanPromotion() implements Request<PromotionPlan> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * @param end the standby has every position below this
     * @param wallMs when the primary's log ended there, by its clock
     * @param reportedEnd the furthest end that the standby's leader has heard of
     * @param ceiling where the log would go on
     * @param weaknesses in which ways the standby survives less than its primary
     */
    @Sized
    public record PromotionPlan(
            long end, long wallMs, long reportedEnd, long ceiling, Pairing pairing, List<String> weaknesses) {}

    /** Makes a standby a primary without its partner. {@code random} draws the new history. */
    @Since(FIRST_RELEASE)
    @Tag(0x57DB0003)
    public record Promote(long random) implements AdminChange<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /**
     * Asks a cluster whose standby has been promoted what failing back would drop, or has it fail back. Ask until there is a plan, or the
     * history has ended. A cluster that can fail back changes no more, so a late copy does only what was asked for.
     *
     * @param goes whether it is to fail back
     * @param keepsTail whether the sender means to read all that is dropped, and so needs the right to
     */
    @Tag(0x57DB0005)
    public record FailBack(boolean goes, boolean keepsTail) implements Request<FailbackState> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }

    /** It has no plan while the work goes on. */
    @Sized
    public record FailbackState(@Nullable FailbackPlan plan) {}

    /**
     * @param primary addresses of the promoted cluster
     * @param sharedEnd the first position that the promoted cluster did not get, where the tail begins
     * @param start of this cluster's log
     * @param end of this cluster's log, and so of its tail
     */
    @Sized
    public record FailbackPlan(List<String> primary, long sharedEnd, long start, long end) {}

    /** Has a primary forget its standby. */
    @Since(FIRST_RELEASE)
    @Tag(0x57DB0004)
    public record Detach() implements AdminChange<Done> {
        @Override
        public int release() {
            return FIRST_RELEASE;
        }
    }
}
