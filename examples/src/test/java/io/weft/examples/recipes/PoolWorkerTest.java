package io.weft.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.LocalNode;
import io.weft.client.Message;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.junit.WeftCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Workers and nodes are processes. {@code -Dweft.pool.rounds} has them killed and paused more often. */
class PoolWorkerTest {
    @RegisterExtension
    static final WeftCluster CLUSTER = new WeftCluster(3);

    private static final int ROUNDS = Integer.getInteger("weft.pool.rounds", 1);
    private static final int KEYS = 500;

    private final Weft weft = CLUSTER.client();
    private final Process[] workers = new Process[3];
    private final Random random = new Random(1);
    private int sent;

    @AfterEach
    void endWorkers() {
        Stream.of(workers).filter(Objects::nonNull).forEach(Process::destroyForcibly);
    }

    @Test
    void eachOrderIsAssignedOnceWhileWorkersAndNodesAreKilledAndPaused() throws Exception {
        try (Publisher orders = weft.publisher()
                .name("orders")
                .deliveryTimeout(Duration.ofMinutes(2))
                .open()) {
            for (int i = 0; i < workers.length; i++) {
                start(i);
            }
            order(orders, 5_000);
            for (int round = 0; round < ROUNDS; round++) {
                int killed = random.nextInt(workers.length);
                LocalNode node = CLUSTER.local().node(1 + random.nextInt(3));
                workers[killed].destroyForcibly().waitFor();
                node.kill();
                start(killed);
                order(orders, 4_000);
                CLUSTER.local().up();
                order(orders, 2_000);

                Process paused = workers[random.nextInt(workers.length)];
                signal("STOP", paused);
                node = CLUSTER.local().node(1 + random.nextInt(3));
                node.pause();
                order(orders, 3_500);
                node.resume();
                order(orders, 7_000); // Longer than the worker's session.
                signal("CONT", paused);
                order(orders, 2_000);
            }
        }

        assertEachIsAssignedOnceAndInTheOrderOfItsKey();
        assertThat(workers).allMatch(Process::isAlive);
    }

    private void assertEachIsAssignedOnceAndInTheOrderOfItsKey() {
        int[] assigned = new int[KEYS];
        int count = 0;
        try (Reader reader = weft.reader().topics("assignments").open()) {
            for (int quietPolls = 0; quietPolls < (count < sent ? 60 : 2); quietPolls++) {
                for (Message assignment : reader.poll(Duration.ofSeconds(1))) {
                    int order = Integer.parseInt(new String(assignment.value(), UTF_8));
                    assertThat(order / KEYS)
                            .as("the place of order %d in its key", order)
                            .isEqualTo(assigned[order % KEYS]++);
                    count++;
                    quietPolls = 0;
                }
            }
        }
        assertThat(count).isEqualTo(sent);
    }

    /** Publishes about 2,000 orders a second for a while. */
    private void order(Publisher orders, long forMs) throws InterruptedException {
        for (long leftMs = forMs; leftMs > 0; leftMs -= 5) {
            for (int i = 0; i < 10; i++, sent++) {
                orders.publish(
                        "orders",
                        ("key-" + sent % KEYS).getBytes(UTF_8),
                        String.valueOf(sent).getBytes(UTF_8));
            }
            Thread.sleep(5);
        }
    }

    private void start(int number) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        workers[number] = new ProcessBuilder(
                        java,
                        "-Xmx128m",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PoolWorker.class.getName(),
                        CLUSTER.servers(),
                        "assigner-" + number)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static void signal(String name, Process process) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
