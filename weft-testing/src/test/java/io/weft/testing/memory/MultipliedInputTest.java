package io.weft.testing.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.ReaderBuilder;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages.GroupNames;
import io.weft.protocol.group.GroupMessages.ListGroups;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one client sends does not grow in a node with the number of readers, or by being expanded. */
class MultipliedInputTest {
    private static final int READERS = 64;
    private static final int MESSAGES = 2_000;
    private static final int BATCH_BYTES = MESSAGES * 1_000;
    private static final int MOST_BYTES = 10 * BATCH_BYTES;

    private final Scene scene = new Scene(1, 0);
    private final SimCluster cluster = scene.cluster;

    @Test
    void aLargeBatchIsNotCopiedForEveryFilterThatIsPushedTo() {
        List<App> apps =
                readersOfOneBatch((i, reader) -> reader.keyShare(i, READERS).useRelays(false));

        scene.runUntil(
                "all is read",
                () -> apps.stream().mapToInt(app -> app.messages.size()).sum() == MESSAGES);
        assertThat(peakBufferBytes()).isLessThan(MOST_BYTES);
    }

    @Test
    void aLargeBatchIsNotCopiedForEverySubscriberAtOnce() {
        List<App> apps = readersOfOneBatch((i, reader) -> reader.topics("orders"));

        apps.forEach(scene::assertReadAll);
        assertThat(cluster.metric("weft.relay.sent.bytes")).isGreaterThan((double) READERS * BATCH_BYTES);
        assertThat(peakBufferBytes()).isLessThan(MOST_BYTES);
    }

    @Test
    void aSelectionIsNoLargerThanItsCompressedBatch() {
        cluster.start();
        Publisher publisher = cluster.await(cluster.client("writer")
                .publisher()
                .compression(Compression.ZSTD)
                .openAsync());
        int batches = 20;
        for (int i = 0; i < batches; i++) {
            MessageBatch batch = publisher.newBatch().add("snapshots", null, new byte[1_000_000]);
            IntStream.range(0, 300).forEach(event -> batch.add("events", null, new byte[20]));
            assertThat(publisher.tryPublish(batch, new MustSucceed())).isTrue();
            scene.run(50);
        }
        App app = scene.app("reader", reader -> reader.topics("snapshots")).polling(false);
        scene.run(1_000);
        assertThat(app.bytesReceived()).isBetween(1L, 1_000_000L);

        int[] read = {0};
        scene.runUntil("all is read", () -> {
            read[0] += app.reader.poll(Duration.ZERO, message -> {});
            return read[0] == batches;
        });
    }

    @Test
    void aListOfNoBucketIsRefusedAndKeepsNoOtherWaiting() {
        cluster.start();
        List<Object> answers = new ArrayList<>();
        Loop loop = cluster.clientMachine("asker").newLoop();
        loop.execute(() -> {
            Session session =
                    Session.connect(loop, new Endpoint(cluster.machine(1).address(), Service.FRONT), new Routes());
            for (int bucket : new int[] {-1, 0, Buckets.COUNT, 0}) {
                session.call(
                        new ListGroups(bucket),
                        Scene.PATIENCE.toNanos(),
                        names -> answers.add(names.getClass()),
                        failure -> answers.add(failure.code()));
            }
        });

        scene.runUntil("all are answered", () -> answers.size() == 4);
        assertThat(answers)
                .containsExactly(Failure.Code.INVALID, GroupNames.class, Failure.Code.INVALID, GroupNames.class);
    }

    private List<App> readersOfOneBatch(BiFunction<Integer, ReaderBuilder, ReaderBuilder> settings) {
        scene.topics(batch -> "orders")
                .valueBytes(1_000)
                .batchMessages(MESSAGES)
                .start();
        List<App> apps = IntStream.range(0, READERS)
                .mapToObj(i -> scene.app("app" + i, reader -> settings.apply(i, reader)))
                .toList();
        scene.run(10_000);
        scene.startLoad(Scene.PATIENCE);
        scene.stopLoad();
        return apps;
    }

    private long peakBufferBytes() {
        return cluster.machines().stream()
                .mapToLong(machine ->
                        Objects.requireNonNull(machine.host()).allocator().peakBytes())
                .max()
                .orElseThrow();
    }

    private static final class MustSucceed implements BatchCallback {
        @Override
        public void onOrdered(long firstPosition, int count) {}

        @Override
        public void onFailed(PublishException cause, int count) {
            throw new AssertionError("a batch failed", cause);
        }
    }
}
