package io.weft.testing.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.GroupLag;
import io.weft.client.Groups;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many groups are described and counted at once, as for a list. */
class LagsByNameTest {
    private final Scene scene = new Scene(1, 0).start();
    private final Groups groups = scene.cluster.client("watcher").groups();

    @Test
    void eachKindOfGroupIsAsWhenItIsAskedAboutAlone() {
        scene.publish(100);
        scene.cluster.await(groups.resetAsync("stopped", 30));
        scene.cluster.await(groups.skipAsync("stopped", 40));
        scene.cluster.await(groups.commitOffsetsAsync("named", 1, Map.of("mark", new GroupInfo.Offset(7, ""))));
        scene.app("reader", reader -> reader.group("running"));
        scene.cluster.world().run(Duration.ofSeconds(5));

        List<GroupLag> listed = scene.cluster.await(groups.describeWithLagsAsync(
                List.of("stopped", "absent", "running", "named", "stopped"), true, Long.MAX_VALUE));

        assertThat(listed).extracting(one -> one.group().name()).containsExactly("named", "running", "stopped");
        for (GroupLag one : listed) {
            GroupLag alone = scene.cluster
                    .await(groups.describeAsync(one.group().name())
                            .thenCompose(info -> groups.withLagsAsync(List.of(info), true, Long.MAX_VALUE)))
                    .get(0);
            assertThat(one)
                    .usingRecursiveComparison()
                    .ignoringFieldsOfTypes(Duration.class)
                    .isEqualTo(alone);
        }
        assertThat(listed.get(1).group().members().get(0).activity()).isPresent();
        assertThat(listed.get(2).group().skipped()).containsExactly(40L);
    }

    @Test
    void manyWaitForFewerCommitsThanTheirDescriptionsAlone() {
        scene.publish(100);
        List<String> names =
                IntStream.range(100, 600).mapToObj(i -> "group-" + i).toList();
        awaitAll(names.stream().map(name -> groups.resetAsync(name, 30)).toList());

        // A new cluster keeps one of its first questions about lags waiting for half a second.
        scene.cluster.await(groups.describeWithLagsAsync(names, false, Long.MAX_VALUE));

        long startNs = scene.cluster.world().nowNs();
        awaitAll(names.stream().map(groups::describeAsync).toList());
        long describedNs = scene.cluster.world().nowNs();
        List<GroupLag> listed = scene.cluster.await(groups.describeWithLagsAsync(names, false, Long.MAX_VALUE));

        assertThat(scene.cluster.world().nowNs() - describedNs).isLessThan((describedNs - startNs) / 2);
        assertThat(listed).extracting(one -> one.group().name()).isEqualTo(names);
        assertThat(listed).allMatch(one -> one.lag().orElseThrow().messages() == scene.end() - 30);
    }

    private void awaitAll(List<? extends CompletableFuture<?>> calls) {
        scene.cluster.await(CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)));
    }
}
