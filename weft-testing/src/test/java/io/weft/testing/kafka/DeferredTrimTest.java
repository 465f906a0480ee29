package io.weft.testing.kafka;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.fetch.Fetcher;
import io.weft.kafka.fetch.OffsetFinder;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.segment.FetchMessages;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An admin trims a stopped or full log, whose first partition is too busy for its summary to show what it loses. */
class DeferredTrimTest {
    private static final String TOPIC = "orders";
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5, 6);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;
    private Publisher publisher;
    private long lastLost;
    private long position;

    @BeforeEach
    void start() {
        cluster.set("root.snapshot.entries", "16")
                .set("disk.reserved.bytes", "4MiB")
                .set("segment.bytes", "256KiB");
        VOTERS.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
        cluster.await(weft.admin().topics().create(TOPIC, 2, Map.of()));
        cluster.await(weft.log().setPartitionsAsync(List.of(new Partitioned(TOPIC, 2))));
        publisher = cluster.await(weft.publisher().openAsync());
        List<CompletableFuture<Long>> own = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            own.add(publisher.publish(TOPIC, 0, 0, null, List.of(), new byte[2000]));
            IntStream.range(0, i % 2 == 0 ? 6 : 1).forEach(other -> publisher.publish("others", new byte[1]));
            cluster.world().run(ofMillis(i % 100 == 0 ? 100 : 0));
        }
        lastLost = cluster.await(own.get(2001));
        position = cluster.await(own.get(2002));
        cluster.await(publisher.flushAsync());
        cluster.world().run(ofSeconds(2));
    }

    @Test
    void readersSeeTheTrimBeforeTheLeaderHasReadWhatItTook() {
        Reader early = cluster.await(weft.reader().from(0).bufferBytes(1024).openAsync());
        Reader filtered = cluster.await(
                weft.reader().from(0).topics(TOPIC).bufferBytes(1024).openAsync());
        trimStoppedLog();
        startBrokersButLetNoVoterRead();

        assertThat(cluster.status().start()).isEqualTo(position);
        assertThat(cluster.await(weft.log().boundsAsync()).start()).isEqualTo(position);
        assertThatThrownBy(() -> cluster.await(weft.reader().from(position - 1).openAsync()))
                .hasCauseInstanceOf(TrimmedException.class);
        for (Reader reader : List.of(early, filtered)) {
            assertThatThrownBy(() -> pollFor(reader, ofSeconds(5)))
                    .isInstanceOfSatisfying(
                            TrimmedException.class,
                            trimmed -> assertThat(trimmed.start()).isEqualTo(position));
        }
        assertThat(pollFor(cluster.await(weft.reader().openAsync()), ofSeconds(2)))
                .startsWith(position);
        assertThat(cluster.await(weft.admin().trim(0))).isEqualTo(position);
    }

    @Test
    void aGroupsLagLeavesOutWhatItTook() {
        Reader member = cluster.await(weft.reader().group("g").from(0).openAsync());
        cluster.await(member.closeAsync());
        cluster.await(weft.groups().resetAsync("g", 0));
        trimStoppedLog();
        startBrokersButLetNoVoterRead();

        var group = List.of(cluster.await(weft.groups().describeAsync("g")));
        assertThat(cluster.await(weft.groups().lagsAsync(group, false, Long.MAX_VALUE))
                        .get("g")
                        .messages())
                .isEqualTo(cluster.status().end() - position);
    }

    @Test
    void kafkasConsumersWaitUntilTheyCanBeToldThoughEveryVoterRestarts() {
        trimStoppedLog();
        VOTERS.forEach(id -> cluster.machine(id).cutPower());
        VOTERS.forEach(cluster::start);
        startBrokersButLetNoVoterRead();
        Fetcher.Context listener = SimFetching.on(cluster);
        cluster.await(listener.topics().refresh());

        assertThat(earliest(listener)).containsExactly(Errors.LEADER_NOT_AVAILABLE, 0L);
        assertThat(fetchError(listener, lastLost)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        cluster.world().run(ofSeconds(40));
        assertThat(earliest(listener)).containsExactly(lastLost + 1, 0L);
        assertThat(fetchError(listener, lastLost)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    /** Reading takes longer than a client tries one request. */
    @Test
    void theTrimOfAFullLogIsNotRefusedAndEndsOnceItHasMadeRoom() {
        BROKERS.stream()
                .map(id -> cluster.machine(id).disk())
                .forEach(disk -> disk.setCapacity(disk.usedBytes() + (3 << 20)));
        cluster.awaitStatus("the disks are full", report -> !report.ready());
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.FETCH ? Verdict.delay(ofSeconds(20)) : Verdict.DELIVER);
        CompletableFuture<Long> trim = weft.admin().trim(position);
        cluster.world().run(ofSeconds(15));

        assertThat(trim).isNotDone();
        assertThat(cluster.status().start()).isEqualTo(position);
        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        assertThat(cluster.await(trim)).isEqualTo(position);
        assertThat(cluster.await(weft.log().summarizeAsync(List.of(new Partitioned(TOPIC, 2))))
                        .get(0)
                        .contents(0)
                        .earliest())
                .isEqualTo(lastLost + 1);
        cluster.awaitStatus("there is room", report -> report.ready());
        cluster.await(publisher.publish("others", new byte[1]));
    }

    @Test
    void itIsCarriedOutThoughTheBrokersComeBackEmpty() {
        trimStoppedLog();
        BROKERS.forEach(id -> cluster.machine(id).disk().wipe());
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(120));

        assertThat(cluster.await(weft.log().summarizeAsync(List.of(new Partitioned(TOPIC, 2))))
                        .get(0)
                        .start())
                .isEqualTo(position);
    }

    private void trimStoppedLog() {
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
        assertThat(cluster.await(weft.admin().trim(position))).isEqualTo(position);
    }

    /** Only the reading of topics has a filter, which makes the frame longer. */
    private void startBrokersButLetNoVoterRead() {
        List<SimMachine> voters = VOTERS.stream().map(cluster::machine).toList();
        cluster.world()
                .network()
                .intercept(frame -> voters.contains(frame.from())
                                && frame.type() == FrameType.FETCH
                                && frame.body().readableBytes() > FetchMessages.FETCH_BYTES
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();
        assertThat(cluster.await(weft.log().summarizeAsync(List.of(new Partitioned(TOPIC, 2))))
                        .get(0)
                        .start())
                .as("what has been deleted")
                .isLessThan(position - 1);
    }

    private List<Long> pollFor(Reader reader, Duration duration) {
        List<Long> positions = new ArrayList<>();
        for (int round = 0; round < duration.toMillis() / 10; round++) {
            reader.poll(Duration.ZERO).forEach(message -> positions.add(message.position()));
            cluster.world().run(ofMillis(10));
        }
        return positions;
    }

    /** For each partition, its offset or its error. */
    private List<Object> earliest(Fetcher.Context listener) {
        ListOffsetsTopic topic = new ListOffsetsTopic().setName(TOPIC);
        IntStream.range(0, 2)
                .mapToObj(index -> new ListOffsetsPartition()
                        .setPartitionIndex(index)
                        .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP))
                .forEach(topic.partitions()::add);
        ListOffsetsRequestData request = new ListOffsetsRequestData().setTopics(List.of(topic));
        return cluster
                .await(Futures.on(listener.loop(), () -> new OffsetFinder(listener, Caller.SELF).find(request)))
                .topics()
                .get(0)
                .partitions()
                .stream()
                .map(answer -> answer.errorCode() == 0 ? (Object) answer.offset() : Errors.forCode(answer.errorCode()))
                .toList();
    }

    private Errors fetchError(Fetcher.Context listener, long offset) {
        FetchRequestData request = new FetchRequestData()
                .setTopics(List.of(new FetchTopic()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(new FetchPartition().setFetchOffset(offset)))));
        return cluster.await(Futures.on(
                listener.loop(),
                () -> new Fetcher(listener)
                        .fetch(
                                Caller.SELF,
                                request,
                                response -> Errors.forCode(((FetchResponseData) response)
                                        .responses()
                                        .get(0)
                                        .partitions()
                                        .get(0)
                                        .errorCode()))));
    }
}
