package io.weft.testing.formats;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Weft;
import io.weft.protocol.net.History;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds this version to the bytes of earlier ones. {@code weft-testing/pin-formats} records its own. */
class FormatsTest {
    private static final Path FORMS = StoredCluster.FOLDER.resolve("records.txt");

    @BeforeAll
    static void pinIfAsked() throws IOException {
        String release = System.getProperty("weft.pin");
        if (release == null) {
            return;
        }
        Files.write(FORMS, forms());
        if (!release.isEmpty()) {
            Path disks = StoredCluster.FOLDER.resolve(release + ".zip");
            assertThat(disks).as("a release is pinned once").doesNotExist();
            for (StoredArchive.Kind kind : StoredArchive.Kind.values()) {
                ArchivePinner.write(release, kind);
            }
            StoredCluster.write(disks);
            StoredPair.write(release);
        }
    }

    @Test
    void everyPinnedRecordKeepsItsNameAndComponents() throws IOException {
        List<String> now = forms();
        List<String> pinned = Files.readAllLines(FORMS);
        assertThat(pinned).isNotEmpty();
        assertThat(pinned.stream().filter(form -> now.stream().noneMatch(current -> isKeptIn(form, current))))
                .as("Records that changed on the wire or on disk. See docs/testing.md")
                .isEmpty();
    }

    /** Those that release 0.5 shares are on the wire and on disks. No service takes two of a kind, or it would not start. */
    @Test
    void noTwoRecordsShareATag() {
        Map<Integer, List<String>> byTag = WireTypes.ALL.stream()
                .filter(type -> type.isAnnotationPresent(Tag.class))
                .collect(groupingBy(Wire::tag, mapping(type -> type.getName().replaceAll(".*\\.", ""), toList())));

        assertThat(byTag.values().stream().filter(names -> names.size() > 1).map(Set::copyOf))
                .isSubsetOf(List.of(
                        Set.of("FeedMessages$Echo", "Messages$Echo"),
                        Set.of("GroupMessages$News", "PeerMessages$News"),
                        Set.of("NewLog$Declare", "Shortage$Declare"),
                        Set.of("NotedChange", "RelayedReads$ReadObject", "VoterPlaces$ReportPlace")));
    }

    /** An enum may have gained constants at its end, a sealed interface members, and a record added components. */
    private static boolean isKeptIn(String pinned, String current) {
        int end = pinned.indexOf(')');
        if (end >= 0) {
            return current.startsWith(pinned.substring(0, end))
                    && current.substring(end).replaceFirst("^(, )?\\+[^)]*", "").equals(pinned.substring(end));
        }
        return pinned.matches("\\S+ = [A-Z_, ]+")
                ? (current + ", ").startsWith(pinned + ", ")
                : List.of(current.split(" ")).containsAll(List.of(pinned.split(" ")));
    }

    @ParameterizedTest
    @MethodSource
    void storedDataOpens(Path fixture) throws IOException {
        SimCluster cluster = StoredCluster.restore(StoredCluster.files(fixture));
        StoredCluster.check(cluster);
        assertThat(cluster.metric("weft.root.damaged.logs") + cluster.metric("weft.store.damaged"))
                .isZero();
    }

    @Test
    void soDoesThatOfAClusterWithKafkasClients() throws IOException {
        StoredKafkaCluster stored = new StoredKafkaCluster();
        SimCluster cluster = stored.load();
        cluster.ids().forEach(cluster::start);

        stored.check(cluster);
        cluster.world()
                .runUntil(
                        "the upgrade ends",
                        Duration.ofSeconds(10),
                        () -> cluster.node(1).format() == 7);
        stored.check(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRootLogWhoseHeaderIsAnIntactRecordOfAnotherKindCountsAsDamaged(boolean zeroed) throws IOException {
        SortedMap<String, byte[]> files = StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip"));
        byte[] log = files.get(files.tailMap("1/root/raft/log-").firstKey());
        if (zeroed) {
            Arrays.fill(log, 4, 16, (byte) 0);
        } else {
            String segment = files.keySet().stream()
                    .filter(name -> name.endsWith(".segment"))
                    .findFirst()
                    .orElseThrow();
            System.arraycopy(files.get(segment), 0, log, 0, 32);
        }
        SimCluster cluster = StoredCluster.restore(files);
        StoredCluster.check(cluster);
        assertThat(cluster.metric("weft.root.damaged.logs")).isOne();
    }

    @Test
    void aRecoveryAtTheFirstStartBeginsAHistory() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
        History inherited = History.inherited("simulated");
        List.of(1, 2).forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(2));
        cluster.await(cluster.client("operator").admin().recover());
        cluster.awaitStatus("it has recovered", report -> report.rootLeader() != 0);
        cluster.world().run(Duration.ofSeconds(2));
        Weft early = cluster.client("early");
        String recovered = cluster.await(early.historyAsync());

        assertThat(recovered).isNotEqualTo(inherited.toString());

        cluster.start(3);
        cluster.world().run(Duration.ofSeconds(5));
        assertThat(cluster.await(cluster.client("late").historyAsync())).isEqualTo(recovered);
        assertThat(cluster.await(early.log().boundsAsync()).end()).isPositive();
        assertThat(cluster.node(3).format()).isEqualTo(7);
        StoredCluster.check(cluster);
    }

    @Test
    void aClientOfTheInheritedHistoryIsRefusedAfterARecovery() throws IOException {
        SimCluster cluster = StoredCluster.load(StoredCluster.files(StoredCluster.FOLDER.resolve("0.1.0.zip")));
        cluster.ids().forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(2));
        cluster.machine(3).kill();
        cluster.awaitStatus("the other two go on", report -> report.ready());
        Weft early = cluster.client("early");
        assertThat(cluster.await(early.historyAsync()))
                .isEqualTo(History.inherited("simulated").toString());
        assertThat(cluster.await(early.log().boundsAsync()).end()).isPositive();

        List.of(1, 2).forEach(node -> cluster.machine(node).kill());
        List.of(1, 2).forEach(cluster::start);
        cluster.world().run(Duration.ofSeconds(2));
        cluster.await(cluster.client("operator").admin().recover());
        cluster.awaitStatus("it has recovered", report -> report.ready());

        assertThatThrownBy(() -> cluster.await(early.log().boundsAsync()))
                .hasMessageContaining("replaced or recovered");
    }

    static List<Path> storedDataOpens() throws IOException {
        try (Stream<Path> files = Files.list(StoredCluster.FOLDER)) {
            return files.filter(file -> file.toString().endsWith(".zip") && !file.equals(StoredKafkaCluster.ZIP))
                    .toList();
        }
    }

    private static List<String> forms() {
        return WireTypes.ALL.stream().map(WireTypes::form).distinct().sorted().toList();
    }
}
