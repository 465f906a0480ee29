package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.TrimmedException;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.List;

/** A simulated cluster with one key-sharing group, for tests of what its commits store. */
abstract class InOneGroup {
    final Scene scene = new Scene(1, 0).start();

    /** Closes the only member, and returns what the next one gets. */
    List<Long> leftAfter(App only) {
        scene.cluster.await(only.close());
        App next = member("next");
        scene.run(1_000);
        if (next.failure instanceof TrimmedException trimmed) {
            next.reader.seek(trimmed.start());
        }
        scene.run(1_000);
        assertThat(next.failure).isNull();
        return next.positions();
    }

    App member(String name) {
        return scene.app(name, builder -> builder.group("g").sharedByKey().sessionTimeout(Duration.ofSeconds(1)));
    }
}
