package io.weft.testing.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.core.epochlog.Digest;
import io.weft.core.epochlog.DigestFeed;
import io.weft.core.epochlog.DigestFeeds;
import io.weft.core.epochlog.IndexServer;
import io.weft.core.epochlog.ListedTopics;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.membership.NodeAgent;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.index.DigestHeader;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A node with no role that follows one feed, and keeps what that says. */
public final class FeedProbe {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final SimMachine machine;
    final List<Seen> digests = new ArrayList<>();
    ListedTopics listed = ListedTopics.UNKNOWN;
    private final SimCluster cluster;
    private final IntPredicate buckets;
    private final List<Row> rows = new ArrayList<>();
    private final Loop loop;
    private DigestFeed feed;
    private boolean pulling = true;
    private long position;
    private boolean trimmed;

    /** What a digest said before the feed passed it. */
    record Seen(boolean isMarker, boolean isHole, boolean isBatch, int messages, boolean hasRows, DigestHeader header) {
        Seen(Digest digest) {
            this(
                    digest.isMarker(),
                    digest.isHole(),
                    digest.isBatch(),
                    digest.messages(),
                    digest.hasRows(),
                    new DigestHeader());
            header.copyFrom(digest.header());
        }
    }

    private record Row(long position, long topic, int slot, long timestampMs) {}

    /** It follows all topics from a position, with rows. */
    public FeedProbe(SimCluster cluster, long from) {
        this(cluster, from, bucket -> true, digest -> true);
    }

    FeedProbe(SimCluster cluster, long from, IntPredicate buckets, Predicate<Digest> needsRows) {
        this.cluster = cluster;
        this.buckets = buckets;
        this.position = from;
        int id = cluster.addNode("");
        machine = cluster.machine(id);
        SimHost host = machine.start(cluster.settings(id));
        loop = host.newLoop("feed");
        loop.execute(() -> {
            NodeAgent agent = new NodeAgent(host);
            LocalIndex index = IndexServer.start(host, agent);
            agent.start();
            feed = new DigestFeeds(index, loop, () -> listed).open(from, buckets, needsRows, this::pull);
        });
    }

    public void setPulling(boolean on) {
        pulling = on;
        loop.execute(this::pull);
    }

    void hurry() {
        loop.execute(() -> feed.hurry());
    }

    long position() {
        return position;
    }

    boolean isTrimmed() {
        return trimmed;
    }

    long fetchedBytes() {
        return machine.traffic().bytesReceived(Service.FETCH);
    }

    public long lostPositions() {
        return digests.stream().filter(Seen::isHole).mapToLong(Seen::messages).sum();
    }

    void await(long end) {
        cluster.world().runUntil("the feed is at " + end, PATIENCE, () -> position >= end);
    }

    /** Compares the rows of its buckets with what a reader gets from a position to the log's end. */
    public void assertAgreesWithAReader(long from) {
        long end = cluster.status().end();
        Reader reader =
                cluster.await(cluster.client("reader-of-" + machine.address().replace(':', '-'))
                        .reader()
                        .from(from)
                        .openAsync());
        List<Row> read = new ArrayList<>();
        cluster.world().runUntil("all is read", PATIENCE, () -> {
            for (Message message : reader.poll(Duration.ZERO)) {
                read.add(new Row(message.position(), Topics.id(message.topic()), message.slot(), message.timestamp()));
            }
            return reader.position() >= end;
        });
        await(end);
        Predicate<Row> wanted =
                row -> row.position >= from && row.position < end && buckets.test(Topics.bucket(row.topic));
        assertThat(rows.stream().filter(wanted).toList())
                .isNotEmpty()
                .isEqualTo(read.stream().filter(wanted).toList());
    }

    private void pull() {
        for (Digest next = pulling ? feed.peek() : null; next != null; next = feed.peek()) {
            assertThat(next.endPosition()).isGreaterThanOrEqualTo(position + (next.isMarker() ? 0 : 1));
            if (next.hasRows()) {
                next.forEach((at, topic, partitioning, slot, bodyBytes, timestampMs) ->
                        rows.add(new Row(at, topic, slot, timestampMs)));
            }
            digests.add(new Seen(next));
            feed.advance();
            position = next.endPosition();
        }
        assertThat(feed.position()).isGreaterThanOrEqualTo(position);
        position = feed.position();
        trimmed = feed.isTrimmed();
    }
}
