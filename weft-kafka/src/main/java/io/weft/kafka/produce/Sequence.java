package io.weft.kafka.produce;

import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.kafka.common.Futures;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes, in order, what one connection sends for one partition under one producer id.
 *
 * <p>An idempotent producer's partition is a named publisher, whose term is the producer's epoch and whose count of
 * ordered messages is the next sequence number. So the shard holds all the state, and opening the name fences every other
 * listener and connection, however long it has been paused. This class keeps these true:
 *
 * <ul>
 *   <li>A batch is published only if its sequence is the name's count.
 *   <li>A repeated batch is answered with its first position. If the shard has forgotten that, the log is searched.
 *   <li>A batch is published only under an open with its stamp or a later one, and meets an empty name only after an open
 *       with its own. So the shard can refuse any batch that it may have ordered and forgotten, which ends its producer.
 *   <li>A batch is called out of order only on the strength of an open that began after it arrived.
 *   <li>That is first noted with the name. Any other connection then fills the gap only with a batch that its client has
 *       sent again when asked to, since one that it has given up would bring the renumbered ones after it.
 * </ul>
 */
final class Sequence extends AppendQueue {
    private static final int KEPT_OUTCOMES = 8;

    private final String name;
    private final Errors ifForgotten;
    private final ArrayDeque<OpenPublisher.Outcome> recent = new ArrayDeque<>(2);
    /**
     * The outcomes that its open found, whose answers may have been lost on other connections. A client goes on sending
     * until such a connection times out, so its retry can come any number of batches and moves later.
     */
    private List<OpenPublisher.Outcome> inherited = List.of();

    /** The name's note, as its open found it or this connection left it. */
    private GapNote noted = GapNote.NONE;
    /** The last note that this connection wrote, or for which it has had its batches sent again. */
    private GapNote heeded = GapNote.NONE;

    private int term;
    private int stamp;
    private long opens;
    private boolean closed;
    /** How many more gaps are put down to a failure here. A client told of a gap may renumber what it has in flight. */
    private int excusedGaps;

    /** {@code ifForgotten} is the answer to a batch that is not the first, under an empty name that may have expired. */
    Sequence(Producer.Context context, String name, Errors ifForgotten) {
        super(context);
        this.name = name;
        this.ifForgotten = ifForgotten;
    }

    @Override
    void add(Append append) {
        append.opensBefore = opens;
        super.add(append);
    }

    /** What has been published still gets its outcome. */
    void close() {
        closed = true;
        giveUp(Errors.REQUEST_TIMED_OUT, "the connection has closed");
    }

    @Override
    boolean decide(Append append) {
        boolean covered = append.stamp() == stamp || (append.stamp() < stamp && next > 0);
        Publisher current = append.term() == term && covered ? publisher : null;
        if (current != null && distance(append, next) == 0) {
            if (!noted.equals(heeded) && noted.isAt(term, next)) {
                heeded = noted;
                failQueue(Errors.REQUEST_TIMED_OUT, "another connection has reported this batch as missing");
                return true;
            }
            long before = next;
            boolean done = publishOldest(current);
            excusedGaps = next == before ? excusedGaps : 0;
            return done;
        }
        for (OpenPublisher.Outcome outcome : known().toList()) {
            if (append.term() == term
                    && distance(append, outcome.orderedBefore()) == 0
                    && outcome.messages() == append.count()) {
                queue.remove().succeed(outcome.position());
                return true;
            }
        }
        if (inFlight > 0) {
            return false;
        } else if (current == null || append.opensBefore == opens) {
            open(append.term(), append.stamp());
            return false;
        }
        Optional<OpenPublisher.Outcome> after = known().filter(outcome -> liesBefore(append, outcome.orderedBefore()))
                .min(Comparator.comparingLong(OpenPublisher.Outcome::orderedBefore));
        if (after.isPresent()) {
            search(append, current, after.get());
            return false;
        } else if (excusedGaps == 0 && !noted.equals(GapNote.of(term, next, current.id()))) {
            noteGap(current);
            return false;
        }
        queue.remove().fail(gap(current), "expected the sequence number " + (next & Integer.MAX_VALUE));
        return true;
    }

