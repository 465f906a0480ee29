package io.weft.client.publish;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;

/** The batch that single messages go into, with a receipt for each. */
final class OpenBatch implements Receipt {
    final BatchBuilder builder;
    final int routing;
    final long sinceNs;
    final List<Receipt> receipts = new ArrayList<>(1);

    private int told;

    OpenBatch(BatchBuilder builder, int routing, long sinceNs) {
        this.builder = builder;
        this.routing = routing;
        this.sinceNs = sinceNs;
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
