package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.PassedFloors;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a member's first message of a topic until its group has that on record. A group that has seen nothing of a topic needs none
 * of its tombstones, and no commit may ever follow to say that it has. It belongs to the application's thread.
 */
public final class FirstDeliveries {
    private final ReadLoop home;
    private final AssignedSlots owned;
    private final AcceptedLosses accepted;
    private final Floors floors;
    private final @Nullable Membership membership;

    /** By topic, where it first met a message. That bounds the creation of one which did not exist at the open. */
    private final Map<String, Long> firstMet = new HashMap<>();

    /** The fields below are of this pass. */
    private Pass pass = Pass.NONE;

    private long unseenFrom;
    private boolean hasSeenAll;

    /** Completes with the {@link Note#handedTo} that the group has stored, or with 0 if it must be asked again. */
    private @Nullable CompletableFuture<Long> noting;

    private long heldSinceNs;

    /** See {@link io.weft.protocol.group.GroupMessages.NoteDelivery}. */
    record Note(long handedTo, Slots slots, Slots sought, PassedFloors tombstones) {}

    public FirstDeliveries(
            ReadLoop home,
            AssignedSlots owned,
            AcceptedLosses accepted,
            Floors floors,
            @Nullable Membership membership) {
        this.home = home;
        this.owned = owned;
        this.accepted = accepted;
        this.floors = floors;
        this.membership = floors.topics().isEmpty() ? null : membership;
    }

    /** Whether no message needs to be asked about. */
    public boolean admitsAll() {
        return membership == null || (hasSeenAll && pass == owned.pass());
    }

    /** If it does not, the inbox gets a signal when it is time to ask again. */
    public boolean admits(String topic, long position) {
        if (pass != owned.pass()) {
            pass = owned.pass();
            lookAtMarks();
        } else if (noting != null && !noting.isDone()) {
            return false;
        } else if (noting != null && noting.join() > 0) {
            accepted.onNoted(owned.slots(), noting.join());
            lookAtMarks();
        }
        firstMet.computeIfAbsent(topic, any -> position);
        long created = created(topic);
        if (created < unseenFrom) {
            noting = null;
            return true;
        }
        heldSinceNs = noting == null ? home.loop().nowNs() : heldSinceNs;
        noting = Objects.requireNonNull(membership)
                .notes
                .note(
                        Objects.requireNonNull(owned.assignment()),
                        accepted.noteFor(owned.slots(), owned::doneTo, created));
        return false;
    }

    /** For how long the message that it last refused has waited. */
    public long heldNs() {
        return home.loop().nowNs() - heldSinceNs;
    }

    private long created(String topic) {
        return Math.min(floors.created(topic), firstMet.getOrDefault(topic, Long.MAX_VALUE));
    }

    private void lookAtMarks() {
        noting = null;
        unseenFrom = accepted.unseenFrom(owned.slots(), owned::doneTo);
        hasSeenAll = floors.topics().stream().allMatch(topic -> created(topic) < unseenFrom);
    }
}
