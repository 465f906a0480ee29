package io.weft.client.publish;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The batches that await an answer on one link, in a list through themselves. Those that are held are listed, and not counted. */
final class Unanswered {
    @Nullable
    Batch newest;

    int units;
    int batches;
    int bytes;

    /** When the last ping was sent that has been answered. */
    private long arrivedNs = Long.MIN_VALUE;

    /** What went before the ping has arrived, however long its outcome takes. */
    void onPong(long pingedNs, Consumer<Batch> onArrived) {
        for (Batch batch = newest; batch != null && batch.sentNs >= arrivedNs; batch = batch.previous) {
            if (batch.sentNs <= pingedNs) {
                onArrived.accept(batch);
            }
        }
        arrivedNs = pingedNs;
    }

    boolean isEmpty() {
        return newest == null;
    }

    void add(Batch batch, int batchUnits) {
        if (newest != null) {
            newest.next = batch;
        }
        batch.previous = newest;
        newest = batch;
        batch.units = batchUnits;
        units += batchUnits;
        batches++;
        bytes += batch.bytes.readableBytes();
        batch.uploadBytes = bytes;
    }

    /** Returns whether it counted until now. */
    boolean discount(Batch batch) {
        if (batch.units == 0) {
            return false;
        }
        units -= batch.units;
        batches--;
        bytes -= batch.bytes.readableBytes();
        batch.units = 0;
        return true;
    }

    void remove(Batch batch) {
        if (batch.previous != null) {
            batch.previous.next = batch.next;
        }
        if (batch.next != null) {
            batch.next.previous = batch.previous;
        } else {
            newest = batch.previous;
        }
        batch.previous = null;
        batch.next = null;
    }
}
