package io.weft.kafka.group;

import io.weft.client.GroupInfo.Offset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a client has committed for a partition. The offset may be negative: kafkajs commits -2 to mean "earliest".
 *
 * <p>To a Weft group a negative offset means "remove it". So such a commit is stored as 0, from where nothing is skipped, with
 * the client's number at the start of the note.
 */
record Committed(long offset, String metadata) {
    /** What a partition without a stored offset reads as. */
    static final Committed NOTHING = new Committed(-1, "");

    private static final String MARK = "weft:offset=";
    private static final Pattern MARKED = Pattern.compile(MARK + "([0-9a-f]{16}) ");

    static Committed of(Offset stored) {
        Matcher marked = MARKED.matcher(stored.note());
        return stored.offset() == 0 && marked.lookingAt()
                ? new Committed(
                        Long.parseUnsignedLong(marked.group(1), 16),
                        stored.note().substring(marked.end()))
                : new Committed(stored.offset(), stored.note());
    }

    /** Metadata that could be taken for a mark gets one of its own. */
    Offset toStored() {
        boolean needsMark = offset < 0 ? !equals(NOTHING) : offset == 0 && metadata.startsWith(MARK);
        return needsMark ? new Offset(0, MARK + "%016x ".formatted(offset) + metadata) : new Offset(offset, metadata);
    }
}
