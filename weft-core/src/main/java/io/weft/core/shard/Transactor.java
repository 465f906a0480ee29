package io.weft.core.shard;

import io.weft.protocol.transaction.AbortCause;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.CommittedRun;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Sized;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One name under which transactions are made, one at a time. Only its {@link TransactorTable} changes the durable part.
 *
 * <pre>
 * idle -> open -> idle, with the next number (a commit)
 * idle or open -> aborted -> idle, in a new epoch (an open)
 * aborted -> idle, with the next number (a Kafka producer's abort)
 * </pre>
 */
final class Transactor {
    /** Its objects, its name, and its entries in the tables. */
    private static final int FIXED_BYTES = 1024;
    /** An entry with room to grow. */
    static final int BATCH_BYTES = 2 * StagedBatches.ENTRY_BYTES;

    final long firstEpoch;
    final EndedEpochs endedEpochs = new EndedEpochs();
    TransactorChange.Opened opened;
    long number;
    boolean open;
    long recordedAgeNs;
    StagedBatches staged = new StagedBatches();

    @Nullable
    AbortCause aborted;

    @Nullable
    LastCommit last;

    @Nullable
    KafkaProducer producer;

    // Soft state, which starts afresh with each owner.
    long unrecordedAgeNs;

    /** When this owner last gave a Kafka producer an epoch, if it has. */
    long openedNs = Long.MIN_VALUE;

    /** Likewise, when it last ended a transaction at that producer's request. */
    long endedNs = Long.MIN_VALUE;

    /** The ids of the topics whose deletion waits for it. */
    LongSet awaitedFor = LongSet.of();

    /** From this age on it is aborted for those, unless it is Kafka's. */
    long awaitedUntilNs;

    /** When the open transaction's commit was last asked for, if it has been. */
    long commitAskedNs = Long.MIN_VALUE;

    boolean settling;

    /**
     * @param firstPosition may be provisional: see {@link Grants}
     * @param unsettled the groups that may not have applied it yet. Until they all have, the transactor commits nothing else
     * @param tickets those of the offsets that Kafka's groups hold for it
     */
    @Sized
    record LastCommit(
            TransactionId id,
            long firstPosition,
            int messages,
            List<String> unsettled,
            @Added long[] tickets) {
        LastCommit resolved(Grants grants) {
            return new LastCommit(id, grants.resolve(firstPosition), messages, unsettled, tickets);
        }

        LastCommit settled() {
            return new LastCommit(id, firstPosition, messages, List.of(), new long[0]);
        }

        CommittedRun run() {
            return new CommittedRun(firstPosition, messages);
        }
    }

    Transactor(long firstEpoch, TransactorChange.Opened opened) {
        this.firstEpoch = firstEpoch;
        this.opened = opened;
    }

    long epoch() {
        return opened.epoch();
    }

    /** That of the transaction which is open, or will be next. */
    TransactionId id() {
        return new TransactionId(opened.name(), epoch(), number);
    }

    KafkaProducer requireProducer() {
        return Objects.requireNonNull(producer);
    }

    /** Whether it may be forgotten early. Flink leaves such a one behind for each task and checkpoint. */
    boolean isSpare() {
        return producer != null && producer.overruledIn < 0 && number <= 1 && !open && isSettled();
    }

    /** Whether it has streams that nothing of its current transaction is in. */
    boolean hasIdleStreams() {
        return producer != null
                && !open
                && !producer.begun
                && !producer.streams().isEmpty();
    }

    long ageNs() {
        return recordedAgeNs + unrecordedAgeNs;
    }

    boolean isSettled() {
        return last == null || last.unsettled.isEmpty();
    }

    int memoryBytes() {
        return FIXED_BYTES
                + endedEpochs.memoryBytes()
                + staged.batches() * BATCH_BYTES
                + (producer == null ? 0 : producer.memoryBytes());
    }

    static int newMemoryBytes() {
        return FIXED_BYTES;
    }

    void endTransaction() {
        open = false;
        staged = new StagedBatches();
        recordedAgeNs = 0;
        unrecordedAgeNs = 0;
        awaitedFor = LongSet.of();
        commitAskedNs = Long.MIN_VALUE;
        if (producer != null) {
            producer.begun = false;
            producer.groups.clear();
            producer.tickets.clear();
            producer.offsets.onEnded();
        }
    }
}
