package io.weft.testing.settings;

import static io.weft.testing.settings.OddNodeTest.publish;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.Node;
import io.weft.core.host.Setting;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A duration that a node accepts must not break it. This covers every such setting, at both ends of what it accepts. */
class ExtremeDurationsTest {
    private static final List<String> RISING = List.of(
            "1us", "1ms", "10ms", "20ms", "50ms", "100ms", "1s", "10s", "30s", "1m", "10m", "1h", "1d", "unlimited");

    static Stream<Arguments> theClusterStartsAndOutlivesANode() {
        return Node.SETTINGS.stream()
                .filter(setting -> accepts(setting, "1s") && !accepts(setting, "1"))
                .flatMap(setting -> {
                    List<String> accepted = RISING.stream()
                            .filter(text -> accepts(setting, text))
                            .toList();
                    return Stream.of(accepted.get(0), accepted.get(accepted.size() - 1))
                            .map(text -> Arguments.of(setting.key(), text));
                });
    }

    @ParameterizedTest
    @MethodSource
    void theClusterStartsAndOutlivesANode(String key, String value) {
        SimCluster cluster = new SimCluster(1, 1).set(key, value).start();
        publish(cluster, 10);
        int follower = cluster.awaitHealthy().rootLeader() % 3 + 1;
        cluster.machine(follower).kill();
        publish(cluster, 10);
        cluster.start(follower);
        cluster.awaitHealthy();

        double epochs = cluster.metric("weft.root.epochs");
        cluster.world().run(ofSeconds(2));
        assertThat(cluster.metric("weft.root.epochs") - epochs)
                .as("epochs of an idle cluster, on its three voters")
                .isLessThan(3 * 2 * 1000);
        assertThat(cluster.metric("weft.root.deaths")).isLessThanOrEqualTo(1);
        assertThat(cluster.status().end()).isEqualTo(20);
    }

    private static boolean accepts(Setting<?> setting, String text) {
        try {
            setting.parser().apply(text);
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }
}
