package io.weft.testing.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.Groups;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of a call's requests is held up, the call succeeds through another node, and the request arrives after later work. */
class LateGroupChangesTest {
    private static final String GROUP = "billing";
    private static final Duration DELAY = Duration.ofSeconds(20);

    private final Scene scene = new Scene(1, 0).start();
    private final SimCluster cluster = scene.cluster;
    private final Groups groups = cluster.client("admin").groups();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLateResetUndoesNoCommit(int request) {
        scene.publish(100);
        holdUp(request);
        cluster.await(groups.resetAsync(GROUP, 10));
        App app = scene.app("app", reader -> reader.group(GROUP));
        scene.assertRead(app, 10, sent -> true);
        cluster.await(app.reader.commitAsync());
        cluster.await(app.close());

        assertThat(afterDelay().position()).hasValue(scene.end());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLateResetDoesNotBringADeletedGroupBack(int request) {
        holdUp(request);
        cluster.await(groups.resetAsync(GROUP, 0));
        cluster.await(groups.deleteAsync(GROUP));
        cluster.world().run(DELAY);

        assertThat(cluster.await(groups.listAsync())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLateDeletionSparesTheNextGroupOfItsName(int request) {
        cluster.await(groups.resetAsync(GROUP, 0));
        holdUp(request);
        cluster.await(groups.deleteAsync(GROUP));
        cluster.await(groups.resetAsync(GROUP, 0));

        assertThat(afterDelay().position()).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLateCommitUndoesNoneUnderTheSameFence(int request) {
        cluster.await(commit("orders", 1));
        holdUp(request);
        cluster.await(commit("orders", 2));
        cluster.await(commit("orders", 3));

        assertThat(afterDelay().offsets()).isEqualTo(Map.of("orders", new Offset(3, "")));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLateCommitDoesNotBringARemovedOffsetBack(int request) {
        cluster.await(commit("orders", 1));
        holdUp(request);
        cluster.await(commit("orders", 2));
        cluster.await(commit("orders", -1));

        assertThat(afterDelay().offsets()).isEmpty();
    }

    @Test
    void commitsThatDoNotWaitForEachOtherKeepTheirOrder() {
        holdUp(2);
        List<CompletableFuture<Void>> commits =
                IntStream.range(0, 20).mapToObj(i -> commit("orders", i)).toList();
        commits.forEach(cluster::await);

        assertThat(afterDelay().offsets()).isEqualTo(Map.of("orders", new Offset(19, "")));
    }

    private CompletableFuture<Void> commit(String name, long offset) {
        return groups.commitOffsetsAsync(GROUP, 7, Map.of(name, new Offset(offset, "")));
    }

    /** Delays the first or second request about the group, from now on. */
    private void holdUp(int request) {
        AtomicInteger seen = new AtomicInteger();
        cluster.world()
                .network()
                .intercept(frame -> frame.service() == Service.FRONT
                                && frame.body().toString(ISO_8859_1).contains(GROUP)
                                && seen.incrementAndGet() == request
                        ? Verdict.delay(DELAY)
                        : Verdict.DELIVER);
    }

    private GroupInfo afterDelay() {
        cluster.world().run(DELAY);
        return cluster.await(groups.describeAsync(GROUP));
    }
}
