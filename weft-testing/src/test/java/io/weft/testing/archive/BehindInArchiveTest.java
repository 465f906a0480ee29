package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Behind;
import io.weft.client.Groups;
import io.weft.client.Reader;
import io.weft.protocol.topic.TopicChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The age of a group's oldest unread message, when only the archive has that. */
class BehindInArchiveTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsFoundForSomeSlotsToo(boolean hasObjectStore) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, hasObjectStore).set("retention.bytes", "1MiB"));
        log.create("audit", KeptLog.FOR_EVER);
        long beforeNs = log.world.nowNs();
        log.publish("audit", 300);
        long afterNs = log.world.nowNs();
        Reader member =
                log.cluster.await(log.weft.reader().topics("audit").group("g").openAsync());
        member.seek(IntStream.range(0, 100).boxed().collect(Collectors.toSet()), 200);
        log.cluster.await(member.commitAsync());
        log.cluster.await(member.closeAsync());
        log.world.run(Duration.ofSeconds(20));
        IntStream.range(0, 80).forEach(round -> log.publish("audit", 100));
        log.awaitArchive("the disks are trimmed", archive -> archive.localStart() > 3000);
        log.world.run(Duration.ofSeconds(15));

        Behind behind = behind(log);

        assertThat(behind.exact()).isFalse();
        assertThat(behind.position().orElseThrow()).isLessThan(200);
        assertThat(behind.age().plusSeconds(1).toNanos()).isGreaterThan(log.world.nowNs() - afterNs);
        assertThat(behind.age().minusSeconds(1).toNanos()).isLessThan(log.world.nowNs() - beforeNs);
    }

    /** A node's own index still has the times of some positions below the log's start. */
    @ParameterizedTest
    @CsvSource({"retention.time,unlimited,256", "compact,true,256", "retention.time,unlimited,100"})
    void aPlaceFromFilesIsNotCalledExactJustAfterATrim(String setting, String value, int slotsBehind) {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("audit", Map.of(setting, value));
        log.publish("audit", 20);
        long committed = log.cluster.status().end();
        log.publish("other", 20);
        log.publish("audit", 40);
        Reader member =
                log.cluster.await(log.weft.reader().topics("audit").group("g").openAsync());
        member.seek(log.cluster.status().end());
        member.seek(IntStream.range(0, slotsBehind).boxed().collect(Collectors.toSet()), committed);
        log.cluster.await(member.commitAsync());
        log.cluster.await(member.closeAsync());
        Behind before = behind(log);
        assertThat(before.exact()).isTrue();
        assertThat(before.position().orElseThrow()).isGreaterThanOrEqualTo(committed + 20);

        log.trimAll();

        for (int look = 0; look < 20; look++) {
            Behind behind = behind(log);
            long oldest = before.position().orElseThrow();
            assertThat(behind.position().orElseThrow()).isBetween(behind.exact() ? oldest : committed, oldest);
            log.world.run(Duration.ofMillis(500));
        }
    }

    /** The log's start stays where it is, since the archive has all of the log. */
    @Test
    void norJustAfterTheDisksAreTrimmed() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, true).set("retention.bytes", "1MiB"));
        log.cluster.await(log.cluster
                .await(log.weft.reader().topics("audit").group("g").openAsync())
                .closeAsync());
        for (int round = 0; round < 200 && log.archive().localStart() == 0; round++) {
            for (int pair = 0; pair < 10; pair++) {
                log.publish("other", 9);
                log.publish("audit", 1);
            }
            log.world.run(Duration.ofMillis(300));
        }
        long oldest = log.archive().localStart() / 10 * 10 - 1;
        log.cluster.await(log.weft.groups().resetAsync("g", oldest - 5));

        Behind behind = behind(log);

        assertThat(log.cluster.status().start()).isZero();
        assertThat(behind.position().orElseThrow()).isBetween(behind.exact() ? oldest : oldest - 5, oldest);
    }

    @Test
    void aMessageBelowItsPartitionsFloorIsNotCalledExact() {
        KeptLog log = new KeptLog(KeptLog.clusterOf(1, false));
        log.create("audit", Map.of());
        log.cluster.await(log.cluster
                .await(log.weft.reader().topics("audit").group("g").openAsync())
                .closeAsync());
        for (int partition : new int[] {0, 1}) {
            log.send("audit", KeptLog.keyOf(partition, 3), 10);
            log.flush();
        }
        log.cluster.await(log.weft
                .admin()
                .topics()
                .change(List.of(new TopicChange.RaiseFloors("audit", 0, 0, new long[] {2})), false));
        log.world.run(Duration.ofSeconds(2));

        Behind behind = behind(log);

        assertThat(behind.position().orElseThrow()).isBetween(behind.exact() ? 1L : 0L, 1L);
    }

    private static Behind behind(KeptLog log) {
        Groups groups = log.weft.groups();
        return log.cluster
                .await(groups.describeAsync("g").thenCompose(group -> groups.behindAsync(List.of(group))))
                .get(0)
                .behind()
                .orElseThrow();
    }
}
