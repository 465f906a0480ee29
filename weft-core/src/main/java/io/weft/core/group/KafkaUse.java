package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.root.Refusal;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Failure;

/** Keeps Weft's own groups and those that a Kafka listener has stored apart. */
final class KafkaUse {
    private KafkaUse() {}

    /** A position would hide the lag of Kafka's consumers and keep the group from expiring, and it moves none of them. */
    static void checkMayGetPosition(String name, Group group) {
        if (isKafkas(group) && group.lowestPosition() == GroupMessages.NO_POSITION) {
            throw new Refusal(
                    Failure.Code.INVALID,
                    "group " + name + " belongs to Kafka's consumers: read under another name, or move them with"
                            + " `kafka-consumer-groups --reset-offsets`");
        }
    }

    static void checkHasNoConsumers(String name, Group group) {
        if (!KafkaGroups.members(KafkaGroups.byName(group.state().offsets())).isEmpty()) {
            throw new Refusal(Failure.Code.INVALID, "group " + name + " has members: stop its Kafka consumers first");
        }
    }

    /** For the same reason, no listener begins to write to a group that has a position. */
    static void checkMayCommit(GroupMessages.CommitOffsets commit, Group group) {
        if (group.lowestPosition() != GroupMessages.NO_POSITION
                && !isKafkas(group)
                && commit.offsets().stream().anyMatch(offset -> offset.name().equals(KafkaGroups.IDLE))) {
            throw new Refusal(
                    Failure.Code.FENCED,
                    "group " + commit.group() + " belongs to Weft's readers: give Kafka's consumers another name");
        }
    }

    private static boolean isKafkas(Group group) {
        return group.has(KafkaGroups.IDLE) || group.has(KafkaGroups.ROSTER);
    }

    /** The steps that delete a Kafka topic are no change. */
    static boolean changes(Offset old, Offset next) {
        boolean same = old.offset() == next.offset()
                && KafkaGroups.withoutDeletionMark(old.note()).equals(KafkaGroups.withoutDeletionMark(next.note()));
        return !same && !(next.offset() < 0 && KafkaGroups.hasDeletionMark(old.note()));
    }
}
