package io.weft.protocol.transaction;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.TransactionMessages.TransactionRequest;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a Kafka listener asks about a transactional producer, which is a transactor under its {@code transactional.id}. The shard has all
 * the state, so any listener may ask. Each request may be repeated, and only nodes may send them.
 *
 * <p>Kafka's requests name no transaction, and an abort ends no epoch. So those here that could act on a later transaction carry what
 * their connection has been told of the present one.
 */
public final class ProducerMessages {
    public static final long NO_PRODUCER = -1;

    private ProducerMessages() {}

    /** A producer as its requests name it, and the user who sent them. */
    @Sized
    public record Claim(String name, long principal, long producerId, int epoch) {
        public Claim {
            if (!TransactionMessages.isValidName(name)) {
                throw new IllegalArgumentException(TransactionMessages.NAME_RULE);
            }
        }
    }

    public interface ProducerRequest<R> extends TransactionRequest<R> {
        Claim claim();

        @Override
        default int bucket() {
            return Buckets.ofName(claim().name());
        }
    }

    /** The ordinal is on the wire. */
    public enum Verdict {
        DONE,
        /** The request may be a late one, and has done nothing. The answer has what a repeat must carry. */
        STALE,
        /** The id has a later epoch, or this one is of another history. */
        FENCED,
        /** The id has another producer, or none. */
        UNKNOWN,
        /** The id is another user's. */
        DENIED,
        /** The cluster has aborted the transaction. Its producer can go on once it has asked for that too. */
        ABORTED,
        /** No transaction is open, and the last one ended the other way. */
        CONFLICT
    }

    /**
     * @param current the transaction that is open or will be next, if the id has a transactor
     * @param aborts how many the producer has asked for in its epoch
     * @param ageNs a request that was sent since so long ago is no late one. It counts from the epoch's opening, the last transaction's end or
     *     abort, or this one's beginning, as the request needs. It is 0 if nothing is known
     * @param turn for stale offsets: see {@link Offer}
     */
    public record ProducerState(
            Verdict verdict,
            long producerId,
            int epoch,
            @Nullable TransactionId current,
            long aborts,
            long ageNs,
            @Nullable AbortCause cause,
            @Nullable OpenedStream stream,
            @Added long turn) {
        public static ProducerState of(Verdict verdict) {
            return new ProducerState(verdict, NO_PRODUCER, -1, null, 0, 0, null, null, 0);
        }
    }

    /**
     * @param identity a publisher's, whose batches are staged
     * @param sequence Kafka's, of the next message
     * @param staged how many of those before it are of the open transaction
     */
    @Sized
    public record OpenedStream(long identity, long sequence, int staged) {}

    /**
     * Gives an id its next epoch, as {@link TransactionMessages.OpenTransactor} does. The claim has {@link #NO_PRODUCER} unless a running
     * producer asks, which fences only itself.
     *
     * @param user in whose part of the limits it counts, or 0
     */
    @Tag(0x4C19E7B3)
    public record InitProducer(Claim claim, long user, long nonce, long replaces, int timeoutMs)
            implements ProducerRequest<ProducerState> {}

    /**
     * Asks which transaction the producer is beginning.
     *
     * @param records whether that is stored. If not, nothing changes, and an answer that is no refusal may be out of date
     * @param number storing is stale unless this is the transaction's
     * @param partitions those that the producer adds to the transaction with that number
     * @param group the one for which it announces offsets there, or empty
     */
    @Tag(0x27D6A05E)
    public record CheckProducer(
            Claim claim,
            boolean records,
            long number,
            @Added List<String> partitions,
            @Added String group) implements ProducerRequest<ProducerState> {}

