package io.weft.client;

import io.weft.client.read.AssignedSlots;
import io.weft.client.read.Membership;
import io.weft.client.read.ReadLoop;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;

/** Moves a member's reading to the slots that its group has given it, on the application's thread. */
record Reassigning(
        ReadLoop home,
        String group,
        Membership membership,
        Delivery delivery,
        ReaderSource supply,
        Seeker seeker,
        SlotAnnouncer announcer) {
    void adoptLatest() {
        Assignment next = delivery.inbox().takeAssignment();
        if (next == null) {
            return;
        }
        AssignedSlots owned = delivery.owned();
        Cursor cursor = delivery.cursor();
        owned.skip(membership.skipped());
        Slots lost = owned.lostBy(next);
        announcer.lose(lost);
        owned.disown(lost);
        announcer.revoke(owned.revokedBy(next));
        if (owned.adopt(next, cursor.position())) {
            supply.stop(cursor.position());
            delivery.accepted().acceptAsGroup(owned.gained(), group, next.positions());
            supply.subscribe(owned.lowest(), owned.lowest() <= seeker.sought());
        }
        if (!next.revoked().isEmpty()) {
            Weft.start(home.loop(), membership.release(next));
        }
    }
}
