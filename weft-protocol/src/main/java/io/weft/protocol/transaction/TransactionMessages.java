package io.weft.protocol.transaction;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests about transactions, from format 6 on. A client sends them to {@code FRONT} on any node, which passes them to the shard that
 * holds the transactor's name. Each may be repeated.
 *
 * <p>A transactor's epoch is also a publisher's identity. Batches under it are sent like any others, but are only <em>staged</em>: they
 * get their positions at the commit. A transaction begins with its first batch, and an abort ends the epoch.
 */
public final class TransactionMessages {
    public static final int MAX_BATCHES = 1 << 15;
    public static final int MAX_MESSAGES = 1 << 29;
    public static final int MAX_GROUPS = 64;
    public static final Duration LONGEST_TIMEOUT = Duration.ofDays(1);
    public static final String NAME_RULE = "a transactor's name has 1 to 255 characters, and no control characters";

    private TransactionMessages() {}

    public static boolean isValidName(String transactor) {
        return GroupMessages.isValidName(transactor);
    }

    /** A request about one transactor, or about those from a bucket on. */
    public interface TransactionRequest<R> extends Request<R> {
        int bucket();

        @Override
        default int release() {
            return 6;
        }
    }

    /**
     * Gives a name a new epoch, and aborts the transaction of the one before.
     *
     * @param nonce random, and the same in every repeat of one open
     * @param replaces the name's present epoch. With any other nothing happens, so a delayed copy fences nobody. Any will do for a new name
     * @param timeoutMs how long each of its transactions may stay open
     */
    @Tag(0x3D7C51A2)
    public record OpenTransactor(String name, long nonce, long replaces, int timeoutMs)
            implements TransactionRequest<TransactorState> {
        public OpenTransactor {
            if (timeoutMs < 1 || timeoutMs > LONGEST_TIMEOUT.toMillis()) {
                throw new IllegalArgumentException("a transaction's timeout is from 1 ms to a day");
            }
        }

        @Override
        public int bucket() {
            return Buckets.ofName(name);
        }
    }

    /** @param opened whether the epoch is the sender's. If not, it is the one to replace */
    public record TransactorState(
            boolean opened, long epoch, @Nullable CommittedRun lastCommit) {}

    /** The positions of a committed transaction. Without messages, the first is -1. */
    @Sized
    public record CommittedRun(long firstPosition, int messages) {}

    /**
     * Commits a transaction, or aborts it. The answer is the first decision about it, whichever that was, and comes when its groups have
     * that too. It fails as fenced if the name has gone on so far that the decision is forgotten.
     *
     * @param endSequence for a commit, how many messages the epoch has sent. All must have been staged
     * @param groups those that have a commit pending for it
     */
    @Tag(0x6A90E3D5)
    public record EndTransaction(TransactionId id, boolean commit, long endSequence, List<String> groups)
            implements TransactionRequest<TransactionEnd> {
        public EndTransaction {
            if (groups.size() > MAX_GROUPS || !groups.stream().allMatch(GroupMessages::isValidName)) {
                throw new IllegalArgumentException("a transaction commits for up to " + MAX_GROUPS + " valid groups");
            }
        }

        @Override
        public int bucket() {
            return id.bucket();
        }

        @Override
        public boolean leavesDoubt() {
            return commit;
        }
    }

    /** An admin's or the root's abort of anybody's transaction. */
    @Tag(0x1E48B7C6)
    public record AbortTransaction(TransactionId id, AbortCause cause) implements TransactionRequest<TransactionEnd> {
        @Override
        public int bucket() {
            return id.bucket();
        }
    }

    /** It has a run if the transaction was committed, and otherwise a cause. */
    public record TransactionEnd(
            @Nullable CommittedRun run, @Nullable AbortCause cause) {}

    /** Asks for the open transactions of some buckets, from the given one on. It needs the admin right. */
    @Tag(0x52F6094B)
    public record ListTransactions(int bucket) implements TransactionRequest<TransactionPage> {}

    public record TransactionPage(List<OpenTransaction> transactions, int endBucket) {}

    /**
     * @param ageMs for how long shards have seen it open
     * @param bytes of its batches, as they are stored
     * @param pinnedSegments how many segments no trim can delete for it
     */
    @Sized
    public record OpenTransaction(
            TransactionId id, int ageMs, int timeoutMs, int batches, int messages, long bytes, int pinnedSegments) {}
}
