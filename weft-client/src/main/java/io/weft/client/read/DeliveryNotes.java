package io.weft.client.read;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.group.GroupMessages.Assignment;
import io.weft.protocol.group.GroupMessages.CountHandout;
import io.weft.protocol.group.GroupMessages.Handouts;
import io.weft.protocol.group.GroupMessages.NoteDelivery;
import io.weft.protocol.group.Handout;
import io.weft.protocol.group.PassedFloors;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a member's group what it must have on record before messages are handed over, in turn with the member's other steps. It lives
 * on the reader's loop. Any thread may ask for a future, and the inbox gets a signal when that completes.
 */
final class DeliveryNotes {
    private final ReadLoop home;
    private final String group;
    private final Inbox inbox;
    private final MemberSteps steps;
    private final LongSupplier nextSequence;
    private final BooleanSupplier leaving;
    private final long timeoutNs;

    /** What the group could not be told of handed messages, since an upgrade had not ended. */
    private long owedHandedTo;

    DeliveryNotes(
            ReadLoop home,
            String group,
            Inbox inbox,
            MemberSteps steps,
            LongSupplier nextSequence,
            BooleanSupplier leaving,
            long timeoutNs) {
        this.home = home;
        this.group = group;
        this.inbox = inbox;
        this.steps = steps;
        this.nextSequence = nextSequence;
        this.leaving = leaving;
        this.timeoutNs = timeoutNs;
    }

    /** Completes with the note's position, or after a pause with 0 if it failed. Reading does not wait for an upgrade's end. */
    CompletableFuture<Long> note(Assignment under, FirstDeliveries.Note note) {
        CompletableFuture<Long> noted = new CompletableFuture<>();
        LongConsumer end = handedTo -> {
            noted.complete(handedTo);
            inbox.signal();
        };
        home.loop()
                .execute(() -> send(under, note, done -> end.accept(note.handedTo()), failure -> {
                    if (failure.equals(Request.TOO_NEW)) {
                        owe(note.handedTo());
                        end.accept(note.handedTo());
                    } else {
                        home.loop().schedule(Membership.MAX_BEAT_NS, () -> end.accept(0));
                    }
                }));
        return noted;
    }

    /** Completes with the group's counts, or after a pause with none if the slots have moved. Any other refusal ends the reader. */
    CompletableFuture<Optional<List<Handout>>> count(Assignment under, Handout handout) {
        return change(under, handout, null);
    }

    /** The same for the end of a handout. It goes out only if the group has confirmed that one, or it could uncount an earlier one. */
    CompletableFuture<Optional<List<Handout>>> takeBack(
            Assignment under, Handout rest, CompletableFuture<Optional<List<Handout>>> whole) {
        return change(under, rest, whole);
    }

    private CompletableFuture<Optional<List<Handout>>> change(
            Assignment under, Handout handout, @Nullable CompletableFuture<Optional<List<Handout>>> undone) {
        CompletableFuture<Optional<List<Handout>>> counted = new CompletableFuture<>();
        Consumer<Optional<List<Handout>>> onAnswer = answer -> {
            counted.complete(answer);
            inbox.signal();
        };
        MemberSteps.Action step = (leftNs, onDone, onFailure) -> {
            if (undone != null && undone.getNow(Optional.empty()).isEmpty()) {
                onAnswer.accept(Optional.empty());
                home.loop().execute(() -> onDone.accept(new Done()));
                return;
            }
            long sequence = nextSequence.getAsLong();
            count(
                    new CountHandout(group, under.member(), sequence, under.generation(), handout, undone != null),
                    onAnswer,
                    onDone);
        };
        home.loop().execute(() -> steps.add(null, step, done -> {}, failure -> {}));
        return counted;
    }

    void sendOwed(@Nullable Assignment latest) {
        long owed = owedHandedTo;
        if (owed > 0 && latest != null && !leaving.getAsBoolean()) {
            owedHandedTo = 0;
            send(
                    latest,
                    new FirstDeliveries.Note(owed, Slots.NONE, Slots.NONE, PassedFloors.NONE),
                    done -> {},
                    failure -> owe(owed));
        }
    }

    /** The same request goes out until it is answered, since another would count the messages twice. */
    private void count(CountHandout count, Consumer<Optional<List<Handout>>> onAnswer, Consumer<Done> onEnd) {
        Consumer<Handouts> onCounted = counts -> {
            onAnswer.accept(Optional.of(counts.handouts()));
            onEnd.accept(new Done());
        };
        home.client().ask(count, timeoutNs, onCounted, failure -> {
            if (failure.isPassing() && !leaving.getAsBoolean()) {
                count(count, onAnswer, onEnd);
                return;
            }
            if (failure.code() == Failure.Code.FENCED) {
                home.loop().schedule(Membership.MAX_BEAT_NS, () -> onAnswer.accept(Optional.empty()));
            } else {
                inbox.failForGood(new ReadFailure.Failed(failure));
            }
            onEnd.accept(new Done());
        });
    }

    private void send(Assignment under, FirstDeliveries.Note note, Consumer<Done> onDone, Consumer<Failure> onFailure) {
        MemberSteps.Action step = (leftNs, onReply, onRefusal) -> home.client()
                .ask(
                        new NoteDelivery(
                                group,
                                under.member(),
                                nextSequence.getAsLong(),
                                under.generation(),
                                note.handedTo(),
                                note.slots(),
                                note.sought(),
                                note.tombstones().forGroup()),
                        timeoutNs,
                        onReply,
                        onRefusal);
        steps.add(null, step, onDone, onFailure);
    }

    private void owe(long handedTo) {
        owedHandedTo = Math.max(owedHandedTo, handedTo);
    }
}
