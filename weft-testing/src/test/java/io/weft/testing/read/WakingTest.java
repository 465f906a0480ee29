package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.view.Tree;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes below the top of the tree follow no epochs until a direct reader happens to choose them as its index server. */
class WakingTest {
    private final Scene scene = new Scene(8, 77);

    @Test
    void aNodeThatWakesForAReaderTakesLittleOfItsParentsCache() {
        publishForAWhile();
        long cachedBytes = epochBytes(List.of(scene.cluster.machine(Tree.FANOUT)));
        long before = epochBytes(leaves());
        long from = scene.end();

        List<App> apps = readersFrom(from, 4);
        scene.run(500);
        scene.stopLoad();

        apps.forEach(app -> scene.assertRead(app, from, sent -> true));
        assertThat((epochBytes(leaves()) - before) / apps.size()).isPositive().isLessThan(cachedBytes / 4);
    }

    @Test
    void itStillServesTheWholeOfAnIdleLog() {
        publishForAWhile();
        scene.stopLoad();
        scene.run(2_000);

        // Each chooses a server at random, so four can all miss the leaves.
        readersFrom(0, 8).forEach(scene::assertReadAll);

        assertThat(leaves()).anyMatch(leaf -> leaf.traffic().bytesSent(Service.INDEX) > 10_000);
    }

    private void publishForAWhile() {
        scene.cluster.set("index.cache.bytes", "16MiB");
        scene.start().startLoad(Duration.ofMillis(5));
        scene.run(10_000);
    }

    private List<App> readersFrom(long position, int count) {
        return IntStream.range(0, count)
                .mapToObj(i ->
                        scene.app("app-" + i, reader -> reader.useRelays(false).from(position)))
                .toList();
    }

    private List<SimMachine> leaves() {
        return scene.cluster.machines().subList(Tree.FANOUT, 80);
    }

    private static long epochBytes(List<SimMachine> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.traffic().bytesReceived(Service.EPOCHS))
                .sum();
    }
}
