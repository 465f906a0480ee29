package io.weft.testing.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.core.host.Disk;
import io.weft.core.recovery.Backup;
import io.weft.core.recovery.BackupFolder;
import io.weft.core.recovery.Restore;
import io.weft.protocol.admin.RecoveryMessages.SegmentCopy;
import io.weft.protocol.admin.RecoveryMessages.Snapshot;
import io.weft.protocol.front.Status;
import io.weft.protocol.net.History;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.NamedUser;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.StoredCluster;
import io.weft.testing.sim.SimDisk;
import io.weft.testing.sim.SimMachine;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups of a cluster under load, and their restores. */
class BackupTest {
    private static final int START = 1142;
    private static final int END = 1720;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aRestoreHasAllThatWasConfirmedWhenTheBackupBegan(int seed) throws IOException {
        SimCluster cluster = new SimCluster(seed, 1 + seed % 2).set("segment.bytes", "16KiB");
        cluster.addNode("broker");
        if (seed >= 2) {
            cluster.set("retention.time", "3s").set("shard.inline.bytes", "64");
        }
        Ledger ledger = new Ledger(cluster.start());
        cluster.world().run(ofSeconds(4));
        cluster.await(backUp(cluster));
        cluster.world().run(ofSeconds(2));
        long acknowledged = ledger.acknowledged.lastKey();
        long[] counts = ledger.counts.clone();
        long[] commits = ledger.commits.clone();
        cluster.world().network().slow(cluster.clientMachine("vault"), Duration.ofMillis(40));
        CompletableFuture<Snapshot> backup = backUp(cluster);
        cluster.world().run(Duration.ofMillis(300));
        cluster.machine(cluster.status().rootLeader()).kill();
        Snapshot taken = cluster.await(backup);
        cluster.world().run(ofSeconds(1));
        ledger.stop();

        cluster.machines().forEach(SimMachine::kill);
        cluster.machines().forEach(machine -> machine.disk().wipe());
        cluster.set("cluster.id", seed % 2 == 0 ? "simulated" : "another");
        for (int id : cluster.ids()) {
            restore(cluster, id);
        }
        cluster.ids().forEach(cluster::start);
        Status.Report restored = cluster.awaitHealthy();

        Weft weft = cluster.client("after");
        cluster.await(weft.admin().changeSettings(Map.of("retention.time", "unlimited")));
        assertThat(cluster.withoutHoles(restored.end())).isEqualTo(taken.end()).isGreaterThan(acknowledged);
        SortedMap<Long, String> log = Ledger.read(cluster, weft.reader(), taken.end());
        assertThat(log).isNotEmpty().hasSize((int) (taken.end() - log.firstKey()));
        assertThat(log.firstKey()).isBetween(taken.start(), seed >= 2 ? taken.end() : 0);
        assertThat(log).containsAllEntriesOf(ledger.acknowledged.subMap(log.firstKey(), taken.end()));
        for (int i = 0; i < Ledger.GROUPS; i++) {
            assertThat(cluster.await(weft.groups().describeAsync(Ledger.group(i)))
                            .position()
                            .orElseThrow())
                    .isBetween(commits[i], taken.end());
        }
        long ordered = 0;
        for (int i = 0; i < Ledger.NAMES; i++) {
            Publisher resumed =
                    cluster.await(weft.publisher().name(Ledger.name(i)).openAsync());
            assertThat(resumed.orderedBefore()).isGreaterThanOrEqualTo(counts[i]);
            ordered += resumed.orderedBefore();
            assertThat(cluster.await(resumed.publish("later", new byte[1]))).isEqualTo(restored.end() + i);
        }
        assertThat(ordered).isEqualTo(taken.end());
        assertThat(cluster.await(weft.historyAsync()))
                .isNotEqualTo(taken.history().toString());
        assertThatThrownBy(() -> cluster.await(ledger.weft.log().boundsAsync()))
                .hasMessageContaining("replaced or recovered");
        assertThatThrownBy(() -> cluster.await(backUp(cluster))).hasMessageContaining("another history");
    }

