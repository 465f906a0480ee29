package io.weft.peers;

import io.aeron.Publication;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.FragmentHandler;
import io.weft.peers.AeronLayout.Port;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One session with an Aeron Cluster. An entry fits one datagram, and is acknowledged when a majority has synced it and the
 * leader's service has numbered it. The reader is fed by a follower, which spares the leader.
 */
public final class AeronDriver extends SingleWriterDriver {
    private static final long FEED_CONNECTS_NS = 300_000_000;

    private final AeronLayout layout;
    private final MediaDriver driver;
    private final AeronCluster cluster;
    private final Queue<Acknowledgement> unanswered = new ConcurrentLinkedQueue<>();
    private final Thread answers = new Thread(this::takeAnswers, "answers");
    private final UnsafeBuffer sending = new UnsafeBuffer();
    private final IdleStrategy writerIdle;
    private final IdleStrategy readerIdle;
    private final ByteBuffer received = ByteBuffer.allocate(64 << 10);
    private io.aeron.@Nullable Subscription feed;
    private volatile boolean disconnected;

    public AeronDriver(List<String> topics, Map<String, String> settings) throws InterruptedException {
        super(topics);
        layout = AeronLayout.of(settings);
        writerIdle = layout.idle();
        readerIdle = layout.idle();
        driver = MediaDriver.launch(layout.driver(layout.members()));
        cluster = AeronCluster.connect(new AeronCluster.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .egressListener((session, time, buffer, offset, length, header) ->
                        unanswered.remove().at(buffer.getLong(offset)))
                .ingressChannel(AeronLayout.INGRESS)
                .ingressEndpoints(IntStream.range(0, layout.members())
                        .mapToObj(member -> member + "=" + layout.endpoint(member, Port.INGRESS))
                        .collect(Collectors.joining(",")))
                .egressChannel(AeronLayout.UDP + "|endpoint=" + layout.endpoint(layout.members(), Port.INGRESS))
                .idleStrategy(new SleepingMillisIdleStrategy())
                .messageTimeoutNs(TimeUnit.SECONDS.toNanos(60)));
        answers.setDaemon(true);
        answers.start();
        // An entry with no messages finds the end of the log.
        CompletableFuture<Long> end = new CompletableFuture<>();
        append(ByteBuffer.allocate(EntryFormat.HEADER_BYTES), end::complete);
        start(
                end.orTimeout(60, TimeUnit.SECONDS).join(),
                cluster.ingressPublication().maxPayloadLength() - AeronCluster.SESSION_HEADER_LENGTH);
    }

    @Override
    public String name() {
        return "aeron";
    }

    @Override
    void append(ByteBuffer bytes, Acknowledgement acknowledgement) throws InterruptedException {
        unanswered.add(acknowledgement);
        sending.wrap(bytes);
        long result;
        writerIdle.reset();
        while (AeronService.mustRetry(result = cluster.offer(sending, 0, bytes.limit()))) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            writerIdle.idle();
        }
        if (result < 0) {
            throw new IllegalStateException("Aeron's ingress failed: " + Publication.errorString(result));
        }
    }

    private void takeAnswers() {
        IdleStrategy idle = layout.idle();
        while (!disconnected) {
            idle.idle(cluster.pollEgress());
        }
    }

    @Override
    void openReader() {
        int follower = (cluster.leaderMemberId() + 1) % layout.members();
        var opened = cluster.context().aeron().addSubscription(layout.feed(follower), AeronLayout.FEED_STREAM);
        for (int tries = 0; !opened.isConnected(); tries++) {
            if (tries == 100) {
                throw new IllegalStateException("Aeron's member " + follower + " does not feed the reader");
            }
            LockSupport.parkNanos(FEED_CONNECTS_NS);
        }
        LockSupport.parkNanos(FEED_CONNECTS_NS); // The follower learns of the connection later than this end.
        feed = opened;
    }

    @Override
    void read(Duration timeout, Reader reader) {
        FragmentHandler handler = (buffer, offset, length, header) -> {
            buffer.getBytes(offset + Long.BYTES, received.array(), 0, length - Long.BYTES);
            reader.deliver(buffer.getLong(offset), received.clear());
        };
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        readerIdle.reset();
        while (Objects.requireNonNull(feed).poll(handler, 16) == 0 && System.nanoTime() < deadlineNs) {
            readerIdle.idle();
        }
    }

    @Override
    void disconnect() {
        disconnected = true;
        try {
            answers.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        cluster.close();
        driver.close();
    }
}
