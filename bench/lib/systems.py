"""Starts and stops the systems that bench/compare measures."""
import base64
import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import time
import uuid

from . import cluster
from .cluster import HOME, scratch

KAFKA_JARS = HOME / "bench/kafka/target/dependency"

CASES = ["weft", "weft-kafka", "kafka-1-synced", "kafka-48-synced", "kafka-1", "kafka-48"]

# Producers, batch.size, and the bytes in flight when there is no rate. Syncing favours few, large batches.
TUNINGS = {
    "many": (128, 128 << 10, "256MiB"),
    "some": (32, 256 << 10, "256MiB"),
    "large": (12, 1 << 20, "512MiB"),
}


@contextlib.contextmanager
def start(case, medium, options):
    """A running system, which is gone afterwards with its data."""
    with contextlib.ExitStack() as cleanup:
        system = {"weft": Weft, "weft-kafka": WeftForKafka}.get(case, Kafka)(case, medium, options, cleanup)
        system.start()
        yield system


class System:
    def __init__(self, case, medium, options, cleanup):
        self.case, self.medium, self.options, self.cleanup = case, medium, options, cleanup
        self.parent = getattr(options, medium)

    def bench_environment(self):
        return os.environ


class Weft(System):
    """By default five nodes with f = 2, so three synced copies."""

    def start(self, *more):
        options = self.options
        self.cluster = self.cleanup.enter_context(
            cluster.start(options, data=self.parent, retention=f"{options.retention_mib}MiB", set=[*more, *options.set]))

    def bench_flags(self, tuning):
        return ["--server", self.cluster.server, "--dir", self.cluster.home]


class KafkaClients(System):
    """Anything that Kafka's own client drives, with the same settings whatever is at the other end."""

    def bench_environment(self):
        """Kafka's client keeps its messages on the heap, so it gets a large one."""
        return {**os.environ, "WEFT_JAVA_OPTS": "-Xms4g -Xmn2g " + os.environ.get("WEFT_JAVA_OPTS", "")}

    def bench_flags(self, tuning):
        producers, batch_bytes, in_flight = TUNINGS[tuning]
        # One consumer cannot keep up with 48 partitions, so eight share the one full read.
        readers = ["--read", "shares", "--members", 8] if self.partitions > 1 else []
        return ["--kafka", ",".join(f"127.0.0.1:{port}" for port in self.ports),
                "--pids", ",".join(map(str, self.pids())),
                "--kafka-partitions", self.partitions, "--kafka-producers", producers,
                "--kafka-producer-set", f"batch.size={batch_bytes}", "--in-flight", in_flight,
                "--threads", max(1, os.cpu_count() // 4), *readers]


class WeftForKafka(KafkaClients, Weft):
    """The same nodes, each with a Kafka listener, and 48 partitions."""
    partitions = 48

    def start(self):
        self.ports = [self.options.port + 92 + i for i in range(self.options.nodes)]
        super().start(f"kafka.port={self.ports[0]}")

    def pids(self):
        return self.cluster.pids()


class Kafka(KafkaClients):
    """Three brokers that are also the controllers, with three copies of each partition."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.partitions = int(self.case.split("-")[1])
        self.ports = [self.options.port + i for i in range(3)]
        self.folder = self.cleanup.enter_context(scratch(self.parent))
        self.processes = []
        self.cleanup.callback(self.stop)

    def settings(self, node):
        port = self.ports[node]
        kept = (self.options.retention_mib << 20) // self.partitions
        settings = {
            "process.roles": "broker,controller",
            "node.id": node,
            "controller.quorum.voters": ",".join(f"{i}@127.0.0.1:{p + 3}" for i, p in enumerate(self.ports)),
            "listeners": f"PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{port + 3}",
            "controller.listener.names": "CONTROLLER",
            "log.dirs": self.folder / f"data-{node}",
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
        }
        if self.case.endswith("synced"):
            settings["log.flush.interval.messages"] = 1
        settings.update(setting.split("=", 1) for setting in self.options.kafka_set)
        return "".join(f"{key}={value}\n" for key, value in settings.items())

    def start(self):
        if not list(KAFKA_JARS.glob("kafka_*.jar")):
            print("fetching Apache Kafka from Maven Central", file=sys.stderr)
            subprocess.run(["mvn", "-B", "-q", "-f", HOME / "bench/kafka/pom.xml", "dependency:copy-dependencies"],
                           check=True, stdout=sys.stderr)
        java = [cluster.java(), "-cp", KAFKA_JARS / "*", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"]
        heap = self.options.kafka_heap
        # The collector's settings are those of Kafka's own start script.
        tuned = [f"-Xms{heap}", f"-Xmx{heap}", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20",
                 "-XX:InitiatingHeapOccupancyPercent=35", "-XX:+ExplicitGCInvokesConcurrent"]
        name = base64.urlsafe_b64encode(uuid.uuid4().bytes).decode().rstrip("=")
        for node in range(3):
            file = self.folder / f"kafka-{node}.properties"
            file.write_text(self.settings(node))
            with self.log(node).open("w") as log:
                subprocess.run([*java, "kafka.tools.StorageTool", "format", f"--cluster-id={name}", "-c", file],
                               check=True, stdout=log, stderr=log)
                self.processes.append(subprocess.Popen([*java, *tuned, "kafka.Kafka", file], stdout=log, stderr=log))
        for node in range(3):
            self.await_answer(node)

    def log(self, node):
        return self.options.out / f"kafka-{node}.log"

    def await_answer(self, node):
        """A broker listens early, but answers only once it has joined. The request is ApiVersions, version 0."""
        deadline = time.monotonic() + 90
        while self.processes[node].poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.ports[node]), 5) as link:
                link.sendall(bytes.fromhex("0000000a 0012 0000 00000001 0000"))
                if link.recv(4):
                    return
            time.sleep(0.2)
        raise OSError(f"Kafka did not start; see {self.log(node)}")

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()

    def pids(self):
        return [process.pid for process in self.processes]


def synced_write_rates(options):
    """Bytes a second from six writers that sync each MiB, in each way that a log might write."""
    if not shutil.which("fio"):
        print("fio is not installed, so the disk is not measured", file=sys.stderr)
        return {}
    rates = {}
    for access, direct in (("buffered", 0), ("direct", 1)):
        with scratch(options.disk) as folder:
            # The first pass makes the files, and the second writes over them for a fixed time.
            for kind, extra in (("appending", ["--create_on_open=1", "--fallocate=none"]),
                                ("overwriting", ["--time_based", "--invalidate=0"])):
                output = subprocess.run(
                    ["fio", "--name=synced", f"--directory={folder}", "--rw=write", "--bs=1M", "--fdatasync=1",
                     "--numjobs=6", f"--size={max(1, options.retention_mib // 2)}M", f"--direct={direct}",
                     f"--runtime={min(options.seconds, 10) if kind == 'overwriting' else 60}", "--refill_buffers",
                     "--group_reporting", "--output-format=json", *extra],
                    check=True, stdout=subprocess.PIPE, text=True).stdout
                rates[f"{access}, {kind}"] = json.loads(output[output.index("{"):])["jobs"][0]["write"]["bw_bytes"]
    return rates