    @Test
    void aRestoreRefusesDataThatIsThereAndABackupThatIsDamaged() {
        SimCluster cluster = new SimCluster(5, 1).start();
        Ledger ledger = new Ledger(cluster);
        cluster.world().run(ofSeconds(1));
        ledger.stop();
        Snapshot taken = cluster.await(backUp(cluster));
        int holder = taken.segments().get(0).nodes()[0];
        cluster.machines().forEach(SimMachine::kill);
        assertThatThrownBy(() -> restore(cluster, holder)).hasMessageContaining("has data already");

        cluster.machine(holder).disk().wipe();
        cluster.clientMachine("vault")
                .disk()
                .flipBit(
                        "backup/%016x.records".formatted(taken.segments().get(0).id()), 20);
        assertThatThrownBy(() -> restore(cluster, holder)).hasMessageContaining("is damaged");
    }

    /** The sequencer is a member, though it gets nothing from the backup. */
    @Test
    void aRestoreRefusesANodeThatTheBackupDoesNotHave() {
        SimCluster cluster = new SimCluster(5, 1);
        int sequencer = cluster.addNode("sequencer");
        Site site = new Site(cluster.start());
        SortedMap<Long, String> acknowledged = site.publish("kept", 3);
        site.backUp("backup");
        site.wipeAll();
        int stranger = cluster.addNode("broker");

        assertThatThrownBy(() -> restore(cluster, stranger))
                .hasMessageContaining("the backup has no node 5")
                .hasMessageContaining("[1, 2, 3, 4]");

        assertThat(site.disk(stranger).paths()).isEmpty();
        site.restore("backup", 1, 2, 3, sequencer);
        site.restartAll();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRepeatedBackupCopiesAgainWhatIsDamaged(boolean underCache) {
        Site site = new Site(new SimCluster(6, 1).start());
        SortedMap<Long, String> acknowledged = site.publish("kept", 100);
        SimDisk vault = site.cluster.clientMachine("vault").disk();
        for (SegmentCopy segment : site.backUp("backup").segments()) {
            String path = "backup/%016x.records".formatted(segment.id());
            if (underCache) {
                vault.flipBitUnderCache(path, segment.length() / 2);
            } else {
                vault.flipBit(path, segment.length() / 2);
            }
        }

        site.backUp("backup");

        site.wipeAll();
        site.restore("backup", 1, 2, 3);
        site.restartAll();
        assertThat(site.read()).isEqualTo(acknowledged);
    }

    /** The second run has more of the same segments, whose files end within a block. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aPowerCutThatGarblesARepeatedBackupLeavesTheLastOneWhole(int changes) {
        Site site = new Site(new SimCluster(8, 0).start());
        SortedMap<Long, String> acknowledged = site.publish("kept", 3);
        site.backUp("backup");
        site.publish("later", 3);
        SimMachine vault = site.cluster.clientMachine("vault");
        vault.disk().garbleTornBlocks();
        vault.disk().cutPowerAfter(changes);
        assertThat(backUp(site.cluster)).isNotDone();
        site.cluster.world().runUntil("the cut", ofSeconds(10), () -> !vault.isRunning());

        site.wipeAll();
        site.restore("backup", 1);
        site.restartAll();
        assertThat(site.read()).containsAllEntriesOf(acknowledged);
    }

    @Test
    void aReadQuotaOnlySlowsABackup() {
        Site site = new Site(new SimCluster(9, 1).start());
        site.publish("kept", 400);
        site.cluster
                .clientMachine("vault")
                .actAs(new Keeper(new NamedUser("keeper").addTo(site.cluster, Map.of("read.rate", "5KB"))));

        CompletableFuture<Snapshot> backup = site.beginBackup("backup");
        site.cluster.world().run(ofSeconds(100));
        assertThat(backup).isNotDone();
        site.cluster.world().runUntil("it ends", ofSeconds(400), backup::isDone);

        assertThat(backup.join().end()).isEqualTo(400);
    }

    /** The loop runs each task before its caller can go on, as another thread may. */
    @Test
    void aBackupLeavesAllItsWorkToItsLoop() {
        SimCluster cluster = new SimCluster(10, 0).start();
        Loop loop = cluster.clientMachine("vault").newLoop();
        boolean[] isCaller = {true};
        Loop quick = (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (proxy, method, arguments) -> {
                    Object result = method.invoke(loop, arguments);
                    if (isCaller[0]) {
                        assertThat(method.getName()).isEqualTo("execute");
                        isCaller[0] = false;
                        cluster.world().run(Duration.ofMillis(1));
                        isCaller[0] = true;
                    }
                    return result;
                });

        CompletableFuture<Snapshot> backup =
                Backup.take(quick, List.of(cluster.machine(1).address()), History.FIRST_MET, folder(cluster));
        isCaller[0] = false;

        assertThat(cluster.await(backup).end()).isZero();
    }

    /** A user with every right. */
    private record Keeper(String name, long id) implements Principal {
        Keeper(NamedUser user) {
            this(user.name(), user.id());
        }

        @Override
        public boolean may(Principal.Right right, String topic) {
            return true;
        }

        @Override
        public boolean mayAll(Principal.Right right) {
            return true;
        }
    }

    /** Of a folder's calls, only these two work on a read-only mount. */
    @Test
    void aRestoreOnlyReadsTheBackup() throws IOException {
        SimCluster cluster = new SimCluster(7, 0).start();
        new Site(cluster).publish("kept", 3);
        cluster.await(backUp(cluster));
        new Site(cluster).wipeAll();
        Disk vault = cluster.clientMachine("vault").disk().folder("backup");
        Disk readOnly = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                    assertThat(method.getName()).isIn("list", "openUncached");
                    return method.invoke(vault, arguments);
                });

