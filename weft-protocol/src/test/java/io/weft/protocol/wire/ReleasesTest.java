package io.weft.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasesTest {
    private enum Kind {
        OLD,
        @Since(6)
        NEW
    }

    private sealed interface Step {}

    private record Old(
            Kind kind,
            @Added @Since(5) long extra,
            @Added @Since(8) long[] more) implements Step {}

    @Since(7)
    private record New() implements Step {}

    private record Command(List<Step> steps) {}

    private static int neededFor(Step... steps) {
        return Releases.neededFor(new Command(List.of(steps)));
    }

    @Test
    void aCommandNeedsTheReleaseOfTheNewestThingThatItUses() {
        Old plain = new Old(Kind.OLD, 0, new long[0]);

        assertThat(neededFor(plain)).isZero();
        assertThat(neededFor(plain, new Old(Kind.OLD, 1, new long[0]))).isEqualTo(5);
        assertThat(neededFor(new Old(Kind.NEW, 1, new long[0]), plain)).isEqualTo(6);
        assertThat(neededFor(plain, new New())).isEqualTo(7);
        assertThat(neededFor(new Old(Kind.OLD, 0, new long[1]))).isEqualTo(8);
    }
}
