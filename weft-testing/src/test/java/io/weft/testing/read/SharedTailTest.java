package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.batch.Routing;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of one client, which take the tail from the cluster once between them. */
class SharedTailTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void manyReadersCostWhatOneDoes(int relays) {
        Scene scene = new Scene(1, relays).valueBytes(1024).start();
        List<App> shares = IntStream.range(0, 8)
                .mapToObj(i -> scene.sibling("app", reader -> reader.keyShare(i % 4, 4)))
                .toList();
        App topic = scene.sibling("app", reader -> reader.topics("topic-7"));
        App all = scene.sibling("app", reader -> reader);
        scene.run(2_000);

        scene.publish(3_000);

        for (int i = 0; i < shares.size(); i++) {
            int share = i % 4;
            scene.assertRead(shares.get(i), 0, sent -> Routing.ofKey(sent.key()) % 4 == share);
        }
        scene.assertRead(topic, 0, sent -> sent.topic().equals("topic-7"));
        scene.assertReadAll(all);
        assertThat(all.bytesReceived()).isLessThan(scene.end() * 1024 * 12 / 10);
    }

    @Test
    void aReaderIsWokenWhenOthersMessagesHaveMovedIt() {
        Scene scene = new Scene(1, 0).start();
        App quiet = scene.sibling("app", reader -> reader.topics("quiet"));
        scene.sibling("app", reader -> reader);
        scene.run(3_000);
        List<Long> news = new ArrayList<>();
        quiet.polling(false).reader.onNews(() -> news.add(scene.end()));

        scene.publish(1);
        scene.run(1_000);

        assertThat(news).isNotEmpty();
    }

    @Test
    void aReaderThatStopsHoldsUpNobodyAndLosesNothing() {
        Scene scene = new Scene(2, 0).valueBytes(1024).start();
        App quick = scene.sibling("app", reader -> reader.bufferBytes(128 << 10));
        App slow = scene.sibling("app", reader -> reader.keyShare(0, 2).bufferBytes(128 << 10));
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);

        slow.polling(false);
        scene.run(3_000);
        slow.polling(true);
        scene.run(3_000);
        long before = quick.bytesReceived();
        long from = scene.end();
        scene.run(1_000);
        scene.stopLoad();

        assertThat(quick.longestStall()).isLessThan(Duration.ofMillis(50));
        assertThat(quick.bytesReceived() - before).isLessThan((scene.end() - from) * 1024 * 12 / 10);
        scene.assertReadAll(quick);
        scene.assertRead(slow, 0, sent -> Routing.ofKey(sent.key()) % 2 == 0);
    }

    @Test
    void theClientStopsTakingWhatNoReaderWantsAnyMore() {
        Scene scene = new Scene(3, 0).valueBytes(1024).start();
        App all = scene.sibling("app", reader -> reader);
        App topic = scene.sibling("app", reader -> reader.topics("topic-7"));
        scene.startLoad(Duration.ofMillis(5));
        scene.run(1_000);

        scene.cluster.await(all.close());
        scene.run(4_000);
        long before = topic.bytesReceived();
        long from = scene.end();
        scene.run(2_000);
        scene.stopLoad();

        assertThat(topic.bytesReceived() - before).isLessThan((scene.end() - from) * 1024 / 20);
        scene.assertRead(topic, 0, sent -> sent.topic().equals("topic-7"));
    }

    @Test
    void readersWhoseFiltersTogetherWouldPassMuchMoreReadAlone() {
        Scene scene = new Scene(5, 0)
                .valueBytes(1024)
                .topics(batch -> "topic-" + batch % 4)
                .start();
        List<App> apps = IntStream.range(0, 4)
                .mapToObj(i -> scene.sibling(
                        "app", reader -> reader.topics("topic-" + i).keyShare(i, 4)))
                .toList();
        scene.run(2_000);

        scene.publish(4_000);

        for (int i = 0; i < apps.size(); i++) {
            int share = i;
            scene.assertRead(
                    apps.get(i),
                    0,
                    sent -> sent.topic().equals("topic-" + share) && Routing.ofKey(sent.key()) % 4 == share);
        }
        assertThat(apps.get(0).bytesReceived()).isLessThan(scene.end() * 1024 / 2);
    }

    @Test
    void aReaderWithoutTheRightFailsAlone() {
        Scene scene = new Scene(4, 0).start();
        scene.cluster.clientMachine("app").actAs(new Limited("topic-3", "mine"));
        App any = scene.sibling("app", reader -> reader);
        App named = scene.sibling("app", reader -> reader.topics("topic-3"));
        scene.startLoad(Duration.ofMillis(2));
        scene.run(1_000);

        App other = scene.sibling("app", reader -> reader.topics("topic-4"));
        scene.run(1_000);
        scene.stopLoad();

        assertThat(other.failure.code()).isEqualTo(Failure.Code.DENIED);
        assertThat(other.messages).isEmpty();
        List.of(any, named)
                .forEach(app -> scene.assertRead(app, 0, sent -> sent.topic().equals("topic-3")));
    }

    /** Readers come, stop and seek while nodes fail, so they join and leave the tail at every kind of moment. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyReaderGetsItsMessagesOnceThroughFaults(int seed) {
        Scene scene = new Scene(seed, seed % 3 == 0 ? 1 : 0).start();
        scene.startLoad(Duration.ofMillis(3));
        List<App> apps = IntStream.range(0, 6)
                .mapToObj(i -> {
                    scene.run(70L * seed);
                    return scene.sibling(
                            "app", reader -> reader.keyShare(i % 4, 4).bufferBytes(16 << 10));
                })
                .toList();

        for (int step = 0; step < 6; step++) {
            SimMachine node = scene.cluster.machine(1 + (seed + step) % 3);
            App stopped = apps.get(step).polling(false);
            App seeking = apps.get((step + 3) % apps.size());
            seeking.reader.seek(seeking.reader.position());
            if (step % 2 == 0) {
                node.pause();
                scene.run(600);
                node.resume();
            } else {
                node.kill();
                scene.run(600);
                scene.cluster.start(1 + (seed + step) % 3);
            }
            scene.cluster.awaitHealthy();
            stopped.polling(true);
            scene.run(500);
        }
        scene.stopLoad();

        for (int i = 0; i < apps.size(); i++) {
            int share = i % 4;
            scene.assertRead(apps.get(i), 0, sent -> Routing.ofKey(sent.key()) % 4 == share);
        }
    }
}
