"""The cluster, the processes and the jars that the checks of ./run share."""
import json
import os
import subprocess
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
FETCHED = HERE / "target"
WEFT = os.environ.get("WEFT", HERE.parents[1] / "bin/weft")
RELEASES = {"java-4": "4.4.0", "java-3": "3.9.1"}
NODES = 3


def run(*command, **options):
    return subprocess.run([str(part) for part in command], check=True, text=True, stdout=subprocess.PIPE,
                          timeout=600, **options).stdout


def expect(condition, what):
    if not condition:
        raise SystemExit(f"FAILED: {what}")


def wait_until(condition, what, step=lambda: time.sleep(0.2)):
    deadline = time.monotonic() + 180
    while not condition():
        expect(time.monotonic() < deadline, f"timed out waiting for {what}")
        step()


class Watched:
    """A process, and the (partition, offset, value) records that a parser finds in its lines."""
    started = []
    errors = subprocess.DEVNULL

    def __init__(self, command, parse, errors=None, **options):
        self.records = []
        self.process = subprocess.Popen([str(part) for part in command], text=True, stdout=subprocess.PIPE,
                                        stderr=errors or Watched.errors, **options)
        self.reader = threading.Thread(daemon=True, target=lambda: [
            self.records.extend(parse(line)) for line in self.process.stdout])
        self.reader.start()
        Watched.started.append(self.process)

    def stop(self):
        self.process.terminate()
        self.process.wait(120)
        self.reader.join()


class Cluster:
    def __init__(self, folder, port, *settings):
        self.folder, self.port, self.server = folder, port, f"127.0.0.1:{port}"
        self.brokers = ",".join(f"127.0.0.1:{port + 92 + node}" for node in range(NODES))
        self.layout = ["--nodes", NODES, "--faults", NODES // 2, "--port", port, "--set", f"kafka.port={port + 92}",
                       "--set", "kafka.partitions=6", *settings]

    def command(self, verb, *flags):
        return run(WEFT, "cluster", verb, "--dir", self.folder, *flags, stderr=subprocess.DEVNULL)

    def ask(self, *command, **options):
        return run(WEFT, *command, "--server", self.server, stderr=subprocess.DEVNULL, **options)

    def log(self, topic):
        """The topic's values by position, as Weft's own reader has them."""
        printed = run(WEFT, "read", "--server", self.server, "--topic", topic, "--format", "json")
        return {message["position"]: message["value"] for message in map(json.loads, printed.splitlines())}


def jars(release: str) -> Path:
    folder = FETCHED / release
    if not (folder / f"connect-mirror-{release}.jar").exists():
        run("mvn", "-B", "-q", "-f", HERE / "pom.xml", f"-Drelease={release}", f"-DoutputDirectory={folder}",
            "dependency:copy-dependencies")
    return folder


def fetch_kafkajs() -> None:
    if not (FETCHED / "node_modules/kafkajs").exists():
        run("npm", "install", "--prefix", FETCHED, "--ignore-scripts", "--no-audit", "--no-fund", "kafkajs@2.2.4")
