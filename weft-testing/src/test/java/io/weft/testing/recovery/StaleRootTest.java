package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.client.PlannedRecovery;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.admin.RecoveryMessages.RecoveryPlan;
import io.weft.protocol.admin.RecoveryMessages.SetBack;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The root goes back to a log whose checkpoints have been replaced and deleted since. No broker loses a byte. */
class StaleRootTest {
    private static final List<Integer> VOTERS = List.of(1, 2, 3);
    private static final List<Integer> BROKERS = List.of(4, 5);
    private static final int END = 30;

    private final SimCluster cluster = new SimCluster(41, 1);
    private final Site site = new Site(cluster);
    private List<SimDisk.Backup> old = List.of();

    @BeforeEach
    void useAndTrimTheLog() {
        VOTERS.forEach(node -> cluster.set(node, "roles", "root,sequencer"));
        BROKERS.forEach(node -> cluster.addNode("broker"));
        cluster.start().awaitHealthy();
        publish("early", 5);
        publish("loader", 5);
        cluster.world().run(ofSeconds(2));
        publish("finished", 10);
        publish("loader", 10);
        Weft weft = site.client();
        cluster.await(weft.groups().resetAsync("billing", 16));
        cluster.await(weft.groups().resetAsync("reader", 12));
        commit("kafka", Map.of(KafkaGroups.IDLE, 0L, "t/0", 14L, "t/1", 15L));
        commit("own", Map.of("line", 7L));
        cluster.await(weft.admin().trim(10));
    }

    private void publish(String name, int count) {
        Publisher publisher = open(name);
        for (int i = 0; i < count; i++) {
            cluster.await(publisher.publish("t", new byte[1]));
        }
    }

    private Publisher open(String name) {
        return cluster.await(site.client().publisher().name(name).openAsync());
    }

    private Publisher openWithRepeats(String name) {
        return cluster.await(
                site.client().publisher().name(name).acceptRepeats(true).openAsync());
    }

    private void commit(String group, Map<String, Long> offsets) {
        offsets.forEach((name, offset) -> cluster.await(
                site.client().groups().commitOffsetsAsync(group, 1, Map.of(name, new Offset(offset, "")))));
    }

    private long position(String group) {
        return cluster.await(site.client().groups().describeAsync(group))
                .position()
                .orElseThrow();
    }

    private long offset(String group, String name) {
        return cluster.await(site.client().groups().describeAsync(group))
                .offsets()
                .get(name)
                .offset();
    }

    private void copyVotersAfter(int seconds) {
        cluster.world().run(ofSeconds(seconds));
        old = VOTERS.stream().map(node -> site.disk(node).backUp()).toList();
    }

    private RecoveryPlan goBackAfter(int seconds, boolean allVoters) {
        cluster.world().run(ofSeconds(seconds));
        site.killAll();
        VOTERS.forEach(node -> site.disk(node).restore(old.get(node - 1)));
        if (allVoters) {
            BROKERS.forEach(node -> cluster.set(node, "accept.root.loss", "true"));
            cluster.ids().forEach(cluster::start);
        } else {
            List.of(1, 2).forEach(node -> site.disk(node).wipe());
            cluster.ids().forEach(cluster::start);
            cluster.world().run(ofSeconds(5));
            cluster.await(site.client().admin().recover());
        }
        cluster.awaitStatus("segments are lost", report -> report.waitingFor().contains("lost all their copies"));

        // The operator takes a while, and restarts the brokers meanwhile.
        cluster.world().run(ofSeconds(15));
        BROKERS.forEach(node -> cluster.machine(node).kill());
        BROKERS.forEach(cluster::start);
        cluster.world().run(ofSeconds(15));
        PlannedRecovery recovery = cluster.await(site.client().admin().planRecovery(work -> {}));
        cluster.await(recovery.accept());
        cluster.awaitStatus("it goes on", Status.Report::ready);
        assertThat(recovery.plan().emptiedBuckets()).isEmpty();
        return recovery.plan();
    }

