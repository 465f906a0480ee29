package io.weft.node.http;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One opening of a publisher's name. Its text says all that a node needs, so no node keeps a session.
 *
 * @param publisher the identity that the name's shard has issued
 * @param count how many messages the name had had by then
 */
record PublisherSession(long publisher, long count) {
    private static final long MAX_SEQUENCE = 1L << 61;
    private static final int LONG_CHARS = 16;

    /** Where a batch goes. The sequence counts all of the name's messages. */
    record Place(PublisherSession session, long sequence) {
        static Optional<Place> of(Query query) {
            Optional<String> session = query.text("session");
            Optional<Long> sequence = query.number("sequence", 0, MAX_SEQUENCE);
            if (session.isPresent() != sequence.isPresent()) {
                throw Problem.INVALID.because("give both session and sequence, or neither");
            }
            return session.map(text -> new Place(parse(text), sequence.orElseThrow()));
        }

        /** As the session's identity numbers it. */
        long ownSequence() {
            return sequence - session.count;
        }
    }

    private static PublisherSession parse(String text) {
        if (text.matches("[0-7][0-9a-f]{15}[0-7][0-9a-f]{23}")) {
            PublisherSession session = new PublisherSession(
                    HexFormat.fromHexDigitsToLong(text, 0, LONG_CHARS),
                    HexFormat.fromHexDigitsToLong(text, LONG_CHARS, 2 * LONG_CHARS));
            if (session.text().equals(text)) {
                return session;
            }
        }
        throw Problem.INVALID.because("that is no session: give the one that POST /v1/publishers/NAME answered with");
    }

    /** It ends in a checksum, since a damaged count would put batches in the wrong places. */
    String text() {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
        CRC32C crc = new CRC32C();
        crc.update(bytes.putLong(publisher).putLong(count).array());
        return HexFormat.of().formatHex(bytes.putInt((int) crc.getValue()).array());
    }
}
