package io.weft.testing.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.core.archive.ManifestTree;
import io.weft.core.recovery.Backup;
import io.weft.protocol.net.History;
import io.weft.protocol.topic.TopicChange;
import io.weft.testing.archive.KeptLog;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredArchive.Kind;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts a cluster through all that leaves a trace in its data, and writes a {@link StoredArchive}. The first half is in the root's
 * snapshot. The second half repeats it on other topics, and stays in the root's log, so later releases have to replay those commands.
 */
final class ArchivePinner {
    private static final Map<String, Map<String, String>> TOPICS = new TreeMap<>(Map.of(
            "plain", Map.of(),
            "kept", KeptLog.FOR_EVER,
            "deleted", KeptLog.FOR_EVER,
            "indexed", Map.of("index.keys", "true"),
            "sized", Map.of("retention.bytes", "64KiB"),
            "unsized", Map.of("retention.bytes", "unlimited"),
            "table", Map.of("compact", "true"),
            "purged", Map.of("compact", "true", "delete.retention.ms", "1000"),
            "suspended", Map.of("compact", "true", "kafka.cleanup.policy", "compact", "retention.time", "10s"),
            "both", Map.of("compact", "true", "kafka.cleanup.policy", "compact,delete")));

    private final Kind kind;
    private final KeptLog log;
    private final SimCluster cluster;
    private List<String> rootLog = List.of();
    private int published;

    private ArchivePinner(Kind kind) {
        this.kind = kind;
        this.log = new KeptLog(kind.cluster());
        this.cluster = log.cluster;
    }

    static void write(String release, Kind kind) throws IOException {
        StoredCluster.save(new ArchivePinner(kind).run(), kind.zip(release));
    }

    private SortedMap<String, byte[]> run() throws IOException {
        fillPagesOfTheManifest();
        use("old-");
        stopSnapshots();
        use("new-");
        intervene();
        makeGroups();
        publishToAll("new-");
        log.world.run(ofSeconds(20));
        cluster.await(Backup.take(
                cluster.clientMachine("vault").newLoop(),
                cluster.machines().stream().map(SimMachine::address).toList(),
                History.FIRST_MET,
                StoredArchive.backupOf(cluster)));
        publishToAll("new-");
        log.world.run(ofSeconds(20));
        publish("new-plain", 20);

        List<String> contents = ClusterContents.of(
                cluster, StoredArchive.KEY, StoredArchive.GROUPS, kind == StoredArchive.Kind.FORCED_TRIM);
        assertThat(filesOfRoot()).as("no snapshot has replaced the commands").isEqualTo(rootLog);
        cluster.machines().forEach(SimMachine::kill);
        SortedMap<String, byte[]> files = StoredCluster.filesOf(cluster);
        files.putAll(StoredCluster.filesOf(StoredArchive.vault(cluster), ""));
        log.world.objectStore().files().forEach((name, bytes) -> files.put("bucket/" + name, bytes));
        files.put("time.txt", text(List.of(String.valueOf(log.world.nowNs()))));
        files.put("contents.txt", text(contents));
        files.put("backup.txt", text(StoredArchive.startAndRead(new StoredArchive(kind, files).restore(), kind)));
        return files;
    }

    private void stopSnapshots() {
        cluster.set("root.snapshot.entries", "65536");
        for (int voter = 1; voter <= 3; voter++) {
            cluster.stop(voter);
            cluster.start(voter);
            cluster.awaitHealthy();
        }
        rootLog = filesOfRoot();
    }

    private List<String> filesOfRoot() {
        return cluster.machine(1).disk().paths().stream()
                .filter(path -> path.contains("/log-"))
                .toList();
    }

    private void fillPagesOfTheManifest() {
        for (int i = 0; i < ManifestTree.FAN_OUT + 10; i++) {
            cluster.await(log.weft.admin().topics().create("small-" + i, 1, KeptLog.FOR_EVER));
            publish("small-" + i, 1);
        }
    }

