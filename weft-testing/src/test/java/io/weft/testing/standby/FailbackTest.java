package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Internals;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.StandbyAdmin;
import io.weft.client.Transaction;
import io.weft.client.Weft;
import io.weft.core.store.StoredCopies;
import io.weft.core.view.Partner;
import io.weft.node.http.SimCall;
import io.weft.node.http.SimHttp;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import io.weft.protocol.net.Service;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The east is the old primary, and the west is promoted. */
class FailbackTest {
    private static final int BULK = 100;
    private static final int VALUE_BYTES = 60 << 10;

    private Sites sites;
    private SimCluster east;
    private SimCluster west;

    @Test
    void nothingThatTheOldPrimaryDidAloneOutlivesTheFailbackAndLittleIsCopied() {
        start(1);
        Weft old = sites.client(east);
        Publisher till = east.await(old.publisher().name("till").openAsync());
        long committed = sites.publish(till, "orders", 0, 20);
        east.await(old.groups().resetAsync("billing", committed));
        east.await(old.admin().topics().create("prices", Map.of("compact", "true")));
        east.await(old.admin().topics().create("doomed", Map.of()));
        sites.publish(till, "doomed", 0, 5);
        sites.publish(till, "prices", 0, 1);
        Transaction open = east.await(old.transactor("pay").openAsync()).begin();
        open.publish("orders", null, "staged".getBytes(UTF_8));
        publishBulk();
        long sharedEnd = part();

        east.await(open.commitAsync());
        east.await(old.admin().topics().create("fresh", 3, Map.of("compact", "true")));
        east.await(old.admin().topics().delete("doomed"));
        sites.publish(till, "prices", 1, 3);
        east.await(old.groups().resetAsync("billing", sites.publish(till, "orders", 20, 10)));
        east.await(old.groups().resetAsync("audit", 0));
        east.await(old.admin().trim(committed));
        Reader connected = east.await(old.reader().fromEnd().openAsync());
        Weft next = sites.client(west);
        west.await(next.admin().topics().create("fresh", 2, Map.of()));
        sites.publish(west.await(next.publisher().name("till").openAsync()), "orders", 100, 2);
        meet();

        assertThat(sites.readTail(east)).hasSize(14).containsEntry(sharedEnd, "orders staged");
        long fetched = sites.fetchedAcross;
        failBack();
        assertThat(sites.fetchedAcross - fetched).isLessThan(BULK * VALUE_BYTES / 10);
        assertThatThrownBy(() -> sites.readTo(Long.MAX_VALUE, connected)).hasMessageContaining("history");

        SortedMap<Long, String> expected = sites.readAll(west);
        List<SimFetching.Seen> offsets = Sites.offsets(west, "orders");
        switchTo(east);
        west.machines().forEach(SimMachine::cutPower);
        sites.world.run(ofSeconds(10));
        Weft back = sites.client(east);
        assertThat(sites.readAll(east)).containsKey(0L).isEqualTo(expected);
        assertThat(Sites.offsets(east, "orders")).hasSize(22).isEqualTo(offsets);
        assertThat(east.await(back.publisher().name("till").openAsync()).orderedBefore())
                .isEqualTo(28);
        assertThat(east.await(back.groups().describeAsync("billing")).position())
                .hasValue(committed);
        assertThatThrownBy(() -> east.await(back.groups().describeAsync("audit")))
                .hasMessageContaining("audit");
        assertThat(east.await(back.admin().topics().describe("fresh")).partitions())
                .isEqualTo(2);
        assertThat(readTopic("doomed")).hasSize(5);
        assertThat(readTopic("prices")).containsExactly("prices 0");
    }

    @Test
    void theTailHasWhatTopicsKeepFromBeforeTheStartOfTheLog() {
        start(2);
        Weft old = sites.client(east);
        east.await(old.admin().topics().create("kept", Map.of("retention.time", "unlimited")));
        Publisher publisher = east.await(old.publisher().openAsync());
        sites.publish(publisher, "kept", 0, 3);
        part();
        sites.publish(publisher, "kept", 3, 2);
        east.await(old.admin().trim(sites.publish(publisher, "plain", 0, 2)));
        sites.publish(publisher, "kept", 5, 1);
        meet();

        assertThat(sites.readTail(east).values()).containsExactly("kept 3", "kept 4", "plain 1", "kept 5");
        failBack();
        assertThat(readTopic("kept")).containsExactly("kept 0", "kept 1", "kept 2");
    }

