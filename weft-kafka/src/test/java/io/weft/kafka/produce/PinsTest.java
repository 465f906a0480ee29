package io.weft.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.weft.protocol.batch.BatchBuilder;
import io.weft.protocol.batch.BatchReader;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.feed.Slots;
import java.util.List;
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

    /** That release takes only a length of four bytes for a pin, and then all the bits above the slot for the partition. */
    @Test
    void release03FindsThePartitionOfEveryPin() {
        Random random = new Random(1);
        for (int partitions = 1; partitions <= Batches.MAX_PARTITIONS; partitions++) {
            int partition = random.nextInt(partitions);
            int pin = new Pins(partitions).of(random.nextInt(Integer.MAX_VALUE), partition);
            byte[] key = partitions % 5 == 0
                    ? null
                    : new byte[partitions % 7 == 0 ? Batches.MAX_WIDE_PIN_KEY_BYTES : partitions];
            BatchBuilder builder = new BatchBuilder(new UnpooledByteBufAllocator(false), 0);
            builder.add("t", pin, true, 0, key, List.of(), null, 0, 0);
            ByteBuf batch = builder.finish(Compression.NONE);
            BatchReader reader = new BatchReader().wrap(batch, 0, batch.readableBytes());

            boolean seemsPinned = (batch.getInt(Batches.HEADER_BYTES + Long.BYTES) & 0x808080FF) == 0x80808000;
            assertThat((seemsPinned ? pin >>> Byte.SIZE : pin) % partitions).isEqualTo(partition);
            assertThat(reader.partitioning(0)).isEqualTo(partition);
            assertThat(reader.areReadable()).isTrue();
            batch.release();
        }
    }
}
