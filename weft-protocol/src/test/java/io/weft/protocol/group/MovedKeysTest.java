package io.weft.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A reader gets the hidden tombstones of the keys that it has marked. */
class MovedKeysTest {
    private static final long END = 10;

    @Test
    void aFewMarksCoverNoOtherKey() {
        assertThat(coveredAfterMarking(8)).isEqualTo(8);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/model-hidden-tombstone-shown.md", withExceptions = AssertionError.class)
    void norDoMany() {
        assertThat(coveredAfterMarking(100)).isEqualTo(100);
    }

    @Test
    void manyKeysAreAllCoveredByFewMarks() {
        assertThat(marking(1000).marks()).hasSizeLessThanOrEqualTo(40);
        assertThat(coveredAfterMarking(1000)).isEqualTo(1000);
    }

    private static long coveredAfterMarking(int keys) {
        PassedFloors passed = marking(keys);
        return IntStream.range(0, 1000)
                .filter(hash -> passed.hasMovedKey(hash, 0))
                .count();
    }

    private static PassedFloors marking(int keys) {
        PassedFloors passed = PassedFloors.NONE;
        for (int hash = 0; hash < keys; hash++) {
            passed = passed.withMovedKeyTo(hash, END);
        }
        return passed;
    }
}
