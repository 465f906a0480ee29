package io.weft.core.group;

import io.weft.protocol.group.GroupMessages.FinishMember;
import io.weft.protocol.group.PresenceMessages.MemberReport;
import io.weft.protocol.group.PresenceMessages.Presence;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A member. Its counts of ticks and its presence are soft state, so a new owner of the shard gives it its whole time again. */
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
    long ticksSinceProgress;

    /** Whether this owner of the shard has had its join or a heartbeat. */
    private boolean heard;

    private @Nullable Presence presence;
    private int ticksSincePresence;

    GroupMember(long id, int timeoutMs) {
        this.id = id;
        this.timeoutMs = timeoutMs;
    }

    /** A client of release 0.5 has no presence. */
    void onPresent(@Nullable Presence said) {
        heard = true;
        if (said != null && (presence == null || said.number() > presence.number())) {
            presence = said;
            ticksSincePresence = 0;
        }
    }

    boolean isHung() {
        return presence != null && presence.hung();
    }

    @Override
    public String toString() {
        return Long.toHexString(id) + (presence == null ? "" : " (" + presence.name() + " on " + presence.host() + ")");
    }

    void onTick() {
        silentTicks++;
        ticksSincePresence++;
        ticksSinceProgress++;
    }

    /** Whether it would read the slots of another. */
    boolean couldTakeOver() {
        return heard && silentTicks <= 3 * GroupTable.NOTICE_TICKS && !isFinished() && !isHung();
    }

    /** A heartbeat that is overdue tells of no poll. */
    Optional<MemberReport> report() {
        long overdueMs = (long) Math.max(0, ticksSincePresence - GroupTable.NOTICE_TICKS) * GroupTable.TICK_MS;
        return Optional.ofNullable(presence)
                .map(said ->
                        new Presence(said.number(), said.name(), said.host(), said.idleMs() + overdueMs, said.hung()))
                .map(now -> new MemberReport(id, now, ticksSinceProgress * GroupTable.TICK_MS));
    }

    boolean isFinished() {
        return finishedIn != FinishMember.READING;
    }
}
