package io.weft.kafka.produce;

import io.weft.client.Publisher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The batches of one of kafkajs's partitions whose answers it may have missed, as the note of their name.
 *
 * <p>It sends one batch at a time, and takes the sequence number back if that fails. So another number than the last batch's
 * shows that the answer came. The same one leaves that batch open, for the send that will bring its records again.
 */
final class Unanswered {
    private static final byte VERSION = 1;
    private static final int ENTRY_BYTES = Long.BYTES + 3 * Integer.BYTES;

    /** Beyond this the oldest goes, and its retry is stored twice. */
    private static final int MAX_ENTRIES = (Publisher.MAX_NOTE_BYTES - 1) / ENTRY_BYTES;

    /** Four times the longest wait between kafkajs's retries. Equal records that come later belong to another send. */
    private static final int PATIENCE_SECONDS = 120;

    /** The last is the batch that came last. */
    private final List<Entry> entries = new ArrayList<>();

    /**
     * @param place how many messages come before the batch under its name, in 32 bits
     * @param sequence the number under which it last came
     * @param second when it last came, or was followed by other records
     */
    private record Entry(long digest, int place, int sequence, int second) {}

    /** A note of another kind has no entries. */
    static Unanswered of(byte[] note) {
        Unanswered read = new Unanswered();
        ByteBuffer in = ByteBuffer.wrap(note);
        if (in.hasRemaining() && in.get() == VERSION) {
            while (in.remaining() >= ENTRY_BYTES) {
                read.entries.add(new Entry(in.getLong(), in.getInt(), in.getInt(), in.getInt()));
            }
        }
        return read;
    }

    /** Notes a batch, and returns its place: that of an open batch with its records, or else the name's count. */
    int place(long digest, int sequence, int count, int nowSecond) {
        Entry last = entries.isEmpty() ? null : entries.remove(entries.size() - 1);
        entries.removeIf(open -> Math.abs(nowSecond - open.second) > PATIENCE_SECONDS);
        if (last != null && last.place != count && sequence == last.sequence) {
            entries.add(new Entry(last.digest, last.place, sequence, nowSecond));
        }
        Entry repeated = entries.stream()
                .filter(open -> open.digest == digest)
                .findFirst()
                .orElse(null);
        entries.remove(repeated);
        if (entries.size() == MAX_ENTRIES) {
            entries.remove(0);
        }
        int place = repeated == null ? count : repeated.place;
        entries.add(new Entry(digest, place, sequence, nowSecond));
        return place;
    }

    byte[] bytes() {
        ByteBuffer out = ByteBuffer.allocate(1 + ENTRY_BYTES * entries.size()).put(VERSION);
        entries.forEach(entry -> out.putLong(entry.digest)
                .putInt(entry.place)
                .putInt(entry.sequence)
                .putInt(entry.second));
        return out.array();
    }
}
