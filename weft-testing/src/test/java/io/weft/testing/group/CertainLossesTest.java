package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.testing.archive.KeptLog;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A reader is told whether its loss is certain. */
class CertainLossesTest extends OnKeptLog {
    @Test
    void aTrimOfTheLog() {
        log.create("t", Map.of());
        publish("other", 10);
        publish("t", 100);
        publish("other", 10);
        Reader idle = open(reader("t").from(50));
        idle.freeBuffers();
        run(1);
        log.trimAll();

        assertThat(take(idle).told().isCertain()).isTrue();
        assertThat(isCertain(reader("t").from(5))).isTrue();
        assertThat(isCertain(reader("t").from(109))).isTrue();
        assertThat(isCertain(reader().from(5))).isTrue();
        assertThat(isCertain(reader("t").key("absent".getBytes(UTF_8)).from(5))).isFalse();
        assertThat(isCertain(reader("t").from(50).until(60))).isFalse();
    }

    @Test
    void aHiddenMessageInTheLog() {
        log.create("t", Map.of());
        publish("t", 10);
        hide("t", 5);

        assertThat(isCertain(reader("t").from(1))).isTrue();
    }

    @Test
    void aFloorInTheArchive() {
        log.create("kept", KeptLog.FOR_EVER);
        log.create("t", KeptLog.FOR_EVER);
        publish("kept", 10);
        publish("t", 100);
        log.trimAll();
        hideAll("t");
        run(1);

        assertThat(isCertain(reader("kept", "t").from(1))).isTrue();
        assertThat(isCertain(reader("kept", "t").key("absent".getBytes(UTF_8)).from(1)))
                .isFalse();
    }

    @Test
    void droppedTombstonesMayBeOfKeysThatItNeverSaw() {
        log.create("t", Map.of("compact", "true", "delete.retention.ms", "1000"));
        publish("t", 3);
        log.send("t", "key-2", 0);
        log.send("t", "last", 10);
        run(60);
        log.trimAll();

        assertThat(isCertain(reader("t").from(1))).isFalse();
    }

    private boolean isCertain(ReaderBuilder builder) {
        CompletableFuture<Reader> opening = builder.openAsync();
        Throwable refusal = await(opening.handle((reader, thrown) -> thrown));
        TrimmedException told = refusal == null
                ? take(opening.join()).told()
                : (TrimmedException) (refusal instanceof TrimmedException ? refusal : refusal.getCause());
        return told.isCertain();
    }
}