        Restore.Restored restored =
                Restore.node(cluster.machine(1).start(cluster.settings(1)), new BackupFolder(readOnly));

        assertThat(restored.end()).isEqualTo(3);
    }

    /** The backup is of a cluster of format 2 whose log is at its limit, where any copy that counts would trim it. */
    @Test
    void aBrokerThatStartsLateCostsNoMessage() throws IOException {
        SimCluster cluster = StoredCluster.load(Map.of());
        int late = cluster.addNode("broker");
        Site site = new Site(cluster);
        for (var file : StoredCluster.files(StoredCluster.FOLDER.resolve("trimmed/format2-backup.zip"))
                .entrySet()) {
            StoredCluster.put(cluster.clientMachine("vault").disk(), file.getKey(), file.getValue());
        }

        site.restore("backup", 1, 2, 3, late);
        cluster.ids().stream().filter(node -> node != late).forEach(cluster::start);
        cluster.world().run(ofSeconds(60));

        assertThat(cluster.status().start()).isEqualTo(START);
        assertThat(cluster.status().underReplicatedSegments()).isZero();
        cluster.start(late);
        cluster.awaitHealthy();
        assertThat(site.read()).hasSize(END - START);
    }

    private static CompletableFuture<Snapshot> backUp(SimCluster cluster) {
        List<String> seeds =
                cluster.machines().stream().map(SimMachine::address).toList();
        return Backup.take(cluster.clientMachine("vault").newLoop(), seeds, History.FIRST_MET, folder(cluster));
    }

    private static void restore(SimCluster cluster, int id) throws IOException {
        try {
            Restore.node(cluster.machine(id).start(cluster.settings(id)), folder(cluster));
        } finally {
            cluster.machine(id).cutPower();
        }
    }

    private static BackupFolder folder(SimCluster cluster) {
        return new BackupFolder(cluster.clientMachine("vault").disk().folder("backup"));
    }
}
