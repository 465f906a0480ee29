package io.weft.client.publish;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Buckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerChooserTest {
    private static final int SHARDS = 64;

    private final Neighbourhood neighbourhood = new Neighbourhood();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 9, 48, 200, 700, 1000})
    void brokersGetEvenSharesAndAShardHearsFromFew(int brokers) {
        BrokerRing ring = BrokerRing.EMPTY.with(addresses(0, brokers));
        int[] publishers = new int[brokers];
        for (int shard = 0; shard < SHARDS; shard++) {
            BitSet heardFrom = new BitSet();
            for (int i = 0; i < 16_000; i++) {
                int bucketsEach = Buckets.COUNT / SHARDS;
                long publisher = Buckets.publisher(shard * bucketsEach + i % bucketsEach, 1 + i / bucketsEach);
                for (int rank = 0; rank < Math.min(3, brokers); rank++) {
                    int broker = neighbourhood.brokerAt(ring, publisher, rank);
                    publishers[broker]++;
                    heardFrom.set(broker);
                }
            }
            assertThat(heardFrom.cardinality()).isLessThanOrEqualTo(brokers / SHARDS + 9);
        }

        double mean = Arrays.stream(publishers).average().orElseThrow();
        assertThat(Arrays.stream(publishers).max().orElseThrow() / mean).isLessThan(1.15);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 12, 15, 16, 48, 968})
    void eachBrokerComesFirstEquallyOftenAndLastTurnsFirstIsSecond(int brokers) {
        for (int near = 0; near < brokers; near++) {
            int block = near;
            Map<Integer, Long> firsts = LongStream.range(0, 100)
                    .mapToObj(turn -> BrokerPreference.brokerAt(turn, 0, block, brokers))
                    .collect(groupingBy(broker -> broker, counting()));

            assertThat(firsts).containsKey(near).hasSizeLessThanOrEqualTo(15);
            assertThat(Collections.max(firsts.values()) - Collections.min(firsts.values()))
                    .isLessThanOrEqualTo(1);
            assertThat(BrokerPreference.brokerAt(8, 1, near, brokers))
                    .isEqualTo(BrokerPreference.brokerAt(7, 0, near, brokers));
        }
    }

    @Test
    void theOverflowOfOneNeighbourhoodIsSpreadOverTheCluster() {
        BrokerRing ring = BrokerRing.EMPTY.with(addresses(0, 968));

        assertThat(IntStream.range(0, 8000)
                        .map(i -> neighbourhood.farBrokerAt(ring, Buckets.publisher(i % 8, 1 + i / 8), 3) / 121)
                        .distinct()
                        .count())
                .as("eighths of the cluster")
                .isGreaterThanOrEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 8, 9, 1000})
    void aPublisherCanReachEveryBroker(int brokers) {
        long publisher = Buckets.publisher(1000, 77);
        BrokerRing first = BrokerRing.EMPTY.with(addresses(0, brokers));

        for (BrokerRing ring : List.of(first, first.with(addresses(2, brokers + 2)))) {
            assertThat(IntStream.range(0, brokers)
                            .map(rank -> neighbourhood.brokerAt(ring, publisher, rank))
                            .sorted())
                    .isEqualTo(IntStream.range(0, brokers).boxed().toList());
        }
    }

    /** One is lost, one is added, and a third are lost that stood in a row. */
    @ParameterizedTest
    @CsvSource({"1, 48", "0, 49", "16, 48"})
    void aChangeMovesOnlyTheShareOfTheBrokersThatChanged(int from, int to) {
        BrokerRing before = BrokerRing.EMPTY.with(addresses(0, 48));
        BrokerRing after = before.with(addresses(from, to));
        BrokerRing undone = after.with(addresses(0, 48));
        Map<String, Integer> shares = new HashMap<>();
        int publishers = 40_000;
        int moved = 0;
        for (int i = 0; i < publishers; i++) {
            long publisher = Buckets.publisher(i % Buckets.COUNT, 1 + i / Buckets.COUNT);
            List<String> old = firstThree(before, publisher);
            for (String broker : firstThree(after, publisher)) {
                shares.merge(broker, 1, Integer::sum);
                moved += old.contains(broker) ? 0 : 1;
            }
            assertThat(firstThree(undone, publisher)).isEqualTo(old);
        }

        assertThat(moved / (3.0 * publishers)).isLessThan(1.1 * (from + to - 48) / 48);
        double mean = 3.0 * publishers / (to - from);
        assertThat(shares.values()).hasSize(to - from).allMatch(share -> Math.abs(share / mean - 1) < 0.1);
    }

    private List<String> firstThree(BrokerRing ring, long publisher) {
        return IntStream.range(0, 3)
                .mapToObj(rank -> ring.brokers().get(neighbourhood.brokerAt(ring, publisher, rank)))
                .toList();
    }

    private static List<String> addresses(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> "node" + i + ":7800").toList();
    }
}
