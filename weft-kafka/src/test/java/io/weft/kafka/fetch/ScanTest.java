package io.weft.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.kafka.common.ProducedBatches;
import io.weft.protocol.memory.MemoryBudget;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.netty.Credentials;
import io.weft.protocol.net.netty.Transport;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScanTest {
    @Test
    @Timeout(60)
    void aFailedAllocationFailsTheFetchesThatWaitAndTheNextOneIsTriedAgain() throws InterruptedException {
        try (Transport transport = new Transport(Credentials.NONE, thrown -> {})) {
            Loop real = transport.newLoop("scan-test");
            AtomicBoolean exhausted = new AtomicBoolean();
            AtomicInteger failures = new AtomicInteger();
            Loop loop = (Loop) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Loop.class}, (proxy, method, arguments) -> {
                        if (exhausted.get() && Thread.currentThread().getName().startsWith("kafka-scan")) {
                            failures.incrementAndGet();
                            throw new OutOfMemoryError("staged");
                        }
                        return method.invoke(real, arguments);
                    });
            BlockCache cache = new BlockCache(
                    List.of(loop),
                    List.of(transport.newLoop("kafka-scan")),
                    "127.0.0.1:0",
                    MemoryBudget.unlimited(),
                    1 << 20,
                    new ProducedBatches(MemoryBudget.unlimited().share(MemoryUse.KAFKA_NOTES), 1, () -> 0));
            exhausted.set(true);

            for (int attempt = 1; attempt <= 2; attempt++) {
                CountDownLatch woken = new CountDownLatch(1);
                PendingRead pending = new PendingRead(0, 0, block -> true, woken::countDown);
                cache.want(pending);
                woken.await();
                assertThat(pending.failed).isTrue();
                assertThat(failures).hasValueGreaterThanOrEqualTo(attempt);
            }
        }
    }
}
