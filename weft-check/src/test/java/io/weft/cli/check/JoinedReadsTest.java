package io.weft.cli.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JoinedReadsTest {
    private static final int BATCH = 16;
    private static final int MEMBERS = 4;

    enum Fault {
        NONE,
        REPEATED,
        SKIPPED,
        OTHER_SEQUENCE,
        OTHER_PUBLISHER
    }

    /** Two publishers take turns, and each message goes to a member at random. */
    private static void record(History history, int batches, Fault fault, long seed) {
        Random random = new Random(seed);
        int faulty = random.nextInt(batches * BATCH);
        for (int member = 0; member < MEMBERS; member++) {
            history.readerOpened(member, "group", true, History.ALL_TAGS, 0);
        }
        for (int position = 0; position < batches * BATCH; position++) {
            int publisher = position / BATCH % 2;
            long sequence = position / (2 * BATCH) * BATCH + position % BATCH;
            if (position % BATCH == 0) {
                history.published(publisher, sequence, BATCH, 0, 0, Outcome.ACKNOWLEDGED, position, position, position);
            }
            Fault here = position == faulty ? fault : Fault.NONE;
            for (int times = here == Fault.REPEATED ? 2 : here == Fault.SKIPPED ? 0 : 1; times > 0; times--) {
                history.read(
                        random.nextInt(MEMBERS),
                        position,
                        1,
                        here == Fault.OTHER_PUBLISHER ? 1 - publisher : publisher,
                        here == Fault.OTHER_SEQUENCE ? sequence + 1 : sequence,
                        History.NO_DIGEST);
            }
        }
        history.reached(0, (long) batches * BATCH);
    }

    @ParameterizedTest
    @EnumSource
    void theSamePromisesAreBroken(Fault fault) {
        for (int seed = 0; seed < 50; seed++) {
            int batches = seed == 0 ? 10_000 : 20;
            Checker whole = new Checker();
            record(whole, batches, fault, seed);
            Checker condensed = new Checker();
            JoinedReads joined = new JoinedReads(condensed);
            record(joined, batches, fault, seed);
            joined.flush();

            Verdict expected = whole.finish();
            Verdict verdict = condensed.finish();
            assertThat(expected.broken().isEmpty()).isEqualTo(fault == Fault.NONE || fault == Fault.REPEATED);
            assertThat(verdict.broken().keySet()).isEqualTo(expected.broken().keySet());
            assertThat(verdict.delivered()).isEqualTo(expected.delivered());
            assertThat(verdict.acknowledgedAndRead()).isEqualTo(expected.acknowledgedAndRead());
        }
    }

    @Test
    void aBatchBecomesOneRead() {
        List<String> lines = new ArrayList<>();
        JoinedReads joined = new JoinedReads(HistoryText.to(lines::add));
        record(joined, 20, Fault.NONE, 1);
        joined.flush();
        assertThat(lines).filteredOn(line -> line.startsWith("read ")).hasSize(20);
    }
}
