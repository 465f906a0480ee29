package io.weft.core.shard;

import io.weft.protocol.transaction.ProducerMessages.OpenStream;
import io.weft.protocol.transaction.ProducerMessages.Opener;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the batches that a Kafka producer has given up out of its later transactions, and refuses none of its others for that.
 *
 * <p>A connection that is younger than the last abort carries no such batch, if its client began by awaiting an answer. On any other, a partition's first batch since the abort is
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
        boolean isUndated = opener != null && opener.isUndated() && producer.aborts > 0;
        if (stream == null || opener == null) {
            return isYoung && !isUndated ? Finding.TIMELY : Finding.STALE;
        }
        boolean isUnused = isUnused(stream);
        boolean isOwner = opener.identity() == stream.identity && !isUnused;
        boolean isAdded = stream.addedIn == transactor.number;
        boolean isAwaited =
                isUnused && isAdded && (opener.renumbers() || opener.distanceFrom(stream.sequence(rows)) == 0);
        // Such clients have one batch in flight, so one that they gave up lies behind all that was staged since the
        // abort.
        boolean isPlausible = isYoung && (!isUndated || !isUnused || isAdded);
        if (!isPlausible && !isOwner && !isAwaited) {
            return Finding.STALE;
        } else if (contradicts(opener, isOwner, stream, transactor.number)) {
            return Finding.MIXED;
        }
        return isYoung && !isUndated ? Finding.TIMELY : Finding.UNPROVEN;
    }

    /** Whether it has had nothing since the producer's last abort. */
    boolean isUnused(KafkaProducer.Stream stream) {
        return stream.idleSinceAbort || stream.sequence(rows) == 0;
    }

    /**
     * Where the stream goes on. After an abort, a producer uses the sequences again of what it has given up, even if that was staged. One
     * that renumbers may also be ahead, if a late batch took the stream back in the aborted transaction.
     */
    long nextSequence(KafkaProducer.@Nullable Stream stream, OpenStream request, @Nullable Opener opener) {
        long sequence = stream == null ? 0 : stream.sequence(rows);
        if (stream == null || !stream.idleSinceAbort) {
            return sequence;
        } else if (opener != null) {
            int distance = opener.distanceFrom(sequence);
            return Math.max(0, sequence + (opener.renumbers() ? distance : Math.min(0, distance)));
        }
        return request.rewindTo() >= 0 ? Math.min(sequence, request.rewindTo()) : sequence;
    }

    /** What is remembered of a connection that is {@link Finding#UNPROVEN}. */
    KafkaProducer.@Nullable Unproven remembered(KafkaProducer.Stream stream, Opener opener, long transaction) {
        if (isUnused(stream)) {
            KafkaProducer.Unproven last = stream.unproven;
            boolean rewound = opener.distanceFrom(stream.sequence(rows)) != 0
                    || (last != null && last.rewound() && last.transaction() >= stream.number);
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
