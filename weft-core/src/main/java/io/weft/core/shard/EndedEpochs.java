package io.weft.core.shard;

import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.wire.Sized;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How a transactor's last few epochs ended. A program that has been replaced may still ask about its last commit. */
final class EndedEpochs {
    private static final int MOST = 8;
    private static final int ENTRY_BYTES = 160;

    private final List<Ended> ended = new ArrayList<>(0);

    /**
     * @param aborted the number of the transaction that was open or next
     * @param last the commit before it, unless that is of an earlier epoch
     */
    @Sized
    record Ended(long epoch, long aborted, AbortCause cause, Transactor.@Nullable LastCommit last) {
        Ended resolved(Grants grants) {
            return last == null ? this : new Ended(epoch, aborted, cause, last.resolved(grants));
        }

        TransactionEnd decisionOn(TransactionId id) {
            return last != null && last.id().equals(id)
                    ? new TransactionEnd(last.run(), null)
                    : new TransactionEnd(null, cause);
        }
    }

    /** Before it gets its next epoch. Kafka's protocol has no way to ask about an earlier one. */
    void addCurrent(Transactor transactor) {
        Transactor.LastCommit last = transactor.last;
        if (transactor.producer == null) {
            add(new Ended(
                    transactor.epoch(),
                    transactor.number,
                    Objects.requireNonNullElse(transactor.aborted, AbortCause.REOPENED),
                    last != null && last.id().epoch() == transactor.epoch() ? last.settled() : null));
        }
    }

    /** Each abort ends an epoch too. Those go first, so that a successor's do not push its predecessor out. */
    void add(Ended epoch) {
        ended.add(epoch);
        if (ended.size() > MOST) {
            ended.remove(ended.stream()
                    .filter(each -> each.cause != AbortCause.REOPENED)
                    .findFirst()
                    .orElse(ended.get(0)));
        }
    }

    /** Null unless the decision about this transaction is known here. */
    @Nullable
    Ended about(TransactionId id) {
        return ended.stream()
                .filter(each -> each.epoch == id.epoch()
                        && (id.number() >= each.aborted
                                || (each.last != null && each.last.id().equals(id))))
                .findAny()
                .orElse(null);
    }

    List<Ended> all() {
        return List.copyOf(ended);
    }

    void resolve(Grants grants) {
        ended.replaceAll(each -> each.resolved(grants));
    }

    void clear() {
        ended.clear();
    }

    int memoryBytes() {
        return ended.size() * ENTRY_BYTES;
    }
}
