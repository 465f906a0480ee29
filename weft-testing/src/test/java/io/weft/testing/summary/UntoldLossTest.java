package io.weft.testing.summary;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.summary.SummaryMessages.Partitioned;
import io.weft.testing.cluster.SimCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A Kafka consumer is told of a loss only below its partition's earliest offset, so that must pass every trimmed record. */
class UntoldLossTest {
    private static final List<Partitioned> ORDERS = List.of(new Partitioned("orders", 4));
    private static final List<Integer> BROKERS = List.of(4, 5, 6);

    private final SimCluster cluster = new SimCluster(1, 1);
    private Weft weft;

    @BeforeEach
    void start() {
        List.of(1, 2, 3).forEach(id -> cluster.set(id, "roles", "root,sequencer"));
        BROKERS.forEach(id -> cluster.addNode("broker"));
        weft = cluster.start().client("client");
    }

    @Test
    void aTrimOfARunningLogIsTold() {
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    @Test
    @ExpectedToFail("kleads-trimmed-before-kafka-skips-untold")
    void aTrimFromBeforeTheTopicHadPartitionsIsTold() {
        List<Long> positions = publish();
        cluster.await(weft.admin().trim(positions.get(3002)));
        cluster.await(weft.log().setPartitionsAsync(ORDERS));

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    @Test
    @ExpectedToFail("untold-trims-elsewhere")
    void aTrimOfAStoppedLogIsTold() {
        cluster.await(weft.log().setPartitionsAsync(ORDERS));
        List<Long> positions = publish();
        BROKERS.forEach(id -> cluster.machine(id).kill());
        cluster.awaitStatus("the log has stopped", report -> !report.ready());
        assertThat(cluster.await(weft.admin().trim(positions.get(3002)))).isEqualTo(positions.get(3002));
        BROKERS.forEach(cluster::start);
        cluster.awaitHealthy();

        assertThat(earliest()).isEqualTo(positions.get(3001) + 1);
    }

    /** Returns the positions of the first partition's records, which are many and have gaps of different widths. */
    private List<Long> publish() {
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        List<CompletableFuture<Long>> own = new ArrayList<>();
        for (int i = 0; i < 6000; i++) {
            own.add(publisher.publish("orders", 0, 0, null, List.of(), null));
            IntStream.range(0, i % 2 == 0 ? 6 : 1).forEach(other -> publisher.publish("others", new byte[1]));
        }
        List<Long> positions = own.stream().map(cluster::await).toList();
        cluster.world().run(Duration.ofSeconds(2));
        return positions;
    }

    private long earliest() {
        cluster.world().run(Duration.ofSeconds(10));
        return cluster.await(weft.log().summarizeAsync(ORDERS))
                .get(0)
                .contents(0)
                .earliest();
    }
}
