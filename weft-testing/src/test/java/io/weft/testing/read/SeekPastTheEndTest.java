package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.TrimmedException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seek that follows a trim keeps each slot's progress. It must not keep a position past the end of the log. */
class SeekPastTheEndTest extends InOneGroup {
    private static final long KEPT = 10;

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aSeekToWhatIsKeptTakesBackASeekPastTheEnd(boolean allSlots, boolean pollsBetween) {
        scene.publish(20);
        App app = member("app");
        scene.awaitEnd(app);
        scene.cluster.await(scene.cluster.client("admin").admin().trim(KEPT));
        scene.run(1_000);
        app.reader.seek(0);
        scene.runUntil("it meets the trim", () -> app.failure instanceof TrimmedException);

        if (allSlots) {
            app.reader.seek(scene.end() + 50);
        } else {
            Set<Integer> half =
                    app.reader.slots().stream().filter(slot -> slot % 2 == 0).collect(Collectors.toSet());
            app.reader.seek(half, scene.end() + 50);
        }
        if (pollsBetween) {
            scene.run(1_000);
            assertThat(app.failure).hasMessageContaining("past the end");
            assertThatThrownBy(() -> scene.cluster.await(app.reader.commitAsync()))
                    .hasMessageContaining("past the end");
        }
        app.reader.seek(KEPT);
        scene.cluster.await(app.reader.commitAsync());
        scene.publish(100);

        assertThat(leftAfter(app)).isEqualTo(List.copyOf(scene.log.tailMap(KEPT).keySet()));
    }
}
