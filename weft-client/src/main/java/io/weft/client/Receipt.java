package io.weft.client;

import io.weft.client.read.Pass;
import java.util.Set;

/**
 * Stands for all that a reader had handed over at one moment, for {@link Reader#commit(Receipt)}. A member goes back for the keys
 * that it gains, so it can be at one position several times. A receipt also says which time that was, and with which slots.
 *
 * <p>Any thread may keep one, for as long as it likes. Only the reader that gave it takes it.
 */
public final class Receipt {
    static final int UNCOUNTED = -1;

    /** That of a message which no reader has returned. */
    static final Receipt NONE = new Receipt(Pass.NONE, 0);

    private final Pass pass;
    private final long position;
    private final int earlierDeliveries;

    Receipt(Pass pass, long position) {
        this(pass, position, UNCOUNTED);
    }

    Receipt(Pass pass, long position, int earlierDeliveries) {
        this.earlierDeliveries = earlierDeliveries;
        this.pass = pass;
        this.position = position;
    }

    /** Where reading had got to. For a message's receipt, that is its position plus one. */
    public long position() {
        return position;
    }

    /** The slots that the reader had. */
    public Set<Integer> slots() {
        return SlotAnnouncer.toSet(pass.slots());
    }

    int earlierDeliveries() {
        if (earlierDeliveries == UNCOUNTED) {
            throw new IllegalStateException("its reader does not count deliveries: open it with countDeliveries()");
        }
        return earlierDeliveries;
    }

    Pass pass() {
        return pass;
    }

    @Override
    public String toString() {
        return "receipt for " + pass.slots().size() + " slots at position " + position + " of pass " + pass.number();
    }
}
