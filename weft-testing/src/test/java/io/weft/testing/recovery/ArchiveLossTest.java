package io.weft.testing.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Bookmark;
import io.weft.client.Publisher;
import io.weft.protocol.admin.RecoveryMessages.PositionRange;
import io.weft.protocol.net.Loop;
import io.weft.protocol.topic.TopicChange;
import io.weft.protocol.wire.Failure;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.sim.SimObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery gives up only what is lost from both the log and the archive, and all readers agree on that. */
class ArchiveLossTest {
    private KeptLog log;
    private DamagedArchive damaged;

    @Test
    void whatTheLogStillHasOfALostFileIsCopiedAgain() throws IOException {
        start(false);
        log.create("table", Map.of("compact", "true"));
        log.publish("table", 100);
        log.world.run(ofSeconds(30));

        damaged.lose(damaged.files());
        damaged.recover();

        assertThat(log.read("table")).hasSize(100);
        log.trimAll();
        assertThat(log.read("table")).isEqualTo(log.sent());
    }

    @Test
    void aValueThatIsCopiedAgainIsFlaggedAgain() throws IOException {
        start(false);
        log.create("table", Map.of("compact", "true"));
        log.send("table", 0, "split", 10);
        deleteAndHideElsewhere("split");
        damaged.lose(damaged.files());
        damaged.recover();

        assertThat(KeptLog.live(log.read("table"))).isEmpty();
        log.trimAll();
        assertThat(KeptLog.live(log.read("table"))).isEmpty();
    }

