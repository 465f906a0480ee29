package io.weft.core.shard;

import io.weft.protocol.time.Times;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Takes memory back from idle transactors: first their streams, which costs them nothing but a new open, and then whole ones. */
final class TransactorRoom {
    /** Kafka's brokers keep an id for so long. */
    private static final Duration KAFKAS_EXPIRY = Duration.ofDays(7);

    private final SequencerContext context;
    private final TransactorJournal journal;
    private final ToLongFunction<Transactor> idleNs;

    TransactorRoom(SequencerContext context, TransactorJournal journal, ToLongFunction<Transactor> idleNs) {
        this.context = context;
        this.journal = journal;
        this.idleNs = idleNs;
    }

    /** Returns whether there is room in the end. */
    boolean parkStreamsUntil(BooleanSupplier hasRoom, @Nullable Transactor asker) {
        while (!hasRoom.getAsBoolean()) {
            Optional<Transactor> oldest = journal.withIdleStreams()
                    .filter(each -> each != asker)
                    .findFirst()
                    .filter(each -> idleNs.applyAsLong(each) > Times.HOUSEKEEPING_NS);
            if (oldest.isEmpty() || !context.cluster().view().hasFormat(7)) {
                return false;
            }
            journal.parkStreams(oldest.get());
        }
        return true;
    }

    /** Returns false if not even forgetting spare transactors, and those beyond {@code name.expiry}, makes enough. One that was used just now stays. */
    boolean makeForTransactor(Bucket bucket, long user) {
        while (!parkStreamsUntil(() -> journal.hasRoomForTransactor(bucket, user), null)) {
            Optional<Transactor> oldest = journal.oldestSpare(bucket, user)
                    .filter(spare -> idleNs.applyAsLong(spare) > Times.LONG_IDLE_NS)
                    .or(() -> journal.rivals(bucket)
                            .filter(each -> isIdleFor(each, context.settings().nameExpiryNs()))
                            .findFirst());
            if (oldest.isEmpty()) {
                return false;
            }
            journal.forget(oldest.get());
        }
        return true;
    }

    boolean hasExpired(Transactor transactor) {
        long expiryNs = context.settings().nameExpiryNs();
        return isIdleFor(transactor, transactor.producer == null ? expiryNs : kafkasExpiryNs(expiryNs));
    }

    /** While there is room, Kafka's ids last as long as they would there, unless {@code name.expiry} is under a day. */
    static long kafkasExpiryNs(long nameExpiryNs) {
        return nameExpiryNs < Duration.ofDays(1).toNanos()
                ? nameExpiryNs
                : Math.max(nameExpiryNs, KAFKAS_EXPIRY.toNanos());
    }

    private boolean isIdleFor(Transactor transactor, long expiryNs) {
        return !transactor.open && transactor.isSettled() && idleNs.applyAsLong(transactor) > expiryNs;
    }
}
