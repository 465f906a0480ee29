package io.weft.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * Kept with a producer's name before a batch is called out of order. Its client may then have given up the missing batches,
 * and renumbered the later ones, while copies of both still lie in another connection.
 *
 * @param text the name's term and count at the time, and the identity that found the gap
 */
record GapNote(String text) {
    static final GapNote NONE = new GapNote("");

    static GapNote of(int term, long count, long identity) {
        return new GapNote(place(term, count) + identity);
    }

    static GapNote of(byte[] bytes) {
        return new GapNote(new String(bytes, UTF_8));
    }

    boolean isAt(int term, long count) {
        return text.startsWith(place(term, count));
    }

    byte[] bytes() {
        return text.getBytes(UTF_8);
    }

    private static String place(int term, long count) {
        return "gap " + term + " " + count + " ";
    }
}