    private void use(String prefix) {
        var topics = log.weft.admin().topics();
        TOPICS.forEach((name, settings) -> cluster.await(topics.create(prefix + name, 2, settings)));
        cluster.await(topics.create(prefix + "empty", 3, KeptLog.FOR_EVER));
        cluster.await(topics.create(prefix + "conditional", 1, Map.of("conditional", "true", "compact", "true")));
        for (int round = 0; round < 3; round++) {
            publishToAll(prefix);
            cluster.await(log.weft.publishIf(
                    prefix + "conditional", StoredArchive.KEY, cluster.status().end(), new byte[round + 1]));
            log.trimAll();
            log.world.run(ofSeconds(8));
        }
        cluster.await(topics.setPartitions(prefix + "kept", 3));
        cluster.await(topics.setPartitions(prefix + "table", 3));
        cluster.await(topics.set(prefix + "kept", Map.of("index.keys", "true")));
        long floor = log.read(prefix + "kept").get(30).position();
        cluster.await(topics.change(
                List.of(new TopicChange.RaiseFloors(prefix + "kept", 0, 0, new long[] {0, floor, 0})), false));
        publishToAll(prefix);
        cluster.await(topics.delete(prefix + "deleted"));
        assertThat(cluster.await(log.weft.admin().deleteEmptyTopics(List.of(prefix + "empty"))))
                .hasSize(1);
        log.world.run(ofSeconds(8));
    }

    private void intervene() {
        publishToAll("old-");
        if (kind == Kind.FORCED_TRIM) {
            cluster.await(log.weft.admin().forceTrim(cluster.status().end() - 10));
        } else if (kind == Kind.RECOVERED) {
            // One file of the log has no room for the recovery too.
            stopSnapshots();
            for (int broker = 4; broker <= 6; broker++) {
                cluster.machine(broker).kill();
                cluster.machine(broker).disk().wipe();
            }
            List.of(4, 5, 6).forEach(cluster::start);
            log.world.run(ofSeconds(45));
            cluster.await(
                    cluster.await(log.weft.admin().planRecovery(work -> {})).accept());
            cluster.awaitHealthy();
            log.reconnect();
        }
        log.world.run(ofSeconds(8));
    }

    private void makeGroups() {
        Reader member = cluster.await(log.weft
                .reader()
                .topics("old-kept", "new-kept", "new-purged")
                .group("replaying")
                .openAsync());
        log.world.runUntil(
                "a member has a message",
                ofSeconds(30),
                () -> !member.poll(Duration.ZERO, 5).isEmpty());
        cluster.await(member.commitAsync());
        cluster.await(member.closeAsync());
        var groups = log.weft.groups();
        cluster.await(groups.resetAsync("reset", cluster.status().end()));
        cluster.await(groups.commitOffsetsAsync(
                "offsets",
                cluster.await(groups.fenceAsync("offsets")),
                Map.of("new-kept/0", new GroupInfo.Offset(20, ""))));
    }

    private void publishToAll(String prefix) {
        List<String> existing = cluster.await(log.weft.topicsAsync());
        TOPICS.keySet().stream()
                .map(name -> prefix + name)
                .filter(existing::contains)
                .forEach(topic -> publish(topic, 50));
    }

    /** Every ninth message is a tombstone. The values repeat themselves, which keeps the zip small. */
    private void publish(String topic, int messages) {
        Publisher publisher = cluster.await(log.weft.publisher().openAsync());
        for (int i = 0; i < messages; i++) {
            published++;
            byte[] value = published % 9 == 0 ? null : (published + ";" + "x".repeat(1000)).getBytes(UTF_8);
            publisher.publish(topic, ("key-" + published % 37).getBytes(UTF_8), value);
        }
        cluster.await(publisher.closeAsync());
    }

    private static byte[] text(List<String> lines) {
        return String.join("\n", lines).getBytes(UTF_8);
    }
}
