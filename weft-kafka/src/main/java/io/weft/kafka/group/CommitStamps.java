package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.group.TakenBack;
import io.weft.protocol.topic.Rebased;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a commit from before a renumbering from one with the same number that was made since. Its note begins with the base that
 * offsets had when it came. With no such stamp that is {@link Rebased#first}, so a log that was never renumbered needs none.
 */
public final class CommitStamps {
    private static final String MARK = "weft:base=";
    private static final Pattern STAMP = Pattern.compile(MARK + "(\\d{1,18}) ");

    private CommitStamps() {}

    /** {@code rebased} must have been asked of the root after the commit came, or a new offset could pass for an old one. */
    public static Offset stamp(Offset commit, @Nullable Rebased rebased) {
        if (commit.offset() < 0 || (rebased == null && !looksMarked(commit.note()))) {
            return commit;
        }
        long base = rebased == null ? 0 : rebased.latest();
        return new Offset(commit.offset(), MARK + base + " " + commit.note());
    }

    private static boolean looksMarked(String note) {
        return note.startsWith(MARK) || note.startsWith(TakenBack.MARK);
    }

    static Offset withoutStamp(Offset stored) {
        Matcher stamp = STAMP.matcher(stored.note());
        return stamp.lookingAt() ? new Offset(stored.offset(), stored.note().substring(stamp.end())) : stored;
    }

    static boolean needsExtent(@Nullable Offset stored, @Nullable Rebased rebased) {
        return stored != null && (TakenBack.in(stored.note()).isPresent() || isOutdated(stored, rebased));
    }

    /** The offset at which a group goes on. It may repeat records, and skips none. */
    static Offset resolve(Offset stored, @Nullable Rebased rebased, PartitionExtent extent) {
        TakenBack back = TakenBack.in(stored.note()).orElse(null);
        if (back != null) {
            Offset own = resolve(new Offset(back.offset(), back.note()), rebased, extent);
            // A fetch just below the earliest offset tells of what has been lost since the recovery.
            long first = extent.earliest() - (extent.start().lastEnd() > back.position() ? 1 : 0);
            return own.offset() <= first ? own : new Offset(Math.max(0, first), "");
        }
        Offset bare = withoutStamp(stored);
        boolean isReused = rebased != null
                && isOutdated(stored, rebased)
                && extent.isSureOnlyAsEarlier(stored.offset(), baseOf(stored, rebased));
        return isReused ? new Offset(extent.earliest(), bare.note()) : bare;
    }

    /** Whether its offset was a consecutive one, and has been renumbered since. */
    private static boolean isOutdated(Offset stored, @Nullable Rebased rebased) {
        if (rebased == null) {
            return false;
        }
        long base = baseOf(stored, rebased);
        return base < rebased.latest() && stored.offset() >= base;
    }

    private static long baseOf(Offset stored, Rebased rebased) {
        Matcher stamp = STAMP.matcher(stored.note());
        return Math.max(rebased.first(), stamp.lookingAt() ? Long.parseLong(stamp.group(1)) : 0);
    }
}
