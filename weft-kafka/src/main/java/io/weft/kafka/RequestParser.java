package io.weft.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.weft.kafka.common.Budget;
import io.weft.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Parses one lane's requests. An entry of a list may have two bytes, and takes a hundred times that with its answer. So
 * entries are counted before they are made. A request with few is parsed at once, one with many waits its turn for the
 * memory, and one with too many is malformed.
 */
final class RequestParser {
    /** Enough for every partition that a cluster can have. */
    private static final long MOST_BYTES = 64 << 20;

    /** Kafka's keyed lists take quadratic time if their keys collide. This is above any limit on topics or groups. */
    private static final int LONGEST_LIST = 16_384;

    private static final long FREE_BYTES = 64 << 10;

    private final Budget wide;

    /** {@code heldBytes} go to {@link #release} once it is answered. */
    record Parsed(AbstractRequest request, long heldBytes) {}

    RequestParser(Budget wide) {
        this.wide = wide;
    }

    /** The result completes on the lane. */
    CompletableFuture<Parsed> parse(RequestHeader header, ByteBuffer body) {
        // A fetch may wait long, and its partitions take turns in a share of their own.
        long freeBytes = FREE_BYTES + (long) body.remaining() * (header.apiKey() == ApiKeys.FETCH ? 4 : 1);
        try {
            return completedFuture(new Parsed(new Counting(header, body, freeBytes).parse(), 0));
        } catch (TooWide e) {
            return wide.room().thenApply(room -> {
                Counting counting = new Counting(header, body, MOST_BYTES);
                AbstractRequest request = counting.parse();
                wide.take(counting.bytes);
                return new Parsed(request, counting.bytes);
            });
        }
    }

    void release(long heldBytes) {
        if (heldBytes > 0) {
            wide.giveBack(heldBytes);
        }
    }

    private static int entryBytes(ApiKeys api) {
        return switch (api) {
            case FETCH -> 64;
            case CREATE_TOPICS,
                    CREATE_PARTITIONS,
                    DELETE_TOPICS,
                    DESCRIBE_CONFIGS,
                    ALTER_CONFIGS,
                    INCREMENTAL_ALTER_CONFIGS -> 1024;
            default -> 256;
        };
    }

    private static final class TooWide extends RuntimeException {
        private static final long serialVersionUID = 1;

        TooWide() {
            super(
                    "the request names too many topics, partitions or other entries: send fewer at once",
                    null,
                    false,
                    false);
        }
    }

    /** Kafka's parsers read the length of a list, and then ask what remains, before they make any entry. */
    private static final class Counting extends ByteBufferAccessor {
        private final RequestHeader header;
        private final long mostBytes;
        private long bytes;
        private int lastNumber;

        Counting(RequestHeader header, ByteBuffer body, long mostBytes) {
            super(body.duplicate());
            this.header = header;
            this.mostBytes = mostBytes;
        }

        AbstractRequest parse() {
            return AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), this).request;
        }

        @Override
        public int readInt() {
            lastNumber = super.readInt();
            return lastNumber;
        }

        @Override
        public int readUnsignedVarint() {
            lastNumber = super.readUnsignedVarint();
            return lastNumber;
        }

        @Override
        public int remaining() {
            // Clients name a topic in a fetch again for each run of its partitions.
            MalformedException.require(
                    lastNumber <= LONGEST_LIST || header.apiKey() == ApiKeys.FETCH,
                    "a list in the request has " + LONGEST_LIST + " entries or more: send fewer at once");
            bytes += (long) Math.max(0, lastNumber) * entryBytes(header.apiKey());
            lastNumber = 0;
            if (bytes > mostBytes) {
                throw new TooWide();
            }
            return super.remaining();
        }
    }
}
