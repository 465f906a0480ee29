package io.weft.testing.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.TopicAdmin;
import io.weft.client.Weft;
import io.weft.core.host.Disk;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What status says of full disks, and what nodes can still do on them. */
class FullDisksTest {
    private static final long RESERVE = 64 << 20;
    private static final int MESSAGES = 200;
    private static final String CASES = "io.weft.testing.store.StorageFaultsTest#cases";

    /** Four of six disks are left with about their reserve, at f = 2. */
    @ParameterizedTest
    @ValueSource(ints = {-1 << 20, 1 << 20, 3 << 20, 8 << 20})
    void statusSaysFullExactlyWhenPublishesAreRefused(int beyondReserve) throws IOException {
        SimCluster cluster =
                new SimCluster(1, 2).set("disk.reserved.bytes", "64MiB").set("segment.bytes", "128MiB");
        cluster.addNode("broker");
        Publisher publisher = cluster.await(cluster.start()
                .client("app")
                .publisher()
                .deliveryTimeout(ofSeconds(3))
                .openAsync());
        cluster.await(publisher.publish("t", null, new byte[1]));
        cluster.machines().subList(0, 4).forEach(machine -> leave(machine, RESERVE + beyondReserve));
        cluster.world().run(ofSeconds(1));

        boolean ready = cluster.status().ready();
        String value = "the message whose copies are counted";
        boolean acknowledged = cluster.await(
                publisher.publish("t", null, value.getBytes(ISO_8859_1)).handle((position, lost) -> lost == null));
        if (acknowledged) {
            assertThat(syncedCopies(cluster, value)).isGreaterThanOrEqualTo(3);
        }
        assertThat(acknowledged).isEqualTo(beyondReserve > 0);
        assertThat(ready).as("what status said").isEqualTo(acknowledged);
    }

    /** Commits fill the epoch log, which cannot be trimmed while an earlier message is kept. */
    @ParameterizedTest
    @MethodSource(CASES)
    void commitsCannotUseUpWhatNodesNeed(long seed, int faults) {
        SimCluster cluster = written(new SimCluster(seed, faults).set("disk.reserved.bytes", "4MiB"));
        cluster.machines().forEach(machine -> leave(machine, 4 << 20));
        Groups groups = cluster.client("consumer").groups();
        Repeater commits = new Repeater(
                cluster,
                16,
                (group, count) -> groups.commitOffsetsAsync(
                        "g" + group, 0, Map.of("partition", new GroupInfo.Offset(count, "n".repeat(200)))));
        commits.awaitEnd();
        assertThat(commits.failure).contains("disks are full");
        assertThat(cluster.status().waitingFor()).contains("commits");
        Reader member = cluster.await(
                cluster.client("member").reader().group("new").from(0).openAsync());
        readAll(cluster, member);
        readAll(
                cluster,
                cluster.await(cluster.client("named")
                        .reader()
                        .topics("t")
                        .group("named")
                        .openAsync()));
        cluster.machines().forEach(machine -> assertThat(machine.isRunning()).isTrue());

        int committed = commits.done;
        restartReadAndTrim(cluster);
        cluster.world().runUntil("commits go on", ofSeconds(10), () -> commits.done > committed);
    }

    /** With the smallest limit, every slice of the load has to be stored before it is proposed. */
    @ParameterizedTest
    @MethodSource(CASES)
    void anotherProgramTakesTheLastBytesUnderLoad(long seed, int faults) {
        takeTheLastBytes(seed, faults, ofSeconds(20));
    }

    /** A trim of so short a log frees little. */
    @ParameterizedTest
    @MethodSource(CASES)
    void anotherProgramTakesTheLastBytesEarly(long seed, int faults) {
        takeTheLastBytes(seed, faults, ofSeconds(5));
    }

