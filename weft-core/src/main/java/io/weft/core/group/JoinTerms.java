package io.weft.core.group;

import static io.weft.core.group.Coordinator.MAX_MEMBERS;

import io.weft.core.root.Refusal;
import io.weft.protocol.group.GroupMessages.GroupState;
import io.weft.protocol.group.GroupMessages.JoinGroup;
import io.weft.protocol.wire.Failure;

/** Refuses a member that does not fit its group. */
final class JoinTerms {
    private JoinTerms() {}

    /** @param seesAll whether a refusal may name topics that the join does not */
    static void check(Group group, JoinGroup join, boolean seesAll) {
        if (!group.admits(join)) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "the members of group " + join.group() + " " + describeTerms(group.state(), seesAll)
                            + ": join on the same terms, or stop them first");
        }
        if (!group.admitsRights(join)) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "the members of group " + join.group() + " have other rights to read, so some messages would be"
                            + " skipped: give all the same rights, or have all name their topics");
        }
        if (group.members().size() >= MAX_MEMBERS) {
            throw new Refusal(
                    Failure.Code.FULL, "group " + join.group() + " has " + MAX_MEMBERS + " members, the limit");
        }
        group.gap(join).ifPresent(mark -> {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "group " + join.group() + " stopped reading "
                            + Dropped.describe(mark, seesAll || !join.topics().isEmpty()) + " at position "
                            + mark.offset()
                            + ", so it would skip messages: first run `weft groups reset` with --to "
                            + mark.offset() + " to read all from there, or --to " + group.lowestPosition()
                            + " to pass over them. If the log begins later, --to kept:" + mark.offset()
                            + " gives what is kept");
        });
    }

    private static String describeTerms(GroupState group, boolean seesAll) {
        String named = seesAll ? group.topics().toString() : "that `weft groups describe` shows";
        return (group.shared() ? "share " : "take turns on ")
                + (group.topics().isEmpty() ? "all topics" : "the topics " + named);
    }
}
