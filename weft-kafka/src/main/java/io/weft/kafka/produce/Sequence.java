package io.weft.kafka.produce;

import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.Software;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnknownServerException;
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
 *   <li>Unless its client has named itself, a batch counts as repeated only if the log has the same records there.
 *   <li>If its topic may have been deleted, it is acknowledged again only if the log has it in the partition.
 *   <li>A batch is published only under an open with its stamp or a later one, and meets an empty name only after an open
 *       with its own. So the shard can refuse any batch that it may have ordered and forgotten, which ends its producer.
 *   <li>A batch is called out of order only on the strength of an open that began after it arrived.
 *   <li>That is first noted with the name. Any other connection then fills the gap only with a batch that its client has
 *       sent again when asked to, since one that it has given up would bring the renumbered ones after it.
 * </ul>
 */
class Sequence extends AppendQueue {
    private static final int KEPT_OUTCOMES = 8;

    private final String name;
    private final Software software;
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

    long opens;

    private int term;
    private int stamp;
    private boolean closed;
    /** How many more gaps are put down to a failure here. A client told of a gap may renumber what it has in flight, and
     * librdkafka ends if it was told that the missing batch may have been written. */
    private int excusedGaps;
    /** The term of the batch that failed. Its retry fills no gap in a later one. */
    private int excusedTerm;

    Sequence(Producer.Context context, String name, Software software) {
        super(context);
        this.name = name;
        this.software = software;
    }

    @Override
    void add(Append append) {
        append.opensBefore = opens;
        if (append.followsRefusal) {
            excuseGaps(append.term());
        }
        super.add(append);
    }

    /** What has been published still gets its outcome. */
    @Override
    void close() {
        closed = true;
        giveUp(Errors.REQUEST_TIMED_OUT, "the connection has closed");
    }

