package io.weft.testing.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.weft.client.BatchCallback;
import io.weft.client.MessageBatch;
import io.weft.client.PublishException;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.publish.Submissions;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimNetwork.Frame;
import io.weft.testing.sim.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A publisher of one-message batches that notes every outcome. Times are simulated. */
final class Sender implements BatchCallback {
    final Publisher publisher;
    final List<Long> positions = new ArrayList<>();
    final List<PublishException> failures = new ArrayList<>();
    final List<Long> latenciesNs = new ArrayList<>();
    int pushedBack;
    String topic = "t";
    /** Further batches wait here, and that counts as their latency. */
    int mostInFlight = Integer.MAX_VALUE;

    private final SimWorld world;
    private final MessageBatch batch;
    private final ArrayDeque<Long> sentNs = new ArrayDeque<>();
    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();

    private Sender(SimWorld world, Publisher publisher) {
        this.world = world;
        this.publisher = publisher;
        this.batch = publisher.newBatch();
    }

    static Sender open(SimCluster cluster, PublisherBuilder builder) {
        return open(cluster, builder, 1).get(0);
    }

    static List<Sender> open(SimCluster cluster, PublisherBuilder builder, int count) {
        List<CompletableFuture<Publisher>> opening =
                Stream.generate(builder::openAsync).limit(count).toList();
        return opening.stream()
                .map(publisher -> new Sender(cluster.world(), cluster.await(publisher)))
                .toList();
    }

    /** The sequences of the batches whose payloads a frame carries. */
    static List<Long> payloadsIn(Frame frame) {
        return submissionsIn(frame, Submissions.BATCH).stream()
                .map(at -> Batches.firstSequence(frame.body(), at + Submissions.BATCH_PREFIX_BYTES))
                .toList();
    }

    /** Where a frame has submissions of one kind. */
    static List<Integer> submissionsIn(Frame frame, byte kind) {
        List<Integer> indexes = new ArrayList<>();
        ByteBuf body = Submissions.withoutPadding(frame.body());
        for (int at = 0;
                frame.type() == FrameType.BATCHES && at < body.writerIndex();
                at += Submissions.length(body, at)) {
            if (Submissions.kind(body, at) == kind) {
                indexes.add(at);
            }
        }
        return indexes;
    }

    /** Waits for all outcomes, and checks that each is a position, in send order and given to nobody else. */
    static void assertAllOrdered(SimCluster cluster, List<Sender> senders) {
        for (Sender sender : senders) {
            // A flush does not wait for what the sender still holds back.
            cluster.world().runUntil("all is published", Duration.ofSeconds(1), sender.waiting::isEmpty);
            cluster.await(sender.publisher.flushAsync());
            assertThat(sender.failures).isEmpty();
            assertThat(sender.sentNs).isEmpty();
            assertThat(sender.positions).isSorted();
        }
        long[] all = senders.stream()
                .flatMap(sender -> sender.positions.stream())
                .mapToLong(position -> position)
                .sorted()
                .toArray();
        assertThat(IntStream.range(0, all.length).filter(i -> all[i] != i).findFirst())
                .as("the first position that was skipped or given twice")
                .isEmpty();
        assertThat(cluster.status().end()).isEqualTo(all.length);
    }

    /** The 99th percentile of the latencies since the last call. */
    static long takeP99Ns(List<Sender> senders) {
        List<Long> all = senders.stream()
                .flatMap(sender -> sender.latenciesNs.stream())
                .sorted()
                .toList();
        senders.forEach(sender -> sender.latenciesNs.clear());
        return all.get(all.size() * 99 / 100);
    }

    static long longestNs(List<Sender> senders) {
        return senders.stream()
                .flatMap(sender -> sender.latenciesNs.stream())
                .max(Long::compare)
                .orElseThrow();
    }

    void send() {
        send(100);
    }

    /** A value begins with the time, if that fits. */
    void send(int valueBytes) {
        byte[] value = new byte[valueBytes];
        if (valueBytes >= Long.BYTES) {
            ByteBuffer.wrap(value).putLong(world.nowNs());
        }
        if (sentNs.size() < mostInFlight ? tryPublish(value) : waiting.add(value)) {
            sentNs.add(world.nowNs());
        } else {
            batch.clear();
            pushedBack++;
        }
    }

    /** Sends at random times, at a mean rate, from now on. */
    void sendFor(Duration duration, double perSecond) {
        sendFor(duration, perSecond, 100);
    }

    void sendFor(Duration duration, double perSecond, int valueBytes) {
        sendUntil(world.nowNs() + duration.toNanos(), perSecond, valueBytes);
    }

    /** Sends at random times too, but exactly the expected number. */
    void sendExactly(Duration duration, double perSecond, int valueBytes) {
        for (long left = Math.round(perSecond * (double) duration.toSeconds()); left > 0; left--) {
            world.after(Duration.ofNanos(world.random().nextLong(duration.toNanos())), () -> send(valueBytes));
        }
    }

    int outstanding() {
        return sentNs.size();
    }

    private boolean tryPublish(byte[] value) {
        return publisher.tryPublish(batch.add(topic, null, value), this);
    }

    private void sendUntil(long endNs, double perSecond, int valueBytes) {
        world.after(Duration.ofNanos((long) (world.random().nextExponential() * 1e9 / perSecond)), () -> {
            if (world.nowNs() < endNs) {
                send(valueBytes);
                sendUntil(endNs, perSecond, valueBytes);
            }
        });
    }

    @Override
    public void onOrdered(long firstPosition, int messages) {
        positions.add(firstPosition);
        latenciesNs.add(world.nowNs() - sentNs.remove());
        if (!waiting.isEmpty()) {
            assertThat(tryPublish(waiting.remove())).isTrue();
        }
    }

    @Override
    public void onFailed(PublishException failure, int messages) {
        failures.add(failure);
        sentNs.remove();
    }
}
