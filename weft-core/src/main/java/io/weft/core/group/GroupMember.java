package io.weft.core.group;

import io.weft.protocol.group.GroupMessages.FinishMember;

/** A member. Its two counts of ticks are soft state, so a new owner of the shard gives it its whole time again. */
final class GroupMember {
    final long id;
    final int timeoutMs;
    long sequence;
    /** The generation whose slots it has read to its end. */
    long finishedIn = FinishMember.READING;

    int silentTicks;

    /** The log's start when this shard first heard from it. */
    long logStart = Long.MAX_VALUE;

    int holdingTicks;

    GroupMember(long id, int timeoutMs) {
        this.id = id;
        this.timeoutMs = timeoutMs;
    }

    boolean isFinished() {
        return finishedIn != FinishMember.READING;
    }
}