    private static void takeTheLastBytes(long seed, int faults, Duration loaded) {
        SimCluster cluster = new SimCluster(seed, faults)
                .set("disk.reserved.bytes", "256KiB")
                .set("shard.inline.bytes", "64")
                .start();
        SimLoad load = new SimLoad(cluster, 12, 200, ofSeconds(3));
        cluster.world().run(loaded);
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));
        cluster.world().run(ofSeconds(8));
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        cluster.awaitStatus(
                "the nodes are back", report -> report.nodes().stream().allMatch(node -> node.up()));
        cluster.world().run(ofSeconds(5));
        cluster.machines().forEach(machine -> assertThat(machine.isRunning()).isTrue());

        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(false));
        cluster.await(cluster.client("operator").admin().trim(cluster.status().end()));
        cluster.world().run(ofSeconds(2));
        cluster.awaitHealthy();
        load.finish();
    }

    /** Changes that are not commits are let in for a while longer, and there is no end of them here. */
    @Test
    void noStreamOfRequestsOutgrowsTheRootsFiles() {
        SimCluster cluster = written(new SimCluster(1, 1).set("disk.reserved.bytes", "256KiB"));
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));
        Groups groups = cluster.client("operator").groups();
        Repeater resets = new Repeater(cluster, 64, (group, count) -> groups.resetAsync(group + "g".repeat(100), 0));
        resets.awaitEnd();
        assertThat(resets.failure).contains("disks are full");
        restartReadAndTrim(cluster);
    }

    /** Each round has about 250 KiB, and all together are several times what the voters own. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noChangesOfTopicsOutgrowTheRootsFiles(boolean creates) {
        SimCluster cluster = written(
                new SimCluster(1, 1).set("disk.reserved.bytes", "256KiB").set("topics.max", "100000"));
        TopicAdmin topics = cluster.client("operator").admin().topics();
        IntFunction<Stream<String>> names =
                round -> IntStream.range(0, 1000).mapToObj(i -> round + "-" + i + "x".repeat(creates ? 230 : 1));
        IntFunction<CompletableFuture<?>> create = round -> topics.change(
                names.apply(round)
                        .<TopicChange>map(name -> new TopicChange.Create(name, 1, List.of()))
                        .toList(),
                false);
        List<SettingText> settings = Stream.of(
                        "segment.ms",
                        "segment.bytes",
                        "segment.index.bytes",
                        "segment.jitter.ms",
                        "index.interval.bytes",
                        "file.delete.delay.ms",
                        "flush.messages",
                        "flush.ms")
                .map(name -> new SettingText("kafka." + name, "1073741824"))
                .toList();
        IntFunction<CompletableFuture<?>> configure = round -> topics.change(
                names.apply(round)
                        .<TopicChange>map(name -> new TopicChange.Configure(name, settings, false))
                        .toList(),
                false);
        IntStream.range(0, creates ? 0 : 40).forEach(round -> cluster.await(create.apply(round)));
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));

        Repeater changes = new Repeater(cluster, 1, (caller, round) -> (creates ? create : configure).apply(round));
        changes.awaitEnd();
        changes.stopped = true;

        assertThat(changes.failure).contains("nothing more can be added");
        restartReadAndTrim(cluster);
    }

    /** The brokers have room, and so nothing tells the shards to hold back. */
    @Test
    void votersWithFullDisksGoOnWithinTheirFiles() {
        SimCluster cluster = new SimCluster(1, 1).set("root.snapshot.entries", "8192");
        List<Integer> voters = cluster.ids();
        voters.forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        cluster.addNode("broker");
        cluster.addNode("broker");
        Groups groups = cluster.start().client("consumer").groups();
        voters.forEach(id -> cluster.machine(id).disk().takeAllFreeSpace(true));
        Map<String, GroupInfo.Offset> offsets = new TreeMap<>();
        for (int i = 0; i < 12; i++) {
            offsets.put("partition" + i, new GroupInfo.Offset(i, "n".repeat(200)));
        }
        Repeater commits =
                new Repeater(cluster, 4, (group, count) -> groups.commitOffsetsAsync("g" + group, 0, offsets));
        cluster.world().runUntil("the log has taken twice its file's size", ofSeconds(60), () -> commits.done > 6000);
        assertThat(commits.failure).isEmpty();
        cluster.machines().forEach(machine -> assertThat(machine.isRunning()).isTrue());
    }

    /** Makes a call again and again, several at a time. */
    private static final class Repeater {
        private final SimCluster cluster;
        private final BiFunction<Integer, Integer, CompletableFuture<?>> call;
        int done;
        String failure = "";
        boolean stopped;

        Repeater(SimCluster cluster, int callers, BiFunction<Integer, Integer, CompletableFuture<?>> call) {
            this.cluster = cluster;
            this.call = call;
            IntStream.range(0, callers).forEach(this::repeat);
        }

        void awaitEnd() {
            cluster.world().runUntil("a call fails", ofSeconds(120), () -> !failure.isEmpty());
        }

        private void repeat(int caller) {
            if (stopped) {
                return;
            }
            call.apply(caller, done).whenComplete((result, thrown) -> {
                done += thrown == null ? 1 : 0;
                failure = thrown == null ? failure : thrown.toString();
                cluster.world().after(ZERO, () -> repeat(caller));
            });
        }
    }

    private static SimCluster written(SimCluster cluster) {
        Publisher publisher =
                cluster.await(cluster.start().client("app").publisher().openAsync());
        for (int i = 0; i < MESSAGES; i++) {
            cluster.await(publisher.publish("t", null, new byte[64 << 10]));
        }
        return cluster;
    }

    /** Takes every byte that is left, and then gives back only what Weft itself frees. */
    private static void restartReadAndTrim(SimCluster cluster) {
        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(true));
        for (int round = 0; round < 2; round++) {
            cluster.machines().forEach(SimMachine::cutPower);
            cluster.ids().forEach(cluster::start);
            cluster.world().run(ofSeconds(3));
            cluster.machines()
                    .forEach(machine -> assertThat(machine.isRunning()).isTrue());
        }
        Weft weft = cluster.client("reader");
        readAll(cluster, cluster.await(weft.reader().from(0).openAsync()));

        cluster.machines().forEach(machine -> machine.disk().takeAllFreeSpace(false));
        cluster.await(weft.admin().trim(MESSAGES));
        cluster.awaitHealthy();
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        assertThat(cluster.await(publisher.publish("t", null, new byte[1]))).isEqualTo(MESSAGES);
    }

    private static void readAll(SimCluster cluster, Reader reader) {
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("all is read", ofSeconds(10), () -> {
            read.addAll(reader.poll(ZERO));
            return read.size() == MESSAGES;
        });
    }

    private static void leave(SimMachine machine, long freeBytes) {
        machine.disk().setCapacity(machine.disk().usedBytes() + freeBytes);
    }

    /** It cuts the power, and counts the disks that have the text. */
    private static int syncedCopies(SimCluster cluster, String text) throws IOException {
        int copies = 0;
        for (SimMachine machine : cluster.machines()) {
            machine.cutPower();
            Disk folder = machine.disk().folder("data/segments");
            ByteBuf all = Unpooled.buffer();
            for (String name : folder.list()) {
                folder.open(name).read(0, all, Integer.MAX_VALUE);
            }
            copies += all.toString(ISO_8859_1).contains(text) ? 1 : 0;
        }
        return copies;
    }
}
