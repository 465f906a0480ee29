package io.weft.node.http;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.store.StoredCopies;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.recovery.DamagedArchive;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream belongs to one history. Node 1 serves it, and stores no messages. */
class StreamHistoryTest {
    private static final String FOLLOW = "/v1/messages?follow=true&from=0";

    private final SimCluster cluster = DamagedArchive.clusterWithOwnVoters(1);
    private final SimHttp http = new SimHttp(cluster);
    private final KeptLog log = new KeptLog(cluster);

    @Test
    void oneThatOpensBeforeItsNodeHasJoinedIsRefusedOrToldIt() {
        log.publish("t", 5);
        String history = cluster.await(log.weft.historyAsync());
        cluster.ids().forEach(node -> cluster.machine(node).kill());
        cluster.start(1);
        log.world.run(ofSeconds(1));
        SimCall stream = http.get(1, FOLLOW);
        log.world.run(ofSeconds(1));

        cluster.ids().stream().skip(1).forEach(cluster::start);
        log.world.runUntil("the answer has begun", ofSeconds(60), () -> stream.status() != 0);

        assertThat(stream.status() + " " + stream.history()).matches("503 .*|200 " + history);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "&heartbeat=true", "&group=g"})
    void aRecoveryEndsItThoughItsNodeKeepsRunning(String kind) throws IOException {
        log.publish("t", 5);
        SimCall stream = http.get(1, FOLLOW + kind);
        log.world.run(ofSeconds(2));
        assertThat(HttpScene.drain(stream))
                .filteredOn(line -> line.has("value"))
                .hasSize(5);
        DamagedArchive damaged = new DamagedArchive(log);
        List<Long> lost = damaged.batchesOf(log.sent().get(4));
        List<Integer> brokers = cluster.ids().stream().skip(3).toList();
        for (int broker : brokers) {
            cluster.machine(broker).kill();
            StoredCopies.lose(cluster.machine(broker).disk(), lost);
        }
        brokers.forEach(cluster::start);
        cluster.awaitStatus("the loss is known", report -> report.waitingFor().contains("recover"));
        log.world.run(ofSeconds(5));

        damaged.recover();
        log.publish("t", 1);
        log.world.run(ofSeconds(10));

        assertThat(HttpScene.drain(stream))
                .as("the lines after the recovery")
                .noneMatch(line -> line.has("value"))
                .anyMatch(line -> line.path("error").asText().equals("other_history"));
    }
}
