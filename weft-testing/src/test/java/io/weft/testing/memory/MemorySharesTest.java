package io.weft.testing.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Publisher;
import io.weft.client.PublisherBuilder;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.group.GroupMessages.GroupNames;
import io.weft.protocol.group.GroupMessages.ListGroups;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.AdminCalls;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.publish.Weights;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Row 25 of the faults to survive, one share of a node's memory at a time. */
class MemorySharesTest {
    private final Scene scene = new Scene(1, 0);
    private final SimCluster cluster = scene.cluster;

    @Test
    void groupsAreRefusedWhileThereIsStillRoomToJoinThemAndToTakeThemOver() {
        limit(MemoryUse.GROUPS, 1 << 20);
        scene.start().publish(10);
        Weft weft = cluster.client("admin");
        List<Integer> made = accepted(2_000, i -> weft.groups().resetAsync("g" + i, 3));
        assertThat(made.size()).isBetween(1_000, 1_200);
        assertThatThrownBy(() -> cluster.await(weft.groups().resetAsync("one-more", 0)))
                .hasMessageContaining("no memory for group one-more");

        App member = scene.app("member", reader -> reader.group("g0")).committing();
        scene.assertRead(member, 3, sent -> true);
        scene.run(10);
        cluster.await(member.close());
        double before = cluster.metric("weft.shard.checkpoint.bytes");
        scene.run(2_000);
        assertThat(cluster.metric("weft.shard.checkpoint.bytes") - before)
                .as("two rounds of checkpoints")
                .isBetween(1.0, 2.0 * 400 * made.size());

        cluster.machines().forEach(machine -> machine.kill());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        cluster.machine(1).kill();
        assertThat(cluster.await(weft.groups().listAsync())).hasSameSizeAs(made);
        assertThat(cluster.await(weft.groups().describeAsync("g0")).position()).hasValue(scene.end());
        assertThat(cluster.await(weft.groups().describeAsync("g1")).position()).hasValue(3);
        scene.run(200);
        assertThat(shares(MemoryUse.GROUPS)
                        .skip(1)
                        .mapToLong(MemoryShare::usedBytes)
                        .sum())
                .isBetween(1L << 19, 1L << 20);
    }

