package io.weft.core.context;

import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.transaction.TransactionId;
import io.weft.protocol.transaction.TransactionMessages.EndTransaction;
import io.weft.protocol.transaction.TransactionMessages.OpenTransactor;
import io.weft.protocol.transaction.TransactionMessages.TransactionEnd;
import io.weft.protocol.transaction.TransactionMessages.TransactorState;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;

/** What nodes ask of the shards about transactions. Each may be repeated, and is answered only after a commit. */
public final class TransactionRequests {
    private TransactionRequests() {}

    /** @param user in whose part of the limits it counts, or 0 */
    @Tag(0x47B1D8E0)
    public record OpenAs(long principal, long user, OpenTransactor request) implements Request<TransactorState> {}

    @Tag(0x29E5A64F)
    public record EndAs(long principal, EndTransaction request) implements Request<TransactionEnd> {
        @Override
        public boolean leavesDoubt() {
            return request.leavesDoubt();
        }
    }

    /**
     * A group's shard asks about a transaction that it has a commit pending for. One that is not known, or is another principal's, counts
     * as aborted.
     *
     * @param abort whether it is to be aborted if it is open, which a Kafka producer's never is
     */
    @Tag(0x7C0D3F19)
    public record AskDecision(TransactionId id, long principal, boolean abort) implements Request<TransactionStatus> {}

    /** @param tickets those of a commit. From format 7 on, also those that an open transaction has so far */
    public record TransactionStatus(
            boolean open, boolean committed, @Added long[] tickets) {}

    /** A transactor's shard tells a group's that a transaction has been committed, and with which of the offsets that it holds. */
    @Tag(0x0B6E72D4)
    public record ApplyPending(
            String group, TransactionId id, @Added long[] tickets) implements GroupRequest<Done> {}

    /**
     * The leader waits for the transactions that may have staged a batch for topics which are being deleted. They are chosen when the shard
     * first sees the {@code round}, whose topics may then become fewer. Weft's own get a few seconds to end, and Kafka's all their time.
     */
    @Tag(0x3E91B5A7)
    public record AskAwaitedTopics(int firstBucket, long generation, long round, long[] topics)
            implements Request<AwaitedTopics> {
        @Override
        public int release() {
            return 7;
        }
    }

    /** The topics that wait for one of Weft's own transactions, and those that wait for one of Kafka's. */
    public record AwaitedTopics(long[] briefly, long[] untilEnded) {
        public static final AwaitedTopics NONE = new AwaitedTopics(new long[0], new long[0]);

        public boolean isEmpty() {
            return briefly.length == 0 && untilEnded.length == 0;
        }
    }

    /** The same before format 7. It fails as unavailable while any topic waits. */
    @Tag(0x64A3C85B)
    public record AwaitTransactions(int firstBucket, long generation, long round, long[] topics)
            implements Request<Done> {}
}
