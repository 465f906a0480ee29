package io.weft.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Batches;
import io.weft.protocol.feed.Slots;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PinsTest {
    @Test
    void aPinKeepsPartitionAndSlotAndItsRemainderIsThePartitionWhereThatCanBe() {
        Random random = new Random(1);
        for (int partitions = 1; partitions <= Batches.MAX_PARTITIONS; partitions++) {
            Pins pins = new Pins(partitions);
            int hash = random.nextInt(Integer.MAX_VALUE);
            for (int partition : new int[] {hash % partitions, random.nextInt(partitions)}) {
                int pin = pins.of(hash, partition);

                assertThat(pin).isNotNegative();
                assertThat(Batches.partitioning(pin, true)).isEqualTo(partition);
                assertThat(Slots.ofRouting(pin)).isEqualTo(Slots.ofRouting(hash));
                if (partitions < 512 && (partitions % 2 == 1 || partition == hash % partitions)) {
                    assertThat(pin % partitions).isEqualTo(partition);
                }
            }
        }
    }
}
