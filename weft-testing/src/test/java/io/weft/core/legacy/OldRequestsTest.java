package io.weft.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.core.legacy.SummaryMessages.AskSummaries;
import io.weft.core.legacy.SummaryMessages.Edge;
import io.weft.core.legacy.SummaryMessages.Partitioned;
import io.weft.core.legacy.SummaryMessages.Summaries;
import io.weft.core.legacy.TallyMessages.AddSummary;
import io.weft.core.legacy.TallyMessages.AskStoredSummary;
import io.weft.core.legacy.TallyMessages.NamedEdge;
import io.weft.core.legacy.TallyMessages.NamedTrack;
import io.weft.core.legacy.TallyMessages.StoredSummary;
import io.weft.core.legacy.TallyMessages.TrimIfKnown;
import io.weft.protocol.admin.AdminMessages.Trimmed;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What nodes and clients of release 0.3 send, to a cluster on its disks. */
class OldRequestsTest {
    private final StoredKafkaCluster stored = new StoredKafkaCluster();
    private final SimCluster cluster = stored.load();

    OldRequestsTest() throws IOException {}

    /** A voter that took either of the first two would diverge from those of 0.3. */
    @Test
    void itsTrimTakesEffectOnlyWhereItsSummariesLeaveNoDoubt() {
        start(3);
        long end = publishHundred();
        long position = end - 50;

        assertThat(trim(position, List.of())).as("beyond the summaries").isEqualTo(stored.start());

        summarize(end);
        assertThat(trim(position, List.of())).as("not known for each partition").isEqualTo(stored.start());

        assertThat(trim(position, edgesAt(position))).isEqualTo(position);
    }

    @Test
    void itsClientsCanTellWhichTopicsAreEmptyAfterTheUpgrade() {
        start(5);
        cluster.await(cluster.client("app").log().topicCountsAsync());

        Summaries summaries = (Summaries)
                ask(Service.LAG, new AskSummaries(List.of(new Partitioned("gone", 1), new Partitioned("orders", 1))));

        assertThat(summaries.topics()).map(topic -> topic.unknown().runs()).containsExactly(0, 1);
    }

    private void start(int releaseOfLast) {
        cluster.machine(3).speakRelease(releaseOfLast);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    /** Returns the log's end. */
    private long publishHundred() {
        Publisher publisher = cluster.await(cluster.client("app").publisher().openAsync());
        IntStream.range(0, 100).forEach(i -> publisher.publish("plain", new byte[1]));
        cluster.await(publisher.flushAsync());
        return cluster.status().end();
    }

    private void summarize(long end) {
        long covered = ((StoredSummary) ask(Service.ROOT, new AskStoredSummary(List.of()))).covered();
        Track run = new Track(new long[] {end - 100, end - 1, 100, 0, 0});
        List<NamedTrack> tracks = List.of(new NamedTrack("plain", TallyMessages.WHOLE_TOPIC, run));
        ask(Service.ROOT, new AddSummary(covered, end, Long.MAX_VALUE, true, tracks));
    }

    private static List<NamedEdge> edgesAt(long position) {
        return StoredKafkaCluster.PARTITIONS.entrySet().stream()
                .map(topic ->
                        new NamedEdge(topic.getKey(), new Edge(0, position, lastEnds(topic.getValue(), position))))
                .toList();
    }

    private static long[] lastEnds(int partitions, long position) {
        return LongStream.range(0, partitions).map(index -> position - index).toArray();
    }

    private long trim(long position, List<NamedEdge> edges) {
        return ((Trimmed) ask(Service.ROOT, new TrimIfKnown(position, true, edges))).start();
    }

    /** The reply, or a failure. */
    private <R> Object ask(Service service, Request<R> request) {
        Loop loop = cluster.clientMachine("old").newLoop();
        Endpoint leader =
                new Endpoint(cluster.machine(cluster.status().rootLeader()).address(), service);
        CompletableFuture<Object> answer = new CompletableFuture<>();
        loop.execute(() -> OneCall.send(loop, leader, request, 2_000_000_000L, answer::complete, answer::complete));
        return cluster.await(answer);
    }
}
