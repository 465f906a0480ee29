package io.weft.core.view;

import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Releases;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Since;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The steps from one format to the next. A node stops at a command, a view change or a stored version that it does not know,
 * so none of those is used until every member runs a release that does. See {@link ClusterView#hasFormat}.
 *
 * <p>The upper half of the number with which a process joins is a mark, and a cluster of format 2 or later refuses any mark but
 * that of its own format. The number was all random in format 1, so the roots of every release keep it, and agree on it.
 */
public final class Upgrade {
    public static final int NEWEST_FORMAT = 7;

    /** A leader raises an older format before it answers anyone. So only the root's commands, which are replayed, meet one. */
    public static final int OLDEST_SERVED_FORMAT = 5;

    public static final Failure UNFINISHED = new Failure(
            Failure.Code.UNAVAILABLE, "some nodes run an older release of Weft: upgrade or remove them first");

    /** Why a node stops that finds itself in a cluster which a leader of release 0.5 serves in an older format. */
    public static final String TOO_OLD =
            "the cluster's upgrade to release 0.5 has not ended. Stop all its nodes, and then start them on this release";

    /** The answer to a join with the mark of another format. */
    public static final Failure OUTDATED = new Failure(
            Failure.Code.INVALID, "this cluster has been upgraded to a later release of Weft: upgrade this node");

    /** A mark is this plus its format. */
    private static final long MARK_BASE = 0x5745_4600L;

    /** From format 2 on. */
    private static final List<Class<?>> MARKERS =
            List.of(Required.class, Format3.class, Format4.class, Format5.class, Format6.class, Format7.class);

    private Upgrade() {}

    /** The view's first fact. */
    @Tag(0xDBB32492)
    public record Finished(int format) {}

    /** When the cluster got format 3, if its log had messages by then. Only release 0.3 reads it. */
    @Tag(0x5E1A93C4)
    public record Ended(long wallMs) {}

    /** Marks a command of the root that format 1 does not have. It fails as {@link #UNFINISHED} until the cluster has format 2. */
    public interface Required {}

    /** Marks a command of the root that format 2 does not have. It fails as {@link #UNFINISHED} until the cluster has format 3. */
    public interface Format3 {}

    /** Marks a command of the root that format 3 does not have. It fails as {@link #UNFINISHED} until the cluster has format 4. */
    public interface Format4 {}

    /** Marks a command of the root that format 4 does not have. It fails as {@link #UNFINISHED} until the cluster has format 5. */
    public interface Format5 {}

    /** Marks a command of the root that format 5 does not have. It fails as {@link #UNFINISHED} until the cluster has format 6. */
    public interface Format6 {}

    /** Marks a command of the root that format 6 does not have. It fails as {@link #UNFINISHED} until the cluster has format 7. */
    public interface Format7 {}

    /** The first format whose voters know a command, and all that is {@link Since in it}. */
    public static int formatOf(Request<?> command) {
        int own = 1;
        for (int i = 0; i < MARKERS.size(); i++) {
            own = MARKERS.get(i).isInstance(command) ? i + 2 : own;
        }
        return Math.max(own, Releases.neededFor(command));
    }

    /** A process begins with the mark of format 2, and takes the next whenever its join is refused for that. */
    public static long newProcess(RandomGenerator random) {
        return marked(random.nextLong() >>> Integer.SIZE, 2);
    }

    public static long marked(long process, int format) {
        return (MARK_BASE + format) << Integer.SIZE | process & 0xFFFF_FFFFL;
    }

    /** The same process with the mark of the next format. */
    public static long withNextMark(long process) {
        return process + (1L << Integer.SIZE);
    }

    public static boolean hasMark(long process, int format) {
        return process == marked(process, format);
    }
}