    @Override
    boolean decide(Append append) {
        Publisher current = openFor(append);
        if (current != null && append.distanceFrom(next) == 0) {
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
        Optional<Long> first = knownPosition(append);
        if (first.isPresent()) {
            if (isTrusted() && !context.topics().mayHaveBeenDeleted(append.topic)) {
                queue.remove().succeed(first.get());
                return true;
            }
            answerRepeat(append, CompletableFuture.completedFuture(first.get()));
            return false;
        }
        if (inFlight > 0) {
            return false;
        } else if (current == null || append.opensBefore == opens) {
            open(append);
            return false;
        }
        Optional<OpenPublisher.Outcome> after = known().filter(outcome -> liesBefore(append, outcome.orderedBefore()))
                .min(Comparator.comparingLong(OpenPublisher.Outcome::orderedBefore));
        if (after.isPresent()) {
            answerRepeat(
                    append,
                    duplicateSearch()
                            .before(
                                    append.topic,
                                    current.id(),
                                    after.get().position(),
                                    -append.distanceFrom(after.get().orderedBefore())));
            return false;
        } else if (!isExcused(append) && !noted.equals(GapNote.of(term, next, current.id()))) {
            noteGap(current);
            return false;
        }
        queue.remove().fail(gap(append, current), "expected the sequence number " + (next & Integer.MAX_VALUE));
        return true;
    }

    /** The publisher, if its open has the batch's term and covers its stamp. */
    final @Nullable Publisher openFor(Append append) {
        boolean covered = append.stamp() == stamp || (append.stamp() < stamp && next > 0);
        return append.term() == term && covered ? publisher : null;
    }

    /** Whether a sequence number that comes again surely stands for the same records. */
    boolean isTrusted() {
        return software.isNamed();
    }

    /** Reads what the name keeps beside its count, after an open. */
    CompletableFuture<?> load(Publisher opened) {
        return opened.noteAsync()
                .thenAcceptAsync(note -> noted = note.map(GapNote::of).orElse(GapNote.NONE), context.loop()::execute);
    }

    /** Holds the queue until a step has ended. If that fails, so does the queue. */
    final void await(CompletableFuture<?> step) {
        waiting = true;
        step.whenCompleteAsync(
                (done, thrown) -> {
                    waiting = false;
                    if (thrown != null) {
                        giveUp(passing(thrown), Futures.cause(thrown).getMessage());
                    } else {
                        pump();
                    }
                },
                context.loop()::execute);
    }

    /** Where a batch with this one's sequence and count lies, if the name's outcomes show it. */
    final Optional<Long> knownPosition(Append append) {
        return known().filter(outcome -> append.term() == term
                        && append.distanceFrom(outcome.orderedBefore()) == 0
                        && outcome.messages() == append.count())
                .findFirst()
                .map(OpenPublisher.Outcome::position);
    }

    final DuplicateSearch duplicateSearch() {
        return new DuplicateSearch(context, () -> !closed);
    }

    private Stream<OpenPublisher.Outcome> known() {
        return Stream.concat(recent.stream(), inherited.stream());
    }

    /** Clients would report {@code DUPLICATE_SEQUENCE_NUMBER} as a success with the offset -1. */
    private void answerRepeat(Append append, CompletableFuture<Long> found) {
        waiting = true;
        found.thenCompose(position -> isTrusted() || closed
                        ? found
                        : duplicateSearch()
                                .confirm(
                                        append.topic,
                                        position,
                                        append.count(),
                                        context.unpacker().digest(append, append.count())))
                .thenCompose(position -> !closed && context.topics().mayHaveBeenDeleted(append.topic)
                        ? duplicateSearch().confirmPartition(append, position)
                        : found)
                .whenCompleteAsync(
                        (position, thrown) -> {
                            waiting = false;
                            if (thrown != null
                                    && !closed
                                    && Futures.cause(thrown) instanceof UnknownServerException e) {
                                queue.remove().fail(Errors.UNKNOWN_SERVER_ERROR, e.getMessage());
                                pump();
                            } else if (thrown != null) {
                                failQueue(
                                        Errors.REQUEST_TIMED_OUT,
                                        "this sequence number has been used, but the batch was not found in the log: "
                                                + Futures.cause(thrown).getMessage());
                            } else if (!closed) {
                                queue.remove().succeed(position);
                                pump();
                            }
                        },
                        context.loop()::execute);
    }

    private void noteGap(Publisher current) {
        GapNote note = GapNote.of(term, next, current.id());
        await(current.keepNoteAsync(note.bytes())
                .thenRunAsync(
                        () -> {
                            noted = note;
                            heeded = note;
                        },
                        context.loop()::execute));
    }

    /**
     * A name with no messages has either expired or still awaits its first batch. Java's client tells the two apart
     * itself when it hears of a gap. librdkafka is ended by a gap right after an acknowledged batch, and by an unknown
     * producer id for a batch that it has retried. So it hears of the latter only if the name may have expired.
     */
    private Errors gap(Append append, Publisher current) {
        if (isExcused(append)) {
            excusedGaps--;
            return Errors.REQUEST_TIMED_OUT;
        }
        return next == 0 && current.mayHaveExpired() && software == Software.PERHAPS_LIBRDKAFKA
                ? Errors.UNKNOWN_PRODUCER_ID
                : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
    }

    private void excuseGaps(int failedTerm) {
        excusedGaps = KEPT_OUTCOMES;
        excusedTerm = failedTerm;
    }

    private boolean isExcused(Append append) {
        return excusedGaps > 0 && append.term() <= excusedTerm;
    }

    private static boolean liesBefore(Append append, long count) {
        int back = -append.distanceFrom(count);
        return back >= append.count() && back <= count;
    }

    final void open(Append append) {
        int newTerm = append.term();
        int newStamp = append.stamp();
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
        await(load(opened));
    }

    private void remember(OpenPublisher.Outcome outcome) {
        if (recent.size() == KEPT_OUTCOMES) {
            recent.remove();
        }
        recent.add(outcome);
    }

    @Override
    void onOrdered(long sequence, int messages, long position) {
        super.onOrdered(sequence, messages, position);
        remember(new OpenPublisher.Outcome(sequence, messages, position));
    }

    @Override
    Errors ifFenced() {
        return Errors.REQUEST_TIMED_OUT;
    }

    @Override
    void failQueue(Errors error, @Nullable String message) {
        excuseGaps(queue.stream().mapToInt(Append::term).reduce(term, Math::max));
        super.failQueue(error, message);
    }
}
