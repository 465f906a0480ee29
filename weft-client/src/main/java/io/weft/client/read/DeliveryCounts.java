package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.Handout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back each poll's messages until the group has counted them, so that the count outlives a crash. It belongs to the application's
 * thread.
 *
 * <p>It has a <i>window</i> of positions counted that holds no more messages than the poll may return, and only such as have arrived. A
 * message that has been handed out twice gets a window of its own. So of all that came with a poison message, only that one's count goes on rising.
 */
public final class DeliveryCounts {
    /** In place of a count: the message waits for the group. The inbox gets a signal when it is time to ask again. */
    public static final int HELD = -1;

    private static final int ALONE_FROM = 2;

    /** As they are stored. Most polls have room for that many, unless they are compressed. */
    private static final int WINDOW_BYTES = 512 << 10;

    private static final Handout NOTHING = new Handout(Slots.NONE, 0, 0, 1);

    private final ReadLoop home;
    private final Inbox inbox;
    private final AssignedSlots owned;
    private final DeliveryNotes notes;

    /** The fields below are of this pass. */
    private Pass pass = Pass.NONE;

    /** The group's last answer, with the window. */
    private @Nullable List<Handout> known;

    private Handout window = NOTHING;

    /** The end of what has been handed over of the window. */
    private long handedTo;

    private Handout asked = NOTHING;
    private @Nullable CompletableFuture<Optional<List<Handout>>> answer;
    private long askedNs;

    /** Whether a message waits for the answer. None may, if that is to a taking back. */
    private boolean held;

    private @Nullable Assignment askedUnder;

    /** The answer about the last window that was asked for. */
    private CompletableFuture<Optional<List<Handout>>> counted = new CompletableFuture<>();

    public DeliveryCounts(ReadLoop home, Inbox inbox, AssignedSlots owned, Membership membership) {
        this.home = home;
        this.inbox = inbox;
        this.owned = owned;
        this.notes = membership.notes;
    }

    /**
     * Counts a message as handed over, and returns how often it was before, or else {@link #HELD}.
     *
     * @param room how many messages the poll may return, or 0 if it has some. Then no window is opened, since their work may end the process
     */
    public int take(int slot, long position, int room) {
        if (pass != owned.pass()) {
            takeBack();
            pass = owned.pass();
            known = null;
            window = NOTHING;
            answer = null;
        } else if (answer != null && !answer.isDone()) {
            held = true;
            return HELD;
        } else if (answer != null) {
            answer.join().ifPresent(handouts -> {
                known = handouts;
                window = asked;
                handedTo = asked.from();
            });
            answer = null;
        }
        if (known != null && position >= handedTo && position < window.to()) {
            handedTo = position + 1;
            return Math.max(0, Handout.count(known, slot, position) - 1);
        }
        if (room > 0 && position < handedTo) {
            takeBack();
        }
        if (room > 0 && answer == null) {
            asked = known == null ? NOTHING : windowAt(position, room, known);
            askedUnder = Objects.requireNonNull(owned.assignment());
            askedNs = home.loop().nowNs();
            handedTo = window.to();
            counted = notes.count(askedUnder, asked);
            answer = counted;
        }
        held = true;
        return HELD;
    }

    /** A poll that handed messages over has ended. Their work may end the process, so nothing past them stays counted. */
    public void onHanded(long reached) {
        if (reached >= window.to()) {
            handedTo = window.to();
        }
        takeBack();
    }

    /** Has the group uncount all that was asked for and not handed over, ahead of the member's later steps. */
    public void takeBack() {
        held = false;
        Handout last = answer == null ? window : asked;
        long from = answer == null ? handedTo : asked.from();
        if (from < last.to()) {
            asked = new Handout(last.slots(), from, from, 1);
            window = asked;
            handedTo = from;
            askedNs = home.loop().nowNs();
            answer = notes.takeBack(
                    Objects.requireNonNull(askedUnder), new Handout(last.slots(), from, last.to(), 1), counted);
        }
    }

    public boolean isWaiting() {
        return held && answer != null;
    }

    /** For how long it has waited for the group. */
    public long heldNs() {
        return home.loop().nowNs() - askedNs;
    }

    private Handout windowAt(long position, int room, List<Handout> handouts) {
        Slots begun = Slots.where(slot -> owned.slots().has(slot) && owned.positionOf(slot, position) == position);
        long arrived = Math.min(inbox.endWithin(WINDOW_BYTES), position + room);
        long nextSlot = owned.slots().without(begun).stream()
                .mapToLong(slot -> owned.positionOf(slot, position))
                .reduce(arrived, Math::min);
        long to = LongStream.concat(LongStream.of(position), handouts.stream().mapToLong(Handout::from))
                .filter(at -> at >= position && at < nextSlot)
                .filter(at -> begun.stream().anyMatch(slot -> Handout.count(handouts, slot, at) >= ALONE_FROM))
                .reduce(nextSlot, Math::min);
        // None of its messages lies between the two, so the group can keep both windows as one.
        boolean goesOn = begun.equals(window.slots()) && position >= window.to();
        return new Handout(begun, goesOn ? window.to() : position, Math.max(to, position + 1), 1);
    }
}
