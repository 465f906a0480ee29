package io.weft.core.shard;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record in a slice about a transactor, other than a staged batch. It names the transactor by its epoch. */
sealed interface TransactorChange {
    long epoch();

    default int bucket() {
        return Buckets.ofPublisher(epoch());
    }

    /** A name gets a new epoch. Its transaction, if it had one open, has been aborted before. */
    @Sized
    @Tag(0x5D21C0E8)
    record Opened(
            long epoch,
            String name,
            long principal,
            long user,
            long nonce,
            int timeoutMs,
            @Added @Nullable ProducerEpoch producer)
            implements TransactorChange {}

    /** How Kafka's protocol names an epoch, and the producer that asked for it, if that had one before. */
    @Sized
    record ProducerEpoch(long producerId, int epoch, long askedById, int askedInEpoch) {}

    /** A Kafka producer's stream gets a new identity, whose first message has that sequence. */
    @Sized
    @Tag(0x19B4E6D2)
    record StreamOpened(
            long epoch,
            String partition,
            long identity,
            long sequence,
            @Added KafkaProducer.@Nullable Unproven unproven)
            implements TransactorChange {}

    /** A Kafka producer has begun its next transaction. That holds nothing yet, and so does not age. */
    @Sized
    @Tag(0x54A9D07B)
    record Begun(long epoch) implements TransactorChange {}

    /** From format 7 on: a Kafka producer has added these streams' partitions to its transaction. See {@link LateBatches}. */
    @Sized
    @Tag(0x3E6A91C4)
    record PartitionsAdded(long epoch, List<String> partitions) implements TransactorChange {}

    /** The offsets that a group holds under a ticket are a part of its transaction. See {@link LateOffsets#unproven(String)}. */
    @Sized
    @Tag(0x62C8A13F)
    record Enlisted(
            long epoch, String group, long ticket, @Added long unproven) implements TransactorChange {}

    /** A Kafka producer knows of its transaction's abort, and goes on to the next in the same epoch. */
    @Sized
    @Tag(0x07F35B9E)
    record Resumed(long epoch) implements TransactorChange {}

    /** Its transaction has been open for at least so long. */
    @Sized
    @Tag(0x38A74E1D)
    record Aged(long epoch, long ageNs) implements TransactorChange {}

    /** The slice's next entries, so many of them, are the transaction's batches. */
    @Sized
    @Tag(0x71F9B236)
    record Committed(long epoch, int batches, List<String> groups) implements TransactorChange {}

    /** It stages and commits nothing more in this epoch, unless it is resumed. */
    @Sized
    @Tag(0x0E5C8DA9)
    record Aborted(long epoch, AbortCause cause) implements TransactorChange {}

    /** All groups of its last commit have applied that. */
    @Sized
    @Tag(0x4693F75C)
    record Settled(long epoch) implements TransactorChange {}

    /** From format 7 on: a Kafka producer's streams give up their rows, and become {@link ParkedStreams}. */
    @Sized
    @Tag(0x3F6B1D84)
    record StreamsParked(long epoch) implements TransactorChange {}

    /** @param keepsEpoch from format 7 on, its bucket remembers in which epoch it was overruled */
    @Sized
    @Tag(0x2BD06A87)
    record Forgotten(long epoch, @Added boolean keepsEpoch) implements TransactorChange {}
}
