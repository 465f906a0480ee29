package io.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.TopicsCommand.Rate;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicsCommandTest {
    @Test
    void onlyATotalThatMayBeTooLowSaysAtLeast() {
        assertThat(new Rate("trimmed", 2, 5, false).row()).isEqualTo(List.of("trimmed", 2L, "at least 5"));
        assertThat(new Rate("whole", 2, 9, true).row()).isEqualTo(List.of("whole", 2L, "9"));
    }
}
