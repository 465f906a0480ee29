package io.weft.protocol.publish;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks, through any broker, for a publisher's identity. It may be repeated after a passing failure. It fails as full at
 * the limit on publishers or names, and as denied if the name belongs to another principal.
 *
 * <p>An identity without a name expires when it has been idle for {@link Opened#expiryNs}. One with a name lasts until
 * it is closed, or the name is opened again or deleted.
 *
 * @param name empty for none
 * @param nonce random, and the same in every repeat of one open. A repeat by the same principal gets the same identity.
 *     That of a temporary name may carry one of the {@link Stamps}
 * @param replaces what the last {@link Conflict} gave, or 0 at first. If that is out of date then nothing happens, and the reply
 *     is another. So a delayed copy fences nobody, and brings no deleted name back. Without a name, it is an
 *     identity of the same bucket and principal that is to end and leave its place to the new one, or 0
 * @param stopAtLoss whether the first lost batch makes every later one lost too
 * @param term 0, or a number above it for a temporary name, which is deleted after {@link Opened#expiryNs} of idleness. An open with a
 *     lower term than the name's fails as fenced, and one with a higher term starts the name's count afresh
 */
@Tag(0x7BA83EB2)
public record OpenPublisher(String name, long nonce, long replaces, boolean stopAtLoss, int term)
        implements Request<OpenPublisher.Result> {
    public static final int MAX_NAME_CHARS = 255;

    /** Only nodes may open a name that starts with this. */
    public static final String RESERVED = "__weft_";

    /** Begins the name under which an idempotency key of HTTP is kept. */
    public static final String HTTP_KEY = RESERVED + "http/";

    /** Listeners of every release must agree on these names, so they stay outside {@link #RESERVED}. */
    private static final Pattern KAFKA_PRODUCER = Pattern.compile("kafka/[0-9a-f]*?([0-9a-f]{1,16})/\\d+/[^/]+/\\d+");

    public OpenPublisher {
        if (name.length() > MAX_NAME_CHARS) {
            throw new IllegalArgumentException("a publisher's name has at most " + MAX_NAME_CHARS + " characters");
        }
    }

    public OpenPublisher(String name, long nonce, long replaces, boolean stopAtLoss) {
        this(name, nonce, replaces, stopAtLoss, 0);
    }

    /** Whether only nodes may open a name, and nobody may delete it. */
    public static boolean isReserved(String name) {
        return name.startsWith(RESERVED) || isKafkaProducers(name);
    }

    /** Whether a listener keeps one producer's or client's partition under a name. */
    public static boolean isKafkaProducers(String name) {
        return name.startsWith(RESERVED + "kafka/@")
                || KAFKA_PRODUCER.matcher(name).matches();
    }

    /** The id of the principal whose idempotent Kafka producer has this name, or 0. */
    public static long kafkaUser(String name) {
        Matcher parts = KAFKA_PRODUCER.matcher(name);
        return parts.matches() ? Long.parseUnsignedLong(parts.group(1), 16) : 0;
    }

    public int bucket() {
        return name.isEmpty() ? Buckets.ofPublisher(nonce) : Buckets.ofName(name);
    }

    /** The reply. */
    public sealed interface Result {}

    /**
     * The identity is committed. It numbers its messages from 0.
     *
     * @param ordered how many messages the name's earlier identities have had ordered
     * @param unconfirmed their unconfirmed outcomes, oldest first. These are kept until an identity of the name sends a
     *     confirmed mark above 0. A temporary name keeps the last eight of each identity beyond that, up to 1,024
     * @param mayHaveExpired false unless the name is temporary, and may have been deleted before in this term or a later one
     */
    @Tag(0x8D28B489)
    public record Opened(long publisher, long expiryNs, long ordered, List<Outcome> unconfirmed, boolean mayHaveExpired)
            implements Result {}

    /** The name's current identity, or a negative revision if it has none. To take the name, open again and replace that. */
    @Tag(0xE1478FF2)
    public record Conflict(long current) implements Result {}

    /**
     * The outcome of a batch of an earlier identity.
     *
     * @param orderedBefore how many messages the name had had ordered before this batch
     * @param position that of its first message, or -1 if it was lost
     */
    public record Outcome(long orderedBefore, int messages, long position) {}
}
