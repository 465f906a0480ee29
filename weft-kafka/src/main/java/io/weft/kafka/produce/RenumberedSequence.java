package io.weft.kafka.produce;

import io.weft.client.Publisher;
import io.weft.kafka.common.Software;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of kafkajs, which gives a failed batch's number to whatever it sends next, and another to the retry. Each batch is
 * given its true number by its records. This class keeps these true:
 *
 * <ul>
 *   <li>A batch is in the name's note, {@link LastBatch}, before it is published or answered.
 *   <li>A repeat of it is stored again if the client may have had it acknowledged while another batch failed: if this connection
 *       did so promptly and took over from another, or if the numbers have shown an overlap.
 *   <li>Numbers cannot show that a batch was given up, so its connection must be younger than any other's last write.
 * </ul>
 */
final class RenumberedSequence extends Sequence {
    /** Four times as long as kafkajs waits for an answer by default. */
    private static final long OVERLAP_NS = TimeUnit.MINUTES.toNanos(2);

    private LastBatch last = LastBatch.of(new byte[0], 0);
    /** The last batch that this connection has noted. */
    private @Nullable LastBatch ownLast;
    /** That of its request. It does not hold on to the request's bytes. */
    private Supplier<Acknowledgement> acknowledgement = () -> Acknowledgement.NONE;
    /** Whether a batch from before this connection's may still fail elsewhere. */
    private boolean hasPredecessor;
    /** When this connection began, or last met an irregular number. */
    private long overlappedNs;

    /** The batch that this open has noted last, until it has been dealt with. */
    private @Nullable Append numbered;
    /** The position after the name's last message, as the open found it. */
    private long foundEnd;

    RenumberedSequence(Producer.Context context, String name) {
        super(context, name, Software.PERHAPS_KAFKAJS);
        overlappedNs = context.loop().nowNs();
    }

    @Override
    void add(Append append) {
        append.acknowledgedBefore = acknowledgement.get();
        super.add(append);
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
        int sequence = append.batch.baseSequence();
        boolean isOwn = last.equals(ownLast);
        boolean repeats = last.isRepeatedBy(digest, sequence);
        boolean retry = repeats && !mayBeNew(isOwn ? append.acknowledgedBefore : Acknowledgement.SLOW);
        boolean irregular = !last.leadsTo(sequence, (int) next) || (repeats && !retry);
        long nowNs = context.loop().nowNs();
        overlappedNs = irregular ? nowNs : overlappedNs;
        boolean overlapped = irregular || (last.overlapped() && nowNs - overlappedNs < OVERLAP_NS);
        hasPredecessor |= overlapped || (!isOwn && next > 0 && sequence != last.sequence());
        last = new LastBatch(digest, sequence, append.count(), retry ? last.place() : (int) next, overlapped);
        ownLast = last;
        acknowledgement = append.acknowledgement;
        append.sequence = last.place();
        numbered = append;
        await(current.keepNoteAsync(last.bytes()));
        return false;
    }

    /** Whether a repeat of the last batch may be another send. Another connection's answer is unknown, so it counts as slow. */
    private boolean mayBeNew(Acknowledgement ofLast) {
        return switch (ofLast) {
            case NONE -> false;
            case SLOW -> last.overlapped();
            case PROMPT -> hasPredecessor;
        };
    }

    @Override
    boolean isTrusted() {
        return true;
    }

    @Override
    CompletableFuture<?> load(Publisher opened) {
        numbered = null;
        return opened.noteAsync()
                .thenAcceptBothAsync(
                        lastWriteEnd(opened),
                        (note, end) -> {
                            last = LastBatch.of(note.orElse(new byte[0]), (int) next);
                            foundEnd = end;
                        },
                        context.loop()::execute);
    }
}
