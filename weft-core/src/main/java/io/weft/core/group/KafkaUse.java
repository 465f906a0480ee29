package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.root.Refusal;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.wire.Failure;

/** Keeps Weft's own requests from harming a group that a Kafka listener has stored. */
final class KafkaUse {
    private KafkaUse() {}

    /** A position would hide the lag of Kafka's consumers and keep the group from expiring, and it moves none of them. */
    static void checkMayGetPosition(String name, Group group) {
        boolean isKafkas = group.has(KafkaGroups.IDLE) || group.has(KafkaGroups.ROSTER);
        if (isKafkas && group.lowestPosition() == GroupMessages.NO_POSITION) {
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
}
