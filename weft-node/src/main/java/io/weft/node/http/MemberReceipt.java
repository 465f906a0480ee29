package io.weft.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.stream.Stream;

/**
 * Stands for all that a group's stream had delivered at one moment. Only the node that serves the stream can commit it, and it leads there.
 *
 * @param stream the number of the stream on that node
 * @param member its id in the group at the time, by which any node can find out that it has left
 * @param pass see {@link io.weft.client.Gateway#pass}
 * @param delivered how many messages the stream had delivered
 */
record MemberReceipt(int node, long stream, long member, long pass, long position, long delivered) {
    private static final int RADIX = Character.MAX_RADIX;
    private static final int PARTS = 6;

    static MemberReceipt inBody(JsonNode body) {
        if (body.size() != (body.path("more").isBoolean() ? 2 : 1)
                || !body.path("receipt").isTextual()) {
            throw Problem.INVALID.because("the body must be {\"receipt\": \"...\"}, and may have \"more\": true");
        }
        return parse(body.get("receipt").asText());
    }

    static MemberReceipt parse(String text) {
        try {
            long[] parts = Stream.of(text.split("-", -1))
                    .mapToLong(part -> Long.parseLong(part, RADIX))
                    .toArray();
            if (parts.length == PARTS && parts[0] <= Integer.MAX_VALUE) {
                return new MemberReceipt((int) parts[0], parts[1], parts[2], parts[3], parts[4], parts[5]);
            }
        } catch (NumberFormatException e) {
            // It gets the same answer as one with too few parts.
        }
        throw Problem.INVALID.because("that is no receipt: give one from a line of the group's stream");
    }

    /** What all receipts of a pass begin with. */
    String prefix() {
        return Long.toString(node, RADIX) + "-" + Long.toString(stream, RADIX) + "-" + Long.toString(member, RADIX)
                + "-" + Long.toString(pass, RADIX) + "-";
    }

    static String text(String prefix, long position, long delivered) {
        return prefix + Long.toString(position, RADIX) + "-" + Long.toString(delivered, RADIX);
    }

    /** For two of one stream. */
    boolean isAfter(MemberReceipt other) {
        return pass != other.pass ? pass > other.pass : position > other.position;
    }
}
