package io.weft.node.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the page learns of the brokers' disks. */
class SurveyTest {
    private final SimCluster cluster = new SimCluster(1, 1).start();

    @Test
    void disksAreNotTakenForGoodIfTheQuestionAboutThemFails() {
        cluster.machine(1).kill();

        assertThat(disksSeenAt(1)).isEmpty();
    }

    private Optional<UnfitBrokers> disksSeenAt(int node) {
        Loop loop = cluster.clientMachine("page").newLoop();
        return cluster.await(CompletableFuture.supplyAsync(
                        () -> new Survey(loop, cluster.machine(node).address()), loop)
                .thenComposeAsync(Survey::unfitBrokers, loop));
    }
}
