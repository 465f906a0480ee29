package io.weft.client.publish;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Loop;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final long ALL_BYTES = 1L << 40;
    private static final Options OPTIONS = new Options(
            "", 0, 0, 0, false, 0, false, false, 1, Compression.NONE, 1000, 1000, ALL_BYTES, 0, 1, 1, false);
    private static final PublishReceipt UNHEARD = new PublishReceipt() {
        @Override
        public void onOrdered(long firstPosition, int messages) {}

        @Override
        public void onFailed(Failure cause, boolean lost, int messages) {}
    };

    private final Loop loop = new SimWorld(1).machine("client:1").newLoop();
    private final BufferBudget budget = new BufferBudget(loop, ALL_BYTES, () -> {
        throw new IllegalStateException("it waits for room");
    });
    private final Outbox outbox = new Outbox(loop, budget, OPTIONS, () -> {});

    @Test
    void aCallerThatOnlyTriesDoesNotWaitIfAnotherPublisherTakesItsRoom() {
        Thread other = new Thread(() -> {
            while (!Thread.interrupted()) {
                budget.add(ALL_BYTES);
                budget.add(-ALL_BYTES);
            }
        });
        other.start();
        try {
            assertThatCode(this::offerMany).doesNotThrowAnyException();
        } finally {
            other.interrupt();
            outbox.failAll(new Failure(Failure.Code.UNAVAILABLE, "the test has ended"), loop.nowNs());
        }
    }

    private void offerMany() throws InterruptedException {
        for (int i = 0; i < 20_000; i++) {
            BatchBuilder batch = outbox.newBuilder(64);
            batch.add("t", 0, 0, null, List.of(), null, 0, 0);
            while (!outbox.offer(batch, UNHEARD, false)) {
                Thread.yield();
            }
        }
    }
}
