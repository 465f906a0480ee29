package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.Floors;
import io.weft.client.read.Floors.Fate;
import io.weft.client.read.Inbox;
import io.weft.client.read.ReadChunk;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Hands a reader's application the messages that have arrived, and are in its share and not hidden.
 *
 * @param onLost hears where to go on, just before a {@link TrimmedException} for a hidden message
 */
record Delivery(
        Inbox inbox, Cursor cursor, AssignedSlots owned, Floors floors, AcceptedLosses accepted, LongConsumer onLost) {
    /** A poll returns once it has gone through about this much of the log, or has copied as much, even if there is more. */
    static final int POLL_BYTES = 4 << 20;

    /** {@code taker} says whether it has room for another message. */
    int deliver(int maxMessages, Predicate<MessageView> taker) {
        int count = 0;
        int bytes = 0;
        boolean room = true;
        long hiddenEnd = floors.end();
        while (room && count < maxMessages) {
            if (cursor.find()) {
                Fate fate = fate(hiddenEnd);
                if (fate == Fate.LOST && count == 0) {
                    long kept = Math.max(cursor.position() + 1, floors.lowest());
                    onLost.accept(kept);
                    throw new TrimmedException(cursor.topic(), cursor.position(), kept, floors.end());
                } else if (fate == Fate.LOST) {
                    break;
                } else if (fate == Fate.KEPT) {
                    room = taker.test(cursor);
                    count++;
                }
                cursor.pass();
                continue;
            }
            ReadChunk chunk = bytes < POLL_BYTES ? inbox.takeChunk() : null;
            if (chunk == null) {
                break;
            }
            bytes += chunk.bytes();
            cursor.begin(chunk);
        }
        if (count > 0) {
            floors.onDelivered();
        }
        return count;
    }

    private Fate fate(long hiddenEnd) {
        long position = cursor.position();
        if (!owned.wants(cursor.routing(), position)) {
            return Fate.PASSED;
        }
        return position < hiddenEnd
                ? floors.fate(
                        cursor.topic(), position, KafkaPartitions.partitioning(cursor), accepted.of(cursor.slot()))
                : Fate.KEPT;
    }
}
