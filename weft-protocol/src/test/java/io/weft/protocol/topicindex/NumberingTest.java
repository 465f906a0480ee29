package io.weft.protocol.topicindex;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NumberingTest {
    @Test
    void rangesAreThePositionsThatWereAdded() {
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 0; run < 500; run++) {
            Numbering numbering = Numbering.DENSE;
            BitSet model = new BitSet();
            for (int ranges = random.nextInt(6); ranges > 0; ranges--) {
                int from = random.nextInt(40);
                int to = from + random.nextInt(8);
                numbering = numbering.plus(from, to);
                model.set(from, to);
            }
            assertThat(numbering.ranges()).isSorted().doesNotHaveDuplicates();
            for (int position = 0; position < 50; position++) {
                assertThat(numbering.isByPosition(position)).isEqualTo(model.get(position));
                assertThat(numbering.offsetAt(position, 0))
                        .isEqualTo(model.get(position) ? position : model.previousSetBit(position) + 1);
            }
        }
    }

    @Test
    void offsetsAreConsecutiveOutsideRanges() {
        Numbering numbering = Numbering.DENSE.plus(10, 20);

        assertThat(numbering.offsetAt(7, 3)).isEqualTo(3);
        assertThat(numbering.offsetAt(12, 4)).isEqualTo(12);
        assertThat(numbering.offsetAt(30, 13)).isEqualTo(20);
        assertThat(numbering.offsetAt(40, 21)).isEqualTo(21);
        assertThat(numbering.after(20)).isEqualTo(Numbering.DENSE);
    }

    @Test
    void anEmptyRangeRaisesOnlyLaterOffsets() {
        Numbering numbering = Numbering.DENSE.plus(Numbering.DENSE.withBaseAt(20));

        assertThat(numbering.offsetAt(19, 3)).isEqualTo(3);
        assertThat(numbering.offsetAt(20, 4)).isEqualTo(20);
        assertThat(numbering.offsetAt(30, 21)).isEqualTo(21);
        assertThat(numbering.withBaseAt(20)).isEqualTo(numbering);
        assertThat(numbering.plus(10, 25)).isEqualTo(Numbering.DENSE.plus(10, 25));
        assertThat(numbering.after(20)).isEqualTo(Numbering.DENSE);
    }
}