    @Test
    void aCallThatReachesTheRestartedNodesBeforeTheirFirstCopySucceeds() {
        start(9);
        part();
        meet();
        east.ids().forEach(node -> Supervisor.watch(east, node));
        sites.client(east).admin().standby().failBack();
        sites.world.runUntil(
                "a node stops", ofSeconds(10), () -> !east.machines().stream().allMatch(SimMachine::isRunning));
        sites.separate();
        sites.world.run(ofSeconds(3));

        east.await(sites.client(east).admin().standby().failBack());

        sites.world.network().heal();
        sites.awaitCaughtUp(east);
    }

    @Test
    void whatOnlyFewBrokersHaveIsCopiedAgain() {
        start(3, "broker");
        publishBulk();
        part();
        meet();
        east.await(sites.client(east).admin().changeSettings(Map.of("repair.delay", "1h")));
        east.machine(4).cutPower();
        sites.world.run(ofSeconds(3));
        assertThat(east.status().underReplicatedSegments()).isPositive();
        failBack();

        assertThat(east.status().underReplicatedSegments()).isZero();
        assertThat(sites.readAll(east)).hasSize(BULK);
    }

    /** The old primary has more epochs than the new one will have for a while, so the numbers of the two meet. */
    @Test
    void aVoterOnAnOldDiskAndANodeThatSleptGiveNobodyTheLostEpochs() {
        start(4, "broker,sequencer");
        Publisher publisher = east.await(sites.client(east).publisher().openAsync());
        sites.publish(publisher, "orders", 0, 5);
        part();
        for (int i = 0; i < 400; i++) {
            sites.publish(publisher, "lost", i, 1);
        }
        meet();
        SimDisk.Backup before = east.machine(3).disk().backUp();
        east.machine(4).pause();
        sites.world.run(ofSeconds(3));
        failBack();
        switchTo(east);
        SortedMap<Long, String> expected = sites.readAll(east);
        Weft back = sites.client(east);
        Publisher again = east.await(back.publisher().openAsync());
        east.stop(3);
        east.machine(3).disk().restore(before);
        sites.dropIf(frame -> frame.to() == east.machine(3) && frame.service() == Service.RAFT);
        east.start(3);
        east.machine(4).resume();
        for (int i = 0; i < 300; i++) {
            expected.put(sites.publish(again, "orders", 5 + i, 1), "orders " + (5 + i));
            sites.world.run(ofMillis(30));
        }
        sites.dropIf(frame -> false);
        east.awaitHealthy();

        for (int node : east.ids()) {
            east.stop(node);
            assertThat(sites.readAll(east)).isEqualTo(expected);
            east.start(node);
            east.awaitHealthy();
        }
    }

    @Test
    void anOldPrimaryThatWasNeverToldStopsOrderingAndFailsBackOnceTheNewOneHasNoOtherStandby() {
        start(5);
        Publisher publisher = east.await(sites.client(east).publisher().openAsync());
        sites.publish(publisher, "orders", 0, 5);
        part();
        west.await(sites.client(west).admin().standby().detach());
        SimCluster third = west.standby("x", 1).start();
        // This ends the connection on which the news of the promotion waits for the link.
        west.machines().forEach(SimMachine::cutPower);
        west.ids().forEach(west::start);
        west.awaitHealthy();
        sites.world.network().heal();
        sites.world.run(ofSeconds(10));
        assertThat(east.status().pairing().role()).isEqualTo(Role.PRIMARY);
        sites.publish(publisher, "orders", 5, 2);
        StandbyAdmin admin = sites.client(east).admin().standby();

        assertThatThrownBy(() -> east.await(admin.failBack())).hasMessageContaining("connect again");
        assertThat(east.status().pairing().role()).isEqualTo(Role.SUPERSEDED);
        assertRefused(east, "has another standby");
        assertThat(sites.readAll(east)).hasSize(7);
        west.await(sites.client(west).admin().standby().detach());
        sites.awaitRole(third, Role.DETACHED);
        assertThat(sites.readTail(east).values()).containsExactly("orders 5", "orders 6");
        failBack();
        assertThat(sites.readAll(east)).hasSize(5);
    }

