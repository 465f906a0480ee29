package io.weft.client.publish;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.Buckets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerChooserTest {
    private static final int SHARDS = 64;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 9, 48, 200, 700, 1000})
    void brokersGetEvenSharesAndAShardHearsFromFew(int brokers) {
        int[] publishers = new int[brokers];
        for (int shard = 0; shard < SHARDS; shard++) {
            BitSet heardFrom = new BitSet();
            for (int i = 0; i < 16_000; i++) {
                int bucketsEach = Buckets.COUNT / SHARDS;
                long publisher = Buckets.publisher(shard * bucketsEach + i % bucketsEach, 1 + i / bucketsEach);
                for (int rank = 0; rank < Math.min(3, brokers); rank++) {
                    int broker = BrokerChooser.brokerAt(publisher, rank, brokers);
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
                    .mapToObj(turn -> Preference.brokerAt(turn, 0, block, brokers))
                    .collect(groupingBy(broker -> broker, counting()));

            assertThat(firsts).containsKey(near).hasSizeLessThanOrEqualTo(15);
            assertThat(Collections.max(firsts.values()) - Collections.min(firsts.values()))
                    .isLessThanOrEqualTo(1);
            assertThat(Preference.brokerAt(8, 1, near, brokers)).isEqualTo(Preference.brokerAt(7, 0, near, brokers));
        }
    }

    @Test
    void theOverflowOfOneNeighbourhoodIsSpreadOverTheCluster() {
        assertThat(IntStream.range(0, 8000)
                        .map(i -> BrokerChooser.farBrokerAt(Buckets.publisher(i % 8, 1 + i / 8), 3, 968) / 121)
                        .distinct()
                        .count())
                .as("eighths of the cluster")
                .isGreaterThanOrEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 8, 9, 1000})
    void aPublisherCanReachEveryBroker(int brokers) {
        long publisher = Buckets.publisher(1000, 77);

        assertThat(IntStream.range(0, brokers)
                        .map(rank -> BrokerChooser.brokerAt(publisher, rank, brokers))
                        .sorted())
                .isEqualTo(IntStream.range(0, brokers).boxed().toList());
    }
}
