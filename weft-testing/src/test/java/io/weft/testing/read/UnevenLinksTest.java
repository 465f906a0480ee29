package io.weft.testing.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.ReaderBuilder;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Service;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The feed servers' links shrink at once, to uneven sizes that together have one and a half times what the readers need. */
class UnevenLinksTest {
    private static final int LOG_BYTES_PER_S = 1_650_000;
    private static final int TOPICS = 4;

    private final Map<SimMachine, SimMachine> servers = new HashMap<>();
    private int moves;

    @ParameterizedTest
    @CsvSource({
        "1, whole, 24, 1 1 1 8 8 8, 1",
        "2, whole, 24, 8 8 8 1 1 1, 1",
        "3, whole, 24, 1 1 1 1 1 1, 1",
        "4, whole, 40, 1 2 3 4 5 6 7 8, 1",
        "5, whole, 24, 1 8 1 8 1 8, 2",
        "6, topics, 48, 1 1 1 8 8 8, 1",
        "7, topics, 48, 8 4 2 1, 1",
        "8, topics, 48, 1 8 2 4 3 6, 2",
        "9, topic, 24, 1 1 1 1, 1",
        "10, topic, 24, 1 8 1 4 2 1, 1",
        "11, members, 96, 1 1 1 8 8 8, 1",
        "13, brokers, 40, 1 8 4, 1",
        "14, brokers, 40, 1 1 8, 1"
    })
    void afterTenSecondsNoReaderIsTwoBehindAndTheMovesEnd(int seed, String kind, int readers, String links, int zones) {
        int[] sizes =
                Arrays.stream(links.split(" ")).mapToInt(Integer::parseInt).toArray();
        Scene scene = start(seed, kind.equals("brokers") ? 0 : sizes.length, kind, zones);
        List<App> apps = IntStream.range(0, readers)
                .mapToObj(i -> scene.rack(zones > 1 ? "zone-" + i / 16 % zones : "")
                        .app("app-" + i, reader -> filtered(reader, kind, i)))
                .toList();
        scene.run(6_000);
        long before = received(apps);
        scene.run(2_000);
        double unit = 1.5 * (received(apps) - before) / 2 / IntStream.of(sizes).sum();
        for (int i = 0; i < sizes.length; i++) {
            // A broker also takes the log in and passes it on.
            SimMachine server = scene.cluster.machine(scene.relays.isEmpty() ? i + 1 : scene.relays.get(i));
            long own = scene.relays.isEmpty() ? 2 * LOG_BYTES_PER_S : 0;
            scene.cluster.world().network().shape(server, own + (long) (unit * sizes[i]));
        }
        countMoves(scene);

        List<Long> behindMs = new ArrayList<>();
        List<Integer> allMoves = new ArrayList<>();
        for (int second = 1; second <= 30; second++) {
            scene.run(1_000);
            behindMs.add(
                    apps.stream().mapToLong(app -> behindMs(scene, app)).max().orElseThrow());
            allMoves.add(moves);
            apps.forEach(app -> app.messages.clear());
        }

        assertThat(behindMs.subList(0, 2)).anyMatch(ms -> ms > 250);
        assertThat(behindMs.subList(9, 30)).allMatch(ms -> ms < 2_000);
        assertThat(moves - allMoves.get(19)).isLessThan(readers / 4);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/members-settle-slowly-across-zones.md", withExceptions = AssertionError.class)
    void soItIsForMembersWhoseZoneHasNoRoomForThem() {
        afterTenSecondsNoReaderIsTwoBehindAndTheMovesEnd(12, "members", 96, "8 1 5 2 7 3 1 4", 2);
    }

    @Test
    void lateReadersOfATopicShareARelayAndCatchUp() {
        Scene scene = start(1, 3, "topic", 1);
        scene.cluster.machines().subList(0, 3).forEach(broker -> shape(scene, broker, 3.5));
        scene.run(5_000);

        List<App> apps = IntStream.range(0, 12)
                .mapToObj(i -> scene.app("app-" + i, reader -> reader.topics("topic-0")))
                .toList();
        scene.run(10_000);

        assertThat(apps).allSatisfy(app -> assertThat(behindMs(scene, app)).isLessThan(2_000));
        scene.stopLoad();
        apps.forEach(scene::assertReadAll);
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole", "topic"})
    void readersThatHaveFilledTheBrokersLinksGoBackToRestartedRelays(String kind) {
        Scene scene = start(2, 2, kind, 1);
        scene.cluster.machines().subList(0, 3).forEach(broker -> shape(scene, broker, 4));
        List<App> apps = IntStream.range(0, 16)
                .mapToObj(i -> scene.app("app-" + i, reader -> filtered(reader, kind, i)))
                .toList();
        scene.run(6_000);

        scene.relays.forEach(relay -> scene.cluster.machine(relay).kill());
        scene.run(6_000);
        assertThat(apps).anySatisfy(app -> assertThat(behindMs(scene, app)).isGreaterThan(1_000));
        scene.relays.forEach(scene.cluster::start);
        scene.run(10_000);

        assertThat(apps).allSatisfy(app -> assertThat(behindMs(scene, app)).isLessThan(2_000));
        scene.stopLoad();
        apps.forEach(scene::assertReadAll);
    }

    private static void shape(Scene scene, SimMachine machine, double logs) {
        scene.cluster.world().network().shape(machine, (long) (logs * LOG_BYTES_PER_S));
    }

    private static Scene start(int seed, int relays, String kind, int zones) {
        Scene scene = new Scene(seed, relays)
                .topics(batch -> "topic-" + (kind.equals("topic") ? 0 : batch % TOPICS))
                .valueBytes(4096)
                .batchMessages(8);
        scene.cluster.set("relay.cache.bytes", "32MiB");
        for (int node = 1; zones > 1 && node <= scene.cluster.machines().size(); node++) {
            scene.cluster.set(node, "rack", "zone-" + node % zones);
        }
        scene.start().cluster.world().network().setDelay(Duration.ofMillis(1));
        scene.startLoad(Duration.ofNanos(8L * 4125 * 1_000_000_000 / LOG_BYTES_PER_S));
        return scene;
    }

    private static ReaderBuilder filtered(ReaderBuilder reader, String kind, int number) {
        return switch (kind) {
            case "whole", "brokers" -> reader;
            case "topic" -> reader.topics("topic-0");
            case "topics" -> reader.topics("topic-" + number % TOPICS);
            default -> reader.topics("topic-" + number % TOPICS).keyShare(number / TOPICS % 4, 4);
        };
    }

    private void countMoves(Scene scene) {
        scene.cluster.world().network().intercept(frame -> {
            if (frame.type() == FrameType.CHUNK && frame.to().address().startsWith("app-")) {
                SimMachine before = servers.put(frame.to(), frame.from());
                moves += before != null && before != frame.from() ? 1 : 0;
            }
            return Verdict.DELIVER;
        });
    }

    private static long received(List<App> apps) {
        return apps.stream()
                .mapToLong(app -> app.machine.traffic().bytesReceived(Service.FEED))
                .sum();
    }

    private static long behindMs(Scene scene, App app) {
        Scene.Sent next = scene.log.get(app.reader.position());
        return next == null ? 0 : (scene.cluster.world().nowNs() - next.sentNs()) / 1_000_000;
    }
}
