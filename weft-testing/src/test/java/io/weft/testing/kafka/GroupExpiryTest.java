package io.weft.testing.kafka;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.Internals;
import io.weft.client.KafkaGroups;
import io.weft.client.Weft;
import io.weft.kafka.common.Caller;
import io.weft.kafka.common.Futures;
import io.weft.kafka.common.LeaderEpochs;
import io.weft.kafka.common.Listeners;
import io.weft.kafka.common.SharedSettings;
import io.weft.kafka.group.KafkaCoordinator;
import io.weft.kafka.group.Offsets;
import io.weft.kafka.group.Sweeper;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.topic.TopicTable;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Loop;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimHost;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.junit.jupiter.api.Test;

/** How long an unused Kafka group keeps its offsets, with a listener's sweeper in the simulator. */
class GroupExpiryTest {
    private final SimCluster cluster =
            new SimCluster(1, 1).set(1, "kafka.port", "9092").start();
    private final Weft client = cluster.client("operator");
    private long expirySeconds = 32;

    private Function<OffsetCommitRequestData, CompletableFuture<?>> startListener() {
        SimHost host = Objects.requireNonNull(cluster.machine(1).host());
        Loop loop = host.newLoop("kafka");
        Weft weft = Internals.on(List.of(loop), List.of(cluster.machine(1).address()));
        KafkaCoordinator coordinator = new KafkaCoordinator(
                loop,
                weft,
                weft.groups(),
                new Listeners(loop, weft, 1),
                host.historyGate(),
                host.memory().share(MemoryUse.KAFKA_GROUPS));
        loop.execute(new Sweeper(loop, weft.groups(), coordinator, this::settings)::sweepLater);
        TopicTable topics = new TopicTable(loop, weft, 1);
        Offsets offsets = new Offsets(
                weft.groups(),
                coordinator,
                topics,
                new PartitionExtents(loop, weft.log(), topics, () -> LeaderEpochs.NONE),
                () -> LeaderEpochs.NONE);
        return commit -> Futures.on(loop, () -> offsets.commit(Caller.SELF, commit));
    }

    private SharedSettings settings() {
        long none = Long.MAX_VALUE;
        return new SharedSettings(1, 1, ofSeconds(expirySeconds).toNanos(), none, none, none, none);
    }

    private void store(Offset idle) {
        cluster.await(client.groups()
                .commitOffsetsAsync("idle", 1, Map.of(KafkaGroups.IDLE, idle, "t/0", new Offset(7, ""))));
    }

    private boolean isKeptAfter(int seconds) {
        cluster.world().run(ofSeconds(seconds));
        return cluster.await(client.groups().listAsync()).contains("idle");
    }

    @Test
    void aRaisedExpiryIsKeptInFull() {
        store(new Offset(0, ""));
        startListener();
        assertThat(isKeptAfter(26)).isTrue();
        expirySeconds = 128;

        assertThat(isKeptAfter(101)).isTrue();
        assertThat(isKeptAfter(25)).isFalse();
    }

    @Test
    void aLoweredOneCountsTheTimeThatHasPassed() {
        expirySeconds = 128;
        store(new Offset(0, ""));
        startListener();
        assertThat(isKeptAfter(60)).isTrue();
        expirySeconds = 32;

        assertThat(isKeptAfter(10)).isFalse();
    }

    @Test
    void sweepsThatAnEarlierReleaseCountedAreTakenForASecondEach() {
        store(new Offset(12, "7"));
        startListener();

        assertThat(isKeptAfter(19)).isTrue();
        assertThat(isKeptAfter(10)).isFalse();
    }

    @Test
    void aCommitThatAsksForLongerIsKeptThatLong() {
        Function<OffsetCommitRequestData, CompletableFuture<?>> listener = startListener();
        cluster.world().run(ofSeconds(1));
        OffsetCommitRequestData commit =
                OnThreeListeners.commitOf(TopicTable.WHOLE_LOG, new JoinGroupResponseData(), 7);
        cluster.await(listener.apply(commit.setGroupId("idle").setRetentionTimeMs(100_000)));

        assertThat(isKeptAfter(99)).isTrue();
        assertThat(isKeptAfter(15)).isFalse();
    }
}