    @Test
    void aClusterThatWasAboutToTakeOverWhenTheOtherWasPromotedHasNoTail() {
        start(6);
        switchTo(west);
        Publisher publisher = west.await(sites.client(west).publisher().openAsync());
        sites.publish(publisher, "orders", 0, 50);
        sites.client(east).admin().standby().switchOver(ofSeconds(1), now -> {});
        sites.world.runUntil(
                "the west has handed over",
                ofSeconds(10),
                () -> west.ids().stream()
                        .anyMatch(id -> Partner.isReadOnly(west.node(id).view())));
        sites.separate();
        sites.world.run(ofSeconds(2));
        assertThat(east.status().pairing().role()).isEqualTo(Role.STANDBY);
        west.await(sites.client(west).admin().standby().promote());
        meet();

        assertThat(sites.readTail(east)).isEmpty();
        failBack();
        assertThat(sites.readAll(east)).hasSize(50).isEqualTo(sites.readAll(west));
    }

    @Test
    void itIsRefusedUnlessAPromotedStandbyAnswers() {
        start(7);
        sites.publish(east.await(sites.client(east).publisher().openAsync()), "orders", 0, 5);
        assertRefused(east, "not a promoted standby");
        assertRefused(west, "not a promoted standby");
        assertThat(east.status().pairing().role()).isEqualTo(Role.PRIMARY);
        part();
        meet();
        assertRefused(west, "give --server the old primary's address");
        sites.separate();
        assertRefused(east, "cannot fail back to w1:7400");
        sites.world.network().heal();
        east.stop(2);
        assertRefused(east, "wait for voter 2");
        east.start(2);
        sites.world.run(ofSeconds(10));

        assertThat(east.status().pairing().role()).isEqualTo(Role.SUPERSEDED);
        assertThat(sites.readAll(east)).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsRefusedAfterARecoveryOfEitherCluster(boolean ofTheOld) throws IOException {
        start(8);
        publishBulk();
        part();
        SimCluster damaged = ofTheOld ? east : west;
        damaged.machines().forEach(SimMachine::kill);
        List<Long> ids = new ArrayList<>(
                new TreeSet<>(StoredCopies.on(damaged.machine(1).disk()).keySet()));
        for (SimMachine machine : damaged.machines()) {
            StoredCopies.lose(machine.disk(), ids.subList(ids.size() / 2, ids.size() / 2 + 3));
        }
        damaged.ids().forEach(damaged::start);
        sites.world.run(ofSeconds(5));
        damaged.await(damaged.await(sites.client(damaged).admin().planRecovery(work -> {}))
                .accept());
        meet();

        assertRefused(east, ofTheOld ? "has been recovered" : "has begun another history");
    }

    @Test
    void itIsRefusedWhileTheNewPrimaryLacksASegmentThatOnlyTheOldOneMayHave() throws IOException {
        start(10);
        publishBulk();
        part();
        meet();
        SortedMap<Long, String> kept = sites.readAll(east);
        west.machines().forEach(SimMachine::kill);
        List<SimDisk.Backup> whole =
                west.machines().stream().map(machine -> machine.disk().backUp()).toList();
        List<Long> ids = new ArrayList<>(
                new TreeSet<>(StoredCopies.on(west.machine(1).disk()).keySet()));
        for (SimMachine machine : west.machines()) {
            StoredCopies.lose(machine.disk(), ids.subList(ids.size() / 2, ids.size() / 2 + 3));
        }
        west.ids().forEach(west::start);
        west.awaitStatus("it has found the loss", report -> report.waitingFor().contains("lost all their copies"));

        assertRefused(east, "has no copy of some segments");
        assertThat(sites.readAll(east)).hasSize(BULK).isEqualTo(kept);

        west.machines().forEach(SimMachine::kill);
        west.ids().forEach(node -> west.machine(node).disk().restore(whole.get(node - 1)));
        west.ids().forEach(west::start);
        west.awaitHealthy();
        failBack();
    }

    @Test
    void itIsRefusedWhileTheNewPrimaryHasStoppedForARollback() {
        start(11);
        publishBulk();
        part();
        meet();
        List<Integer> voters = List.copyOf(west.ids());
        List<SimDisk.Backup> before =
                west.machines().stream().map(machine -> machine.disk().backUp()).toList();
        int witness = west.addNode("broker,sequencer");
        west.start(witness);
        west.awaitHealthy();
        sites.publish(west.await(sites.client(west).publisher().openAsync()), "orders", 0, 5);
        west.machine(witness).expectHalt();
        voters.forEach(node -> west.machine(node).kill());
        voters.forEach(node -> west.machine(node).disk().restore(before.get(node - 1)));
        voters.forEach(west::start);
        west.awaitStatus(
                "it has found the rollback", report -> report.waitingFor().contains("rolled back"));

        assertRefused(east, "has stopped for a rollback");
        assertThat(sites.readAll(east)).hasSize(BULK);
    }

    @Test
    void aNewClientOfBothClustersUsesTheNewPrimaryWhileTheOldOneHasYetToFailBack() {
        start(12);
        publishBulk();
        part();
        meet();
        List<String> both = Stream.concat(east.addresses().stream(), west.addresses().stream())
                .toList();
        for (int i = 0; i < both.size(); i++) {
            Weft client = Internals.on(List.of(east.clientMachine("both" + i).newLoop()), both);
            long position = sites.publish(east.await(client.publisher().openAsync()), "orders", i, 1);
            assertThat(sites.readAll(west)).containsEntry(position, "orders " + i);
        }
    }

    @Test
    void untilItsFirstCutAReaderIsToldToTryAgainAndAPublisherToGoElsewhere() {
        sites = new Sites(13);
        SimHttp http = new SimHttp(sites.east);
        sites.start();
        east = sites.east;
        west = sites.west;
        sites.publish(east.await(sites.client(east).publisher().openAsync()), "orders", 0, 1);
        part();
        meet();
        sites.dropIf(frame -> frame.type() == FrameType.BYTES);
        Supervisor.failBack(east, sites.client(east));
        sites.world.run(ofSeconds(5));

        SimCall read = http.get(1, "/v1/messages?topic=orders");
        SimCall post = http.post(1, "/v1/messages?topic=orders", "{\"value\":\"v\"}\n");
        sites.world.run(ofSeconds(1));
        assertThat(post.status()).isEqualTo(400);
        sites.world.run(ofSeconds(40));
        assertThat(read.status()).isEqualTo(503);
        assertThat(read.answer().toString()).contains("first copy");
    }

    @Test
    void anAdminWhoMayNotReadEveryTopicCannotSaveTheTail() {
        start(9);
        part();
        meet();
        east.clientMachine("operator").actAs(new OnlyAdmin(7));
        StandbyAdmin admin = east.client("operator").admin().standby();

        assertThatThrownBy(() -> east.await(admin.planFailback(true))).hasMessageContaining("read every topic");
        assertThat(east.await(admin.planFailback(false)).end()).isZero();
    }

    private record OnlyAdmin(long id) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return mayAll(right);
        }

