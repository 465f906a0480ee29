package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Drives members that share keys and count deliveries at random, with pauses shorter than a request. Each count must be the number of
 * polls that have returned the message, and one that has come twice must come alone.
 */
class DeliveryCountsModelTest {
    private static final int MOST_WORKERS = 3;

    private final Map<Long, Integer> handed = new HashMap<>();
    private final List<App> workers = new ArrayList<>();
    private Scene scene;
    private SplittableRandom random;
    private int opened;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCountIsTheNumberOfPollsThatReturnedTheMessage(long seed) {
        random = new SplittableRandom(seed);
        scene = new Scene(seed, 0).start();
        scene.publish(40);
        for (int step = 0; step < 1_500; step++) {
            if (workers.isEmpty() || (workers.size() < MOST_WORKERS && random.nextInt(40) == 0)) {
                workers.add(open());
            } else if (random.nextInt(100) == 0) {
                scene.publish(10);
            }
            act(workers.get(random.nextInt(workers.size())));
            int mostMicros = random.nextInt(10) == 0 ? 100_000 : 2_000;
            scene.cluster.world().run(Duration.ofNanos(1_000L * random.nextInt(mostMicros)));
        }
        assertThat(handed.values()).contains(1, 2, 3);
    }

    private void act(App worker) {
        Reader reader = worker.reader;
        switch (random.nextInt(60)) {
            case 0 -> close(worker);
            case 1 -> reader.freeBuffers();
            case 2 -> reader.commitAsync();
            default -> work(worker, poll(reader));
        }
    }

    private void work(App worker, List<Message> messages) {
        for (Message message : messages) {
            if (message.position() % 7 == 2 && message.earlierDeliveries() < 3) {
                close(worker);
                return;
            }
            worker.reader.commitAsync(message.receipt());
        }
    }

    private List<Message> poll(Reader reader) {
        List<Message> messages = reader.poll(Duration.ZERO, random.nextBoolean() ? 1 + random.nextInt(5) : 1_000);
        for (Message message : messages) {
            int earlier = handed.merge(message.position(), 1, Integer::sum) - 1;
            assertThat(message.earlierDeliveries())
                    .as("the count of %s", message)
                    .isEqualTo(earlier);
            if (earlier >= 2) {
                assertThat(messages).containsExactly(message);
            }
        }
        return messages;
    }

    private App open() {
        return scene.app(
                        "worker-" + opened++,
                        builder -> builder.group("g").sharedByKey().countDeliveries())
                .polling(false);
    }

    private void close(App worker) {
        workers.remove(worker);
        worker.close();
    }
}
