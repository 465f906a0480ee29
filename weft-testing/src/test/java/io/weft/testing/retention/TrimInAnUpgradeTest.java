package io.weft.testing.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.KafkaGroups;
import io.weft.client.Lag;
import io.weft.client.Publisher;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredKafkaCluster;
import io.weft.testing.formats.StoredKafkaCluster.Commit;
import io.weft.testing.formats.StoredKafkaCluster.Stored;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The disks of release 0.3, whose log it had trimmed twice. */
class TrimInAnUpgradeTest {
    private final StoredKafkaCluster stored = new StoredKafkaCluster();
    private final SimCluster cluster = stored.load();
    private final Weft weft = cluster.client("admin");
    private final long end = stored.messages().size();

    TrimInAnUpgradeTest() throws IOException {}

    @Test
    void totalsKeepWhatTheEarlierReleaseTrimmed() {
        Map<String, Long> totals =
                stored.messages().stream().collect(Collectors.groupingBy(Stored::topic, Collectors.counting()));
        totals.remove("deleted");
        start();
        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsAllEntriesOf(totals);

        cluster.await(weft.admin().trim(end));
        cluster.machines().forEach(SimMachine::cutPower);
        start();
        assertThat(cluster.await(weft.log().topicTotalsAsync())).containsAllEntriesOf(totals);
    }

    /** Those commits are positions. */
    @Test
    void theLagAndLossOfItsKafkaGroupsAreExact() {
        start();
        cluster.await(weft.log().topicTotalsAsync());
        for (long start : new long[] {stored.start(), (stored.start() + end) / 2, end}) {
            cluster.await(weft.admin().trim(start));
            stored.commits().stream()
                    .collect(Collectors.groupingBy(Commit::group))
                    .forEach((group, commits) -> {
                        List<Long> unread =
                                commits.stream().flatMap(this::positionsAfter).toList();
                        long lost = unread.stream()
                                .filter(position -> position < start)
                                .count();
                        Lag lag = lag(group);
                        assertThat(lag.messages()).as(group).isEqualTo(unread.size() - lost);
                        if (unread.stream().allMatch(position -> position >= stored.start())) {
                            assertThat(lag)
                                    .as(group)
                                    .isEqualTo(new Lag(lag.messages(), true, lag.shares(), lost, true));
                        } else {
                            assertThat(lag.lost()).as(group).isGreaterThanOrEqualTo(lost);
                        }
                    });
        }
    }

    @Test
    void soIsTheLossOfOneWhoseCommitItHadPassed() {
        start();
        cluster.await(weft.log().topicTotalsAsync());
        long offset = stored.messages().stream()
                .filter(message -> message.topic().equals("gone"))
                .mapToLong(message -> message.position() + 1)
                .max()
                .orElseThrow();
        cluster.await(weft.groups()
                .commitOffsetsAsync(
                        "quiet",
                        cluster.await(weft.groups().fenceAsync("quiet")),
                        Map.of(
                                KafkaGroups.IDLE,
                                new GroupInfo.Offset(0, ""),
                                "gone/0",
                                new GroupInfo.Offset(offset, ""))));
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        long last = cluster.await(publisher.publish("gone", 0, 0, null, List.of(), null));

        cluster.await(weft.admin().trim(last + 1));

        assertThat(lag("quiet")).isEqualTo(new Lag(0, true, Map.of("gone/0", 0L), 1, true));
    }

    @Test
    void aReaderIsToldOfItsTrimsOnlyIfItLostSomething() {
        start();
        cluster.await(weft.log().topicTotalsAsync());
        long last = stored.messages().stream()
                .filter(message -> message.topic().equals("gone"))
                .mapToLong(Stored::position)
                .max()
                .orElseThrow();
        assertThat(last + 1).isLessThan(stored.start());

        assertThat(cluster.await(weft.reader().topics("gone").from(last + 1).openAsync())
                        .position())
                .isEqualTo(stored.start());
        assertThatThrownBy(() ->
                        cluster.await(weft.reader().topics("gone").from(last).openAsync()))
                .hasCauseInstanceOf(TrimmedException.class);
    }

    /** The disks fill before the topic index has counted the old messages. */
    @Test
    void fullDisksAreTrimmed() {
        cluster.machines()
                .forEach(machine -> machine.disk().setCapacity(machine.disk().usedBytes() + (1 << 20)));
        cluster.ids().forEach(cluster::start);
        cluster.awaitStatus("the disks are full", report -> report.rootLeader() != 0 && !report.ready());

        assertThat(cluster.await(weft.admin().trim(end))).isEqualTo(end);
    }

    private void start() {
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    private Stream<Long> positionsAfter(Commit commit) {
        return stored.messages().stream()
                .filter(message -> commit.name().equals(message.topic() + "/" + message.partition())
                        || commit.name().startsWith(KafkaGroups.WHOLE_LOG))
                .map(Stored::position)
                .filter(position -> position >= commit.offset());
    }

    private Lag lag(String group) {
        GroupInfo info = cluster.await(weft.groups().describeAsync(group));
        return cluster.await(weft.groups().lagsAsync(List.of(info), true)).get(group);
    }
}
