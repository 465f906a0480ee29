package io.weft.protocol.transaction;

import io.weft.protocol.front.Buckets;
import io.weft.protocol.wire.Sized;

/**
 * Names one transaction. No other ever has the same, so a late request about one does nothing to the next.
 *
 * @param epoch the identity that its transactor got when it was opened
 * @param number counts that identity's transactions from 0
 */
@Sized
public record TransactionId(String transactor, long epoch, long number) {
    public int bucket() {
        return Buckets.ofName(transactor);
    }

    public TransactionId next() {
        return new TransactionId(transactor, epoch, number + 1);
    }
}
