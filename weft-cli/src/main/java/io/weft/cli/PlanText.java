package io.weft.cli;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.weft.protocol.admin.RecoveryMessages.ArchivePlan;
import io.weft.protocol.admin.RecoveryMessages.Fate;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.RootRemains;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.admin.RecoveryMessages.TopicRange;
import io.weft.protocol.front.Buckets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A recovery's plan, for people. */
final class PlanText {
    private static final int MOST_LISTED = 50;

    private PlanText() {}

    static List<String> lines(String id, RootRemains best) {
        return List.of(
                "Plan " + id + ": go on from the best log that the running voters have.",
                "It ends at position " + best.end() + ", at " + Instant.ofEpochMilli(best.wallMs()) + ".",
                "If the missing logs went further, it gives up every message from position " + best.end()
                        + " on, and every later change to groups, names, users and settings. Positions go on after a hole, unless that log is from before release 0.7.",
                "If the cluster ran on after that time, it may have deleted files that this log needs. The log then stops until you"
                        + " recover once more, which can cost what is older too:",
                "  Messages that have been trimmed since are lost, unless the archive has them.",
                "  Groups and names are taken from the brokers' later checkpoints, and go no further than position "
                        + best.end() + ".",
                "  If later messages are given up, a name may go back further and repeat messages, and a group with named offsets"
                        + " of a program's own is lost.",
                "  All groups and names can be lost if no running broker has those checkpoints, or if this log is from before"
                        + " another recovery or the end of an upgrade.");
    }

    static List<String> lines(RecoveryPlan plan, int lostArchiveSegments, @Nullable ArchivePlan archive) {
        List<String> lines = new ArrayList<>();
        String units = archive != null && archive.lostObjects() > 0 ? "segments or objects" : "segments";
        lines.add("Plan " + plan.id() + ": " + plan.lostSegments() + " " + units + " have no whole copy"
                + (plan.downNodes().isEmpty() ? "." : ", unless brokers " + plan.downNodes() + " come back."));
        lines.add("It gives up " + plan.lostMessages() + " of the messages from position " + plan.start() + " to "
                + plan.end() + lostFromFiles(archive)
                + (archive != null && archive.localStart() > 0 ? "." : ". Readers will pass over them."));
        list(lines, plan.lostPositions(), range -> "positions " + range.first() + " to " + (range.end() - 1));
        if (archive != null) {
            if (lostArchiveSegments > 0) {
                lines.add("The archive has lost files in " + lostArchiveSegments + " " + units
                        + ". Other files or the log have their messages"
                        + (archive.ranges().isEmpty() ? "." : ", but for those below."));
            }
            if (archive.putBackBytes() > 0) {
                lines.add("It puts lost messages back from their topics' files, in " + archive.putBackBytes()
                        + " bytes for each copy. Leave room for them: a full disk trims the log, and so does retention.bytes"
                        + " while any node runs release 0.5.");
            }
            if (archive.localStart() > 0) {
                lines.add("The brokers' disks will begin at position " + archive.localStart()
                        + ", and Kafka's offsets jump.");
            }
            if (!archive.ranges().isEmpty()) {
                lines.add("Of the messages in files:");
            }
            list(lines, archive.ranges(), PlanText::fate);
        } else if (lostArchiveSegments > 0) {
            lines.add("It also gives up the archive's files in " + lostArchiveSegments
                    + " segments, with the older messages of kept topics in them.");
        }
        if (plan.unconfirmedBuckets().length > 0) {
            lines.add(
                    "It confirms the loss of any groups and names that could not be listed when a trim restarted the log, in "
                            + plan.unconfirmedBuckets().length + " of their " + Buckets.COUNT
                            + " hash ranges. Those will start as new ones do.");
        }
        if (plan.setBackBuckets().length + plan.emptiedBuckets().length > 0) {
            lines.add(
                    "Of the " + Buckets.COUNT + " hash ranges of groups and names, " + plan.setBackBuckets().length
                            + " go back to an earlier state and " + plan.emptiedBuckets().length
                            + " are emptied. Those in them that only the lost records mention cannot be listed, and are lost too.");
        } else if (plan.names().isEmpty()) {
            lines.add("It keeps every group and every publisher's name that is left as it is.");
        } else {
            lines.add("It keeps every group that is left as it is. Names go back to before their first lost messages.");
        }
        list(lines, plan.groups(), group -> "group " + quote(group.name()) + fate(group, "position"));
        list(lines, plan.names(), name -> "name " + quote(name.name()) + fate(name, "a count of"));
        return lines;
    }

    static List<String> aborted(List<String> transactors) {
        List<String> lines = new ArrayList<>();
        if (!transactors.isEmpty()) {
            lines.add("It aborts every transaction that is open by then. These are now:");
        }
        list(lines, transactors, name -> "transactor " + quote(name));
        return lines;
    }

    /** The log's count leaves out what only files had, and their messages cannot be counted once they are lost. */
    private static String lostFromFiles(@Nullable ArchivePlan archive) {
        long ranges = archive == null
                ? 0
                : archive.ranges().stream()
                        .filter(range -> range.fate() != Fate.KEPT)
                        .count();
        return ranges == 0 ? "" : ", and messages of the archive in " + ranges + " ranges of positions";
    }

    private static String fate(TopicRange range) {
        String fate = switch (range.fate()) {
            case LOST -> " loses its messages";
            case THINNED -> " lacks any that were compacted or expired because of what is given up,";
            case KEPT -> " keeps its messages";
        };
        return (range.topic().isEmpty() ? "the log" : "topic " + quote(range.topic())) + fate + " from position "
                + range.first() + " to " + (range.end() - 1);
    }

    /** All that are known in a bucket which goes back are listed, though the lost records may not have changed them. */
    private static String fate(SetBack item, String unit) {
        if (item.to() == SetBack.GONE) {
            return " is lost";
        }
        return item.to() == SetBack.OFFSETS
                ? " may go back to earlier offsets"
                : " goes back to " + unit + " " + item.to() + ", or stays there";
    }

    /** A name may hold anything, and must not pass for a line of the plan. */
    private static String quote(String name) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + '"';
    }

    private static <T> void list(List<String> lines, List<T> items, Function<T, String> text) {
        items.stream().limit(MOST_LISTED).map(item -> "  " + text.apply(item)).forEach(lines::add);
        if (items.size() > MOST_LISTED) {
            lines.add("  and " + (items.size() - MOST_LISTED) + " more, which `weft admin recover --json` lists");
        }
    }
}
