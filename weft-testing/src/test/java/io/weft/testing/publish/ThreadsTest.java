package io.weft.testing.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.batch.Compression;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The parts of a publisher that the simulator cannot reach: real threads, blocking and pooled memory. */
@Timeout(120)
@Isolated
class ThreadsTest {
    private static final int THREADS = 4;
    private static final int MESSAGES_EACH = 5_000;

    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    void anInterruptedCloseStillPublishesAndEndsTheThreads() throws Exception {
        Weft weft = cluster.connect();
        Publisher publisher = weft.publisher().linger(Duration.ofMinutes(1)).open();
        CompletableFuture<Thread> toldOn =
                publisher.publish("interrupted", new byte[1]).thenApply(position -> Thread.currentThread());

        Thread.currentThread().interrupt();
        catchThrowable(weft::close);

        assertThat(Thread.interrupted()).isTrue();
        while (!toldOn.isDone()) {
            Thread.sleep(10); // A thread that waits for the future may run what is attached to it.
        }
        toldOn.join().join();
    }

    @ParameterizedTest
    @EnumSource
    void threadsThatShareASmallBufferEachKeepTheirOrder(Compression compression) throws Exception {
        String topic = compression.name();
        Map<Long, String> acknowledged = new ConcurrentHashMap<>();
        try (Weft weft = cluster.connect()) {
            Publisher publisher = weft.publisher()
                    .compression(compression)
                    .bufferBytes(64 << 10)
                    .open();
            IntStream.range(0, THREADS)
                    .mapToObj(thread -> CompletableFuture.runAsync(
                            () -> publishInOrder(publisher, topic, thread, acknowledged),
                            task -> new Thread(task).start()))
                    .toList()
                    .forEach(CompletableFuture::join);

            List<Message> read = new ArrayList<>();
            try (Reader reader =
                    weft.reader().topics(topic).fromStart().untilEnd().open()) {
                while (!reader.isFinished()) {
                    read.addAll(reader.poll(Duration.ofSeconds(1)));
                }
            }
            assertThat(read).hasSize(THREADS * MESSAGES_EACH);
            assertThat(read).allMatch(m -> new String(m.value(), UTF_8).equals(acknowledged.get(m.position())));
        }
    }

    @Test
    void closingTheClientWaitsForOutcomes() throws Exception {
        CompletableFuture<Long> position;
        Publisher publisher;
        try (Weft weft = cluster.connect()) {
            publisher = weft.publisher().linger(Duration.ofHours(1)).open();
            position = publisher.publish("t", new byte[1]);
        }

        assertThat(position).isCompletedWithValueMatching(value -> value >= 0);
        assertThatThrownBy(() -> publisher.publish("t", new byte[1])).hasMessageContaining("closed");
        publisher.close();
    }

    @Test
    void aCallbackThatWouldWaitForItsOwnThreadFailsInstead() throws Exception {
        try (Weft weft = cluster.connect();
                Publisher publisher =
                        weft.publisher().linger(Duration.ofHours(1)).open()) {
            CompletableFuture<Void> callback =
                    publisher.publish("t", new byte[1]).thenRun(publisher::flush);

            publisher.flush();

            assertThatThrownBy(callback::join).hasMessageContaining("may not wait");
        }
    }

    private static void publishInOrder(Publisher publisher, String topic, int thread, Map<Long, String> acknowledged) {
        List<CompletableFuture<Long>> positions = IntStream.range(0, MESSAGES_EACH)
                .mapToObj(i -> publisher.publish(topic, text(thread, i).getBytes(UTF_8)))
                .toList();
        publisher.flush();
        assertThat(positions).allMatch(CompletableFuture::isDone);
        assertThat(positions.stream().map(CompletableFuture::join)).isSorted();
        IntStream.range(0, MESSAGES_EACH)
                .forEach(i -> acknowledged.put(positions.get(i).join(), text(thread, i)));
    }

    private static String text(int thread, int i) {
        return thread + "/" + i + "-".repeat(i % 500);
    }
}
