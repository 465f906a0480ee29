package io.weft.testing.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Lag;
import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.batch.Routing;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog.Sent;
import io.weft.testing.cluster.NamedUser;
import io.weft.testing.read.Limited;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers get of the archive, and at its border with the brokers' disks. */
class ArchiveReadTest {
    private static final Duration MOMENT = Duration.ofMillis(20);
    private static final int SHARES = 32;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aSlowReaderCrossesAMovingBorderWhileServersAndTheStoreFail(int seed) {
        KeptLog log = start(seed, seed % 2 == 0);
        log.world.objectStore().setFaultShare(0.1);
        String[] topics = seed % 2 == 0 ? new String[0] : new String[] {"audit"};
        Reader reader = log.cluster.await(
                log.weft.reader().topics(topics).bufferBytes(32 << 10).openAsync());
        List<Long> got = new ArrayList<>();
        double fetchedBytes = 0; // A restart sets the metric back.
        for (int round = 0; round < 9; round++) {
            fill(log, 20);
            if (round % 3 > 0) {
                log.awaitArchive(
                        "the border has passed the reader", archive -> archive.localStart() > reader.position() + 500);
            }
            int victim = log.cluster.ids().get(round % log.cluster.ids().size());
            log.cluster.machine(victim).kill();
            got.addAll(take(log, reader, round % 3 == 2 ? log.sent(topics).size() - got.size() : 500));
            fetchedBytes += log.cluster.metric("weft.archive.fetched.bytes");
            log.cluster.start(victim);
            log.cluster.awaitHealthy();
        }
        assertThat(got).isEqualTo(positions(log.sent(topics)));
        assertThat(fetchedBytes).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatSharesKeysResumesInTheArchiveAndItsLagIsExact(boolean hasObjectStore) {
        KeptLog log = start(1, hasObjectStore);
        fill(log, 3);
        List<Long> got = readShared(log, 40);
        fillAndAwaitTrim(log);

        Lag lag = log.lag("g");
        assertThat(List.of(lag.messages(), lag.exact(), lag.lost()))
                .containsExactly((long) log.sent("audit").size() - got.size(), true, 0L);
        got.addAll(readShared(log, 500));
        assertThat(log.lag("g").messages())
                .isGreaterThanOrEqualTo(log.sent("audit").size() - got.size());
        assertThat(log.lag("g").lost()).isZero();
        got.addAll(readShared(log, log.sent("audit").size() - got.size()));
        assertThat(got.stream().sorted()).isEqualTo(positions(log.sent("audit")));
        assertThat(log.lag("g").messages()).isZero();

        log.cluster.await(
                log.weft.groups().resetAsync("g", log.sent("audit").get(777).position()));
        assertThat(List.of(log.lag("g").messages(), log.lag("g").exact()))
                .containsExactly(log.sent("audit").size() - 777L, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimeIsFoundInTheArchive(boolean hasObjectStore) {
        KeptLog log = start(1, hasObjectStore);
        Map<Instant, Integer> sentBefore = new TreeMap<>();
        for (int round = 0; round < 8; round++) {
            log.world.run(Duration.ofSeconds(3));
            sentBefore.put(
                    Instant.ofEpochMilli(SimMachine.FIRST_WALL_MS).plusNanos(log.world.nowNs()),
                    log.sent("audit").size());
            log.world.run(Duration.ofSeconds(3));
            fill(log, 7);
        }
        sentBefore.forEach((time, count) -> assertThat(
                        log.read(log.weft.reader().topics("audit").from(time)))
                .isEqualTo(log.sent("audit").stream().skip(count).toList()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aLongReplayKeepsItsOrderThroughFaultsAndStopsAtAMissingFile(int seed) {
        KeptLog log = start(seed, true);
        // Changing sizes make the ranges of a reader's open requests too long and too short.
        for (int round = 0; round < 80; round++) {
            int bytes = 4000 << log.world.random().nextInt(5);
            for (int sent = 0; sent < 500_000; sent += bytes) {
                log.send("plain", "key", bytes);
            }
            log.flush();
        }
        int count = log.sent().size();
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0.8 * count);
        log.world.objectStore().setFaultShare(0.1);
        Reader reader = log.cluster.await(log.weft.reader().openAsync());
        List<Long> got = take(log, reader, count / 3);
        log.cluster.machine(log.cluster.ids().get(seed - 1)).kill();
        log.publish("plain", 100);
        got.addAll(take(log, reader, log.sent().size() - got.size()));

        assertThat(got).isEqualTo(positions(log.sent()));

        List<String> names = List.copyOf(log.world.objectStore().files().keySet());
        String missing = names.get(names.size() / 2);
        log.world.objectStore().files().remove(missing);
        log.world.run(Duration.ofSeconds(35)); // The servers drop their blocks.
        Reader again = log.cluster.await(log.weft.reader().openAsync());
        assertThatThrownBy(() -> take(log, again, count)).hasStackTraceContaining(missing);
    }

    @Test
    void aUsersQuotaHoldsInTheArchiveToo() {
        KeptLog log = start(1, true);
        fillAndAwaitTrim(log);
        SimMachine machine = log.cluster.clientMachine("auditor");
        machine.actAs(new NamedUser("auditor").addTo(log.cluster, Map.of("read.rate", "50KB")));
        Weft user = log.cluster.client("auditor");
        long startNs = log.world.nowNs();

        Reader reader = log.cluster.await(user.reader().topics("audit").openAsync());
        assertThat(take(log, reader, 1000))
                .isEqualTo(positions(log.sent("audit")).subList(0, 1000));

        double bytes = machine.traffic().bytesReceived(Service.ARCHIVE);
        assertThat(bytes * 1e9 / (log.world.nowNs() - startNs) / 50_000).isBetween(0.9, 1.1);
    }

    @Test
    void belowTheLogsStartAReaderIsToldWhatItsTopicsHaveLost() {
        KeptLog log = start(1, false);
        log.create("idle", Map.of());
        fill(log, 3);
        long start = log.trimAll();

        assertThat(log.read(log.weft.reader().topics("audit", "idle").from(0))).isEqualTo(log.sent("audit"));
        assertThat(log.read("audit", "plain")).isEqualTo(log.sent("audit"));
        assertThat(log.read(log.weft.reader().topics("audit", "plain").group("g")))
                .isEqualTo(log.sent("audit"));
        assertThatThrownBy(() -> log.read(log.weft.reader().from(0)))
                .hasStackTraceContaining("the first position kept is " + start);

        Reader reader = log.cluster.await(
                log.weft.reader().topics("audit", "plain").from(5).openAsync());
        assertThatThrownBy(() -> take(log, reader, 1))
                .hasMessageContaining("plain")
                .isInstanceOfSatisfying(TrimmedException.class, trimmed -> reader.seek(trimmed.start()));
        assertThat(take(log, reader, 295))
                .isEqualTo(positions(log.sent("audit")).subList(5, 300));
    }

    @Test
    void aReaderIsToldIfRetentionOvertakesIt() {
        KeptLog log = start(1, false);
        fill(log, 10);
        log.trimAll();
        Reader reader = log.cluster.await(
                log.weft.reader().topics("audit").bufferBytes(4096).openAsync());
        take(log, reader, 10);
        log.set("audit", Map.of("retention.time", "1s"));
        log.awaitArchive("it has expired", archive -> archive.bytes() == 0);
        assertThatThrownBy(() -> take(log, reader, 100)).isInstanceOf(TrimmedException.class);
    }

    @ParameterizedTest
    @CsvSource({"audit,false,false", "audit,false,true", "audit,true,true", "plain,true,false"})
    void aShareOfTheKeysIsToldOfItsOwnLossAndOfNoOther(String topic, boolean hasObjectStore, boolean isUneven) {
        KeptLog log = start(1, hasObjectStore);
        for (int round = 0; round < 12; round++) {
            log.publish(topic, 2);
            log.send(topic, "rare-" + round, 400);
            log.send(topic, "rarer-" + round, 400);
            log.publish("other", 20);
        }
        List<Sent> early = log.sent(topic);
        fillAndAwaitTrim(log);
        long floor = early.get(22).position();
        long[] floors = {floor, isUneven ? early.get(45).position() : floor, floor};
        if (topic.equals("audit")) {
            log.trimAll();
            log.cluster.await(
                    log.weft.admin().topics().change(List.of(new TopicChange.RaiseFloors(topic, 0, 0, floors)), false));
        } else {
            log.cluster.await(log.weft.admin().trim(floor));
        }
        long from = early.get(8).position();

        // Before the files are cleaned, and after.
        for (Duration wait : List.of(MOMENT, Duration.ofSeconds(60))) {
            log.world.run(wait);
            for (int share = 0; share < SHARES; share++) {
                int own = share;
                Map<Boolean, List<Sent>> byLoss = log.sent(topic).stream()
                        .filter(sent -> sent.position() >= from
                                && Message.slotOf(sent.key().getBytes(UTF_8)) % SHARES == own)
                        .collect(Collectors.partitioningBy(sent -> sent.position()
                                < floors[Routing.ofKey(sent.key().getBytes(UTF_8)) % 3]));
                Reader reader = log.cluster.await(log.weft
                        .reader()
                        .topics(topic)
                        .keyShare(share, SHARES)
                        .untilEnd()
                        .openAsync());
                reader.seek(from);
                if (byLoss.get(true).isEmpty()) {
                    assertThat(log.read(reader)).isEqualTo(byLoss.get(false));
                } else {
                    assertThatThrownBy(() -> log.read(reader)).isInstanceOf(TrimmedException.class);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "missing"})
    void aBadFileIsNamedAfterAllThatLiesBeforeIt(String state) {
        KeptLog log = start(1, true);
        fillAndAwaitTrim(log);
        SortedMap<String, byte[]> files = log.world.objectStore().files();
        String name = files.keySet().stream()
                .filter(each -> files.get(each).length > 20_000)
                .skip(1)
                .findFirst()
                .orElseThrow();
        byte[] intact = files.remove(name);
        if (state.equals("damaged")) {
            files.put(name, intact.clone());
            files.get(name)[1000]++;
        }
        Reader reader = log.cluster.await(log.weft.reader().openAsync());
        List<Long> got = new ArrayList<>();
        assertThatThrownBy(() -> log.sent().forEach(sent -> got.addAll(take(log, reader, 1))))
                .hasMessageContaining(name + " is " + state);
        assertThat(got).isNotEmpty();

        files.put(name, intact);
        reader.seek(reader.position());
        got.addAll(take(log, reader, log.sent().size() - got.size()));
        assertThat(got).isEqualTo(positions(log.sent()));
    }

    @Test
    void aStoreThatIsAwayIsNamedAndDoesNotStopTheTail() {
        KeptLog log = start(1, true);
        fillAndAwaitTrim(log);
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        assertThat(log.read(log.weft.reader().topics("audit").from(log.sent().size() - 200)))
                .hasSize(100);
        assertThatThrownBy(() -> log.read(log.weft.reader().stallTimeout(Duration.ofSeconds(30))))
                .hasMessageContaining("the store is away");
    }

    @Test
    void norAGroupThatHasAPositionAndSoNeedsNoTime() {
        KeptLog log = start(1, true);
        fillAndAwaitTrim(log);
        ReaderBuilder member = log.weft.reader().topics("audit").group("g");
        log.read(member.fromEnd());
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        assertThat(log.read(member.from(Instant.EPOCH))).isEmpty();
    }

    @Test
    void rightsApplyAndARareTopicReadsLittle() {
        KeptLog log = start(1, true);
        for (int round = 0; round < 60; round++) {
            log.publish("rare", 2);
            fill(log, 1);
        }
        fillAndAwaitTrim(log);
        log.cluster.clientMachine("limited").actAs(new Limited("rare", "none"));
        Weft limited = log.cluster.client("limited");
        long before = log.world.objectStore().bytesRead();

        assertThat(log.read(limited.reader())).isEqualTo(log.sent("rare"));
        assertThat(log.world.objectStore().bytesRead() - before)
                .isBetween(1L, log.world.objectStore().storedBytes() * 3 / 100);
        assertThatThrownBy(() -> log.read(limited.reader().topics("audit"))).hasStackTraceContaining("audit");
    }

    @Test
    void oneKeyIsFoundWithoutAScanOfTheFiles() {
        KeptLog log = start(1, true);
        log.publish("audit", 102);
        fillAndAwaitTrim(log);
        fillAndAwaitTrim(log);
        log.publish("audit", 102);
        long before = log.world.objectStore().bytesRead();

        assertThat(log.read(log.weft.reader().topics("audit").key("key-101".getBytes(UTF_8))))
                .hasSize(2)
                .isEqualTo(log.sent("audit").stream()
                        .filter(sent -> sent.key().equals("key-101"))
                        .toList());
        assertThat(log.world.objectStore().bytesRead() - before)
                .isBetween(1L, log.world.objectStore().storedBytes() / 50);
    }

    @Test
    void aSlotAtTheStartDoesNotHideTheTombstonesThatOthersHaveMissed() {
        KeptLog log = start(1, false);
        log.create("table", Map.of("compact", "true", "delete.retention.ms", "1000"));
        log.publish("table", 10);
        log.send("table", "key-3", 0);
        log.flush();
        log.trimAll();
        log.world.run(Duration.ofSeconds(60));
        Reader reader =
                log.cluster.await(log.weft.reader().topics("table").from(0).openAsync());
        take(log, reader, 9);

        reader.seek(0);
        reader.seek(Set.of(Message.slotOf("key-3".getBytes(UTF_8))), 5);
        assertThatThrownBy(() -> take(log, reader, 1)).hasMessageContaining("tombstones");
    }

    @Test
    void aSeekToTheStartAcceptsNoLaterLoss() {
        KeptLog log = start(1, false);
        fill(log, 3);
        Reader reader = openSlow(log, "audit", "plain");
        reader.seekToKept(0);
        take(log, reader, 10);
        log.trimAll();

        assertThatThrownBy(() -> take(log, reader, 590)).isInstanceOf(TrimmedException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderThatGotAValueFromTheLogIsToldThatItsTombstoneHasGone(boolean isGroup) {
        KeptLog log = startWithTombstone("1000", false);
        ReaderBuilder builder = log.weft.reader().topics("audit", "table").bufferBytes(4096);
        Reader first = log.cluster.await((isGroup ? builder.group("g") : builder).openAsync());
        assertThat(take(log, first, 10)).contains(3L);
        log.world.run(Duration.ofSeconds(60));
        if (isGroup) {
            log.cluster.await(first.commitAsync());
            log.cluster.await(first.closeAsync());
        }
        log.trimAll();
        Reader reader = isGroup ? log.cluster.await(builder.openAsync()) : first;

        assertThatThrownBy(() -> take(log, reader, 591)).hasMessageContaining("tombstones");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatPassesOverItWaitsForTheFilesAndSoNeverGetsTheDeletedValue(boolean isGroup) {
        KeptLog log = startWithTombstone("1000", true);
        Reader reader = openWhileFilesFail(log, isGroup ? log.weft.reader().group("g") : log.weft.reader());
        log.world.run(Duration.ofSeconds(20));
        assertThat(reader.poll(Duration.ZERO)).isEmpty();

        log.world.objectStore().refuse(null);

        assertThat(take(log, reader, 10)).contains(2L, 4L).doesNotContain(3L);
    }

    @Test
    void whatATrimWouldCostLeavesOutKeptTopics() {
        KeptLog log = start(1, false);
        log.cluster.await(
                log.weft.reader().topics("audit", "plain").group("named").openAsync());
        log.cluster.await(log.weft.reader().group("whole").openAsync());
        fill(log, 2);
        List<GroupInfo> groups = Stream.of("named", "whole")
                .map(name -> log.cluster.await(log.weft.groups().describeAsync(name)))
                .toList();

        assertThat(log.cluster
                        .await(log.weft.groups().lagsAsync(groups, false, 300))
                        .values())
                .extracting(Lag::messages)
                .containsExactly(100L, 300L);
    }

    private static Reader openWhileFilesFail(KeptLog log, ReaderBuilder reader) {
        log.world.run(Duration.ofSeconds(180));
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "the store is away"));
        return log.cluster.await(reader.topics("table").bufferBytes(4096).openAsync());
    }

    private static KeptLog startWithTombstone(String retentionMs, boolean hasObjectStore) {
        KeptLog log = start(1, hasObjectStore);
        log.create("table", Map.of("compact", "true", "delete.retention.ms", retentionMs));
        log.publish("table", 600);
        log.send("table", "key-3", 0);
        log.flush();
        return log;
    }

    private static Reader openSlow(KeptLog log, String... topics) {
        return log.cluster.await(
                log.weft.reader().topics(topics).bufferBytes(4096).openAsync());
    }

    private static KeptLog start(long seed, boolean hasObjectStore) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(seed, hasObjectStore).set("retention.bytes", "1MiB"));
        log.create("audit", KeptLog.FOR_EVER);
        return log;
    }

    private static void fill(KeptLog log, int rounds) {
        for (int round = 0; round < rounds; round++) {
            log.publish("audit", 100);
            log.publish("plain", 100);
        }
    }

    private static void fillAndAwaitTrim(KeptLog log) {
        fill(log, 40);
        log.awaitArchive(
                "the disks are trimmed",
                archive -> archive.localStart() > log.sent().size() - 5000);
        log.world.run(Duration.ofSeconds(15));
    }

    private static List<Long> take(KeptLog log, Reader reader, int count) {
        return take(log, List.of(reader), count, polled -> {});
    }

    private static List<Long> take(KeptLog log, List<Reader> readers, int count, Consumer<Reader> afterPoll) {
        List<Long> got = new ArrayList<>();
        for (int polls = 0; got.size() < count; polls++) {
            assertThat(polls).as("stuck after " + got.size()).isLessThan(10_000);
            Reader reader = readers.get(polls % readers.size());
            if (reader.poll(Duration.ZERO, Math.min(13, count - got.size()), message -> got.add(message.position()))
                    > 0) {
                afterPoll.accept(reader);
            } else {
                log.world.run(MOMENT);
            }
        }
        return got;
    }

    private static List<Long> readShared(KeptLog log, int count) {
        List<Reader> members = Stream.generate(() -> log.cluster.await(log.weft
                        .reader()
                        .topics("audit")
                        .group("g")
                        .sharedByKey()
                        .openAsync()))
                .limit(2)
                .toList();
        log.world.run(Duration.ofSeconds(1));
        List<Long> got = take(log, members, count, member -> log.cluster.await(member.commitAsync()));
        members.forEach(member -> log.cluster.await(member.closeAsync()));
        return got;
    }

    private static List<Long> positions(List<Sent> messages) {
        return messages.stream().map(Sent::position).toList();
    }
}
