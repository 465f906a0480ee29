package io.weft.core.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class DeletedTopicsTest {
    @Test
    void atTheBoundTheOldestLossesBecomeDoubts() {
        DeletedTopics deleted = new DeletedTopics();
        for (long end = 1; end <= 200; end++) {
            deleted.add("t" + end, Collections.nCopies(4096, new Contents(end, end)));
        }

        assertThat(deleted.bytes()).isBetween(4_000_000L, 4L << 20);
        assertThat(deleted.losses())
                .extracting(DeletedTopics.Loss::topic)
                .endsWith("t200")
                .doesNotContain("t1");
        assertThat(deleted.doubtEnd("t1")).isPositive();
    }
}
