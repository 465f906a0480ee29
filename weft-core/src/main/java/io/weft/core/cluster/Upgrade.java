package io.weft.core.cluster;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Tag;
import java.util.random.RandomGenerator;

/**
 * The step from format 1 to format 2. A node of format 1 stops at a command, a view change or a stored version that it does
 * not know, so none of those is used until every member runs a later release. See {@link ClusterView#upgraded}.
 *
 * <p>A process shows its release in the upper half of the number with which it joins. That was a random number in format 1,
 * so the roots of both releases keep it, and agree on it.
 */
public final class Upgrade {
    public static final Failure UNFINISHED = new Failure(
            Failure.Code.UNAVAILABLE, "some nodes run an older release of Weft: upgrade or remove them first");

    private static final long RELEASE_MARK = 0x5745_4602L;

    private Upgrade() {}

    /** The view's first fact. */
    @Tag(0xDBB32492)
    public record Finished(int format) {}

    /** Marks a command of the root that format 1 does not have. It fails as {@link #UNFINISHED} until the upgrade ends. */
    public interface Required {}

    public static long newProcess(RandomGenerator random) {
        return RELEASE_MARK << Integer.SIZE | random.nextLong() >>> Integer.SIZE;
    }

    public static boolean isCurrent(long process) {
        return process >>> Integer.SIZE == RELEASE_MARK;
    }
}
