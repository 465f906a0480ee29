package io.weft.testing.topicindex;

import static io.weft.protocol.topicindex.Lookup.WHOLE_TOPIC;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.MessageBatch;
import io.weft.client.Publisher;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.testing.cluster.IndexCheck;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexers against a plain model, and what they may cost and hold up. */
class TopicIndexTest {
    private SimCluster cluster = new SimCluster(1, 1).set("index.sample.messages", "100");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void answersAreExactThroughChangesOfTopicsTrimsAndFailovers(int seed) {
        cluster = new SimCluster(seed, 1)
                .set("index.sample.messages", seed % 3 == 0 ? "16384" : "100")
                .set("kafka.partitions", "3")
                .set("shard.gather.batches", seed % 2 == 0 ? "0" : "600000");
        cluster.addNode("broker,sequencer");
        Weft weft = cluster.start().client("admin");
        TopicAdmin topics = weft.admin().topics();
        SplittableRandom random = cluster.world().random().split();
        IndexCheck check = new IndexCheck(cluster);
        MixedLoad load = new MixedLoad(cluster, 6);
        load.publish(200);
        for (int round = 0; round < 12; round++) {
            String name = MixedLoad.topic(random.nextInt(3));
            Topic topic = cluster.await(topics.records(List.of(name))).get(0);
            int victim = 1 + random.nextInt(4);
            switch (round % 6) {
                case 0 -> topics.setPartitions(name, topic.partitions() + 2);
                case 1 -> cluster.machine(victim).cutPower();
                case 2 -> weft.admin().trim(random.nextLong(check.position()));
                case 3 ->
                    topics.change(
                            List.of(new TopicChange.RaiseFloors(
                                    name, topic.created(), check.position() / 2, new long[] {0, check.position() - 40
                                    })),
                            false);
                case 4 -> cluster.machine(victim).pause();
                default -> topics.delete(name);
            }
            load.send(200);
            cluster.machine(victim).resume();
            if (!cluster.machine(victim).isRunning()) {
                cluster.start(victim);
            }
            cluster.awaitHealthy();
            load.publish(50);
            check.noteTopics();
        }

        assertThat(check.finish()).isGreaterThan(400);
        Answer last = check.ask(MixedLoad.topic(5), Lookup.start(WHOLE_TOPIC));
        assertThat(last.start()).isPositive();
        assertThat(last.countedFrom()).as("no trim has lost a count").isZero();
    }

    @Test
    void aProducersBatchesGetTheirOffsetsWithNoReplayAndNoFetch() {
        Weft weft = cluster.set("index.sample.messages", "16384").start().client("producer");
        cluster.await(weft.admin().topics().create("t", 4, Map.of()));
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        IndexCheck check = new IndexCheck(cluster).stop();
        check.ask("t", Lookup.end(0));
        MixedLoad outcomes = new MixedLoad(cluster, 1);
        List<Lookup> lookups = new ArrayList<>();
        for (int batch = 0; batch < 40; batch++) {
            MessageBatch records = publisher.newBatch();
            for (int record = 0; record < 5; record++) {
                records.add("t", batch % 4 + 4 * record, 0, null, List.of(), new byte[1], 0, 1);
            }
            assertThat(publisher.tryPublish(records, outcomes)).isTrue();
            cluster.world().run(ofMillis(10));
            lookups.add(Lookup.atPosition(batch % 4, 5L * batch));
        }

        assertThat(check.ask("t", lookups.toArray(Lookup[]::new)).places().stream()
                        .map(Place::offset))
                .containsExactlyElementsOf(
                        LongStream.range(0, 40).mapToObj(batch -> batch / 4 * 5).toList());
        assertThat(cluster.metric("weft.indexer.replayed")).isZero();
    }