    private void assertAllIsKept() {
        assertThat(position("billing")).isEqualTo(16);
        assertThat(offset("kafka", "t/1")).isEqualTo(15);
        assertThat(offset("own", "line")).isEqualTo(7);
        assertThat(open("early").orderedBefore()).isEqualTo(5);
        assertThat(open("loader").orderedBefore()).isEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupsAndNamesAreKeptIfNoMessageIsForgotten(boolean allVoters) {
        copyVotersAfter(12);

        goBackAfter(90, allVoters);

        assertAllIsKept();
    }

    @Test
    void checkpointsBeyondWhatTheOldLogKnowsOfASegmentAreKept() throws IOException {
        cluster.world().run(ofSeconds(12));
        Collection<Long> first = site.segmentsWithCheckpoints(4);
        while (first.containsAll(site.segmentsWithCheckpoints(4))) {
            cluster.world().run(ofMillis(100));
        }
        // The old log is from within the round in which a shard went on to its next segment, and that is still open at
        // the end.
        cluster.world().run(ofMillis(200));
        copyVotersAfter(0);

        goBackAfter(4, false);

        assertAllIsKept();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingPassesTheEndIfMessagesAreForgotten(boolean allVoters) {
        copyVotersAfter(12);
        publish("loader", 7);
        publish("late", 3);
        cluster.await(site.client().groups().resetAsync("reader", END + 8));
        commit("kafka", Map.of("t/0", END + 9L));
        commit("own", Map.of("line", 17L));

        RecoveryPlan plan = goBackAfter(90, allVoters);

        assertThat(cluster.withoutHoles(cluster.status().end())).isEqualTo(END);
        assertThat(position("billing")).isEqualTo(16);
        assertThat(position("reader")).isEqualTo(END);
        assertThat(offset("kafka", "t/0")).isEqualTo(END);
        assertThat(offset("kafka", "t/1")).isEqualTo(15);
        assertThat(plan.groups()).contains(new SetBack("reader", END), new SetBack("own", SetBack.GONE));
        assertThat(open("finished").orderedBefore()).isEqualTo(10);
        assertThat(openWithRepeats("late").orderedBefore()).isZero();
        long loaded = openWithRepeats("loader").orderedBefore();
        assertThat(loaded).isBetween(10L, 15L);
        assertThat(plan.names()).contains(new SetBack("loader", loaded));
    }

    @Test
    void groupsAreKeptIfAllMessagesHaveBeenTrimmedSince() {
        copyVotersAfter(12);
        publish("loader", 7);
        cluster.await(site.client().groups().resetAsync("reader", END + 7));
        cluster.world().run(ofSeconds(70));
        cluster.await(site.client().admin().trim(END + 7));

        RecoveryPlan plan = goBackAfter(90, false);

        assertThat(plan.lostMessages()).isEqualTo(END - 10);
        assertThat(position("billing")).isEqualTo(16);
        assertThat(position("reader")).isEqualTo(END);
        assertThat(openWithRepeats("loader").orderedBefore()).isLessThanOrEqualTo(15);
    }

    @Test
    void aNameKeepsItsCountIfOnlyOthersMessagesHaveBeenTrimmedSince() {
        // A restart closes the epoch log's segment, so that the forgotten trim deletes it.
        cluster.world().run(ofSeconds(12));
        site.killAll();
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        publish("early", 10);
        cluster.world().run(ofSeconds(5));
        publish("late", 10);
        copyVotersAfter(12);
        publish("late", 3);
        cluster.world().run(ofSeconds(70));
        cluster.await(site.client().admin().trim(END + 9));

        goBackAfter(90, true);

        assertThat(openWithRepeats("late").orderedBefore()).isEqualTo(10);
    }

    @Test
    void brokersDeleteTheForgottenCheckpointsAfterwards() throws IOException {
        copyVotersAfter(12);
        cluster.world().run(ofSeconds(150));
        Collection<Long> forgotten = site.segmentsWithCheckpoints(4);
        goBackAfter(0, false);

        cluster.world().run(ofSeconds(20));

        assertThat(site.segmentsWithCheckpoints(4)).isNotEmpty().doesNotContainAnyElementsOf(forgotten);
    }
}
