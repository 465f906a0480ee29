package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.cluster.OneCall;
import io.weft.protocol.front.ListUnfitBrokers;
import io.weft.protocol.front.ListUnfitBrokers.UnfitBrokers;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Service;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of three brokers, node 4 is up but can store nothing. */
class DrainBesideADeadDiskTest {
    private final FilledCluster filled =
            new FilledCluster(FilledCluster.withBrokers(3)).publish(60).settle();

    DrainBesideADeadDiskTest() {
        filled.disk(4).failWhere((operation, path) -> true);
        filled.settle().settle();
    }

    @Test
    void aWorkingBrokerIsNotDrainedUntilThatDiskWorksAgain() {
        assertThat(refusalToDrain(5)).hasMessageContainingAll("too few brokers", "[4]");
        assertThat(filled.takesAPublish()).isTrue();

        filled.disk(4).failWhere((operation, path) -> false);
        filled.settle();
        assertThat(refusalToDrain(5)).isNull();
    }

    @Test
    void itsOwnNodeIsDrained() {
        assertThat(refusalToDrain(4)).isNull();
        assertThat(filled.takesAPublish()).isTrue();
    }

    @Test
    void itIsListedForTheStatusUntilItsDiskWorksAgain() {
        assertThat(unfitBrokers()).containsExactly(4);

        filled.disk(4).failWhere((operation, path) -> false);
        filled.settle();
        assertThat(unfitBrokers()).isEmpty();
    }

    private List<Integer> unfitBrokers() {
        Loop loop = filled.cluster.clientMachine("operator").newLoop();
        CompletableFuture<UnfitBrokers> answer = new CompletableFuture<>();
        loop.execute(() -> OneCall.send(
                loop,
                new Endpoint("n5:7400", Service.FRONT),
                new ListUnfitBrokers(),
                1_000_000_000L,
                answer::complete,
                failure -> answer.completeExceptionally(new AssertionError(failure))));
        return filled.cluster.await(answer).nodes();
    }

    private @Nullable Throwable refusalToDrain(int node) {
        return filled.cluster.await(filled.weft.admin().drain(node).handle((done, refusal) -> refusal));
    }
}
