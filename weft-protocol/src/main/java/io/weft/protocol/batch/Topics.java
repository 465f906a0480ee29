package io.weft.protocol.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Set;

/** What a topic may be called. The rule is Kafka's, so that every topic can be reached from both kinds of client. */
public final class Topics {
    public static final int MAX_NAME_LENGTH = 249;

    /** How many hash ranges topics fall into. */
    public static final int BUCKETS = 1 << 10;

    /** Stands for topics that a user may not see. It is a valid name, since clients pass on the names that they are given. */
    public static final String HIDDEN = "__weft_hidden";

    /** Kafka's clients take the first two for the whole log, and for their groups' offsets. */
    private static final Set<String> RESERVED = Set.of("__weft_log", "__consumer_offsets", HIDDEN);

    private Topics() {}

    /**
     * What stands for a name in digests and in the topic index: the first 64 bits of its SHA-256. So it needs no lookup, and
     * nobody can choose a name that is counted as another's. Ids are stored, so this cannot change.
     */
    public static long id(String name) {
        return ByteBuffer.wrap(newSha256().digest(name.getBytes(US_ASCII))).getLong();
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public static int bucket(long id) {
        return (int) (id >>> Long.SIZE - Integer.numberOfTrailingZeros(BUCKETS));
    }

    public static boolean isValid(String name) {
        boolean valid = !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
        for (int i = 0; valid && i < name.length(); i++) {
            char c = name.charAt(i);
            valid = (c < 128 && Character.isLetterOrDigit(c)) || c == '.' || c == '_' || c == '-';
        }
        return valid;
    }

    public static boolean isReserved(String name) {
        return RESERVED.contains(name);
    }

    /** As {@link #check}, for a topic that is to get a message. */
    public static String checkWritable(String name) {
        if (isReserved(name)) {
            throw new IllegalArgumentException("the name " + name + " is reserved: publish to another topic");
        }
        return check(name);
    }

    /** Returns the name, or throws {@link IllegalArgumentException}. */
    public static String check(String name) {
        if (!isValid(name)) {
            throw new IllegalArgumentException("'" + name + "' cannot name a topic: use 1 to " + MAX_NAME_LENGTH
                    + " ASCII letters, digits, '.', '_' and '-'");
        }
        return name;
    }
}
