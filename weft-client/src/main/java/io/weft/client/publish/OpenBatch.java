package io.weft.client.publish;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Header;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The batch that single messages go into, with a receipt for each. */
final class OpenBatch implements PublishReceipt {
    final BatchBuilder builder;
    final long sinceNs;
    long lastAddedNs;

    private final int keylessRouting;
    private final ArrayList<PublishReceipt> receipts = new ArrayList<>(1);
    private int told;

    OpenBatch(BatchBuilder builder, int keylessRouting, long sinceNs) {
        this.builder = builder;
        this.keylessRouting = keylessRouting;
        this.sinceNs = sinceNs;
    }

    /** If it throws, the batch is as it was, or has been discarded if it was empty. */
    void add(
            String topic,
            int routing,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            List<Header> headers,
            byte @Nullable [] value,
            PublishReceipt receipt,
            long nowNs) {
        receipts.ensureCapacity(receipts.size() + 1);
        int chosenRouting = routing < 0 ? keylessRouting : routing;
        boolean pinned = partition >= 0;
        try {
            builder.add(
                    topic,
                    pinned ? Batches.pin(chosenRouting, partition) : chosenRouting,
                    pinned,
                    timestampMs,
                    key,
                    headers,
                    value,
                    0,
                    value == null ? 0 : value.length);
        } finally {
            if (builder.messages() == 0) {
                builder.discard();
            }
        }
        receipts.add(receipt);
        lastAddedNs = nowNs;
    }

    @Override
    public void onOrdered(long firstPosition, int messages) {
        for (int i = 0; i < messages; i++) {
            receipts.get(told++).onOrdered(firstPosition + i, 1);
        }
    }

    @Override
    public void onFailed(Failure cause, boolean lost, int messages) {
        for (int i = 0; i < messages; i++) {
            receipts.get(told++).onFailed(cause, lost, 1);
        }
    }

    @Override
    public boolean isDivisible() {
        return true;
    }
}
