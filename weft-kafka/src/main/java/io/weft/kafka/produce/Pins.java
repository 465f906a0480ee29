package io.weft.kafka.produce;

import io.weft.protocol.batch.Batches;
import java.math.BigInteger;

/**
 * Routing numbers for records of a topic with some number of partitions. Each names its partition outright, so that a record that is on
 * its way while partitions are added stays in its own. Programs also take the remainder of a routing number for the partition, so
 * the free bits are chosen to make that true. That is impossible if an even number of partitions and the slot disagree.
 */
final class Pins {
    private static final int STEP = Batches.MAX_PARTITIONS << Byte.SIZE;

    final int partitions;

    private final int oddPart;
    private final int stepsForOne;

    Pins(int partitions) {
        this.partitions = partitions;
        this.oddPart = partitions / Integer.lowestOneBit(partitions);
        this.stepsForOne =
                BigInteger.valueOf(STEP).modInverse(BigInteger.valueOf(oddPart)).intValue();
    }

    /** It keeps the slot of {@code hash}. */
    int of(int hash, int partition) {
        int plain = Batches.pin(hash, partition);
        long padded = plain + (long) STEP * (Math.floorMod(partition - plain, oddPart) * stepsForOne % oddPart);
        return padded <= Integer.MAX_VALUE && padded % partitions == partition ? (int) padded : plain;
    }
}