    private Stream<OpenPublisher.Outcome> known() {
        return Stream.concat(recent.stream(), inherited.stream());
    }

    /** Clients would report {@code DUPLICATE_SEQUENCE_NUMBER} as a success with the offset -1. */
    private void search(Append append, Publisher current, OpenPublisher.Outcome after) {
        waiting = true;
        new Recount(context, append.topic, current.id(), () -> !closed)
                .before(after.position(), -distance(append, after.orderedBefore()))
                .whenComplete((position, thrown) -> {
                    waiting = false;
                    if (thrown != null) {
                        failQueue(
                                Errors.REQUEST_TIMED_OUT,
                                "a repeated batch is in the log, but its offset was not found: "
                                        + Futures.cause(thrown).getMessage());
                    } else if (!closed) {
                        queue.remove().succeed(position);
                        pump();
                    }
                });
    }

    private void noteGap(Publisher current) {
        waiting = true;
        GapNote note = GapNote.of(term, next, current.id());
        current.keepNoteAsync(note.bytes())
                .whenCompleteAsync(
                        (kept, thrown) -> {
                            waiting = false;
                            if (thrown != null) {
                                giveUp(passing(thrown), Futures.cause(thrown).getMessage());
                            } else {
                                noted = note;
                                heeded = note;
                                pump();
                            }
                        },
                        context.loop()::execute);
    }

    private Errors gap(Publisher current) {
        if (excusedGaps > 0) {
            excusedGaps--;
            return Errors.REQUEST_TIMED_OUT;
        }
        return next == 0 && current.mayHaveExpired() ? ifForgotten : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
    }

    private static boolean liesBefore(Append append, long count) {
        int back = -distance(append, count);
        return back >= append.count() && back <= count;
    }

    /** How far a batch's sequence lies beyond a count. Kafka's sequences have 31 bits, and wrap. */
    private static int distance(Append append, long count) {
        return (append.batch.baseSequence() - (int) count) << 1 >> 1;
    }

    private void open(int newTerm, int newStamp) {
        dropPublisher();
        waiting = true;
        opens++;
        PublisherBuilder builder = builder(name).term(newTerm).stamp(newStamp).keepOutcomes(KEPT_OUTCOMES);
        builder.openAsync().whenComplete((opened, thrown) -> {
            waiting = false;
            if (thrown != null && Futures.is(thrown, Failure.Code.NOT_FOUND)) {
                giveUp(
                        Errors.PRODUCER_FENCED,
                        "this batch is older than name.expiry, so it may or may not be in the log: open a new producer");
            } else if (thrown != null) {
                Errors error =
                        Futures.is(thrown, Failure.Code.FENCED) ? Errors.INVALID_PRODUCER_EPOCH : passing(thrown);
                giveUp(error, Futures.cause(thrown).getMessage());
            } else if (closed) {
                opened.closeAsync();
            } else {
                term = newTerm;
                stamp = newStamp;
                adopt(opened);
            }
        });
    }

    private void adopt(Publisher opened) {
        publisher = opened;
        next = opened.orderedBefore();
        recent.clear();
        inherited = opened.unconfirmedBefore().stream()
                .filter(outcome -> outcome.position() >= 0)
                .toList();
        inherited.forEach(this::remember);
        waiting = true;
        opened.noteAsync()
                .whenCompleteAsync(
                        (note, thrown) -> {
                            waiting = false;
                            if (thrown != null) {
                                giveUp(passing(thrown), Futures.cause(thrown).getMessage());
                            } else {
                                noted = note.map(GapNote::of).orElse(GapNote.NONE);
                                pump();
                            }
                        },
                        context.loop()::execute);
    }

    private void remember(OpenPublisher.Outcome outcome) {
        if (recent.size() == KEPT_OUTCOMES) {
            recent.remove();
        }
        recent.add(outcome);
    }

    @Override
    void onOrdered(long sequence, int messages, long position) {
        remember(new OpenPublisher.Outcome(sequence, messages, position));
    }

    @Override
    Errors ifFenced() {
        return Errors.REQUEST_TIMED_OUT;
    }

    @Override
    void failQueue(Errors error, @Nullable String message) {
        excusedGaps = KEPT_OUTCOMES;
        super.failQueue(error, message);
    }
}