    @Test
    void aTakeoverAndASeekReadOneIntervalHoweverLongTheLogIs() {
        IndexCheck check = new IndexCheck(cluster.start()).stop();
        new MixedLoad(cluster, 1).publish(4000);
        Place end = check.ask("topic-0", Lookup.end(WHOLE_TOPIC)).places().get(0);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        Answer answer = check.ask("topic-0", Lookup.end(WHOLE_TOPIC), Lookup.atPosition(WHOLE_TOPIC, 7777));

        assertThat(answer.places().get(0)).isEqualTo(end);
        assertThat(answer.places().get(1).messages()).isEqualTo(7777);
        assertThat(cluster.metric("weft.indexer.replayed")).isBetween(1.0, end.messages() / 10.0);
        assertThat(cluster.metric("weft.indexer.counted")).isLessThan(end.messages() / 10.0);
    }

    @Test
    void manyTopicsAndWideOnesAreCountedInLittleMemory() {
        int limit = 1 << 20;
        cluster.ids().forEach(id -> cluster.machine(id).limitMemory(MemoryUse.TOPIC_INDEX, limit));
        cluster.set("segment.bytes", "4MiB").start();
        cluster.await(cluster.client("admin").admin().topics().create(MixedLoad.topic(0), 4096, Map.of()));
        IndexCheck check = new IndexCheck(cluster);
        MixedLoad load = new MixedLoad(cluster, 3000);
        for (int round = 0; round < 40; round++) {
            load.publish(50);
            assertThat(cluster.machines())
                    .allMatch(node -> Objects.requireNonNull(node.host())
                                    .memory()
                                    .share(MemoryUse.TOPIC_INDEX)
                                    .usedBytes()
                            <= limit);
        }
        cluster.await(cluster.client("admin").admin().trim(check.position() / 2));

        assertThat(check.finish()).isGreaterThan(400);
    }

    @Test
    void samplesGoWithTheLogAndAQuietTopicKeepsItsCounts() {
        cluster.set("retention.time", "2s").set("segment.bytes", "16KiB").start();
        IndexCheck check = new IndexCheck(cluster);
        new MixedLoad(cluster, 20).publish(300);
        Place quiet = check.ask("topic-7", Lookup.end(0)).places().get(0);
        MixedLoad load = new MixedLoad(cluster, 1);
        load.publish(3000);
        double files = cluster.metric("weft.store.segments");
        load.publish(9000);
        assertThat(cluster.metric("weft.store.segments")).isLessThan(1.2 * files);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();

        Place start = check.ask("topic-7", Lookup.start(0)).places().get(0);
        assertThat(start.messages()).isPositive().isEqualTo(quiet.messages()).isEqualTo(start.offset());
        assertThat(start.lastEnd()).isEqualTo(quiet.lastEnd());
        assertThat(check.finish()).isGreaterThan(400);
    }

    @Test
    void retentionOnABusyLogTrimsAtSamplesAndReplaysNextToNothing() {
        cluster.set("retention.time", "3s").start();
        MixedLoad load = new MixedLoad(cluster, 3);
        load.publish(1500);
        Status.Report before = cluster.status();
        double replayedBefore = cluster.metric("weft.indexer.replayed");

        load.publish(3000);

        long trimmed = cluster.status().start() - before.start();
        assertThat(trimmed).isGreaterThan((cluster.status().end() - before.end()) * 8 / 10);
        assertThat(cluster.metric("weft.indexer.replayed") - replayedBefore).isLessThan(trimmed / 20.0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "600000"})
    void theBucketsOfAStuckIndexerMove(String gatherBatches) {
        IndexCheck check = new IndexCheck(
                        cluster.set("shard.gather.batches", gatherBatches).start())
                .stop();
        MixedLoad load = new MixedLoad(cluster, 3);
        int stuck = cluster.status().shards().get(0).node();
        dropFetchesOf(List.of(cluster.machine(stuck)));
        load.publish(200);

        Status.Report status = cluster.awaitStatus(
                "they have moved", report -> report.shards().stream().noneMatch(shard -> shard.node() == stuck));

        assertThat(check.ask("topic-0", Lookup.end(0)).through()).isEqualTo(status.end());
    }

