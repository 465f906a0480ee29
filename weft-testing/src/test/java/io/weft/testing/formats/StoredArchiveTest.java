package io.weft.testing.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.Publisher;
import io.weft.protocol.front.Status;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredArchive.Kind;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Disks, buckets and backups of each release with an archive give every reader what that release gave it. */
class StoredArchiveTest {
    static List<Arguments> pinned() throws IOException {
        try (Stream<Path> zips = Files.list(StoredArchive.FOLDER)) {
            return zips.map(zip -> zip.getFileName().toString().replaceFirst("-.*", ""))
                    .distinct()
                    .sorted()
                    .flatMap(release -> Stream.of(Kind.values()).map(kind -> Arguments.of(release, kind)))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("pinned")
    void theDataOpensWholeAndTheLogGoesOn(String release, Kind kind) throws IOException {
        StoredArchive stored = new StoredArchive(release, kind);
        SimCluster cluster = stored.load();
        assertWhole(kind, StoredArchive.startAndRead(cluster, kind), stored.lines("contents.txt"));

        cluster.machines().forEach(SimMachine::cutPower);
        assertWhole(kind, StoredArchive.startAndRead(cluster, kind), stored.lines("contents.txt"));

        long end = cluster.status().end();
        Publisher publisher = cluster.await(cluster.client("writer").publisher().openAsync());
        assertThat(cluster.await(publisher.publish("new-kept", new byte[1]))).isEqualTo(end);
        assertThat(cluster.metric("weft.root.damaged.logs") + cluster.metric("weft.store.damaged"))
                .isZero();
    }

    @ParameterizedTest
    @MethodSource("pinned")
    void theBackupRestoresWhole(String release, Kind kind) throws IOException {
        StoredArchive stored = new StoredArchive(release, kind);
        assertWhole(kind, StoredArchive.startAndRead(stored.restore(), kind), stored.lines("backup.txt"));
    }

    @Test
    void theHoldOfAnEarlierReleaseStaysWithTheOriginal() throws IOException {
        StoredArchive stored = new StoredArchive("e084fb6b", Kind.BUCKET);

        assertThat(holdsOf(stored.load()))
                .extracting(Status.Hold::awaitsRelease)
                .containsExactly(false, true);
        assertThat(holdsOf(stored.restore())).isEmpty();
    }

    private static List<Status.Hold> holdsOf(SimCluster cluster) {
        KeptLog log = new KeptLog(cluster);
        log.world.run(Duration.ofSeconds(20));
        return log.awaitArchive("it has its own files", archive -> !archive.adopting())
                .holds();
    }

    /** After a forced trim or a recovery, release 0.4 hid messages that it still had, so more may be found there. */
    private static void assertWhole(Kind kind, List<String> found, List<String> pinned) {
        List<String> expected = kind == Kind.RECOVERED ? withoutFalseEnds(pinned, found) : pinned;
        assertThat(firstAbsent(expected, found)).as("missing").isEmpty();
        if (kind == Kind.BROKERS || kind == Kind.BUCKET) {
            assertThat(firstAbsent(found, pinned)).as("unexpected").isEmpty();
            assertThat(found).isEqualTo(pinned);
        }
    }

    /**
     * Where a recovery had lost the counts, release 0.4 said that partitions end at 0 although the bucket had their records. They must now
     * all have one end, above their records and not past the first message after the recovery, and
     * Kafka's consumers must get every message of their topics.
     */
    private static List<String> withoutFalseEnds(List<String> pinned, List<String> found) {
        List<String> falseEnds =
                pinned.stream().filter(line -> line.matches("kafka \\S+ end 0")).toList();
        Set<String> ends = new HashSet<>();
        for (String line : falseEnds) {
            String partition = line.split(" ", -1)[1];
            String topic = partition.substring(0, partition.lastIndexOf('-'));
            List<String> end = words(found, "kafka " + partition + " end ", 3);
            assertThat(end).hasSize(1);
            ends.addAll(end);
            long last = words(found, "kafka " + partition + " ", 2).stream()
                    .filter(word -> !word.equals("end"))
                    .mapToLong(Long::parseLong)
                    .max()
                    .orElse(-1);
            assertThat(Long.parseLong(end.get(0)))
                    .as("the end of " + partition)
                    .isBetween(last + 1, Long.parseLong(words(pinned, "log ", 1).get(0)));
            assertThat(firstAbsent(words(pinned, "topic " + topic + " ", 2), words(found, "kafka " + topic + "-", 3)))
                    .as("what Kafka's consumers miss of " + topic)
                    .isEmpty();
        }
        assertThat(ends).hasSizeLessThanOrEqualTo(1);
        return pinned.stream().filter(line -> !falseEnds.contains(line)).toList();
    }

    private static List<String> words(List<String> lines, String prefix, int word) {
        return lines.stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.split(" ", -1)[word])
                .toList();
    }

    private static List<String> firstAbsent(List<String> lines, List<String> from) {
        Set<String> present = Set.copyOf(from);
        return lines.stream().filter(line -> !present.contains(line)).limit(20).toList();
    }
}
