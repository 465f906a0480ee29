package io.weft.protocol.group;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A Kafka commit that a recovery has taken back to its partition's first kept record. Only the index knows that record's offset, and it
 * may not run then. So the stored offset is a lower bound, and this stands at the start of its note until the next commit.
 *
 * @param position where the partition's kept records began
 * @param offset what had been committed. The group goes on there if that is lower still
 * @param note that commit's
 */
public record TakenBack(long position, long offset, String note) {
    public static final String MARK = "weft:back=";

    private static final Pattern MARKED = Pattern.compile(MARK + "(\\d{1,18}),(\\d{1,18}) ");

    public static Optional<TakenBack> in(String note) {
        Matcher marked = MARKED.matcher(note);
        return marked.lookingAt()
                ? Optional.of(new TakenBack(
                        Long.parseLong(marked.group(1)), Long.parseLong(marked.group(2)), note.substring(marked.end())))
                : Optional.empty();
    }

    public String toNote() {
        return MARK + position + "," + offset + " " + note;
    }
}
