package io.weft.testing.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.client.Publisher;
import io.weft.kafka.common.ChunkedRecords;
import io.weft.protocol.batch.Header;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching.Connection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large batches of one partition go to every consumer from the same bytes. */
class SharedBatchesTest {
    private static final TopicPartition PARTITION = new TopicPartition("two", 1);

    private record Content(
            long offset,
            long timestampMs,
            @Nullable ByteBuffer key,
            @Nullable ByteBuffer value,
            List<List<Object>> headers) {}

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final List<Content> published = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void fetchesOfAnySizeFromAnyOffsetGetExactlyWhatWasPublished(int seed) {
        Random random = new Random(seed);
        Publisher publisher = open();
        for (int batch = 0; batch < 60; batch++) {
            publish(
                    publisher,
                    random,
                    random.nextInt(3) == 0 ? 0 : 1,
                    1 + random.nextInt(random.nextBoolean() ? 4 : 90));
        }
        SimFetching listener = new SimFetching(cluster, 1);
        for (int from : List.of(0, random.nextInt(published.size()))) {
            List<Content> seen = new ArrayList<>();
            int[] mostBytes = {0};
            Connection consumer = listener.new Connection(Principal.TRUSTED, "plain");
            consumer.onPartition = answer -> {
                assertThat(answer.records().sizeInBytes()).isLessThan(mostBytes[0] + 200);
                SimFetching.recordsOf(answer).batches().forEach(batch -> read(batch, seen));
            };
            while (from + seen.size() < published.size()) {
                mostBytes[0] = 2000 + random.nextInt(random.nextBoolean() ? 20_000 : 400_000);
                cluster.await(consumer.fetch(Map.of(PARTITION, (long) from + seen.size()), mostBytes[0], 500));
            }
            assertThat(seen).isEqualTo(published.subList(from, published.size()));
        }
    }

    @Test
    void consumersShareABatchAndItIsFreedWithTheCache() {
        publish(open(), new Random(1), 1, 60);
        SimFetching listener = new SimFetching(cluster, 1);
        Set<ByteBuf> referredTo = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int i = 0; i < 3; i++) {
            Connection consumer = listener.new Connection(Principal.TRUSTED, "plain");
            consumer.onPartition = answer -> {
                ChunkedRecords records = (ChunkedRecords) answer.records();
                assertThat(records.rest().readableBytes()).isZero();
                referredTo.add(records.full().get(1).unwrap());
            };
            assertThat(cluster.await(consumer.fetch(Map.of(PARTITION, 0L), 1 << 20, 500))
                            .get(0)
                            .records())
                    .hasSize(60);
        }
        assertThat(referredTo).singleElement().extracting(ByteBuf::refCnt).isEqualTo(1);
        cluster.world().run(Duration.ofNanos(2 * Times.IDLE_NS));
        assertThat(referredTo).singleElement().extracting(ByteBuf::refCnt).isEqualTo(0);
    }

    private Publisher open() {
        cluster.await(cluster.client("operator").admin().topics().create(PARTITION.topic(), 2, Map.of()));
        return cluster.await(cluster.client("app").publisher().openAsync());
    }

    private void publish(Publisher publisher, Random random, int partition, int count) {
        List<CompletableFuture<Long>> positions = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long timestampMs = 1 + random.nextInt(Integer.MAX_VALUE);
            byte[] key = bytes(random, 20);
            byte[] value = bytes(random, 1500);
            List<Header> headers = Stream.generate(() -> new Header("né" + random.nextInt(9), bytes(random, 100)))
                    .limit(random.nextInt(3))
                    .toList();
            positions.add(publisher.publish(PARTITION.topic(), 0, partition, timestampMs, key, headers, value));
            if (partition == PARTITION.partition()) {
                List<List<Object>> named = headers.stream()
                        .map(header -> named(header.name(), header.value()))
                        .toList();
                published.add(new Content(published.size(), timestampMs, wrap(key), wrap(value), named));
            }
        }
        positions.forEach(cluster::await);
    }

    private static void read(RecordBatch batch, List<Content> seen) {
        batch.ensureValid();
        long latestMs = 0;
        for (var record : batch) {
            List<List<Object>> headers = Stream.of(record.headers())
                    .map(header -> named(header.key(), header.value()))
                    .toList();
            seen.add(new Content(record.offset(), record.timestamp(), record.key(), record.value(), headers));
            latestMs = Math.max(latestMs, record.timestamp());
        }
        assertThat(batch.maxTimestamp()).isEqualTo(latestMs);
        assertThat(batch.lastOffset()).isEqualTo(seen.get(seen.size() - 1).offset);
    }

    private static List<Object> named(String name, byte @Nullable [] value) {
        return Arrays.asList(name, wrap(value));
    }

    private static byte @Nullable [] bytes(Random random, int most) {
        byte[] bytes = new byte[random.nextInt(most)];
        random.nextBytes(bytes);
        return random.nextInt(8) == 0 ? null : bytes;
    }

    private static @Nullable ByteBuffer wrap(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }
}
