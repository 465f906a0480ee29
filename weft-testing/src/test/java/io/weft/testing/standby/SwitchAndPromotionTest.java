package io.weft.testing.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Admin;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Transaction;
import io.weft.client.Weft;
import io.weft.protocol.admin.ChangeMessages.ChangeCluster;
import io.weft.protocol.admin.ChangeMessages.Ticket;
import io.weft.protocol.admin.StandbyMessages.Detach;
import io.weft.protocol.admin.StandbyMessages.Promote;
import io.weft.protocol.admin.StandbyMessages.PromotionPlan;
import io.weft.protocol.admin.StandbyMessages.SwitchRoles;
import io.weft.protocol.front.Pairing;
import io.weft.protocol.front.Pairing.Role;
import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.kafka.SimFetching;
import io.weft.testing.sim.SimMachine;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The planned switch, the ceiling and the promotion. */
class SwitchAndPromotionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aSwitchUnderLoadLosesAndRepeatsNothingAndCanBeTurnedBack(int seed) {
        Sites sites = new Sites(seed).start();
        SimLoad load = new SimLoad(sites.east);
        String history = sites.east.await(sites.client(sites.east).historyAsync());
        for (SimCluster next : List.of(sites.west, sites.east)) {
            sites.world.run(ofSeconds(3));
            load.takeLongestWait();
            sites.switchTo(next);
            long before = load.acknowledged();
            sites.world.run(ofSeconds(6));

            assertThat(load.takeLongestWait()).isLessThan(ofSeconds(5));
            assertThat(load.acknowledged()).isGreaterThan(before + 1000);
            assertThat(next.await(sites.client(next).historyAsync())).isEqualTo(history);
            sites.awaitCaughtUp(next == sites.west ? sites.east : sites.west);
        }
        load.finish();
        sites.awaitCaughtUp(sites.west);

