package io.weft.testing.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The power fails on all copies while each appends right after acknowledged bytes. */
class GarbledBlockTest {
    private static final byte[] VALUE = "acknowledged".getBytes(UTF_8);

    private final SimCluster cluster = new SimCluster(1, 1);

    @Test
    void theMessageSurvivesIfEachTornByteIsOldOrNew() {
        assertThat(readAfterPowerCut(false)).first().extracting(Message::value).isEqualTo(VALUE);
    }

    @Test
    void theMessageSurvivesIfBothDisksGarbleTheBlock() {
        assertThat(readAfterPowerCut(true)).first().extracting(Message::value).isEqualTo(VALUE);
    }

    /** The large message ends inside a block, and a small one follows. */
    @Test
    void smallAndLargeAppendsOutliveACut() {
        SimCluster lone = new SimCluster(1, 0).set("segment.bytes", "64MiB").start();
        Publisher publisher = lone.await(lone.client("publisher").publisher().openAsync());
        List<Integer> sizes = List.of(10, 10, 10, 300_000, 10);
        sizes.forEach(bytes -> lone.await(publisher.publish("topic", new byte[0], new byte[bytes])));
        lone.machine(1).disk().garbleTornBlocks();
        lone.machine(1).cutPower();
        lone.start(1);

        assertThat(read(lone, sizes.size()))
                .extracting(message -> message.value().length)
                .isEqualTo(sizes);
    }

    static Stream<Arguments> seedsAndSegments() {
        // Extents are sized by segments, so the smaller ones are often full.
        return LongStream.range(0, Long.getLong("weft.seeds", 4))
                .boxed()
                .flatMap(seed -> Stream.of("16KiB", "128KiB", "8MiB").map(bytes -> Arguments.of(seed, bytes)));
    }

    /** With one copy of everything, no other replica can make up for a mistake. */
    @ParameterizedTest
    @MethodSource("seedsAndSegments")
    void aLoneCopyOutlivesGarbledAppendsSealsAndReplays(long seed, String segmentBytes) {
        StoreRig rig = new StoreRig(seed, 0, 1, "segment.bytes", segmentBytes);
        SimMachine machine = rig.machine(1);
        SimDisk disk = machine.disk();
        RandomGenerator random = rig.world.random();
        if (seed % 2 == 0) {
            disk.garbleTornBlocks();
        } else {
            disk.garbleSomeTornBlocks();
        }
        for (int round = 0; round < 16; round++) {
            rig.new Load(1);
            rig.new Load(1);
            // A short round ends within the block that has a file's header.
            rig.run(random.nextBoolean() ? 5 + random.nextInt(20) : random.nextInt(1500));
            if (random.nextBoolean()) {
                disk.cutPowerInNextAppend();
            } else {
                disk.cutPowerAfter(random.nextInt(30));
            }
            rig.run(100);
            machine.cutPower();
            for (int replay = 0; replay < 2; replay++) {
                disk.cutPowerAfter(random.nextInt(20));
                rig.start(1);
                rig.run(20);
                machine.cutPower();
            }
            rig.start(1);
            rig.run(100);
        }
        rig.awaitWhole();
        assertThat(rig.log).hasSizeGreaterThan(1000);
        rig.verify();
    }

    private List<Message> readAfterPowerCut(boolean garbles) {
        cluster.ids().forEach(id -> cluster.set(id, "roles", "sequencer,root"));
        List<SimMachine> brokers =
                List.of(cluster.machine(cluster.addNode("broker")), cluster.machine(cluster.addNode("broker")));
        cluster.set("shard.checkpoint.time", "1m").start();
        // All messages go to one broker, and so to one segment.
        cluster.world().network().partition(List.of(cluster.clientMachine("publisher")), brokers.subList(1, 2));
        Publisher publisher =
                cluster.await(cluster.client("publisher").publisher().openAsync());
        assertThat(cluster.await(publisher.publish("topic", new byte[0], VALUE)))
                .isZero();

        if (garbles) {
            brokers.forEach(broker -> broker.disk().garbleTornBlocks());
        }
        // The writer must live until its append has reached the replica, with its own write not yet on the medium.
        brokers.get(0).disk().failNextSyncs(Integer.MAX_VALUE);
        brokers.get(1).disk().cutPowerInNextAppend();
        assertThat(publisher.publish("topic", new byte[0], "next".getBytes(UTF_8)))
                .isNotDone();
        cluster.world()
                .runUntil(
                        "the cut", Duration.ofMillis(10), () -> !brokers.get(1).isRunning());
        brokers.get(0).disk().failNextSyncs(0);
        cluster.machines().forEach(SimMachine::cutPower);
        cluster.ids().forEach(cluster::start);
        return read(cluster, 1);
    }

    private static List<Message> read(SimCluster cluster, int count) {
        cluster.world().run(ofSeconds(5));
        Reader reader = cluster.await(cluster.client("reader").reader().from(0).openAsync());
        List<Message> read = new ArrayList<>();
        cluster.world().runUntil("the messages are read", ofSeconds(20), () -> {
            read.addAll(reader.poll(Duration.ZERO));
            return read.size() >= count;
        });
        return read;
    }
}
