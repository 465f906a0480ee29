package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Message;
import io.weft.client.TrimmedException;
import io.weft.testing.read.App;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a chosen position stores after a seek forward, and then one back over the gap. */
class RewoundCommitTest extends InOneGroup {
    private static final long KEPT = 10;
    /** So a rewind that has not been committed is no safer if earlier work is committed sooner. */
    @Test
    void aCommitBeforeARewindPassesWhatASeekLeftOut() {
        scene.publish(300);
        App app = member("app").polling(false);
        app.reader.seek(100);
        scene.awaitEnd(app.polling(true));
        scene.cluster.await(app.reader.commitAsync(scene.end()));

        app.reader.seek(0);
        scene.awaitEnd(app);

        assertThat(leftAfter(app)).isEmpty();
    }

    @Test
    void aLateOneDoesNotPassWhatASeekLeftOutUntilThatHasBeenHandedOver() {
        scene.publish(300);
        App app = member("app").polling(false);
        app.reader.seek(100);
        scene.awaitEnd(app.polling(true));
        app.polling(false).reader.seek(0);
        scene.run(500);
        assertThat(app.reader.poll(Duration.ZERO, 50)).hasSize(50);

        assertThatThrownBy(() -> app.reader.commitAsync(scene.end())).isInstanceOf(IllegalArgumentException.class);

        assertThat(leftAfter(app)).containsExactlyElementsOf(scene.log.keySet());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhatAnotherMemberHasRewoundToMeanwhile(boolean lastIsRewound) {
        scene.publish(300);
        IntSupplier lastSlot =
                () -> Message.slotOf(scene.log.get(scene.end() - 1).key());
        while ((lastSlot.getAsInt() >= 128) != lastIsRewound) {
            scene.publish(1);
        }
        App worker = member("worker").polling(false);
        worker.reader.seek(100);
        scene.awaitEnd(worker.polling(true));
        scene.cluster.await(worker.reader.commitAsync(scene.end()));
        App other = member("other");
        scene.runUntil("it has keys", () -> other.reader.isActive());
        other.polling(false).reader.seek(other.reader.slots(), 0);
        Set<Integer> rewound = other.reader.slots();
        scene.cluster.await(other.reader.commitAsync());
        scene.cluster.await(other.close());
        scene.run(1_000);

        Runnable commit = () -> scene.cluster.await(worker.reader.commitAsync(scene.end()));
        assertThat(rewound.contains(lastSlot.getAsInt())).isEqualTo(lastIsRewound);
        if (lastIsRewound) {
            // It has had the last message twice, so the position does not say which time is meant.
            assertThatThrownBy(commit::run).hasMessageContaining("both before and after it gained keys");
        } else {
            commit.run();
        }

        assertThat(leftAfter(worker))
                .isNotEmpty()
                .isEqualTo(scene.log.keySet().stream()
                        .filter(at -> rewound.contains(
                                Message.slotOf(scene.log.get(at).key())))
                        .toList());
    }

    @Test
    void aPromptOneStoresWhatASeekLeftOutAndARewindBroughtBack() {
        scene.publish(300);
        App app = member("app").polling(false);
        app.reader.seek(100);
        scene.awaitEnd(app.polling(true));
        app.reader.seek(0);
        scene.awaitEnd(app);

        scene.cluster.await(app.reader.commitAsync(scene.end()));

        assertThat(leftAfter(app)).isEmpty();
    }

    /** The seek that follows a trim keeps each slot's progress. It must not keep a position past the end of the log. */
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
