package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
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
        if (commit.offset() < 0 || (rebased == null && !commit.note().startsWith(MARK))) {
            return commit;
        }
        long base = rebased == null ? 0 : rebased.latest();
        return new Offset(commit.offset(), MARK + base + " " + commit.note());
    }

    static Offset withoutStamp(Offset stored) {
        Matcher stamp = STAMP.matcher(stored.note());
        return stamp.lookingAt() ? new Offset(stored.offset(), stored.note().substring(stamp.end())) : stored;
    }

    /** Whether its offset was a consecutive one, and has been renumbered since. */
    static boolean isOutdated(@Nullable Offset stored, @Nullable Rebased rebased) {
        if (stored == null || rebased == null) {
            return false;
        }
        long base = baseOf(stored, rebased);
        return base < rebased.latest() && stored.offset() >= base;
    }

    static long baseOf(Offset stored, Rebased rebased) {
        Matcher stamp = STAMP.matcher(stored.note());
        return Math.max(rebased.first(), stamp.lookingAt() ? Long.parseLong(stamp.group(1)) : 0);
    }
}