    /**
     * Gives the producer's stream for a partition a new identity, which fences the one before.
     *
     * @param aborts how many of the producer's aborts its connection is known to have followed
     * @param rewindTo without an opener: a sequence that the stream goes back to if it has had nothing since an abort, or -1
     */
    @Tag(0x6B82F4D1)
    public record OpenStream(
            Claim claim,
            String partition,
            long aborts,
            int rewindTo,
            @Added @Nullable Opener opener) implements ProducerRequest<ProducerState> {}

    /**
     * The batch for which a stream is opened.
     *
     * @param digest of its records
     * @param identity the stream's, when this connection last opened it, or 0
     * @param renumbers whether its client gives the sequence of a batch that failed to the next
     * @param isUndated whether its client may have sent it before the connection was accepted, as a proxy lets one that awaits no answer first
     */
    @Sized
    public record Opener(
            int sequence,
            int messages,
            long digest,
            long identity,
            boolean renumbers,
            @Added boolean isUndated) {
        /** How far it lies beyond a count. Kafka's sequences have 31 bits, and wrap. */
        public int distanceFrom(long count) {
            return (sequence - (int) count) << 1 >> 1;
        }
    }

    /**
     * Asks which transaction some offsets are for, and waits for no grant. It is stale if they may be late.
     *
     * @param number for release 0.6, which takes them if this is the current transaction's
     */
    @Tag(0x13A75C98)
    public record OfferOffsets(
            Claim claim,
            long connection,
            long number,
            @Added @Nullable Offer offer) implements ProducerRequest<ProducerState> {}

    /**
     * @param digest of the partitions that they are for, and never 0
     * @param turn that of a stale answer, if the offsets were sent after the time from which its age counts, or 0
     * @param overlaps whether their client goes on using a connection after it has given a request up
     */
    @Sized
    public record Offer(String group, long digest, long turn, boolean overlaps) {}

    /**
     * Makes the offsets that a group holds under a ticket a part of the transaction with that number.
     *
     * @param connection it is stale if another has offered the group's offsets since, unless this is 0
     */
    @Tag(0x58E03B27)
    public record EnlistOffsets(
            Claim claim,
            long number,
            String group,
            long ticket,
            @Added long connection) implements ProducerRequest<ProducerState> {}

    /**
     * Ends the transaction with that number, or repeats the answer about the last one if none is open.
     *
     * @param begun whether the producer is known to have begun it. The shard may hear of one only by its first batch or offsets
     * @param awaitsGroups whether a commit is answered only once its groups have applied it
     */
    @Tag(0x7F4D2A6C)
    public record EndProducerTransaction(Claim claim, boolean commit, long number, boolean begun, boolean awaitsGroups)
            implements ProducerRequest<ProducerState> {}

    /**
     * Asks for the producers of some buckets, from the given one on, or only for one if the name is not empty.
     *
     * @param openWithPrefix if not empty, it asks only for those whose names begin so and that have a transaction open. The answer then
     *     waits for a grant, so the others' commits can be read
     */
    @Tag(0x0D9B61F5)
    public record ListProducers(
            int bucket,
            String name,
            boolean withStreams,
            @Added String openWithPrefix) implements TransactionRequest<ProducerPage> {}

    public record ProducerPage(List<ListedProducer> producers, int endBucket) {}

    /** The ordinal is on the wire. */
    public enum Phase {
        NEW,
        OPEN,
        COMMITTED,
        ABORTED
    }

    @Sized
    public record ListedProducer(Claim claim, Phase phase, int timeoutMs, int ageMs, List<ListedStream> streams) {}

    /** As in {@link OpenedStream}. */
    @Sized
    public record ListedStream(String partition, long sequence, int staged) {}

    /** The value of {@link io.weft.protocol.publish.Outcomes#STAGED} for a stream's batch. */
    public record Staged(int batchesInTransaction, int messagesBeforeInStream) {
        public static Staged of(long value) {
            return new Staged((int) (value >>> Integer.SIZE), (int) value);
        }

        public long value() {
            return (long) batchesInTransaction << Integer.SIZE | messagesBeforeInStream;
        }
    }
}
