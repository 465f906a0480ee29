package io.weft.core.shard;

import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.ProducerMessages.Opener;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the batches that a Kafka producer has given up out of its later transactions, and refuses none of its others for that.
 *
 * <p>A connection that is younger than the last abort carries no such batch. On an older one, a partition's first batch since the abort is
 * taken if the producer has added that partition to its transaction. The producer then has a batch of its own for it, with no higher
 * sequence than one that it gave up, and commits only once that is answered. So if the wrong one was taken, the right one shows it.
 * journal/kafka-late-requests.md has the reasoning.
 */
final class LateBatches {
    enum Finding {
        /** The connection cannot carry a late batch. */
        TIMELY,
        /** It may go on, and its first batch in the transaction is remembered. */
        UNPROVEN,
        /** It must show that it is younger than the last abort. */
        STALE,
        /** The transaction may have a batch of an earlier one. */
        MIXED
    }

    private final Publishers rows;

    LateBatches(Publishers rows) {
        this.rows = rows;
    }

    /** {@code opener} is null until every node checks what is unproven. */
    Finding judge(Transactor transactor, OpenStream request, @Nullable Opener opener) {
        KafkaProducer producer = transactor.requireProducer();
        KafkaProducer.Stream stream = producer.stream(request.partition());
        boolean isYoung = request.aborts() == producer.aborts;
        if (stream == null || opener == null) {
            return isYoung ? Finding.TIMELY : Finding.STALE;
        }
        boolean isUnused = stream.idleSinceAbort || stream.sequence(rows) == 0;
        boolean isOwner = opener.identity() == stream.identity && !isUnused;
        int distance = opener.distanceFrom(stream.sequence(rows));
        boolean isAwaited = isUnused
                && stream.addedIn == transactor.number
                && (distance == 0 || (distance < 0 && opener.renumbers()));
        if (!isYoung && !isOwner && !isAwaited) {
            return Finding.STALE;
        } else if (contradicts(opener, isOwner, stream, transactor.number)) {
            return Finding.MIXED;
        }
        return isYoung ? Finding.TIMELY : Finding.UNPROVEN;
    }

    /** Where the stream goes on. After an abort, a producer uses the sequences again of what it has given up, even if that was staged. */
    long nextSequence(KafkaProducer.@Nullable Stream stream, OpenStream request, @Nullable Opener opener) {
        long sequence = stream == null ? 0 : stream.sequence(rows);
        if (stream == null || !stream.idleSinceAbort) {
            return sequence;
        } else if (opener != null) {
            return Math.max(0, sequence + Math.min(0, opener.distanceFrom(sequence)));
        }
        return request.rewindTo() >= 0 ? Math.min(sequence, request.rewindTo()) : sequence;
    }

    /** What is remembered of a connection that is {@link Finding#UNPROVEN}. */
    KafkaProducer.@Nullable Unproven remembered(KafkaProducer.Stream stream, Opener opener, long transaction) {
        long sequence = stream.sequence(rows);
        if (stream.idleSinceAbort || sequence == 0) {
            boolean rewound = opener.distanceFrom(sequence) < 0
                    || (stream.unproven != null
                            && stream.unproven.transaction() == transaction
                            && stream.unproven.rewound());
            return new KafkaProducer.Unproven(transaction, opener.sequence(), opener.digest(), rewound);
        }
        return stream.unproven;
    }

    /**
     * A batch beyond the first shows that the producer has had the first one's answer. That proves nothing if the stream went back for it,
     * since it may then have been a late copy of one that was answered in the earlier transaction.
     */
    private static boolean contradicts(Opener opener, boolean isOwner, KafkaProducer.Stream stream, long transaction) {
        KafkaProducer.Unproven first = stream.unproven;
        int staged = stream.stagedIn(transaction);
        if (first == null || first.transaction() != transaction || staged == 0) {
            return false;
        }
        int distance = opener.distanceFrom(first.sequence());
        if (distance > 0) {
            return first.rewound() && !isOwner;
        }
        return distance < 0 || opener.digest() != first.digest() || (!isOwner && opener.messages() != staged);
    }
}
