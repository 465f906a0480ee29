package io.weft.testing.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.batch.Compression;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an archiver holds while it writes files. */
class ArchiverMemoryTest {
    private static final int TOPICS = 96;
    private static final int VALUE_BYTES = 500_000;

    @Test
    void messagesThatShrinkToNothingLeaveNoBuffersInOpenFiles() {
        KeptLog log = new KeptLog(new SimCluster(1, 0));
        List<String> topics = IntStream.range(0, TOPICS).mapToObj(i -> "t" + i).toList();
        topics.forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        Publisher publisher = log.cluster.await(
                log.weft.publisher().compression(Compression.ZSTD).openAsync());
        topics.forEach(topic -> log.cluster.await(publisher.publish(topic, new byte[VALUE_BYTES])));
        SimAllocator buffers = requireNonNull(log.cluster.machine(1).host()).allocator();
        long peakBefore = buffers.peakBytes();

        log.trimAll();

        assertThat(buffers.peakBytes() - peakBefore).isLessThan(8 << 20);
        assertThat(topics)
                .allSatisfy(topic -> assertThat(log.read(topic))
                        .map(sent -> sent.value().length())
                        .containsExactly(VALUE_BYTES));
    }
}
