package io.weft.client;

import io.weft.client.read.AcceptedLosses;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.DeliveryCounts;
import io.weft.client.read.FirstDeliveries;
import io.weft.client.read.Floors;
import io.weft.client.read.Floors.Fate;
import io.weft.client.read.Inbox;
import io.weft.client.read.ReadBounds;
import io.weft.client.read.ReadChunk;
import io.weft.client.read.ReadFailure;
import io.weft.protocol.group.PassedFloors;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands a reader's application the messages that have arrived, and are in its share and not hidden.
 *
 * @param onLost hears where to go on, just before a {@link TrimmedException} for a hidden message
 */
record Delivery(
        Inbox inbox,
        Cursor cursor,
        AssignedSlots owned,
        Floors floors,
        AcceptedLosses accepted,
        FirstDeliveries first,
        @Nullable DeliveryCounts counts,
        LongConsumer onLost) {
    /** A poll returns once it has gone through about this much of the log, or has copied as much, even if there is more. */
    static final int POLL_BYTES = 4 << 20;

    /** In place of a count: the next message waits for the group. */
    static final int HELD = -1;

    /** Returns how many it has handed over, or {@link #HELD}. {@code taker} says whether it has room for another message. */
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
                    if ((!first.admitsAll() && !first.admits(cursor.topic(), cursor.position()))
                            || !isCounted(count == 0 ? maxMessages : 0)) {
                        count = count == 0 ? HELD : count;
                        break;
                    }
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
        if (counts != null && count > 0) {
            counts.onHanded(cursor.position());
        }
        if (count > 0) {
            floors.onDelivered();
        }
        return count;
    }

    /** Throws if nothing more will come. A loss waits while messages before it may be held back, for the group or for a lease. */
    void checkEnding(boolean held) {
        ReadFailure failure = inbox.failure();
        if (failure instanceof ReadFailure.Failed failed) {
            throw new WeftException(failed.cause());
        } else if (failure instanceof ReadFailure.Lost lost && !held) {
            onLost.accept(lost.position());
            throw new TrimmedException(lost.what(), lost.position(), lost.clear(), lost.isCertain());
        } else if (failure instanceof ReadFailure.Outside outside && !held) {
            ReadBounds bounds = outside.bounds();
            if (outside.position() < bounds.start()) {
                onLost.accept(bounds.start());
            }
            new Bounds(bounds.start(), bounds.end())
                    .check(outside.position(), bounds.clearOfTrim(), outside.lossIsCertain());
        }
    }

    /** Reading stops, so what was counted for the next poll may never be handed over. */
    void onStopped() {
        if (counts != null) {
            counts.takeBack();
        }
    }

    /** For how long the next message has been {@link #HELD}. */
    long heldNs() {
        return counts != null && counts.isWaiting() ? counts.heldNs() : first.heldNs();
    }

    private boolean isCounted(int room) {
        if (counts != null) {
            cursor.earlierDeliveries = counts.take(cursor.slot(), cursor.position(), room);
        }
        return counts == null || cursor.earlierDeliveries != DeliveryCounts.HELD;
    }

    private Fate fate(long hiddenEnd) {
        long position = cursor.position();
        if (!owned.wants(cursor.routing(), position)) {
            return Fate.PASSED;
        }
        if (position >= hiddenEnd) {
            return Fate.KEPT;
        }
        PassedFloors passed = accepted.of(cursor.slot());
        Fate fate = floors.fate(cursor.topic(), position, KafkaPartitions.partitioning(cursor), passed);
        boolean isTombstone = fate == Fate.PASSED && cursor.isReadable() && cursor.valueLength() < 0;
        return isTombstone && floors.mayHaveShownValue(cursor.topic(), position, passed) ? Fate.KEPT : fate;
    }
}
