package io.weft.protocol.transaction;

import io.weft.protocol.group.GroupMessages.GroupRequest;
import io.weft.protocol.group.GroupMessages.Offset;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * Has a group hold named offsets that take effect exactly if their transactions are committed with them. Only nodes may send it. It is
 * refused as fenced if the group is gone or has a higher fence, and one with the group's own fence is taken for a repeat.
 */
@Tag(0x35F8C14A)
public record HoldOffsets(String group, long fence, List<Held> held) implements GroupRequest<Done> {
    /**
     * @param principal the owner of the transaction
     * @param ticket random. The offsets count only if the transaction has enlisted it
     */
    @Sized
    public record Held(TransactionId transaction, long principal, long ticket, List<Offset> offsets) {}

    @Override
    public int release() {
        return 6;
    }
}
