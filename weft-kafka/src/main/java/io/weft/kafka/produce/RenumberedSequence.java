package io.weft.kafka.produce;

import io.weft.client.Publisher;
import io.weft.kafka.common.Software;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of kafkajs, which gives a failed batch's number to whatever it sends next, and another to the retry. So nothing
 * proves that a batch is a retry. This class keeps these true:
 *
 * <ul>
 *   <li>A batch is in the name's note, {@link UnconfirmedDigests}, before it is published.
 *   <li>A repeat of one that is in doubt is never stored, since no listener can know whether its client heard an earlier answer.
 *   <li>It gets the first offset only if that is right for a new send too: the client has heard of no other success with that
 *       offset, and nothing has followed it in the partition. Any other repeat gets an error, which ends its send.
 *   <li>Numbers cannot show that a batch was given up. So its connection must be younger than any other's last write, or its
 *       number must be the name's count, which shows that nothing was stored after it was sent.
 * </ul>
 */
final class RenumberedSequence extends Sequence {
    private UnconfirmedDigests unconfirmed = UnconfirmedDigests.NONE;

    /** The batch that this open has noted last, or found to be a retry, until it has been dealt with. */
    private @Nullable Append numbered;
    /** The position after the name's last message, as the open found it. */
    private long foundEnd;

    RenumberedSequence(Producer.Context context, String name) {
        super(context, name, Software.PERHAPS_KAFKAJS);
    }

    @Override
    boolean decide(Append append) {
        Publisher current = openFor(append);
        if (inFlight > 0) {
            return false;
        } else if (current == null || (append.batch.baseSequence() > next && append.opensBefore == opens)) {
            open(append);
            return false;
        } else if (foundEnd > Math.max(append.follows, ownEnd) && !(append.batch.baseSequence() == next)) {
            refuseAsLate();
            return true;
        } else if (append != numbered) {
            return number(append, current);
        }
        boolean done = super.decide(append);
        numbered = done ? null : numbered;
        return done;
    }

    private boolean number(Append append, Publisher current) {
        long digest;
        try {
            digest = context.unpacker().digest(append, append.count());
        } catch (KafkaException e) {
            queue.remove().fail(Errors.forException(e), e.getMessage());
            return true;
        }
        UnconfirmedDigests.Batch batch = new UnconfirmedDigests.Batch(digest, append.batch.baseSequence(), (int) next);
        boolean repeats = unconfirmed.isRepeatedBy(batch);
        unconfirmed = repeats ? unconfirmed : unconfirmed.with(batch);
        append.sequence = unconfirmed.last().place();
        if (!repeats) {
            numbered = append;
            await(current.keepNoteAsync(unconfirmed.bytes()));
            return false;
        }
        Optional<Long> first =
                unconfirmed.isLastRepeatedBy(batch) && sendsInTurn(append) ? knownPosition(append) : Optional.empty();
        if (first.isEmpty()) {
            refuseAsRepeat();
            return true;
        }
        await(duplicateSearch()
                .endsPartition(append, first.get())
                .thenAcceptAsync(
                        ends -> {
                            if (ends) {
                                numbered = append;
                            } else if (queue.peek() == append) {
                                refuseAsRepeat();
                            }
                        },
                        context.loop()::execute));
        return false;
    }

    /**
     * Whether a number comes back only if its own request has failed. kafkajs has one request under way for each leader's id, so that
     * holds unless it knew other leaders. Otherwise its number never runs ahead of what is stored.
     */
    private boolean sendsInTurn(Append append) {
        return append.batch.baseSequence() + (long) append.count() <= next;
    }

    private void refuseAsRepeat() {
        queue.remove()
                .fail(
                        Errors.DUPLICATE_SEQUENCE_NUMBER,
                        "a batch with these records has been stored, and this may or may not be its retry");
    }

    @Override
    CompletableFuture<?> load(Publisher opened) {
        numbered = null;
        return opened.noteAsync()
                .thenAcceptBothAsync(
                        lastWriteEnd(opened),
                        (note, end) -> {
                            unconfirmed = note.map(UnconfirmedDigests::of).orElse(UnconfirmedDigests.NONE);
                            foundEnd = end;
                        },
                        context.loop()::execute);
    }
}
