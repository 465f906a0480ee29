package io.weft.testing.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.core.recovery.Restore;
import io.weft.core.store.StoredCopies;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.net.History;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What an operator does to a cluster's folders, and messages of one length by which to tell its logs apart. */
public final class Site {
    private static final ByteBuf END_OF_A_CHECKPOINT =
            Unpooled.wrappedBuffer(HexFormat.of().parseHex("C4EC90177A110001"));

    final SimCluster cluster;
    private int clients;

    public Site(SimCluster cluster) {
        this.cluster = cluster;
    }

    /** A new one, which is bound to no earlier history. */
    Weft client() {
        return cluster.client("client-" + clients++);
    }

    SortedMap<Long, String> publish(String word, int count) {
        Weft weft = client();
        Publisher publisher = cluster.await(weft.publisher().openAsync());
        SortedMap<Long, String> acknowledged = new TreeMap<>();
        for (int i = 0; i < count; i++) {
            String text = "%s-%04d".formatted(word, i);
            acknowledged.put(cluster.await(publisher.publish("t", (text + " ".repeat(3000)).getBytes(UTF_8))), text);
        }
        return acknowledged;
    }

    SortedMap<Long, String> read() {
        return Ledger.read(cluster, client().reader(), cluster.status().end());
    }

    String history() {
        return cluster.await(client().historyAsync());
    }

    public void killAll() {
        cluster.machines().forEach(SimMachine::kill);
    }

    public void wipeAll() {
        killAll();
        cluster.machines().forEach(machine -> machine.disk().wipe());
    }

    public void restartAll() {
        killAll();
        cluster.ids().forEach(cluster::start);
        cluster.awaitHealthy();
    }

    SimDisk disk(int node) {
        return cluster.machine(node).disk();
    }

    /** The files that hold a node's root's log and segments. */
    List<String> keptFiles(int node) {
        return disk(node).paths().stream()
                .filter(path -> path.matches(".*\\.(segment|part|extent)") || path.contains("/log-"))
                .toList();
    }

    /** A broker's segments that hold checkpoints. */
    List<Long> segmentsWithCheckpoints(int node) throws IOException {
        return segmentsWith(node, END_OF_A_CHECKPOINT);
    }

    List<Long> segmentsWith(int node, ByteBuf bytes) throws IOException {
        return StoredCopies.on(disk(node)).entrySet().stream()
                .filter(copy -> ByteBufUtil.indexOf(bytes, copy.getValue()) >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Runs until a node that {@link SimMachine#expectHalt may halt} has, and returns why. */
    String awaitHalt(int node) {
        SimMachine machine = cluster.machine(node);
        cluster.world().runUntil("node " + node + " stops", ofSeconds(20), () -> !machine.isRunning());
        return Objects.requireNonNull(Objects.requireNonNull(machine.host()).haltReason());
    }

    /** Starts a node, which must stop for a cause and keep its files. */
    void assertRefused(int node, String cause) {
        List<String> before = keptFiles(node);
        cluster.machine(node).expectHalt();
        cluster.start(node);
        assertThat(awaitHalt(node)).contains(cause);
        assertThat(keptFiles(node)).isNotEmpty().isEqualTo(before);
    }

    public Snapshot backUp(String name) {
        return cluster.await(beginBackup(name));
    }

    public CompletableFuture<Snapshot> beginBackup(String name) {
        List<String> seeds =
                cluster.machines().stream().map(SimMachine::address).toList();
        return Backup.take(cluster.clientMachine("vault").newLoop(), seeds, History.FIRST_MET, vault(name));
    }

    public void restore(String name, int... nodes) {
        for (int node : nodes) {
            try {
                Restore.node(cluster.machine(node).start(cluster.settings(node)), vault(name));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                cluster.machine(node).cutPower();
            }
        }
    }

    private BackupFolder vault(String name) {
        return new BackupFolder(cluster.clientMachine("vault").disk().folder(name));
    }
}