    @Test
    void noOlderFileBringsBackAValueWhoseHiddenTombstoneIsGone() {
        start(true);
        log.create("table", Map.of("compact", "true"));
        log.send("table", 0, "split", 10);
        IntStream.range(0, 30).forEach(round -> {
            IntStream.range(0, 10).forEach(key -> log.send("table", 0, round + "-" + key, 4000));
            log.world.run(ofMillis(50));
        });
        log.world.run(ofSeconds(30));
        log.trimAll();
        Map<String, byte[]> objects = log.world.objectStore().files();
        Map<String, byte[]> older = new TreeMap<>(objects);
        deleteAndHideElsewhere("split");
        log.trimAll();
        // Its name has the history, the series and the first position.
        assertThat(objects.keySet().removeIf(name -> name.matches("[^.]+\\.\\w+\\.1\\.0\\..*")))
                .isTrue();
        objects.putAll(older);
        damaged.recover();

        assertThat(KeptLog.live(log.read("table")))
                .isNotEmpty()
                .noneMatch(sent -> sent.key().equals("split"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostPageOfTheManifestCostsNoFile(boolean isHead) throws IOException {
        start(false);
        String[] topics = IntStream.range(0, 260).mapToObj(i -> "kept-" + i).toArray(String[]::new);
        Stream.of(topics).forEach(topic -> log.create(topic, KeptLog.FOR_EVER));
        Stream.of(topics).forEach(topic -> log.publish(topic, 1));
        log.trimAll();
        log.world.run(ofSeconds(10));

        List<Long> pages = damaged.pages();
        List<Long> leaves = damaged.leaves();
        List<Long> head = pages.stream().filter(page -> !leaves.contains(page)).toList();
        assertThat(head).hasSize(1);
        assertThat(leaves).hasSizeGreaterThan(1);
        damaged.lose(isHead ? head : List.of(Collections.max(leaves)));
        damaged.recover();

        assertThat(log.read(topics).size()).isEqualTo(260);
        assertThat(damaged.pages())
                .as("those above and below it are freed")
                .doesNotContainAnyElementsOf(isHead ? pages : head);
    }

    @Test
    void theStatusDoesNotCountFilesThatWereGivenUp() throws IOException {
        start(false);
        log.create("audit", KeptLog.FOR_EVER);

        damaged.lose(damaged.archive("audit", 100));
        damaged.recover();

        assertThat(log.cluster.status().archive().bytes()).isZero();
    }

    @Test
    void plansForDifferentFilesHaveDifferentIds() throws IOException {
        List<String> ids = new ArrayList<>();
        for (int lost = 0; lost < 2; lost++) {
            start(false);
            log.create("audit", KeptLog.FOR_EVER);
            log.create("scratch", KeptLog.FOR_EVER);
            damaged.lose(List.of(damaged.archive("audit", 50), damaged.archive("scratch", 50))
                    .get(lost));
            ids.add(damaged.plan().plan().id());
        }

        assertThat(ids).doesNotHaveDuplicates();
    }

    @Test
    void aTrimDoesNotChangeWhatARecoveryLeftOfAKeptTopic() throws IOException {
        start(false);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        loseFromTheLog("audit");
        List<KeptLog.Sent> before = log.read("audit");

        log.trimAll();

        assertThat(log.read("audit")).isEqualTo(before).isEqualTo(log.sent("audit"));
    }

    @Test
    void aMessageThatOnlyItsTopicsFileHasIsKept() throws IOException {
        start(false);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("plain", 1);
        damaged.restartWithout(List.of());
        log.publish("audit", 1);
        log.world.run(ofSeconds(20));
        damaged.lose(damaged.batchesOf(log.sent().get(1)));

        damaged.recover();

        assertThat(log.read("audit")).isEqualTo(log.sent("audit"));
    }

    @Test
    void theBucketAgreesWithTheBrokersOnWhatARecoveryLeft() throws IOException {
        start(true);
        loseFromTheLog("plain");
        List<KeptLog.Sent> before = log.read("plain");

        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0);

        assertThat(log.read("plain")).isEqualTo(before).isEqualTo(log.sent("plain"));
    }

    @Test
    void aFileThatIsPartlyTrimmedLosesOnlyThatPart() throws IOException {
        start(false);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("audit", 100);
        log.world.run(ofSeconds(10));
        List<Long> first = damaged.files();
        log.publish("audit", 100);
        log.cluster.await(log.weft.admin().trim(40));
        log.world.run(ofSeconds(10));

        damaged.lose(first);
        damaged.recover();
        log.trimAll();

        assertThat(log.read("audit")).isEqualTo(log.sent().subList(40, 200));
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("audit").from(39)))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void aReaderThatHasAcceptedOneLossIsToldOfALaterOneBelowIt() throws IOException {
        start(false);
        log.create("audit", KeptLog.FOR_EVER);
        List<Long> first = damaged.archive("audit", 3000);
        damaged.lose(damaged.archive("audit", 10));
        damaged.recover();
        String bookmark = log.cluster
                .await(log.weft.reader().topics("audit").openAsync())
                .bookmark()
                .toString();

        damaged.lose(first.subList(0, 1));
        damaged.recover();

        assertThatThrownBy(() -> log.read(log.weft.reader().topics("audit").from(Bookmark.parse(bookmark))))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void aLostFileIsCopiedAgainWithoutWhatTheLogGivesUp() throws IOException {
        start(false);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("audit", 1);
        log.world.run(ofSeconds(10));
        log.publish("audit", 1);
        log.world.run(ofSeconds(10));
        List<Long> lost = new ArrayList<>(damaged.files());
        lost.addAll(damaged.batchesOf(log.sent().get(1)));

        damaged.lose(lost);

        assertThat(damaged.recover().plan().lostPositions()).containsExactly(new PositionRange(1, 2));

        assertThat(log.read("audit"))
                .isEqualTo(log.read())
                .containsExactly(log.sent().get(0));
        log.trimAll();
        assertThat(log.read("audit")).containsExactly(log.sent().get(0));
    }

    @Test
    void aLostFileAndLaterLostBatchesMakeUpForEachOther() throws IOException {
        start(false);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("audit", 1);
        log.world.run(ofSeconds(10));
        List<Long> lost = new ArrayList<>(damaged.files());
        log.publish("audit", 1);
        log.world.run(ofSeconds(10));
        lost.addAll(damaged.batchesOf(log.sent().get(1)));

        damaged.lose(lost);

        assertThat(damaged.recover().plan().lostPositions()).isEmpty();
        assertThat(log.read("audit")).isEqualTo(log.read()).isEqualTo(log.sent());
        log.trimAll();
        assertThat(log.read("audit")).isEqualTo(log.sent());
    }

    @Test
    void nothingThatAStoreMayHaveIsGivenUpWhileItIsAway() throws IOException {
        start(true);
        log.publish("plain", 1);
        log.awaitArchive("it is archived", archive -> archive.end() == 1);
        damaged.lose(damaged.batchesOf(log.sent().get(0)));
        log.world.objectStore().refuse(new Failure(Failure.Code.UNAVAILABLE, "it is away"));

        assertThatThrownBy(damaged::plan).hasMessageContaining("cannot tell what the object store has");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameWhoseCountIsLostDoesNotResumeFromAGuess(boolean operatorAccepts) throws IOException {
        start(true);
        Publisher loader = log.cluster.await(log.weft.publisher().name("loader").openAsync());
        log.cluster.await(loader.publish("plain", new byte[1], new byte[1]));
        log.awaitArchive("it is archived", archive -> archive.end() == 1);
        log.world.run(ofSeconds(60));
        damaged.lose(damaged.segments());
        damaged.recover();

        Long count = log.cluster.await(log.weft
                .publisher()
                .name("loader")
                .openAsync()
                .handle((again, refused) -> refused == null ? again.orderedBefore() : -1L));

        assertThat(count).as("the count, or -1 for a refusal").isIn(1L, -1L);

        if (operatorAccepts) {
            log.cluster.await(log.weft.admin().acceptRepeats());
            log.world.run(ofSeconds(1));
        } else {
            log.cluster.await(
                    log.weft.publisher().name("loader").acceptRepeats(true).openAsync());
        }
        assertThat(log.cluster
                        .await(log.weft.publisher().name("loader").openAsync())
                        .orderedBefore())
                .isZero();
    }

    @Test
    void whatTheBrokersHaveIsCopiedAgainIntoAnEmptiedStore() throws IOException {
        start(true);
        log.publish("plain", 10);
        log.awaitArchive("it is archived", archive -> archive.end() == 10);
        log.world.objectStore().files().clear();
        damaged.restartWithout(List.of());
        log.publish("plain", 1);
        log.awaitArchive("it is stuck", archive -> !archive.problem().isEmpty());

        damaged.recover();

        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 11);
        assertThat(log.read("plain")).isEqualTo(log.sent("plain"));
    }

    @Test
    void noNameResumesPastALostObject() throws IOException {
        start(true);
        Publisher loader = log.cluster.await(log.weft.publisher().name("loader").openAsync());
        log.cluster.await(loader.publish("plain", new byte[1], new byte[1]));
        log.awaitArchive("it is archived", archive -> archive.end() == 1);
        String first = log.world.objectStore().files().firstKey();
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0 && archive.end() == 8001);
        log.world.objectStore().files().remove(first);

        damaged.recover();

        assertThat(log.cluster
                        .await(log.weft
                                .publisher()
                                .name("loader")
                                .acceptRepeats(true)
                                .openAsync())
                        .orderedBefore())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norPastALostFileOfATopicUnlessTheLogHasIt(boolean isTrimmed) throws IOException {
        start(false);
        log.create("table", Map.of("compact", "true"));
        Publisher loader = log.cluster.await(log.weft.publisher().name("loader").openAsync());
        log.cluster.await(loader.publish("table", new byte[1], new byte[1]));
        log.world.run(ofSeconds(30));
        if (isTrimmed) {
            log.trimAll();
        }

        damaged.lose(damaged.files());
        damaged.recover();

        Publisher resumed = log.cluster.await(
                log.weft.publisher().name("loader").acceptRepeats(isTrimmed).openAsync());
        assertThat(resumed.orderedBefore()).isEqualTo(isTrimmed ? 0 : 1);
    }

    @Test
    void nothingIsGivenUpBecauseAListingLacksIt() {
        start(true);
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 0 && archive.end() == 8000);
        SimObjectStore store = log.world.objectStore();

        store.leaveOutOfListings(Set.of(store.files().firstKey()));
        assertThatThrownBy(damaged::plan).hasStackTraceContaining("did not list it");

        store.leaveOutOfListings(Set.of());
        assertThat(damaged.plan().plan().givesUpNothing()).isTrue();
    }

    @Test
    void aLostObjectAndLaterLostBatchesMakeUpForEachOther() throws IOException {
        start(true);
        for (int sent : List.of(1, 2)) {
            log.publish("plain", 1);
            log.awaitArchive("it is archived", archive -> archive.end() == sent);
            damaged.restartWithout(List.of());
        }
        log.world.objectStore().files().remove(log.world.objectStore().files().firstKey());
        damaged.lose(damaged.batchesOf(log.sent().get(1)));

        damaged.recover();

        assertThat(log.read("plain")).isEqualTo(log.sent());
    }

    @Test
    void aFileThatIsLostInAHoleOfTheLogIsNamedAndItsReadersAreTold() {
        start(true);
        log.create("audit", Map.of("retention.time", "unlimited", "index.keys", "true"));
        log.publish("audit", 10);
        log.world.run(ofSeconds(20));
        List<String> both = List.copyOf(log.world.objectStore().files().keySet());
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 10 && archive.end() == 8010);

        for (String name : both.stream()
                .sorted(Comparator.comparing(name -> name.substring(name.indexOf('.'))))
                .toList()) {
            log.world.objectStore().files().remove(name);
            boolean isLast = both.stream().noneMatch(log.world.objectStore().files()::containsKey);
            assertThat(DamagedArchive.givesUp(damaged.recover(), log.sent().get(5)))
                    .isEqualTo(isLast);
        }

        assertThat(log.read("audit")).isEmpty();
        assertThatThrownBy(() -> log.read(log.weft.reader().topics("audit").from(5)))
                .hasStackTraceContaining("TrimmedException");
    }