        assertThat(sites.readAll(sites.west)).hasSize((int) load.acknowledged()).isEqualTo(sites.readAll(sites.east));
    }

    @Test
    void anOpenTransactionCommitsAfterASwitch() {
        Sites sites = new Sites(4).start();
        Weft weft = sites.client(sites.east);
        Transaction open = sites.east.await(weft.transactor("pay").openAsync()).begin();
        open.publish("orders", null, "staged".getBytes(UTF_8));
        sites.world.run(ofSeconds(1));
        sites.switchTo(sites.west);
        open.publish("orders", null, "later".getBytes(UTF_8));
        sites.east.await(open.commitAsync());

        assertThat(sites.readAll(sites.west).values()).containsExactly("orders staged", "orders later");
    }

    @Test
    void oldBytesBesideALongTransactionDoNotCountAsNewAfterASwitch() {
        Sites sites = new Sites(4);
        sites.east.set("retention.bytes", "512KiB");
        sites.west.set("retention.bytes", "512KiB");
        Weft weft = sites.start().client(sites.east);
        Publisher publisher =
                sites.east.await(weft.publisher().batchBytes(8 << 10).openAsync());
        Transaction open = sites.east.await(weft.transactor("pay").openAsync()).begin();
        CompletableFuture<Long> last = null;
        for (int turn = 0; turn < 3_000; turn++) {
            last = publisher.publish("orders", null, new byte[1_000]);
            open.publish("orders", null, new byte[1]);
            sites.world.run(ofMillis(2));
        }
        long recent = sites.east.await(last);
        sites.east.await(open.commitAsync());
        sites.world.run(ofSeconds(5));

        sites.switchTo(sites.west);
        sites.world.run(ofSeconds(10));

        assertThat(sites.west.status().start()).isBetween(1L, recent);
    }

    @Test
    void aTopicThatThePrimaryDeletedIsCreatedAgainAfterASwitch() {
        Sites sites = new Sites(11);
        sites.east.start();
        Weft weft = sites.client(sites.east);
        Publisher publisher = sites.east.await(weft.publisher().openAsync());
        // The primary's view gets far more versions than the standby's will have.
        for (int i = 0; i < 300; i++) {
            sites.east.await(publisher.publish("orders", new byte[60 << 10]));
        }
        sites.east.await(weft.admin().trim(300));
        sites.east.await(weft.admin().topics().delete("orders"));
        sites.west.start();
        sites.switchTo(sites.west);

        assertThat(sites.publish(publisher, "orders", 0, 1)).isEqualTo(300);
    }

    @Test
    void readersOfRelaysPassTheHoleAtOnce() {
        Sites sites = new Sites(12);
        IntStream.range(0, 3).forEach(i -> sites.west.addNode("relay"));
        sites.start();
        sites.publish(sites.east.await(sites.client(sites.east).publisher().openAsync()), "orders", 0, 2);
        sites.awaitCaughtUp(sites.west);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.world.run(ofMillis(100));
        long last = sites.publish(
                sites.west.await(sites.client(sites.west).publisher().openAsync()), "orders", 2, 1);

        List<UnaryOperator<ReaderBuilder>> kinds = List.of(
                reader -> reader.from(0),
                reader -> reader.from(0).topics("orders"),
                reader -> reader.from(0).topics("orders").group("billing").sharedByKey());
        List<Reader> readers = Stream.of(kinds, kinds.subList(0, 2), kinds.subList(0, 2))
                .flatMap(List::stream)
                .map(kind -> sites.west.await(
                        kind.apply(sites.client(sites.west).reader()).openAsync()))
                .toList();
        readers.forEach(reader -> assertThat(sites.readTo(last + 1, reader).values())
                .containsExactly("orders 0", "orders 1", "orders 2"));
        Reader inside = sites.west.await(
                sites.client(sites.west).reader().from(last / 2).openAsync());
        assertThat(sites.readTo(last + 1, inside)).containsOnlyKeys(last);
    }

    @Test
    void aBatchThatIsLargerThanTheWindowIsOrdered() {
        Sites sites = new Sites(13);
        sites.west.set("follow.window", "1000");
        sites.start();

        assertThat(sites.publish(
                        sites.east.await(sites.client(sites.east).publisher().openAsync()), "orders", 0, 5000))
                .isEqualTo(4999);
        assertThat(sites.east.status().waitingFor()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"retention.bytes=1MiB", "retention.time=1h", "name.expiry=1h", "publisher.expiry=1m"})
    void aStandbyThatWouldKeepLessDoesNotTakeOver(String setting) {
        String key = setting.split("=")[0];
        Sites sites = new Sites(14);
        sites.west.set(key, setting.split("=")[1]);
        sites.start();
        Admin admin = sites.client(sites.west).admin();

        assertThat(sites.west.status().warnings()).singleElement().asString().contains(key);
        assertThatThrownBy(() -> sites.switchTo(sites.west)).hasMessageContaining(key + " keeps less");
        assertThatThrownBy(() -> sites.west.await(admin.standby().promote())).hasMessageContaining(key + " keeps less");
        sites.west.await(admin.changeSettings(Map.of(key, "unlimited")));
        sites.switchTo(sites.west);
    }

    @ParameterizedTest
    @CsvSource({"kafka.group.expiry, 30d", "shard.names, 200000"})
    void aSettingThatIsRaisedOnThePrimaryMustBeRaisedOnTheStandby(String key, String value) {
        Sites sites = new Sites(17).start();
        change(sites, sites.east, Map.of(key, value, "repair.delay", "1h"));

        assertThatThrownBy(() -> sites.switchTo(sites.west)).hasMessageContaining(key + " keeps less");
        change(sites, sites.west, Map.of(key, value));
        sites.switchTo(sites.west);
    }

    @ParameterizedTest
    @ValueSource(strings = {"500MB", "unlimited"})
    void unevenLimitsCountForTheMostOnThePrimaryAndTheLeastOnTheStandby(String largest) {
        Sites sites = new Sites(18).start();
        Map<String, String> uneven = Map.of("retention.bytes", "20MB", "retention.bytes.2", largest);
        change(sites, sites.east, uneven);
        for (Map<String, String> less : List.of(
                Map.of("retention.bytes", "40MB"),
                Map.of("retention.bytes", "unlimited", "retention.bytes.1", "10MB"))) {
            change(sites, sites.west, less);
            assertThatThrownBy(() -> sites.switchTo(sites.west)).hasMessageContaining("retention.bytes keeps less");
        }

        change(sites, sites.west, uneven);
        sites.switchTo(sites.west);
        sites.switchTo(sites.east);
        change(sites, sites.west, Map.of("retention.bytes", largest));
        sites.switchTo(sites.west);
    }

    @Test
    void aStandbyInOneRackIsNotSwitchedToWhileThePrimaryInsistsOnTwoAndAPromotionSaysSo() {
        Sites sites = new Sites(19);
        sites.east.ids().forEach(node -> sites.east.set(node, "rack", "rack" + node));
        change(sites.start(), sites.east, Map.of("racks.min", "2"));
        Admin admin = sites.client(sites.west).admin();

        assertThatThrownBy(() -> sites.switchTo(sites.west)).hasMessageContaining("racks.min=2");
        assertThat(sites.west.await(admin.standby().planPromotion()).weaknesses())
                .containsExactly("the primary survives the loss of a rack, and the standby does not");
        change(sites, sites.east, Map.of("racks.min", "1"));
        sites.switchTo(sites.west);
    }

    @Test
    void theStatusCountsNoPositionOfAHole() {
        Sites sites = new Sites(20).start();
        sites.publish(sites.east.await(sites.client(sites.east).publisher().openAsync()), "orders", 0, 5);
        sites.awaitCaughtUp(sites.west);
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.west.awaitHealthy();
        Weft weft = sites.client(sites.west);
        long last = sites.publish(sites.west.await(weft.publisher().openAsync()), "orders", 5, 2);

        assertThat(sites.west.status().messages()).isEqualTo(7);
        sites.west.await(weft.admin().trim(3));
        assertThat(sites.west.status().messages()).isEqualTo(4);
        sites.west.await(weft.admin().trim(last));
        assertThat(sites.west.status().messages()).isEqualTo(1);
    }

    private static void change(Sites sites, SimCluster cluster, Map<String, String> settings) {
        cluster.await(sites.client(cluster).admin().changeSettings(settings));
        sites.awaitCaughtUp(sites.west);
    }

    @Test
    void aStandbyThatWasRestartedWithoutItsPrimaryIsPromotedWithNoAlarm() {
        Sites sites = new Sites(15).start();
        sites.publish(sites.east.await(sites.client(sites.east).publisher().openAsync()), "orders", 0, 10);
        sites.awaitCaughtUp(sites.west);
        sites.east.machines().forEach(SimMachine::cutPower);
        sites.west.machines().forEach(SimMachine::cutPower);
        sites.west.machine(2).disk().wipe();
        sites.west.ids().forEach(sites.west::start);
        sites.world.run(ofSeconds(10));
        sites.west.await(sites.client(sites.west).admin().standby().promote());

        assertThat(sites.west.status().waitingFor()).doesNotContain("lost all their copies");
        sites.west.awaitHealthy();
        sites.west.machine(1).cutPower();
        assertThat(sites.readAll(sites.west)).hasSize(10);
    }

    @Test
    void lateCopiesOfTheCommandsChangeNothing() {
        Sites sites = new Sites(16).start();
        ChangeCluster promotion = ChangeCluster.of(new Ticket(1, 0), new Promote(7));
        ChangeCluster detach = ChangeCluster.of(new Ticket(2, 0), new Detach());
        for (SimCluster cluster : List.of(sites.east, sites.west)) {
            cluster.await(sites.client(cluster).admin().reshard(2));
        }
        sites.switchTo(sites.west);
        sites.switchTo(sites.east);
        sites.west.ask(1, new SwitchRoles(0));
        sites.west.ask(1, promotion);
        sites.east.ask(1, detach);
        sites.world.run(ofSeconds(3));

        assertThat(sites.east.status().pairing())
                .extracting(Pairing::role, Pairing::switches)
                .containsExactly(Role.PRIMARY, 2L);
        assertThat(sites.west.status().pairing().role()).isEqualTo(Role.STANDBY);
    }

    @Test
    void aSwitchThatCannotReachThePrimaryFailsAndDoesNotHappenLater() {
        Sites sites = new Sites(5).start();
        sites.separate();
        sites.world.run(ofSeconds(1));
        assertThatThrownBy(() -> sites.west.await(
                        sites.client(sites.west).admin().standby().switchOver(ofSeconds(8), now -> {})))
                .hasMessageContaining("has not taken over");
        sites.world.run(ofSeconds(3));
        sites.world.network().heal();
        sites.awaitCaughtUp(sites.west);
        sites.world.run(ofSeconds(2));

        assertThat(sites.east.status().pairing().role()).isEqualTo(Role.PRIMARY);
    }

    /** Odd seeds destroy the primary. With even ones it is only cut off, and goes on with its clients. */
    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8, 9})
    void aPromotionGivesNoPositionTwiceAndLosesOnlySuffixes(int seed) {
        Sites sites = new Sites(seed).start();
        Weft weft = sites.client(sites.east);
        Publisher named = sites.east.await(weft.publisher().name("till").openAsync());
        Publisher plain = sites.east.await(weft.publisher().openAsync());
        long committed = sites.publish(named, "named", 0, 20);
        sites.east.await(weft.groups().resetAsync("billing", committed));
        Transaction open = sites.east.await(weft.transactor("pay").openAsync()).begin();
        open.publish("orders", null, "staged".getBytes(UTF_8));
        sites.awaitCaughtUp(sites.west);
        for (int i = 0; i < 100; i++) {
            sites.publish(named, "named", 20 + 3 * i, 3);
            sites.publish(plain, "plain", 2 * i, 2);
            sites.world.run(ofMillis(10));
            if (i == 80) {
                sites.separate();
            }
        }
        SortedMap<Long, String> old = sites.readAll(sites.east);
        List<SimFetching.Seen> oldOffsets = Sites.offsets(sites.east, "plain");
        if (seed % 2 == 1) {
            sites.east.machines().forEach(SimMachine::cutPower);
        }
        sites.world.run(ofSeconds(1));

        PromotionPlan plan =
                sites.west.await(sites.client(sites.west).admin().standby().planPromotion());
        long sinceNs = sites.world.nowNs();
        sites.west.await(sites.client(sites.west).admin().standby().promote());
        sites.world.run(ofMillis(100));
        Weft after = sites.client(sites.west);
        Publisher resumed = sites.west.await(after.publisher().name("till").openAsync());
        int count = (int) resumed.orderedBefore();
        assertThat(sites.publish(resumed, "named", count, 1)).isEqualTo(plan.ceiling());
        assertThat(sites.world.nowNs() - sinceNs).isLessThan(ofSeconds(5).toNanos());
        sites.publish(sites.west.await(after.publisher().openAsync()), "plain", 1000, 2);

        SortedMap<Long, String> now = sites.readAll(sites.west);
        assertThat(plan.end()).isBetween(100L, old.lastKey());
        assertThat(now.headMap(plan.ceiling())).isEqualTo(old.headMap(plan.end()));
        assertThat(now.values().stream().filter(message -> message.startsWith("named")))
                .containsExactlyElementsOf(IntStream.rangeClosed(0, count)
                        .mapToObj(i -> "named " + i)
                        .toList());
        assertThat(sites.readTo(
                        now.lastKey() + 1,
                        sites.west.await(after.reader().group("billing").openAsync())))
                .isEqualTo(now.tailMap(committed));
        assertThat(sites.west.await(after.admin().transactions().list())).isEmpty();
        List<SimFetching.Seen> offsets = Sites.offsets(sites.west, "plain");
        assertThat(offsets.subList(0, offsets.size() - 2)).isEqualTo(oldOffsets.subList(0, offsets.size() - 2));
        assertThat(offsets.subList(offsets.size() - 2, offsets.size()))
                .extracting(SimFetching.Seen::offset)
                .containsExactly(plan.ceiling(), plan.ceiling() + 1);

        if (seed % 2 == 0) {
            assertThat(sites.publish(plain, "plain", 200, 5)).isLessThan(plan.ceiling());
            sites.world.network().heal();
            sites.awaitRole(sites.east, Role.SUPERSEDED);
            sites.west.awaitStatus("it has told the old primary", report -> report.pairing() == null);
            assertThat(sites.readAll(sites.east)).hasSize(old.size() + 5);
            assertThatThrownBy(() -> sites.east.await(
                            sites.client(sites.east).publisher().openAsync()))
                    .hasMessageContainingAll("only serves readers", "w1:7400");
            assertThatThrownBy(() -> sites.east.await(
                            sites.client(sites.east).admin().standby().planPromotion()))
                    .hasMessageContaining("run `weft admin failback`");
        }
    }

    @Test
    void aPrimaryWaitsAtTheCeilingUntilItsStandbyReturnsOrIsDetached() {
        Sites sites = new Sites(10);
        sites.west.set("follow.window", "1000");
        sites.start();
        Publisher publisher =
                sites.east.await(sites.client(sites.east).publisher().openAsync());
        for (int round = 0; round < 2; round++) {
            sites.world.run(ofSeconds(2));
            sites.separate();
            long ceiling = sites.west.status().end() + 1000;
            CompletableFuture<Long> last = null;
            for (int i = 0; i < 1500; i++) {
                last = publisher.publish("orders", null, new byte[1]);
                sites.world.run(ofMillis(i % 10 == 0 ? 10 : 0));
            }
            Status.Report waiting = sites.east.awaitStatus(
                    "it waits", report -> report.waitingFor().contains("follow.window"));
            assertThat(waiting.end()).isBetween(ceiling - 100, ceiling);
            if (round == 0) {
                sites.world.network().heal();
            } else {
                sites.east.await(sites.client(sites.east).admin().standby().detach());
            }
            assertThat(sites.east.await(last)).isEqualTo(1500 * (round + 1) - 1);
        }
    }
}
