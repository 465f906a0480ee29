"""Starts and stops the systems that bench/compare and bench/point measure."""
import base64
import contextlib
import math
import os
import subprocess
import sys
import uuid
from pathlib import Path

from . import cluster, peers
from .servers import LARGE_HEAP, Servers, System

KAFKA_JARS = cluster.HOME / "bench/kafka/target/dependency"
# A broker listens early, but answers only once it has joined. The request is ApiVersions, version 0.
KAFKA_HELLO = bytes.fromhex("0000000a 0012 0000 00000001 0000")

CASES = ["weft", "weft-kafka", "kafka-1-synced", "kafka-48-synced", "kafka-1", "kafka-48", "aeron-5", "aeron-3",
         "bookkeeper", "memory"]

# Producers, batch.size, and the bytes in flight when there is no rate. Syncing favours few, large batches.
TUNINGS = {
    "many": (128, 128 << 10, "256MiB"),
    "some": (32, 256 << 10, "256MiB"),
    "large": (12, 1 << 20, "512MiB"),
    "few": (1, 1 << 20, "128MiB"),
}


def some_of(allowed):
    """The type of a flag that takes a list."""
    def choices(text):
        if set(text.split(",")) - set(allowed):
            raise ValueError(text)
        return text.split(",")
    choices.__name__ = "choice from " + ",".join(allowed)
    return choices


def add_arguments(parser, **defaults):
    add = parser.add_argument
    cluster.add_arguments(parser, **{"retention": "512MiB", **defaults})
    add("--client", type=Path, help="the bin/weft whose client is used, if not that of Weft's servers")
    add("--kafka-set", action="append", default=[], metavar="KEY=VALUE", help="a setting of Kafka's brokers")
    add("--kafka-heap", default="4g", help="of each broker")
    add("--peer-set", action="append", default=[], metavar="KEY=VALUE", help="a setting of Aeron or BookKeeper")


@contextlib.contextmanager
def start(case, data, options):
    """A running system, which is gone afterwards with its data."""
    kinds = {"weft": Weft, "kafka": Kafka, "aeron": peers.Aeron, "bookkeeper": peers.BookKeeper, "memory": peers.Memory}
    with contextlib.ExitStack() as cleanup:
        system = (WeftForKafka if case == "weft-kafka" else kinds[case.split("-")[0]])(case, data, options, cleanup)
        system.start()
        yield system


class Weft(System):
    """By default five nodes with f = 2, so three synced copies."""

    def start(self, *more):
        self.cluster = self.cleanup.enter_context(cluster.start(self.options, data=self.data, set=[*more, *self.options.set]))
        self.folder = self.cluster.folder

    def pids(self):
        return self.cluster.pids()

    def syncs(self):
        with contextlib.suppress(OSError):
            return self.cluster.metric(r"weft_\w+_sync_seconds_count")
        return math.nan

    def bench_command(self, tuning):
        weft = self.cluster
        launcher = generator(self.options.client or self.options.weft)
        return [*launcher, "bench", "--server", weft.server, "--dir", weft.home, *weft.credentials()]


def generator(weft):
    """The launcher of this checkout's load generator and checker, over the client of another."""
    ours, theirs = cluster.library(cluster.WEFT), cluster.library(weft)
    if ours == theirs:
        return [cluster.WEFT]
    commands = [jar for module in ("cli", "local", "bench", "check") for jar in ours.glob(f"weft-{module}-*.jar")]
    # Our jars come last, for the types that the generator names and an older client lacks.
    return cluster.bench_launcher(*commands, theirs / "*", ours / "*")


