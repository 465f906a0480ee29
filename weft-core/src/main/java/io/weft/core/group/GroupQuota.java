package io.weft.core.group;

import io.weft.client.KafkaGroups;
import io.weft.core.root.Refusal;
import io.weft.core.shard.ShardState.Owned;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.group.GroupMessages.Creating;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.net.Reserve;
import io.weft.protocol.wire.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether a group has room to grow, in its bucket and in its shard's memory. No user's groups take the {@link Reserve} of either. */
final class GroupQuota {
    /** The quota: what the groups of one bucket may take. That is 64 groups with no named offsets. */
    static final int BUCKET_BYTES = 1 << 20;

    /** The table of Kafka's topics has a quota of its own, which holds the most topics with the longest names. */
    private static final int TABLE_BYTES = 3 << 20;

    /** New groups get only this much of a shard's memory for groups, so that those which exist can still be joined. */
    private static final int NEW_GROUPS_PERCENT = 75;

    private GroupQuota() {}

    /** A group counts for the first user that joins it, resets it or commits to it. */
    static void noteUser(Owned<GroupTable> bucket, Creating<?> request) {
        Group group = bucket.state().get(request.group());
        if (group != null && group.user == 0 && request.user() != 0) {
            bucket.record(GroupTable.encode(new GroupMessages.OwnGroup(request.group(), request.user())));
        }
    }

    static void check(Owned<GroupTable> bucket, Creating<?> request, List<String> topics, List<Offset> offsets) {
        long owner = bucket.state().existingOrNew(request.group()).user;
        boolean join = request instanceof GroupMessages.JoinAt;
        Refusal refusal = refusal(bucket, request.group(), owner == 0 ? request.user() : owner, join, topics, offsets);
        if (refusal != null) {
            throw refusal;
        }
    }

    /** For what an existing group keeps of {@link Uncommitted} messages. */
    static void checkGrowth(Owned<GroupTable> bucket, String name, int bytes) {
        Refusal refusal =
                refusal(bucket, name, bucket.state().existingOrNew(name).user, bytes, Character.BYTES * bytes);
        if (refusal != null) {
            throw refusal;
        }
    }

    static boolean fits(Owned<GroupTable> bucket, String name, List<Offset> marks) {
        return refusal(bucket, name, 0, false, List.of(), marks) == null;
    }

    private static @Nullable Refusal refusal(
            Owned<GroupTable> bucket, String name, long user, boolean join, List<String> topics, List<Offset> offsets) {
        Group group = bucket.state().existingOrNew(name);
        boolean isNew = bucket.state().get(name) == null;
        int growth = group.growthBytes(topics, offsets) + (isNew ? group.bytes() : 0);
        int memory = group.memoryGrowthBytes(join, topics, offsets) + (isNew ? GroupTable.memoryBytes(name, group) : 0);
        return refusal(bucket, name, user, growth, memory);
    }

    private static @Nullable Refusal refusal(Owned<GroupTable> bucket, String name, long user, int growth, int memory) {
        boolean isNew = bucket.state().get(name) == null;
        Group table = bucket.state().get(KafkaGroups.PARTITION_COUNTS);
        int tableBytes = table == null ? 0 : table.bytes();
        Reserve.Claim claim = new Reserve.Claim(user != 0, bucket.state().bytesOf(user), growth);
        boolean fits = name.equals(KafkaGroups.PARTITION_COUNTS)
                ? claim.fits(tableBytes, TABLE_BYTES)
                : claim.fits(bucket.state().bytes() - tableBytes, BUCKET_BYTES);
        if (growth > 0 && !fits) {
            return new Refusal(
                    Failure.Code.FULL,
                    "there is no room for group " + name + " to grow: delete groups or offsets that are not in use");
        }
        if (memory > 0
                && !bucket.hasMemory(
                        memory, isNew && !GroupMessages.isReserved(name) ? NEW_GROUPS_PERCENT : 100, user)) {
            return new Refusal(
                    Failure.Code.FULL,
                    "the sequencers have no memory for group " + name
                            + " to grow: delete groups or offsets that are not in use, or give them a larger heap");
        }
        return null;
    }
}
