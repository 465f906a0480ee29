package io.weft.testing.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Transaction;
import io.weft.client.TransactionAbortedException;
import io.weft.client.Transactor;
import io.weft.client.Weft;
import io.weft.core.catalog.Catalog;
import io.weft.core.catalog.CatalogMessages;
import io.weft.core.catalog.Losses;
import io.weft.core.segment.SegmentInfo;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A simulated cluster with f = 1, and short ways to use transactions on it. Messages are compared by their text. */
final class Desk {
    final SimCluster cluster;
    Weft weft;
    private final Supplier<Catalog> catalog;

    Desk() {
        this(new SimCluster(1, 1).set("shards", "2"));
    }

    Desk(SimCluster cluster) {
        this.cluster = cluster;
        this.catalog = watchCatalog(cluster);
    }

    Desk start() {
        cluster.start();
        reconnect();
        return this;
    }

    /** Ends the client's process. */
    void reconnect() {
        cluster.clientMachine("app").kill();
        weft = cluster.client("app");
    }

    <T> T await(CompletableFuture<T> future) {
        cluster.world().runUntil("a call returns", Duration.ofMinutes(3), future::isDone);
        return future.join();
    }

    void run(long ms) {
        cluster.world().run(Duration.ofMillis(ms));
    }

    Transactor transactor(String name) {
        return await(weft.transactor(name).timeout(Duration.ofHours(1)).openAsync());
    }

    /** Begins a transaction, publishes to "out", and lets that be stored. */
    Transaction stage(Transactor transactor, String... texts) {
        Transaction transaction = await(transactor.beginAsync());
        Stream.of(texts).forEach(text -> transaction.publish("out", bytes(text)));
        run(1_000);
        return transaction;
    }

    /** Stages so many messages of 1,000 bytes. */
    Transaction stageKilobytes(Transactor transactor, int count) {
        Transaction transaction = await(transactor.beginAsync());
        for (int i = 0; i < count; i++) {
            transaction.publish("out", new byte[1_000]);
        }
        run(2_000);
        return transaction;
    }

    /** Returns the last position. Each is its own key. */
    long publish(String topic, List<String> texts) {
        Publisher publisher = await(weft.publisher().batchBytes(8 << 10).openAsync());
        CompletableFuture<Long> last = null;
        for (String text : texts) {
            last = publisher.publish(topic, bytes(text), bytes(text));
        }
        await(publisher.closeAsync());
        return last.join();
    }

    /** Returns the last position. */
    long publishKilobytes(int count) {
        return publish("plain", Collections.nCopies(count, "x".repeat(500)));
    }

    /** All that is kept, from a position to the log's end. */
    List<Message> log(long from) {
        long end = cluster.status().end();
        Reader reader = await(weft.reader().from(from).until(end).openAsync());
        List<Message> all = new ArrayList<>();
        for (int turns = 0; !reader.isFinished(); turns++) {
            if (turns == 3_000) {
                throw new AssertionError("the reader stands at " + reader.position() + " of " + end);
            }
            run(10);
            all.addAll(reader.poll(Duration.ZERO));
        }
        await(reader.closeAsync());
        return all;
    }

    List<String> texts() {
        return texts(log(0));
    }

    /** Polls for a second. */
    List<String> poll(Reader reader) {
        List<Message> all = new ArrayList<>();
        for (int turn = 0; turn < 100; turn++) {
            run(10);
            all.addAll(reader.poll(Duration.ZERO));
        }
        return texts(all);
    }

    List<OpenTransaction> open() {
        return await(weft.admin().transactions().list());
    }

    /** The closed segments that are pinned. */
    List<Long> pinnedSegments() {
        return catalog.get().losses().list().stream()
                .map(Losses.Listed::segment)
                .filter(segment -> segment.mark() == CatalogMessages.Closed.PINNED)
                .map(CatalogMessages.Closed::id)
                .toList();
    }

    /** Those of the segments that any broker has a file of. A disk's log may have a deleted one's last bytes until it is used again. */
    List<Long> withFiles(List<Long> segments) {
        List<String> paths = cluster.machines().stream()
                .flatMap(node -> node.disk().paths().stream())
                .toList();
        return segments.stream()
                .filter(segment -> paths.stream().anyMatch(path -> path.matches(".*/0*" + segment + "\\D.*")))
                .toList();
    }

    /** What the files of closed segments of batches take on all brokers. */
    long storedBatchBytes() {
        return cluster.machines().stream()
                .mapToLong(node -> StoredCopies.fileBytes(node.disk(), batchSegments()))
                .sum();
    }

    private List<Long> batchSegments() {
        return catalog.get().losses().list().stream()
                .map(Losses.Listed::segment)
                .filter(segment -> segment.kind() == SegmentInfo.Kind.BATCHES)
                .map(CatalogMessages.Closed::id)
                .toList();
    }

    /** Gives that of the voter which has applied a command last. Call it before the cluster starts. */
    static Supplier<Catalog> watchCatalog(SimCluster cluster) {
        AtomicReference<Catalog> latest = new AtomicReference<>();
        cluster.onEachRoot(root -> root.inspect(
                parts -> parts.stream().filter(Catalog.class::isInstance).forEach(part -> latest.set((Catalog) part))));
        return latest::get;
    }

    void restartAll() {
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    void assertAborted(CompletableFuture<?> commit, String cause) {
        assertThatThrownBy(() -> await(commit))
                .cause()
                .isInstanceOf(TransactionAbortedException.class)
                .hasMessageContaining(cause);
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    static List<String> texts(List<Message> messages) {
        return messages.stream()
                .map(message -> new String(message.value(), UTF_8))
                .toList();
    }
}
