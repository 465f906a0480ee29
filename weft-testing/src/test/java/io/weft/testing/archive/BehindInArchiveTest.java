package io.weft.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Behind;
import io.weft.client.Groups;
import io.weft.client.Reader;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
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
        Groups groups = log.weft.groups();

        Behind behind = log.cluster
                .await(groups.describeAsync("g").thenCompose(group -> groups.behindAsync(List.of(group))))
                .get(0)
                .behind()
                .orElseThrow();

        assertThat(behind.exact()).isFalse();
        assertThat(behind.position().orElseThrow()).isLessThan(200);
        assertThat(behind.age().plusSeconds(1).toNanos()).isGreaterThan(log.world.nowNs() - afterNs);
        assertThat(behind.age().minusSeconds(1).toNanos()).isLessThan(log.world.nowNs() - beforeNs);
    }
}
