package io.weft.node.http;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Internals;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Users of one node's HTTP, on a simulated cluster whose links are too thin for them. */
class UserSharesTest {
    private static final int BODY_BYTES = 128 << 10;

    private final SimCluster cluster = new SimCluster(1, 1).start();
    private final Loop loop = cluster.clientMachine("gateway").newLoop();
    private final Publishing publishing = new Publishing(
            Internals.on(List.of(loop), List.of(cluster.machine(1).address())), loop);
    private final UserShares shares = new UserShares(loop);
    private final Map<String, Integer> stored = new HashMap<>();
    private final List<CompletableFuture<Long>> begun = new ArrayList<>();
    private int keys;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aUserGainsNothingByMoreConnections(boolean keyed) {
        cluster.machines().forEach(machine -> cluster.world().network().shape(machine, 8_000_000));
        loop.execute(() -> {
            for (int connection = 0; connection < 140; connection++) {
                keepPosting(connection % 7 == 0 ? "few" : "many", keyed);
            }
        });
        cluster.world().run(ofSeconds(3));
        stored.clear();
        cluster.world().run(ofSeconds(6));

        assertThat(stored.get("few") / (double) stored.get("many")).isBetween(0.8, 1.25);
    }

    @Test
    void aUserWhoIsAloneDoesNotWait() {
        for (int i = 0; i < 100; i++) {
            hang("only");
        }

        assertThat(begun).hasSize(100);
    }

    @Test
    void aRequestThatGetsNoTurnIsRefusedAndNeverStored() {
        hang("other");
        hang("stuck");
        CompletableFuture<Long> late = hang("stuck");
        cluster.world().run(ofSeconds(31));
        assertThatThrownBy(() -> late.getNow(0L)).hasMessageContaining("earlier batches still wait");

        begun.get(0).complete(0L);
        begun.get(1).completeExceptionally(new IllegalStateException());
        cluster.world().run(ofSeconds(1));
        assertThat(begun).hasSize(2);
        assertThat(shares.storingUsers()).isZero();
    }

    private CompletableFuture<Long> hang(String user) {
        CompletableFuture<Long> outcome = new CompletableFuture<>();
        CompletableFuture<Long> answer = CompletableFuture.completedFuture(user)
                .thenComposeAsync(
                        name -> {
                            shares.onRequest(name);
                            return shares.inTurn(name, 2 << 20, () -> {
                                begun.add(outcome);
                                return outcome;
                            });
                        },
                        loop);
        cluster.world().run(ofSeconds(1).dividedBy(100));
        return answer;
    }

    private void keepPosting(String user, boolean keyed) {
        List<Line> lines = List.of(new Line("t", null, new byte[BODY_BYTES], List.of(), 0));
        IdempotencyKey.Use key = keyed ? new IdempotencyKey.Use(0, "key-" + keys++, 1, new byte[1]) : null;
        shares.onRequest(user);
        shares.inTurn(user, BODY_BYTES, () -> publishing.publish("", List.of("t"), lines, key))
                .thenRunAsync(
                        () -> {
                            stored.merge(user, 1, Integer::sum);
                            keepPosting(user, keyed);
                        },
                        loop);
    }
}
