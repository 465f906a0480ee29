package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Groups;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two processes share groups through relays that cannot keep up. One leaves, and the topics end one after another. */
class TakeoverUnderOverloadTest {
    private static final int TOPICS = 3;
    private static final int GROUPS = 2 * TOPICS;

    private int liveTopics = TOPICS + 1;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theOtherCommitsTheEnd(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Scene scene = new Scene(seed, 2 + random.nextInt(3)).valueBytes(500);
        scene.topics(batch -> "t" + (TOPICS - batch % liveTopics)).start();
        List<App> leaving = new ArrayList<>();
        List<App> staying = new ArrayList<>();
        for (int member = 0; member < 4 * GROUPS; member++) {
            int group = member % GROUPS;
            boolean leaves = member / GROUPS % 2 == 0;
            App app = scene.sibling(
                    (leaves ? "leaving-" : "staying-") + (seed % 2 == 0 ? group : group % TOPICS),
                    builder -> builder.group("g" + group)
                            .topics("t" + group % TOPICS)
                            .sharedByKey()
                            .useRelays(true));
            (leaves ? leaving : staying).add(app.committing());
        }
        SimNetwork network = scene.cluster.world().network();
        for (SimMachine node : scene.cluster.machines()) {
            switch (random.nextInt(4)) {
                case 0 -> network.shape(node, random.nextLong(400_000, 2_000_000));
                case 1 -> node.starve(Duration.ofMillis(5), Duration.ofMillis(random.nextInt(20, 300)));
                case 2 -> network.slow(node, Duration.ofMillis(random.nextInt(60)));
                default -> {}
            }
        }
        scene.startLoad(Duration.ofMillis(3));
        scene.run(2_000);
        leaving.forEach(app -> scene.cluster.world().after(Duration.ofMillis(random.nextInt(500)), app::close));
        for (; liveTopics > 1; liveTopics--) {
            scene.run(random.nextInt(1, 1_000));
        }
        scene.run(random.nextInt(1, 2_000));
        scene.stopLoad();

        long stoodMs = 0;
        for (long before = -1; staying.stream().anyMatch(app -> app.reader.position() < scene.end()); scene.run(100)) {
            long now = staying.stream().mapToLong(app -> app.reader.position()).sum();
            stoodMs = now == before ? stoodMs + 100 : 0;
            before = now;
            assertThat(stoodMs).as("the time for which all have stood").isLessThan(3_000);
        }
        scene.run(3_000);
        Groups groups = scene.cluster.client("operator").groups();
        for (int group = 0; group < GROUPS; group++) {
            assertThat(scene.cluster.await(groups.describeAsync("g" + group)).position())
                    .hasValue(scene.end());
        }
    }
}
