package io.weft.examples.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DispatchTest {
    private final Map<CompletableFuture<Long>, Event> submitted = new HashMap<>();

    private record Event(String topic, String id) {}

    @Test
    @Timeout(180)
    void replicasBuildTheSameBoardWhileANodeIsKilled(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
                Dispatch sales = new Dispatch(cluster.servers());
                Dispatch depot = new Dispatch(cluster.servers());
                Dispatch support = new Dispatch(cluster.servers())) {
            for (int i = 0; i < 3_000; i++) {
                submit(sales, Board.ORDERS, "order-" + i);
                submit(sales, "unrelated", "noise-" + i);
                if (i % 2 == 0) {
                    submit(depot, Board.TRUCKS, "truck-" + i);
                }
                if (i % 5 == 0) {
                    submit(support, Board.CANCELLATIONS, "order-" + i / 2);
                }
                if (i == 1_500) {
                    sales.assignments();
                    cluster.node(2).kill();
                }
            }
            Map<String, String> expected = boardByAcknowledgedPositions();

            assertThat(expected).hasSize(1_500);
            try (Dispatch latecomer = new Dispatch(cluster.servers())) {
                for (Dispatch replica : List.of(sales, depot, support, latecomer)) {
                    assertThat(replica.assignments()).isEqualTo(expected);
                }
            }
        }
    }

    @Test
    @Timeout(180)
    void aReplicaThatStartsAfterATrimHasTheSameBoardOrDoesNotStart(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
                Weft admin = Weft.connect(cluster.servers())) {
            try (Dispatch early = new Dispatch(cluster.servers())) {
                List.of("o1", "o2", "o3").forEach(order -> early.submit(Board.ORDERS, order));
                early.submit(Board.TRUCKS, "t1").join();
                trim(admin, early.snapshot());
                early.submit(Board.ORDERS, "o4");
                early.submit(Board.TRUCKS, "t2").join();

                try (Dispatch late = new Dispatch(cluster.servers())) {
                    assertThat(late.assignments()).isEqualTo(Map.of("o1", "t1", "o2", "t2"));
                    assertThat(early.assignments()).isEqualTo(late.assignments());
                }
            }
            trim(admin, admin.log().bounds().end());

            assertThatThrownBy(() -> new Dispatch(cluster.servers()).close()).hasMessageContaining("no snapshot");
        }
    }

    @Test
    @Timeout(180)
    void norDoesOneWhoseEventsAreHidden(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster =
                        LocalCluster.temporary(folder, new Layout().nodes(1).faults(0));
                Weft admin = Weft.connect(cluster.servers())) {
            admin.publisher().open().publish(Board.ORDERS, new byte[1]).join();
            admin.admin().topics().delete(Board.ORDERS).join();

            assertThatThrownBy(() -> new Dispatch(cluster.servers()).close()).hasMessageContaining("no snapshot");
        }
    }

    private static void trim(Weft admin, long position) throws InterruptedException {
        admin.admin().trim(position).join();
        while (admin.log().bounds().start() < position) {
            Thread.sleep(50);
        }
    }

    private void submit(Dispatch replica, String topic, String id) {
        submitted.put(replica.submit(topic, id), new Event(topic, id));
    }

    private Map<String, String> boardByAcknowledgedPositions() {
        SortedMap<Long, Event> log = new TreeMap<>();
        submitted.forEach((position, event) -> log.put(position.join(), event));
        Board board = new Board();
        log.values().stream()
                .filter(event -> !event.topic.equals("unrelated"))
                .forEach(event -> board.apply(event.topic, event.id));
        return board.assignments();
    }
}
