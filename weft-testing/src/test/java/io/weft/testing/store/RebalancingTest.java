package io.weft.testing.store;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log uses the room of all brokers, though a light load is written to the same few. The first broker is node 4. */
class RebalancingTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void twiceTheBrokersHoldNearlyTwiceTheLog(int brokers) {
        FilledCluster filled =
                new FilledCluster(FilledCluster.withBrokers(brokers).set("retention.bytes", "2MiB"));
        load(filled, 2 * brokers * MIB);
        long before = keptBytes(filled);
        assertThat(before).isGreaterThan(brokers * MIB * 85 / 100);

        IntStream.range(0, brokers).forEach(i -> filled.cluster.start(filled.cluster.addNode("broker")));
        load(filled, brokers * MIB);

        for (int round = 0; round < 8; round++) {
            load(filled, brokers * MIB / 2);
            assertThat(keptBytes(filled)).isGreaterThan(before * 18 / 10);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"200MiB", "256KiB", "1KiB"})
    void aBrokerWhoseLimitIsLoweredIsSoonWithinItIfNobodyCanTakeItsCopies(String rate) throws IOException {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(2).set("repair.rate", rate));
        filled.publish(1500).settle();
        assertThat(heldBytes(filled, 4)).isGreaterThan(2 * MIB);

        filled.cluster.await(filled.weft.admin().changeSettings(Map.of("retention.bytes.4", "1MiB")));
        filled.run(1);

        assertThat(heldBytes(filled, 4)).isLessThanOrEqualTo(MIB);
    }

    /** At the lowest rate no copy ends within a minute. */
    @ParameterizedTest
    @CsvSource({"200MiB, 1", "256KiB, 15", "1KiB, 3840"})
    void otherwiseItIsWithinItAsFastAsItCopies(String rate, int seconds) throws IOException {
        FilledCluster filled = new FilledCluster(FilledCluster.withBrokers(3).set("repair.rate", rate));
        filled.publish(1500).settle();
        assertThat(heldBytes(filled, 4)).isGreaterThan(2 * MIB);

        filled.cluster.await(filled.weft.admin().changeSettings(Map.of("retention.bytes.4", "1MiB")));
        filled.run(seconds);

        assertThat(heldBytes(filled, 4)).isLessThanOrEqualTo(MIB);
        assertThat(filled.cluster.status().start()).isZero();
    }

    @Test
    void unequalDisksAreAllFullBeforeAPublishIsRefused() {
        FilledCluster filled = new FilledCluster(
                FilledCluster.withBrokers(3).set("segment.bytes", "256KiB").set("disk.reserved.bytes", "4MiB"));
        Map.of(4, 24, 5, 32, 6, 40).forEach((node, mib) -> filled.disk(node).setCapacity((4 + mib) * MIB));

        assertThatThrownBy(() -> load(filled, 48 * MIB)).hasMessageContaining("full");

        assertThat(keptBytes(filled)).isGreaterThan(48 * MIB * 85 / 100);
        filled.readAll();
    }

    @Test
    void movesKeepTheRacksAndComeToAnEnd() {
        SimCluster cluster = FilledCluster.withBrokers(2).set("retention.bytes", "4MiB");
        FilledCluster filled = new FilledCluster(cluster.set(4, "rack", "a").set(5, "rack", "b"));
        load(filled, 15 * MIB / 4);

        int added = cluster.addNode("broker");
        cluster.set(added, "rack", "a").start(added);
        Map<String, List<Integer>> moved = filled.settle().settle().holders();

        assertThat(moved.values()).contains(List.of(5, added)).doesNotContain(List.of(4, added));
        Map<String, List<Integer>> later = filled.settle().holders();
        moved.keySet().retainAll(later.keySet());
        assertThat(later).containsAllEntriesOf(moved);
        filled.destroy(5);
        filled.readAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void powerCutsDuringMovesLoseNothing(int seed) {
        SimCluster cluster =
                FilledCluster.withBrokers(2).set("retention.bytes", "4MiB").set("repair.rate", "128KiB");
        FilledCluster filled = new FilledCluster(cluster);
        load(filled, 15 * MIB / 4);
        List.of(cluster.addNode("broker"), cluster.addNode("broker")).forEach(cluster::start);

        Random random = new Random(seed);
        for (int cut = 0; cut < 12; cut++) {
            cluster.world().run(ofMillis(5_000 + random.nextInt(2_000)));
            int node = 1 + random.nextInt(7);
            cluster.machine(node).cutPower();
            cluster.start(node);
        }

        assertThat(filled.settle().files(7, ".segment")).hasSizeGreaterThan(4);
        filled.destroy(3 + seed);
        filled.readAll();
    }

    private static void load(FilledCluster filled, long bytes) {
        for (long sent = 0; sent < bytes; sent += 20 * FilledCluster.MESSAGE_BYTES) {
            filled.publish(20).cluster.world().run(ofMillis(200));
        }
    }

    /** Of the copies with messages, since the limit does not count the index. */
    static long heldBytes(FilledCluster filled, int node) throws IOException {
        ByteBuf message = Unpooled.wrappedBuffer(new byte[FilledCluster.MESSAGE_BYTES]);
        return StoredCopies.on(filled.disk(node)).values().stream()
                .filter(copy -> ByteBufUtil.indexOf(message, copy) >= 0)
                .mapToLong(ByteBuf::readableBytes)
                .sum();
    }

    private static long keptBytes(FilledCluster filled) {
        Status.Report report = filled.cluster.status();
        return (report.end() - report.start()) * FilledCluster.MESSAGE_BYTES;
    }
}
