package io.weft.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayReadsTest {
    private final List<String> started = new ArrayList<>();
    private final List<Character> told = new ArrayList<>();
    private final ReplayReads<Character> reads = new ReplayReads<>(2, told::add);

    @Test
    void fewRunAtOnceAndSessionsTakeTurns() {
        List.of("a1", "a2", "a3", "a4", "b1").forEach(this::submit);
        assertThat(started).containsExactly("a1", "a2");
        assertThat(told).isEmpty();

        reads.onEnded();
        assertThat(told).containsExactly('b', 'a');
        for (int i = 0; i < 4; i++) {
            reads.onEnded();
        }
        List.of("c1", "c2", "c3").forEach(this::submit);

        assertThat(started).containsExactly("a1", "a2", "a3", "b1", "a4", "c1", "c2");
    }

    private void submit(String name) {
        reads.submit(name.charAt(0), () -> started.add(name));
    }
}
