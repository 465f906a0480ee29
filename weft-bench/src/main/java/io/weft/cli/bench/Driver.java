package io.weft.cli.bench;

import io.weft.cli.check.Outcome;
import io.weft.cli.check.Promise;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A log's client, as the benchmark uses it. Timing, payloads and checks are all on the other side of this. One for {@code
 * --driver} is made for each run, by a constructor that takes a list of the topics and a map of its settings.
 */
public interface Driver extends AutoCloseable {
    String name();

    /** The promises that this system does not make. */
    Set<Promise> waived();

    /** Must not block. */
    CompletableFuture<Sender> openSender();

    /** Opens one member of a reader, at the end of the log as it was when the driver was made, or at its start. */
    Source openSource(Subscription subscription, int member);

    /** The next position, if the system has one order. May block, and throws if there is no answer. */
    OptionalLong end();

    /** The share of batches that reached their shard early, if there is such a thing. */
    OptionalDouble heldShare();

    /** Keeps the next batch from the servers for so long, while later ones of its publisher reach them. */
    default void loseNextBatch(long durationNs) {
        throw new IllegalArgumentException("the driver of " + name() + " cannot make a gap");
    }

    @Override
    void close();

    /**
     * What one reader asks for.
     *
     * @param name unique to the reader and the run
     * @param tags a bit for each topic, by its index modulo 64
     */
    record Subscription(int index, String name, Workload.Read kind, int members, long tags) {}

    /** One publisher, used by one thread. */
    interface Sender {
        /** Reads its own state, so that it is in the cache when it is needed. The result only keeps the reads alive. */
        default long touch() {
            return 0;
        }

        /** Copies a message into the next batch. All the messages of a batch have one topic, given by its index. */
        void add(int topic, byte @Nullable [] key, byte[] value, int length);

        /** Sends the batch. Returns false, and keeps it, if the client has no room. */
        boolean trySend(Answers answers);

        /** Must not block. */
        void close();
    }

    /** Told, on any thread, about a batch's messages from first to last, in one call or several. */
    interface Answers {
        void onOutcome(int messages, Outcome outcome, long firstPosition);
    }

    /** One member of a reader, used by one thread. */
    interface Source {
        /** How often a member of a group commits. */
        long COMMIT_EVERY_NS = 200_000_000;

        /** The position from which its reader has to get everything. */
        long from();

        /** Throws if the client reports an error. It can be called again. */
        void poll(Duration timeout, Deliveries deliveries);

        /** Everything before this has been delivered or filtered out. */
        long position();

        /** How many positions lie between it and the end of the log, as of the first call. */
        long behind();

        /** The end that {@link #behind} counts to. */
        long end();

        /** Ends it as if its process were killed. */
        default void crash() {
            throw new IllegalArgumentException("this driver's readers cannot crash; leave out crashing-readers");
        }

        void close();
    }

    interface Deliveries {
        /** The buffers are good only during the call. */
        void onMessage(long position, String topic, @Nullable ByteBuffer key, @Nullable ByteBuffer value);

        /** Retention took messages that had not been read. */
        void onTrimmed(long missed, long firstKept);
    }
}
