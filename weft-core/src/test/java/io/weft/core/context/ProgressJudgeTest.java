package io.weft.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.context.ProgressJudge.Progress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProgressJudgeTest {
    private final ProgressJudge<String> judge = new ProgressJudge<>();

    @Test
    void aRoleThatIsAlwaysBehindHasNotStalledWhileItReachesWhatWasDueBefore() {
        assertThat(verdicts(new Progress(0, 10), new Progress(10, 20), new Progress(20, 30)))
                .containsExactly(0, 0, 0);
    }

    @Test
    void oneThatCreepsHas() {
        assertThat(verdicts(new Progress(0, 10), new Progress(1, 20), new Progress(2, 30), new Progress(10, 40)))
                .containsExactly(0, 1, 2, 0);
    }

    @Test
    void oneThatOnlyHasToMoveStartsAfreshWhenItMovesBeginsAnewOrHasNoWork() {
        Progress at5 = Progress.moving(5, true);
        Progress at2 = Progress.moving(2, true);
        assertThat(verdicts(at2, at2, at5, at5, at2, at2, Progress.moving(2, false), at2, at2))
                .containsExactly(0, 1, 0, 1, 0, 1, 0, 0, 1);
    }

    @Test
    void oneThatWasNotRetainedStartsAfresh() {
        verdicts(new Progress(0, 1), new Progress(0, 1));
        judge.retain(List.of("another"));
        assertThat(verdicts(new Progress(0, 1))).containsExactly(0);
    }

    private List<Integer> verdicts(Progress... reports) {
        return Stream.of(reports).map(report -> judge.check("role", report)).toList();
    }
}
