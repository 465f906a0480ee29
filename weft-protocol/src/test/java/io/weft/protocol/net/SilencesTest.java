package io.weft.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SilencesTest {
    private static final long MS = 1_000_000;
    private static final List<String> SERVERS = List.of("a1", "a2", "b1");

    private final Silences silences = new Silences();

    @BeforeEach
    void allSpeak() {
        silences.setRacks(Map.of("a1", "a", "a2", "a", "b1", "b"));
        silences.onHeard("a1", 0);
        silences.onHeard("a2", 3 * MS);
    }

    @Test
    void aSilentServersRackComesAfterTheOthersAndItselfLast() {
        silences.onSilent("a1", 150 * MS);
        assertThat(next(150)).isEqualTo("b1");
        assertThat(next(150, "b1")).isEqualTo("a2");
        assertThat(next(150, "b1", "a2")).isEqualTo("a1");
    }

    @Test
    void aRackThatSpeaksMeanwhileIsNotLeft() {
        silences.onHeard("a2", 140 * MS);
        silences.onSilent("a1", 150 * MS);
        assertThat(next(150)).isEqualTo("a2");
    }

    @Test
    void aWordOrTimeEndsTheDoubt() {
        silences.onSilent("a1", 150 * MS);
        assertThat(next(3000)).isEqualTo("a1");
        silences.onHeard("a1", 151 * MS);
        assertThat(next(151)).isEqualTo("a1");
    }

    private String next(long nowMs, String... tried) {
        return SERVERS.get(silences.next(SERVERS, 0, Set.of(tried)::contains, nowMs * MS));
    }
}
