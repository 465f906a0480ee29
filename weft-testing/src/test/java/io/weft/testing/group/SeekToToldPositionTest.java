package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupListener;
import io.weft.client.Reader;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A program reads {@code position()} for a gauge, and seeks to a number of its own that happens to be the same. */
class SeekToToldPositionTest {
    private final Scene scene = new Scene(1, 0).start();

    @Test
    void whatItHasNotCommittedComesAgain() {
        App laggard = scene.app("laggard", builder -> builder.group("g").sharedByKey());
        App sink = scene.app("sink", builder -> builder.group("g").sharedByKey());
        scene.run(1_000);
        scene.publish(300);
        scene.run(1_000);
        sink.polling(false);
        scene.cluster.await(laggard.close());
        scene.run(1_000);
        assertThat(sink.reader.poll(Duration.ZERO)).isEmpty();
        assertThat(sink.reader.position()).isZero();
        assertThat(sink.messages).isNotEmpty();

        sink.messages.clear();
        sink.reader.seek(0);

        scene.awaitEnd(sink.polling(true));
        assertThat(sink.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
    }

    @Test
    void aStandbysListenerReplaysFromThere() {
        App active = scene.app("active", builder -> builder.group("g")).committing();
        scene.run(1_000);
        App standby = scene.app(
                "standby",
                builder -> builder.group("g").listener(new GroupListener() {
                    @Override
                    public void onAssigned(Reader reader, Set<Integer> slots) {
                        reader.seek(0);
                    }
                }));
        scene.run(1_000);
        standby.polling(false);
        scene.publish(300);
        scene.awaitEnd(active);
        scene.run(100);
        scene.cluster.await(active.close());
        scene.run(1_000);
        assertThat(standby.reader.position()).isZero();

        standby.reader.poll(Duration.ZERO);

        scene.awaitEnd(standby.polling(true));
        assertThat(standby.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
    }
}
