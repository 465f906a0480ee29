package io.weft.kafka.produce;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The batches of one of kafkajs's partitions that it may send again although they are stored, as the note of its name. They are the
 * one that came last, and those whose number other records have taken, which shows that their answers were lost.
 *
 * @param overtaken the {@link RecordDigest}s of the latter, oldest first
 */
record UnconfirmedDigests(Batch last, List<Long> overtaken) {
    static final UnconfirmedDigests NONE = new UnconfirmedDigests(new Batch(0, -1, 0), List.of());

    /** Beyond this many the oldest is forgotten, and its retry is stored again. Each needs a lost answer of its own. */
    private static final int MAX_OVERTAKEN = 60;

    private static final byte VERSION = 2;
    private static final int LEAST_BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;

    /** @param place how many messages come before it under its name, in 32 bits */
    record Batch(long digest, int sequence, int place) {}

    /** A note of another kind has none. */
    static UnconfirmedDigests of(byte[] note) {
        ByteBuffer in = ByteBuffer.wrap(note);
        if (note.length < LEAST_BYTES || in.get() != VERSION) {
            return NONE;
        }
        Batch last = new Batch(in.getLong(), in.getInt(), in.getInt());
        return new UnconfirmedDigests(
                last,
                Stream.generate(in::getLong).limit(in.remaining() / Long.BYTES).toList());
    }

    /** Whether the last batch was stored, and the next has its records and its number. */
    boolean isLastRepeatedBy(Batch next) {
        return next.digest == last.digest && takesItsNumber(next);
    }

    boolean isRepeatedBy(Batch next) {
        return isLastRepeatedBy(next) || overtaken.contains(next.digest);
    }

    /** As they are once a batch that repeats none is published. */
    UnconfirmedDigests with(Batch next) {
        List<Long> all = new ArrayList<>(overtaken);
        if (takesItsNumber(next)) {
            all.add(last.digest);
        }
        return new UnconfirmedDigests(
                next, List.copyOf(all.subList(Math.max(0, all.size() - MAX_OVERTAKEN), all.size())));
    }

    byte[] bytes() {
        ByteBuffer out = ByteBuffer.allocate(LEAST_BYTES + overtaken.size() * Long.BYTES)
                .put(VERSION)
                .putLong(last.digest)
                .putInt(last.sequence)
                .putInt(last.place);
        overtaken.forEach(out::putLong);
        return out.array();
    }

    private boolean takesItsNumber(Batch next) {
        return next.sequence == last.sequence && next.place != last.place;
    }
}