    @Test
    void deletedGroupsLeaveNothingBehindAndStayFenced() {
        cluster.start();
        Groups groups = cluster.client("listener").groups();
        Map<String, GroupInfo.Offset> write = Map.of("part", new GroupInfo.Offset(0, ""));
        List<String> names = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "g" + i)
                .filter(name -> Buckets.ofName(name) == 0)
                .limit(60)
                .toList();
        List<Long> used = new ArrayList<>();
        for (String name : names) {
            long fence = cluster.await(groups.fenceAsync(name)) + 1;
            cluster.await(groups.commitOffsetsAsync(name, fence, write));
            cluster.await(groups.deleteAsync(name));
            assertThatThrownBy(() -> cluster.await(groups.commitOffsetsAsync(name, fence, write)))
                    .hasMessageContaining("later fence");
            if (names.indexOf(name) % 30 == 29) {
                scene.run(500);
                used.add(shares(MemoryUse.GROUPS)
                        .mapToLong(MemoryShare::usedBytes)
                        .sum());
            }
        }
        assertThat(used.get(1)).isPositive().isEqualTo(used.get(0));
    }

    @Test
    void groupsAreListedInPages() {
        cluster.set("shards", "1").start();
        Weft weft = cluster.client("admin");
        List<String> names =
                IntStream.range(0, 1_500).mapToObj(i -> "g".repeat(250) + i).toList();
        assertThat(accepted(names.size(), i -> weft.groups().resetAsync(names.get(i), 0)))
                .hasSameSizeAs(names);

        assertThat(ask(new ListGroups(0)))
                .isInstanceOfSatisfying(
                        GroupNames.class,
                        page -> assertThat(page.names().size()).isBetween(1, 600));
        assertThat(cluster.await(weft.groups().listAsync()))
                .isEqualTo(names.stream().sorted().toList());
    }

    @Test
    void theLimitsOnPublishersAndNamesShrink() {
        limit(MemoryUse.PUBLISHERS, 256 << 10);
        cluster.start();
        Weft weft = cluster.client("app");
        Publisher early = cluster.await(weft.publisher().openAsync());
        assertThat(accepted(300, i -> weft.publisher().name("n" + i).openAsync()))
                .hasSize(128);
        assertThat(accepted(1_000, i -> weft.publisher().openAsync()).size()).isBetween(300, 560);

        assertThatThrownBy(() -> cluster.await(weft.publisher().name("late").openAsync()))
                .hasMessageContaining("memory");
        assertThat(cluster.await(early.publish("t", new byte[1]))).isZero();
        assertThat(shortages(MemoryUse.PUBLISHERS)).isPositive();
    }

    @Test
    void readsAndCopiesTakeTurnsAndGiveAllBack() {
        List<MemoryUse> uses = List.of(MemoryUse.FEED_READS, MemoryUse.DISK_READS, MemoryUse.APPENDS);
        cluster.addNode("relay");
        uses.forEach(use -> limit(use, 4 << 10));
        // Appends must meet at a replica, or none of them waits.
        cluster.machines().forEach(machine -> machine.disk().setSyncTime(Duration.ofMillis(2)));
        cluster.set("relay.cache.bytes", "16KiB");
        // With no weights the load stays spread, so that the appends of several writers meet.
        cluster.world().network().intercept(Weights::zero);
        scene.valueBytes(1_000).start().publish(1_000);
        cluster.machines().forEach(machine -> machine.kill());
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
        scene.publish(200);
        App idle = scene.app("idle", reader -> reader.keyShare(0, 2).bufferBytes(1024))
                .polling(false);
        List<App> apps = IntStream.range(0, 8)
                .mapToObj(i -> scene.app(
                        "app" + i,
                        reader -> reader.topics("topic-" + i).from(100L * i).useRelays(i % 2 == 0)))
                .toList();
        for (int i = 0; i < apps.size(); i++) {
            String topic = "topic-" + i;
            scene.assertRead(apps.get(i), 100L * i, sent -> sent.topic().equals(topic));
        }
        Stream.concat(apps.stream(), Stream.of(idle)).forEach(app -> cluster.await(app.close()));

        assertThat(uses).allMatch(use -> shortages(use) > 0);
        scene.runUntil(
                "all is given back",
                () -> uses.stream().flatMap(this::shares).allMatch(share -> share.usedBytes() == 0));
    }

    /** With two relays, one pulls the log from the other. Every batch is larger than a pull's credit. */
    @Test
    void aRelayThatIsRefusedSpareMemoryGoesOnThoughTheLogIsIdle() {
        cluster.addNode("relay");
        limit(MemoryUse.FEED_READS, 4 << 20);
        scene.valueBytes(1_000).start().publish(500);
        // Under half is spent with one window, and over half with two.
        shares(MemoryUse.FEED_READS).forEach(share -> share.take((2 << 20) - (14 << 10)));
        App slow = scene.app("slow", reader -> reader.bufferBytes(1024)).polling(false);
        scene.run(500);

        scene.assertRead(slow.polling(true), 0, sent -> true);
    }

    @Test
    void aRelayDropsWhatItPulledAheadBeyondItsShare() {
        cluster.addNode("relay");
        cluster.addNode("relay");
        limit(MemoryUse.FEED_READS, 64 << 10);
        scene.valueBytes(4_000).start().publish(2_000);
        List<App> apps = IntStream.range(0, 20)
                .mapToObj(i -> scene.app(
                                "app" + i, reader -> reader.from(100L * i).bufferBytes(1024))
                        .polling(false))
                .toList();

        assertThat(peakBytes(MemoryUse.FEED_READS, 500)).isBetween(1L, 128L << 10);
        scene.assertRead(apps.get(18).polling(true), 1_800, sent -> true);
        apps.forEach(app -> cluster.await(app.close()));
        scene.runUntil(
                "all is given back", () -> shares(MemoryUse.FEED_READS).allMatch(share -> share.usedBytes() == 0));
    }

    @Test
    void theLogWaitsWhileEpochsThatCannotBeArchivedFillTheirShare() {
        limit(MemoryUse.EPOCHS, 1 << 20);
        scene.start().startLoad(Duration.ofMillis(1));
        cluster.world()
                .network()
                .intercept(frame -> frame.type() == FrameType.APPEND
                                && !frame.body().toString(ISO_8859_1).contains("topic-")
                        ? Verdict.DROP
                        : Verdict.DELIVER);

        assertThat(peakBytes(MemoryUse.EPOCHS, 8_000)).isBetween(1L << 20, (1L << 20) + (16 << 10));
        assertThat(cluster.status().waitingFor()).contains("epoch log cannot be written");

        cluster.world().network().intercept(frame -> Verdict.DELIVER);
        scene.stopLoad();
        scene.assertRead(scene.app("app", reader -> reader), 0, sent -> true);
    }

    @Test
    void aFullCatalogTakesNoMoreBatchesUntilATrim() {
        limit(MemoryUse.CATALOG, 16 << 10);
        cluster.set("segment.bytes", "16KiB");
        scene.valueBytes(1_000).start().startLoad(Duration.ofMillis(1));
        cluster.awaitStatus("it is full", report -> report.waitingFor().contains("memory for more segments"));
        scene.run(1_000);
        long end = cluster.status().end();
        scene.run(1_000);
        assertThat(cluster.status().end()).isEqualTo(end);

        cluster.await(cluster.client("admin").admin().changeSettings(Map.of("retention.bytes", "256KiB")));
        scene.stopLoad();
        cluster.awaitHealthy();
    }

    @Test
    void theOutcomesOfEarlierIdentitiesAreForgottenAtTheirShare() {
        PublisherBuilder named = temporaryNames(MemoryUse.NAME_HISTORY, 4 << 10).keepOutcomes(8);
        IntStream.range(0, 4).forEach(opens -> openEachAndPublish(named, 10));
        scene.run(1_000);

        assertThat(peakBytes(MemoryUse.NAME_HISTORY, 1)).isLessThanOrEqualTo(4 << 10);
        cluster.machines().forEach(machine -> machine.kill());
        cluster.ids().forEach(cluster::start);
        assertThat(openEachAndPublish(named, 0))
                .allMatch(publisher -> publisher.orderedBefore() == 40)
                .allMatch(publisher -> publisher.unconfirmedBefore().size() >= 8)
                .anyMatch(publisher -> publisher.unconfirmedBefore().size() < 32);
    }

    @Test
    void aPublisherThatHasItsOutcomesKeptGoesOnWhenTheirShareIsSpent() {
        PublisherBuilder named = temporaryNames(MemoryUse.PUBLISHERS, 64 << 10).keepOutcomes(16);
        openEachAndPublish(named, 12);
        openEachAndPublish(named, 12);
        scene.run(1_000);

        assertThat(openEachAndPublish(named, 20)).allMatch(publisher -> publisher.orderedBefore() == 24);
    }

    private PublisherBuilder temporaryNames(MemoryUse use, long bytes) {
        limit(use, bytes);
        cluster.set("shard.checkpoint.time", "500ms").set("shards", "1").start();
        return cluster.client("app").publisher().term(1);
    }

    private List<Publisher> openEachAndPublish(PublisherBuilder named, int batches) {
        List<Publisher> all = IntStream.range(0, 25)
                .mapToObj(i -> cluster.await(named.name("n" + i).openAsync()))
                .toList();
        for (int i = 0; i < batches; i++) {
            all.stream()
                    .map(publisher -> publisher.publish("t", new byte[1]))
                    .toList()
                    .forEach(cluster::await);
        }
        return all;
    }

    @Test
    void largeRequestsWaitForEachOther() {
        limit(MemoryUse.REQUESTS, 64 << 10);
        cluster.start();
        Weft weft = cluster.client("app");
        Map<String, GroupInfo.Offset> large = Map.of("p", new GroupInfo.Offset(1, "n".repeat(20_000)));

        assertThat(accepted(12, i -> weft.groups().commitOffsetsAsync("g" + i, 0, large)))
                .hasSize(12);
        assertThat(shortages(MemoryUse.REQUESTS)).isPositive();
        assertThat(shares(MemoryUse.REQUESTS)).allMatch(share -> share.usedBytes() == 0);
    }

    @Test
    void usersAreRefusedUntilOneIsRevoked() {
        limit(MemoryUse.USERS, 3 << 10);
        cluster.start();
        IntFunction<User> user = i -> new User("u" + i, "", new Rights(List.of("t"), List.of(), List.of(), false));
        assertThat(ask(new AddUser(user.apply(1), 0))).isEqualTo(new Done());
        assertThat(ask(new AddUser(user.apply(2), 0))).isEqualTo(new Done());
        assertThat(ask(new AddUser(user.apply(2), 0))).as("a repeat").isEqualTo(new Done());
        assertThat(ask(new AddUser(user.apply(3), 0)))
                .isInstanceOfSatisfying(
                        Failure.class, why -> assertThat(why.message()).contains("no memory for more users"));

        ask(new RevokeUser("u1"));
        assertThat(ask(new AddUser(user.apply(3), 1))).isEqualTo(new Done());
    }

    private void limit(MemoryUse use, long bytes) {
        cluster.machines().forEach(machine -> machine.limitMemory(use, bytes));
    }

    private Stream<MemoryShare> shares(MemoryUse use) {
        return cluster.machines().stream()
                .map(machine -> Objects.requireNonNull(machine.host()).memory().share(use));
    }

    private long peakBytes(MemoryUse use, int ms) {
        long peak = 0;
        for (int i = 0; i < ms; i++) {
            scene.run(1);
            peak = Math.max(
                    peak, shares(use).mapToLong(MemoryShare::usedBytes).max().orElseThrow());
        }
        return peak;
    }

    private long shortages(MemoryUse use) {
        return shares(use).mapToLong(MemoryShare::shortages).sum();
    }

    /** Makes all the calls at once, and returns the numbers of those that succeeded. */
    private List<Integer> accepted(int calls, IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<Boolean>> made = IntStream.range(0, calls)
                .mapToObj(i -> call.apply(i).handle((value, thrown) -> thrown == null))
                .toList();
        return IntStream.range(0, calls)
                .filter(i -> cluster.await(made.get(i)))
                .boxed()
                .toList();
    }

    private Object ask(Request<?> request) {
        return AdminCalls.ask(request, this::send);
    }

    private Object send(Request<?> request) {
        CompletableFuture<Object> answer = new CompletableFuture<>();
        Loop loop = cluster.clientMachine("asker").newLoop();
        Endpoint front = new Endpoint(cluster.machine(1).address(), Service.FRONT);
        loop.execute(() -> Session.connect(loop, front, new Routes())
                .call(request, Scene.PATIENCE.toNanos(), answer::complete, answer::complete));
        return cluster.await(answer);
    }
}
