package io.weft.kafka.produce;

import io.weft.client.Publisher;
import io.weft.kafka.common.Software;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of kafkajs, which gives a failed batch's number to whatever it sends next, and another to the retry. So nothing
 * proves that a batch is a retry. This class keeps these true:
 *
 * <ul>
 *   <li>A batch is acknowledged only by storing it.
 *   <li>It is in the name's note, {@link LastBatch}, before it is published.
 *   <li>A repeat of that one gets an error which ends its send, unless this connection has already {@linkplain Ending ended} a send of it.
 *   <li>Numbers cannot show that a batch was given up, so its connection must be younger than any other's last write.
 * </ul>
 */
final class RenumberedSequence extends Sequence {
    private LastBatch last = LastBatch.NONE;
    /** The last batch that this connection has noted, or refused a repeat of. */
    private LastBatch ownLast = LastBatch.NONE;
    /** Of the request that it did so for. */
    private Ending ending = new Ending(0);
    /** When this connection first refused a repeat of that batch. */
    private OptionalLong refusedNs = OptionalLong.empty();

    /** The batch that this open has noted last, until it has been dealt with. */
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
        } else if (current == null) {
            open(append);
            return false;
        } else if (foundEnd > Math.max(append.follows, ownEnd)) {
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
        LastBatch batch = new LastBatch(digest, append.batch.baseSequence(), (int) next);
        boolean mayBeRetry = last.isRepeatedBy(batch) && !(last.equals(ownLast) && ending.hasFailedForGood());
        last = mayBeRetry ? last : batch;
        refusedNs = last.equals(ownLast) ? refusedNs : OptionalLong.empty();
        ownLast = last;
        ending = append.ending;
        if (mayBeRetry) {
            refusedNs = OptionalLong.of(refusedNs.orElse(context.loop().nowNs()));
            ending.onRefused(refusedNs.getAsLong());
            queue.remove().fail(Errors.DUPLICATE_SEQUENCE_NUMBER, "the last batch that was stored has these records");
            return true;
        }
        append.sequence = last.place();
        numbered = append;
        await(current.keepNoteAsync(last.bytes()));
        return false;
    }

    @Override
    CompletableFuture<?> load(Publisher opened) {
        numbered = null;
        return opened.noteAsync()
                .thenAcceptBothAsync(
                        lastWriteEnd(opened),
                        (note, end) -> {
                            last = note.map(LastBatch::of).orElse(LastBatch.NONE);
                            foundEnd = end;
                        },
                        context.loop()::execute);
    }
}
