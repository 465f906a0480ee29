package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.root.Refusal;
import io.weft.core.shard.Tenant.Owned;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether a group has room to grow, in its bucket and in its shard's memory. */
final class GroupQuota {
    /** The quota: what the groups of one bucket may take. That is 64 groups with no named offsets. */
    static final int BUCKET_BYTES = 1 << 20;

    /** The table of Kafka's topics has a quota of its own, which holds the most topics with the longest names. */
    private static final int TABLE_BYTES = 3 << 20;

    /** New groups get only this much of a shard's memory for groups, so that those which exist can still be joined. */
    private static final int NEW_GROUPS_PERCENT = 75;

    private GroupQuota() {}

    static void check(Owned<GroupTable> bucket, String name, boolean join, List<String> topics, List<Offset> offsets) {
        Refusal refusal = refusal(bucket, name, join, topics, offsets);
        if (refusal != null) {
            throw refusal;
        }
    }

    static boolean fits(Owned<GroupTable> bucket, String name, List<Offset> marks) {
        return refusal(bucket, name, false, List.of(), marks) == null;
    }

    private static @Nullable Refusal refusal(
            Owned<GroupTable> bucket, String name, boolean join, List<String> topics, List<Offset> offsets) {
        Group group = bucket.state().existingOrNew(name);
        boolean isNew = bucket.state().get(name) == null;
        int growth = group.growthBytes(topics, offsets) + (isNew ? group.bytes() : 0);
        Group table = bucket.state().get(KafkaGroups.PARTITION_COUNTS);
        int tableBytes = table == null ? 0 : table.bytes();
        int room = name.equals(KafkaGroups.PARTITION_COUNTS)
                ? TABLE_BYTES - tableBytes
                : BUCKET_BYTES - (bucket.state().bytes() - tableBytes);
        if (growth > 0 && growth > room) {
            return new Refusal(
                    Failure.Code.FULL,
                    "there is no room for group " + name + " to grow: delete groups or offsets that are not in use");
        }
        int memory = group.memoryGrowthBytes(join, topics, offsets) + (isNew ? GroupTable.memoryBytes(name, group) : 0);
        if (memory > 0
                && !bucket.hasMemory(memory, isNew && !GroupMessages.isReserved(name) ? NEW_GROUPS_PERCENT : 100)) {
            return new Refusal(
                    Failure.Code.FULL,
                    "the sequencers have no memory for group " + name
                            + " to grow: delete groups or offsets that are not in use, or give them a larger heap");
        }
        return null;
    }
}
