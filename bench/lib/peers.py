"""Starts Aeron Cluster and BookKeeper, for weft bench to drive through the classes in bench/peers."""
import socket
import subprocess
import sys
from pathlib import Path

from . import cluster
from .servers import LARGE_HEAP, Servers

PROJECT = cluster.HOME / "bench/peers"
JVM = [*(f"--add-opens=java.base/{package}=ALL-UNNAMED"
         for package in ("java.io", "java.lang", "java.util.zip", "sun.nio.ch", "jdk.internal.misc")),
       "-Djava.net.preferIPv4Stack=true", "-Dagrona.disable.bounds.checks=true", "-XX:MaxDirectMemorySize=4g",
       # It reports an error whenever a ledger that was read is deleted.
       "-Dorg.slf4j.simpleLogger.log.org.apache.bookkeeper.meta.AbstractZkLedgerManager=off"]
SERVER_JVM = ["-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10", "-XX:ParallelGCThreads=4", "-XX:+AlwaysPreTouch", "-Xms1g", "-Xmx1g",
              "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]


def class_path():
    listing = PROJECT / "target/classpath"
    sources = [PROJECT / "pom.xml", *PROJECT.glob("src/**/*.java")]
    if not listing.exists() or listing.stat().st_mtime < max(file.stat().st_mtime for file in sources):
        subprocess.run(["mvn", "-B", "-q", "-f", cluster.HOME, "-Ppeers", "-Dquick", "-Dmaven.test.skip", "-pl", "bench/peers",
                        "-am", "package"], check=True, stdout=sys.stderr)
    return [PROJECT / "target/classes", cluster.library(cluster.WEFT) / "*", listing.read_text()]


class Peer(Servers):
    """A system with a driver in bench/peers. Its settings go to the driver, and to the servers."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.class_path = class_path()
        self.settings = dict(setting.split("=", 1) for setting in self.options.peer_set)

    def java(self, *words):
        return [cluster.java(), f"@{cluster.library(cluster.WEFT)}/all.options", *JVM, *SERVER_JVM,
                f"-Djava.io.tmpdir={self.folder}", "-cp", ":".join(map(str, self.class_path)), *words]

    def pairs(self):
        return [f"{key}={value}" for key, value in self.settings.items()]

    def bench_command(self, tuning):
        return [*cluster.bench_launcher(*self.class_path, jvm=[*LARGE_HEAP, *JVM]), "bench",
                "--driver", f"io.weft.peers.{self.driver}", *(f"--driver-set={pair}" for pair in self.pairs()),
                *self.pid_flags()]


class Memory(Peer):
    """No servers, so only the benchmark's own work is measured."""
    driver = "MemoryDriver"

    def start(self):
        pass


class Aeron(Peer):
    """Five members survive two failures, as Weft does by default, and three survive one. The client waits for a leader."""
    driver = "AeronDriver"

    def start(self):
        members = int(self.case.split("-")[1])
        self.settings.update(port=self.options.port, members=members, shm=self.scratch(Path("/dev/shm")))
        self.settings["kept-mib"] = self.kept_bytes(members) >> 20
        for member in range(members):
            self.spawn(self.java("io.weft.peers.AeronMember", member, self.folder / f"member-{member}", *self.pairs()))


class BookKeeper(Peer):
    """Five bookies and one ZooKeeper server. A bookie writes each entry twice, and should have a disk for each write.

    So only the journals are on the disk, and tmpfs stands in for the second one.
    """
    driver = "BookKeeperDriver"

    def start(self):
        port = self.options.port
        self.settings["metadata"] = f"zk+hierarchical://127.0.0.1:{port}/ledgers"
        socket.create_server(("127.0.0.1", port)).close()  # Fails if the port is another program's.
        zookeeper = self.write("zoo.cfg", {"dataDir": self.folder / "zookeeper", "clientPortAddress": "127.0.0.1",
                                           "clientPort": port, "tickTime": 3000, "admin.enableServer": "false"})
        self.await_answer(self.spawn(self.java("-Dzookeeper.jmx.log4j.disable=true",
                                               "org.apache.zookeeper.server.ZooKeeperServerMain", zookeeper)), port)
        ledgers = self.scratch(Path("/dev/shm"))
        files = [self.write(f"bookie-{bookie}.conf", self.bookie(bookie, ledgers)) for bookie in range(5)]
        self.finish(self.java("org.apache.bookkeeper.bookie.BookieShell", "-conf", files[0], "initnewcluster"))
        bookies = [self.spawn(self.java("org.apache.bookkeeper.server.Main", "-c", file)) for file in files]
        for number, bookie in enumerate(bookies):
            self.await_answer(bookie, port + 1 + number)

    def bookie(self, number, ledgers):
        return {
            "metadataServiceUri": self.settings["metadata"], "zkTimeout": 60000, "bookiePort": self.options.port + 1 + number,
            "listeningInterface": "lo", "advertisedAddress": "127.0.0.1", "allowLoopback": "true",
            "journalDirectories": self.folder / f"journal-{number}", "ledgerDirectories": ledgers / str(number),
            "diskUsageThreshold": 0.999, "diskUsageWarnThreshold": 0.998, "diskUsageLwmThreshold": 0.998,
            # What an acknowledgement waits for.
            "journalWriteData": "true", "journalSyncData": "true",
            # Speed.
            "journalFlushWhenQueueEmpty": "true", "journalMaxGroupWaitMSec": 1, "journalWriteBufferSizeKB": 1024,
            "journalAlignmentSize": 4096, "numAddWorkerThreads": 0, "serverNumIOThreads": 4,
            "ledgerStorageClass": "org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage",
            "dbStorage_writeCacheMaxSizeMb": 1024, "dbStorage_readAheadCacheMaxSizeMb": 32,
            "dbStorage_readAheadCacheBatchSize": 0, "dbStorage_rocksDB_blockCacheSize": 64 << 20,
            "flushEntrylogBytes": 8 << 20,
            # Journals are written over, and stay in memory.
            "journalChannelProvider": "io.weft.peers.ReusedJournals", "journalReuseFiles": "true",
            "journalMaxSizeMB": 64, "journalMaxBackups": max(1, self.kept_bytes(5) >> 26),
            "journalRemoveFromPageCache": "false",
            # Entry logs are small and soon deleted, which bounds the memory in use.
            "logSizeLimit": 64 << 20, "flushInterval": 500, "gcWaitTime": 500,
            "minorCompactionInterval": 0, "majorCompactionInterval": 0,
            **self.settings,
        }
