package io.weft.core.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.index.DigestWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** The test's thread stands for a lane that is expanding a large batch. */
class BodyCheckTest {
    private final BodyCheck check = new BodyCheck();

    @Test
    void anotherLargeOneWaitsForItsTurn() throws InterruptedException, ExecutionException {
        assertThat(waits(8 << 20, Compression.LZ4)).isTrue();
    }

    @Test
    void smallAndPlainOnesDoNot() throws InterruptedException, ExecutionException {
        assertThat(waits(64 << 10, Compression.LZ4)).isFalse();
        assertThat(waits(8 << 20, Compression.NONE)).isFalse();
    }

    private boolean waits(int bytes, Compression compression) throws InterruptedException, ExecutionException {
        BatchBuilder builder = new BatchBuilder(new UnpooledByteBufAllocator(false), bytes);
        builder.add("t", 0, 0, null, List.of(), new byte[bytes], 0, bytes);
        ByteBuf batch = builder.finish(compression);
        Batches.stamp(batch, 0, 1, 0);
        FutureTask<Boolean> passes = new FutureTask<>(
                () -> check.passes(new BatchReader().wrap(batch, 0, batch.readableBytes()), new DigestWriter()));
        Thread lane = new Thread(passes);
        boolean waited;
        synchronized (check) {
            lane.start();
            while (!passes.isDone() && !waitsForThisThread(lane)) {
                lane.join(1);
            }
            waited = !passes.isDone();
        }
        assertThat(passes.get()).isTrue();
        return waited;
    }

    private static boolean waitsForThisThread(Thread other) {
        ThreadInfo state = ManagementFactory.getThreadMXBean().getThreadInfo(other.getId());
        return state != null
                && state.getLockOwnerId() == Thread.currentThread().getId()
                && state.getLockInfo().getClassName().equals(BodyCheck.class.getName());
    }
}
