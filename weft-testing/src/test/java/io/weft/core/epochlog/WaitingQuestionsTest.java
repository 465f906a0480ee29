package io.weft.core.epochlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingQuestionsTest {
    private final SimCluster cluster = new SimCluster(1, 0);
    private final Loop loop = cluster.clientMachine("index").newLoop();
    private IntPredicate answerable = question -> false;
    private long tries;
    private final WaitingQuestions<Integer> questions = new WaitingQuestions<>(loop, question -> {
        tries++;
        return answerable.test(question);
    });

    @Test
    void theWorkGrowsOnlyAsTheQuestionsDo() {
        int count = 60_000;
        run(() -> {
            IntStream.range(0, count).forEach(questions::ask);
            IntStream.range(0, 100).forEach(fetched -> questions.retry());
            answerable = question -> true;
            questions.retry();
        });

        assertThat(questions.size()).isZero();
        assertThat(tries).isLessThan(3L * count);
    }

    @Test
    void thoseThatCannotBeAnsweredHoldUpNoOther() {
        int stuck = 3 * WaitingQuestions.MOST_TRIED;
        run(() -> IntStream.range(0, stuck + 10).forEach(questions::ask));
        answerable = question -> question >= stuck;
        cluster.world().run(Duration.ofSeconds(1));

        assertThat(questions.size()).isEqualTo(stuck);
    }

    private void run(Runnable task) {
        loop.execute(task);
        cluster.world().run(Duration.ofMillis(1));
    }
}
