package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.testing.archive.KeptLog;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one partition's floor takes from a group counts as lost, also once its files have been written anew without it. */
class LostBelowFloorsTest extends OnKeptLog {
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void theGroupIsToldAndItsLagCountsThemAll(boolean compact, boolean tidied) {
        log.create("t", compact ? Map.of("compact", "true") : KeptLog.FOR_EVER);
        publish("t", 30);
        consume(member("t"), 30);
        publish("t", 90);
        publish("t", 60);
        run(60);
        long before = unread();
        hide("t", 105);
        log.trimAll();
        if (tidied) {
            run(600);
        }
        long lost = before - unread();

        assertThat(lost).isPositive();
        assertThat(log.lag("g").lost()).isGreaterThanOrEqualTo(lost);
        read(member("t")).assertTold();
    }

    private long unread() {
        return log.read("t").stream().filter(sent -> sent.position() >= 30).count();
    }
}