    @Test
    void aSearchByTimeNeedsAMissingFileOnlyIfThatMayHaveTheAnswer() {
        start(true);
        Loop clock = log.cluster.clientMachine("clock").newLoop();
        List<Instant> times = new ArrayList<>();
        for (int file = 0; file < 3; file++) {
            times.add(Instant.ofEpochMilli(clock.wallMs()));
            log.world.run(ofSeconds(10));
            log.publish("plain", 10);
            log.world.run(ofSeconds(20));
        }
        String oldest = log.world.objectStore().files().firstKey();
        log.publish("filler", 8000);
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 30);
        log.world.objectStore().files().remove(oldest);

        assertThat(log.cluster.await(log.weft.log().positionAtAsync(times.get(2))))
                .isEqualTo(20);
        assertThatThrownBy(() -> log.cluster.await(log.weft.log().positionAtAsync(times.get(0))))
                .hasMessageContaining(oldest);
    }

    private void deleteAndHideElsewhere(String key) {
        log.send("table", 1, key, 0);
        log.world.run(ofSeconds(1));
        long[] floors = {0, log.cluster.status().end()};
        log.cluster.await(
                log.weft.admin().topics().change(List.of(new TopicChange.RaiseFloors("table", 0, 0, floors)), false));
        log.world.run(ofSeconds(30));
    }

    private void loseFromTheLog(String topic) throws IOException {
        log.publish(topic, 1);
        log.awaitArchive("it is archived", archive -> archive.end() == 1);
        damaged.lose(damaged.batchesOf(log.sent().get(0)));
        damaged.recover();
    }

    private void start(boolean hasObjectStore) {
        log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore).set("retention.bytes", "1MiB"));
        damaged = new DamagedArchive(log);
    }
}
