package io.weft.cli.pipe;

import io.weft.client.Publisher;
import io.weft.client.WeftException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Keeps in a name's note what has been published under it, so that a later run can tell whether it has the same input.
 * A run may be killed at any moment, with its count at the end of any batch that it has sent. So the note has a
 * fingerprint for each batch on its way, and is stored before they are sent. The count can also end within a batch that
 * the client has split. A run that lives to see that stores the fingerprint for just that count.
 *
 * <p>A note is a version (1), the count at which its fingerprints begin (8), and each one's end (8) and sum (8).
 */
final class Progress {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int FINGERPRINT_BYTES = 2 * Long.BYTES;
    private static final int MAX_FINGERPRINTS = (Publisher.MAX_NOTE_BYTES - HEADER_BYTES) / FINGERPRINT_BYTES;

    /** So many batches may share one storing of the note. Two more such groups can be on their way meanwhile. */
    static final int BATCHES_IN_GROUP = (MAX_FINGERPRINTS - 1) / 3;

    private final Publisher publisher;
    private final long topicHash;
    private final ArrayDeque<Fingerprint> batchEnds = new ArrayDeque<>();
    /** The sum after each line that follows the first of those ends. */
    private final LongArrayList sums = new LongArrayList();

    private Fingerprint current;

    /** {@code before} ends at the name's count. */
    Progress(Publisher publisher, String topic, Fingerprint before) {
        this.publisher = publisher;
        this.topicHash = Fingerprint.hash(topic);
        this.current = before;
        batchEnds.add(before);
    }

    /** Goes on from the skipped lines, once they have been checked. */
    void resume(Fingerprint skipped) {
        current = skipped;
        batchEnds.clear();
        batchEnds.add(skipped);
    }

    /**
     * What a name's note tells of its messages. It was stored before they were sent, so it is good only as far as its own
     * publisher got. Another may have gone on from there with other messages.
     *
     * @param stored the last fingerprint that ends where that publisher did, or before
     * @param beyond the first that ends beyond the name's count, if the count is that publisher's
     * @param wasSetBack whether a recovery has set the count below all of the note. The log may have later lines too
     */
    record Noted(Optional<Fingerprint> stored, Optional<Fingerprint> beyond, boolean wasSetBack) {}

    static Noted noted(Publisher publisher) {
        long count = publisher.orderedBefore();
        List<Fingerprint> all = count == 0 ? List.of() : inNote(publisher);
        Optional<Long> reach = all.isEmpty() ? Optional.empty() : publisher.noteReach();
        long goodTo = reach.orElse(count);
        Optional<Fingerprint> stored =
                all.stream().filter(each -> each.to() <= goodTo).reduce((earlier, later) -> later);
        Optional<Fingerprint> beyond = reach.equals(Optional.of(count))
                ? all.stream().filter(each -> each.to() > count).findFirst()
                : Optional.empty();
        return new Noted(stored, beyond, stored.isEmpty() && !all.isEmpty());
    }

    private static List<Fingerprint> inNote(Publisher publisher) {
        ByteBuffer note = ByteBuffer.wrap(publisher.note().orElse(new byte[0]));
        List<Fingerprint> all = new ArrayList<>();
        if (note.remaining() % FINGERPRINT_BYTES == HEADER_BYTES && note.get() == VERSION) {
            for (long from = note.getLong(); note.hasRemaining(); ) {
                all.add(new Fingerprint(from, note.getLong(), note.getLong()));
            }
        }
        return all;
    }

    void onLine(Line line) {
        current = current.plus(line.hash(topicHash));
        sums.add(current.sum());
    }

    void onBatchEnd() {
        batchEnds.add(current);
    }

    /** Call this before the batches that have ended are sent. It waits for earlier ones if the note would be too long. */
    void store(Receipts receipts) {
        long mustEndBy = batchEnds.stream()
                .skip(Math.max(0, batchEnds.size() - MAX_FINGERPRINTS))
                .findFirst()
                .orElseThrow()
                .to();
        if (batchEnds.size() > MAX_FINGERPRINTS && !receipts.awaitOrdered(mustEndBy)) {
            return; // The publisher has ended, so these batches will be lost.
        }
        long ordered = receipts.ordered();
        while (batchEnds.stream().skip(1).limit(1).anyMatch(second -> second.to() <= ordered)) {
            long from = batchEnds.remove().to();
            sums.removeElements(0, (int) (batchEnds.element().to() - from));
        }
        keep(batchEnds);
    }

    /** The name's count is known, and stays. */
    void endAt(long count) {
        int lines = (int) (count - batchEnds.element().to());
        if (lines > 0) {
            try {
                keep(List.of(new Fingerprint(current.from(), count, sums.getLong(lines - 1))));
            } catch (WeftException e) {
                // The note that is there still does for input that has not changed.
            }
        }
    }

    private void keep(Collection<Fingerprint> ends) {
        ByteBuffer note = ByteBuffer.allocate(HEADER_BYTES + FINGERPRINT_BYTES * ends.size());
        note.put(VERSION).putLong(current.from());
        ends.forEach(end -> note.putLong(end.to()).putLong(end.sum()));
        publisher.keepNote(note.array());
    }
}
