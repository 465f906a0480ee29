package io.weft.testing.topic;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.client.Publisher;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Loop;
import io.weft.protocol.publish.BrokerOutcomes;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Batches that expand to so much that another thread than their lane's checks them. */
class LargeBodiesTest {
    private static final int LARGE_BYTES = 2 << 20;

    private final SimCluster cluster = new SimCluster(1, 1).start();

    @Test
    void theyKeepTheirOrderAmongSmallOnesAndLeaveNothingInTheRing() {
        Publisher publisher = cluster.await(cluster.client("app")
                .publisher()
                .compression(Compression.ZSTD)
                .maxMessageBytes(2 * LARGE_BYTES)
                .openAsync());

        List<CompletableFuture<Long>> positions = IntStream.range(0, 12)
                .mapToObj(i -> publisher.publish("t", new byte[i % 3 == 0 ? LARGE_BYTES : 10]))
                .toList();

        assertThat(positions)
                .map(cluster::await)
                .isEqualTo(LongStream.range(0, 12).boxed().toList());
        assertRingsAreEmpty();
    }

    @Test
    void oneThatCannotBeExpandedIsRefused() {
        Loop loop = cluster.clientMachine("odd").newLoop();
        CompletableFuture<Byte> report = new CompletableFuture<>();
        loop.execute(() -> {
            BatchBuilder builder = new BatchBuilder(loop.allocator(), 0);
            builder.add("t", 0, 0, null, List.of(), new byte[LARGE_BYTES], 0, LARGE_BYTES);
            ByteBuf batch = builder.finish(Compression.LZ4);
            batch.setZero(batch.writerIndex() / 2, 1000);
            Batches.stamp(batch, 0, 1, 0);
            BareBatches.send(loop, batch, report);
        });

        assertThat(cluster.await(report)).isEqualTo(BrokerOutcomes.MALFORMED);
        assertRingsAreEmpty();
    }

    private void assertRingsAreEmpty() {
        cluster.world().run(ofSeconds(1));
        assertThat(cluster.machines())
                .flatMap(machine ->
                        machine.host().metrics().get("weft.broker.ring.use").gauges())
                .allSatisfy(use -> assertThat(use.value()).isZero());
    }
}
