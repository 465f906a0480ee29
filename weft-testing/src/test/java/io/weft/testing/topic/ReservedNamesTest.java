package io.weft.testing.topic;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers refuse the reserved names too, since clients of 0.4 do not know them. */
class ReservedNamesTest {
    @ParameterizedTest
    @ValueSource(strings = {"__weft_log", "__consumer_offsets", "__weft_hidden"})
    void aBrokerRefusesABatchForOne(String name) {
        SimCluster cluster = new SimCluster(1, 1).start();
        Loop loop = cluster.clientMachine("old").newLoop();
        CompletableFuture<Byte> report = new CompletableFuture<>();
        loop.execute(() -> {
            String allowed = "x".repeat(name.length());
            BatchBuilder builder = new BatchBuilder(loop.allocator(), 0);
            builder.add(allowed, 0, 0, null, List.of(), null, 0, 0);
            ByteBuf batch = builder.finish(Compression.NONE);
            batch.setCharSequence(batch.toString(ISO_8859_1).indexOf(allowed), name, ISO_8859_1);
            Batches.stamp(batch, 0, 1, 0);
            BareBatches.send(loop, batch, report);
        });

        assertThat(cluster.await(report)).isEqualTo(BrokerOutcomes.DENIED);
        assertThat(cluster.await(cluster.client("admin").topicsAsync())).isEmpty();
    }
}
