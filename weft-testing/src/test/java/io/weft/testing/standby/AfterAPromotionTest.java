package io.weft.testing.standby;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Groups;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.net.FrameType;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A promotion's hole is no message, and what had expired does not come back. */
class AfterAPromotionTest {
    private static final TopicPartition WHOLE_LOG = new TopicPartition(KafkaGroups.WHOLE_LOG, 0);

    private final Sites sites = new Sites(1).start();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void holesCountNeitherAsLagNorAsLoss(int holes) {
        sites.publish(sites.publisher(sites.east), "orders", 0, 30);
        Groups before = sites.client(sites.east).groups();
        sites.east.await(before.resetAsync("level", 30));
        sites.east.await(before.resetAsync("behind", 28));
        sites.awaitCaughtUp(sites.west);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.promote(sites.west);
        SimCluster last = holes == 1 ? sites.west : sites.west.standby("wx", 1).start();
        if (holes == 2) {
            sites.promote(last);
        }
        Weft weft = sites.client(last);
        long end = last.status().end();

        assertThat(lagOf(last, "level")).extracting(Lag::messages, Lag::lost).containsExactly(0L, 0L);
        assertThat(lagOf(last, "behind")).extracting(Lag::messages, Lag::lost).containsExactly(2L, 0L);
        assertThat(fetchFrom(last, 30).watermark()).isEqualTo(30);
        last.await(weft.admin().trim(end));
        sites.publish(sites.publisher(last), "orders", 30, 5);

        assertThat(lagOf(last, "level")).extracting(Lag::messages, Lag::lost).containsExactly(5L, 0L);
        assertThat(lagOf(last, "behind")).extracting(Lag::messages, Lag::lost).containsExactly(5L, 2L);
        for (Reader reader : List.of(
                last.await(weft.reader().group("level").openAsync()),
                last.await(weft.reader().from(30).openAsync()))) {
            assertThat(sites.readTo(end + 5, reader)).hasSize(5);
        }
        assertThat(fetchFrom(last, 30).records()).hasSize(5);
        assertThat(fetchFrom(last, 29).error()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void whatThePrimaryHidJustBeforeItWasLostStaysHiddenAndAnOutageAgesNothingMuch() {
        Weft weft = sites.client(sites.east);
        sites.east.await(weft.admin().topics().create("brief", 1, Map.of("retention.time", "5s")));
        sites.east.await(weft.admin().topics().create("lasting", 1, Map.of("retention.time", "30s")));
        Publisher publisher = sites.publisher(sites.east);
        sites.publish(publisher, "brief", 0, 3);
        sites.publish(publisher, "lasting", 0, 3);
        sites.awaitCaughtUp(sites.west);
        sites.separate();
        sites.world.run(ofSeconds(7));
        assertThat(keptOf(sites.east, "brief")).isEmpty();
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.world.run(ofSeconds(60));
        sites.promote(sites.west);

        assertThat(keptOf(sites.west, "brief")).isEmpty();
        assertThat(keptOf(sites.west, "lasting")).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPrimaryThatAnswersSaysForHowLongItsMessagesHaveAged(boolean wasDown) {
        sites.east.await(sites.client(sites.east).admin().topics().create("brief", 1, Map.of("retention.time", "30s")));
        Publisher publisher = sites.publisher(sites.east);
        sites.publish(publisher, "brief", 0, 6);
        sites.awaitCaughtUp(sites.west);
        sites.dropIf(frame -> frame.type() == FrameType.FETCH
                && sites.west.machines().contains(frame.from())
                && sites.east.machines().contains(frame.to()));
        sites.publish(publisher, "other", 0, 1);
        if (wasDown) {
            sites.east.machines().forEach(SimMachine::kill);
        }
        sites.world.run(ofSeconds(40));
        if (wasDown) {
            sites.east.ids().forEach(sites.east::start);
            sites.east.awaitHealthy();
        }
        assertThat(keptOf(sites.east, "brief")).hasSize(wasDown ? 6 : 0);
        sites.promote(sites.west);

        assertThat(keptOf(sites.west, "brief")).hasSize(wasDown ? 6 : 0);
    }

    @Test
    @ExpectedToFail("journal/bugs/standby-promotion-undeletes.md")
    void whatThePrimaryHidDuringALongSeparationStaysHidden() {
        sites.east.await(sites.client(sites.east).admin().topics().create("brief", 1, Map.of("retention.time", "30s")));
        sites.publish(sites.publisher(sites.east), "brief", 0, 6);
        sites.awaitCaughtUp(sites.west);
        sites.separate();
        sites.world.run(ofSeconds(40));
        sites.promote(sites.west);

        assertThat(keptOf(sites.west, "brief")).isEqualTo(keptOf(sites.east, "brief"));
    }

    private SortedMap<Long, String> keptOf(SimCluster cluster, String topic) {
        return sites.readTo(
                6,
                cluster.await(
                        sites.client(cluster).reader().topics(topic).fromStart().openAsync()));
    }

    private Lag lagOf(SimCluster cluster, String group) {
        Groups groups = sites.client(cluster).groups();
        return cluster.await(groups.lagsAsync(List.of(cluster.await(groups.describeAsync(group))), false))
                .get(group);
    }

    private static SimFetching.Fetched fetchFrom(SimCluster cluster, long offset) {
        return cluster.await(new SimFetching(cluster, 1)
                        .expectGaps()
                        .connect()
                        .fetch(Map.of(WHOLE_LOG, offset), 64 << 10, 500))
                .get(0);
    }
}