class KafkaClients(System):
    """Anything that Kafka's own client drives, with the same settings whatever is at the other end."""
    tunable = True

    def bench_command(self, tuning):
        producers, batch_bytes, in_flight = TUNINGS[tuning]
        # One consumer cannot keep up with 48 partitions, so eight share the one full read.
        readers = ["--read", "shares", "--members", 8] if self.partitions > 1 else []
        return [*cluster.bench_launcher(cluster.library(cluster.WEFT) / "*", jvm=LARGE_HEAP), "bench",
                "--kafka", ",".join(f"127.0.0.1:{port}" for port in self.ports), *self.pid_flags(), "--topics", 1,
                "--kafka-partitions", self.partitions, "--kafka-producers", producers,
                "--kafka-producer-set", f"batch.size={batch_bytes}", "--in-flight", in_flight,
                "--threads", max(1, os.cpu_count() // 4), *readers]


class WeftForKafka(KafkaClients, Weft):
    """The same nodes, each with a Kafka listener, and 48 partitions."""
    partitions = 48

    def start(self):
        self.ports = [self.options.port + 92 + i for i in range(self.options.nodes)]
        super().start(f"kafka.port={self.ports[0]}")


class Kafka(KafkaClients, Servers):
    """Three brokers that are also the controllers, with three copies of each partition."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.partitions = int(self.case.split("-")[1])
        self.ports = [self.options.port + i for i in range(3)]

    def settings(self, node):
        port = self.ports[node]
        return {
            "process.roles": "broker,controller",
            "node.id": node,
            "controller.quorum.voters": ",".join(f"{i}@127.0.0.1:{p + 3}" for i, p in enumerate(self.ports)),
            "listeners": f"PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 3}",
            "log.dirs": self.folder / f"data-{node}",
            **kafka_settings(self.case.endswith("synced"), self.kept_bytes(3) // self.partitions),
            **dict(setting.split("=", 1) for setting in self.options.kafka_set),
        }

    def start(self):
        name = uuid.uuid4()
        for node in range(3):
            start_kafka(self, self.write(f"kafka-{node}.properties", self.settings(node)), name)
        for process, port in zip(self.processes, self.ports):
            self.await_answer(process, port, KAFKA_HELLO)


def kafka_settings(synced, kept):
    """What suits Kafka wherever it runs. It keeps that many bytes of each partition."""
    return {
        "controller.listener.names": "CONTROLLER",
        "auto.create.topics.enable": "false",
        "min.insync.replicas": 2,
        "num.network.threads": 8,
        "num.io.threads": 16,
        "num.replica.fetchers": 4,
        "message.max.bytes": 8 << 20,
        "replica.fetch.max.bytes": 16 << 20,
        "replica.fetch.response.max.bytes": 64 << 20,
        # The kernel's own tuning of socket buffers beats Kafka's small defaults.
        "socket.send.buffer.bytes": -1,
        "socket.receive.buffer.bytes": -1,
        "replica.socket.receive.buffer.bytes": -1,
        # Prompt deletion lets the page cache be reused, as Weft's retention does.
        "log.retention.bytes": kept,
        "log.segment.bytes": max(16 << 20, min(256 << 20, kept // 2)),
        "log.retention.check.interval.ms": 500,
        "log.initial.task.delay.ms": 0,
        "log.segment.delete.delay.ms": 1000,
        **({"log.flush.interval.messages": 1} if synced else {}),
    }


def start_kafka(servers, file, cluster_id):
    """Formats and starts the Kafka server that a file describes, as one of these servers' processes."""
    if not list(KAFKA_JARS.glob("kafka_*.jar")):
        print("fetching Apache Kafka from Maven Central", file=sys.stderr)
        subprocess.run(["mvn", "-B", "-q", "-f", cluster.HOME / "bench/kafka/pom.xml", "dependency:copy-dependencies"],
                       check=True, stdout=sys.stderr)
    java = [cluster.java(), "-cp", KAFKA_JARS / "*", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
    heap = servers.options.kafka_heap
    # The collector's settings are those of Kafka's own start script.
    tuned = [f"-Xms{heap}", f"-Xmx{heap}", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20",
             "-XX:InitiatingHeapOccupancyPercent=35", "-XX:+ExplicitGCInvokesConcurrent"]
    name = base64.urlsafe_b64encode(cluster_id.bytes).decode().rstrip("=")
    servers.finish([*java, "kafka.tools.StorageTool", "format", f"--cluster-id={name}", "-c", file])
    return servers.spawn([*java, *tuned, "kafka.Kafka", file])
