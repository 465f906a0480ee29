package io.weft.protocol.transaction;

import io.weft.protocol.group.GroupMessages.CommitPassing;
import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;

/**
 * A member's commit that takes effect exactly if a transaction is committed. It is checked like any commit, and is then pending. Until
 * it has been decided, the member keeps all its slots, and its other commits wait.
 *
 * @param hasMarks if not, only the positions of {@code passing} count
 * @param principal the sender's. The node that takes the request sets it, and the read scope of {@code passing}
 */
@Sized
@Tag(0x5F83A1CD)
public record PrepareCommit(TransactionId transaction, CommitPassing passing, boolean hasMarks, long principal)
        implements GroupRequest<Done> {
    public PrepareCommit {
        if (!TransactionMessages.isValidName(transaction.transactor())) {
            throw new IllegalArgumentException(TransactionMessages.NAME_RULE);
        }
    }

    public PrepareCommit from(Principal sender) {
        CommitPassing scoped =
                new CommitPassing(passing.commit(), passing.slots(), passing.passed(), sender.readScope());
        return new PrepareCommit(transaction, scoped, hasMarks, sender.id());
    }

    public long member() {
        return passing.commit().member();
    }

    @Override
    public String group() {
        return passing.group();
    }

    @Override
    public int release() {
        return 6;
    }
}
