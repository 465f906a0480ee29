package io.weft.cli.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PositionSetTest {
    @Test
    void agreesWithABitSetAroundTheEndOfAPage() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            PositionSet[] sets = {new PositionSet(), new PositionSet()};
            BitSet[] models = {new BitSet(), new BitSet()};
            for (int step = 0; step < 40; step++) {
                int from = 65_500 + random.nextInt(80);
                int to = from + random.nextInt(8);
                sets[step % 2].add(from, to);
                models[step % 2].set(from, to);

                from = 65_490 + random.nextInt(100);
                to = from + random.nextInt(50);
                int present = models[0].nextSetBit(from);
                assertThat(sets[0].firstPresent(from, to)).isEqualTo(present < 0 ? to : Math.min(to, present));
                assertThat(sets[0].firstAbsent(from, to)).isEqualTo(Math.min(to, models[0].nextClearBit(from)));
            }
            models[0].and(models[1]);
            assertThat(sets[0].sharedWith(sets[1])).isEqualTo(models[0].cardinality());
        }
    }
}