        @Override
        public boolean mayAll(Right right) {
            return right == Right.ADMIN;
        }
    }

    private void start(long seed, String... rolesOfMoreNodes) {
        sites = new Sites(seed);
        Stream.of(rolesOfMoreNodes).forEach(sites.east::addNode);
        sites.start();
        east = sites.east;
        west = sites.west;
    }

    private void publishBulk() {
        Publisher publisher = east.await(sites.client(east).publisher().openAsync());
        for (int i = 0; i < BULK; i++) {
            east.await(publisher.publish("bulk", new byte[VALUE_BYTES]));
        }
    }

    /** Promotes the west behind a cut link, and returns where its log ended. */
    private long part() {
        sites.awaitCaughtUp(west);
        sites.separate();
        sites.world.run(ofSeconds(1));
        long end = west.status().end();
        west.await(sites.client(west).admin().standby().promote());
        west.awaitHealthy();
        return end;
    }

    private void meet() {
        sites.world.network().heal();
        sites.awaitRole(east, Role.SUPERSEDED);
        west.awaitStatus("it has told the old primary", report -> report.rootLeader() != 0 && report.pairing() == null);
    }

    private void failBack() {
        Supervisor.failBack(east, sites.client(east));
        sites.awaitCaughtUp(east);
    }

    private void switchTo(SimCluster standby) {
        standby.await(sites.client(standby).admin().standby().switchOver(ofSeconds(20), now -> {}));
    }

    private void assertRefused(SimCluster cluster, String why) {
        assertThatThrownBy(() ->
                        cluster.await(sites.client(cluster).admin().standby().failBack()))
                .hasMessageContaining(why);
    }

    private Collection<String> readTopic(String topic) {
        Reader reader = east.await(sites.client(east).reader().topics(topic).openAsync());
        return sites.readTo(east.status().end(), reader).values();
    }
}