    @Test
    void theyStayIfNoOtherNodeCanReadOnEither() {
        MixedLoad load = new MixedLoad(cluster.start(), 3);
        List<Status.Shard> before = cluster.status().shards();
        dropFetchesOf(cluster.machines());
        load.publish(200);
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.status().lateIndexers()).isNotEmpty();
        assertThat(cluster.status().shards()).isEqualTo(before);
    }

    private void dropFetchesOf(List<SimMachine> machines) {
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.FETCH
                                && frame.type() == FrameType.FETCH
                                && machines.contains(frame.from())
                        ? Verdict.DROP
                        : Verdict.DELIVER);
    }

    @Test
    void aStuckIndexerHoldsUpNoPublisherAndShowsInTheStatus() {
        IndexCheck check = new IndexCheck(cluster.start()).stop();
        MixedLoad load = new MixedLoad(cluster, 3);
        boolean[] stuck = {true};
        cluster.world()
                .network()
                .intercept(frame -> stuck[0] && frame.service() == Service.FETCH ? Verdict.DROP : Verdict.DELIVER);
        load.publish(200);

        Status.Report status =
                cluster.awaitStatus("it shows", report -> !report.lateIndexers().isEmpty());
        assertThat(status.ready()).isTrue();
        assertThat(status.lateIndexers()).containsExactly(status.shards().get(0).node());
        stuck[0] = false;
        cluster.awaitStatus("it has caught up", report -> report.lateIndexers().isEmpty());
        assertThat(check.ask("topic-0", Lookup.end(0)).through()).isEqualTo(status.end());
    }

    @Test
    void indexersShareTheTopics() {
        cluster.set("shards", "3").set("shard.gather.batches", "0").start();
        cluster.awaitStatus(
                "the shards are spread",
                status -> status.shards().stream()
                                .map(Status.Shard::node)
                                .distinct()
                                .count()
                        == 3);
        IndexCheck check = new IndexCheck(cluster);
        new MixedLoad(cluster, 200).publish(1000);
        check.finish();

        long end = cluster.status().end();
        assertThat(cluster.metric("weft.indexer.counted")).isEqualTo(end);
        assertThat(cluster.machines())
                .allMatch(node -> Objects.requireNonNull(node.host())
                                .metrics()
                                .get("weft.indexer.counted")
                                .counter()
                                .count()
                        < end / 2.0);
    }

    @Test
    void anUpgradeCountsWhatIsKeptAndNumbersItByPosition() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        cluster = stored.load();
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        IndexCheck check = new IndexCheck(cluster).stop();
        Answer before = check.ask("orders", Lookup.end(WHOLE_TOPIC), Lookup.atOffset(1, 0));
        Publisher publisher = cluster.await(cluster.client("later").publisher().openAsync());
        for (int i = 0; i < 6; i++) {
            cluster.await(publisher.publish("orders", i % 2, 0, null, List.of(), new byte[1]));
        }

        List<StoredKafkaCluster.Stored> kept = stored.messages().stream()
                .filter(message -> message.topic().equals("orders") && message.position() >= stored.start())
                .toList();
        assertThat(before.countedFrom()).isEqualTo(stored.start());
        assertThat(before.places().get(0).messages()).isEqualTo(kept.size());
        assertThat(before.places().get(1).offset())
                .isEqualTo(kept.stream()
                        .filter(message -> message.partition() == 1)
                        .findFirst()
                        .orElseThrow()
                        .position());
        assertThat(check.ask("orders", Lookup.end(1)).places().get(0).offset())
                .isEqualTo(stored.messages().size() + 3);
    }

    @Test
    void impossibleLookupsAreRefusedAndAnUnknownTopicIsEmpty() {
        IndexCheck check = new IndexCheck(cluster.start());

        assertThat(check.ask("none", Lookup.end(0)).topicVersion()).isEqualTo(-1);
        assertThatThrownBy(() -> check.ask("t", Lookup.end(-2))).hasMessageContaining("no possible");
        assertThatThrownBy(() -> check.ask("a b", Lookup.end(0))).hasMessageContaining("no possible");
    }
}
