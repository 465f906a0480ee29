"""A local cluster whose nodes have thin links: each runs in a network namespace of its own, behind a token bucket."""
import argparse
import contextlib
import os
import subprocess
import sys
import time
import uuid
from pathlib import Path

from . import cluster

SUBNET = "10.78.0"
HUB = 254
KAFKA_PORT = 9092
QUEUE = "50ms"
# A delay costs processor time for each packet.
DELAYED_MTU = 32_000


def address(host: int) -> str:
    return f"{SUBNET}.{host}"


def enter_own_network() -> None:
    """Runs this script again in a new network namespace, so that it changes nothing of the machine's. It needs root."""
    if os.geteuid():
        sys.exit("network namespaces need root")
    if os.environ.get("WEFT_OUTER_NETWORK") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["WEFT_OUTER_NETWORK"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    for command in ("link set lo up", "link add hub type bridge", f"address add {address(HUB)}/24 dev hub", "link set hub up"):
        subprocess.run(["ip", *command.split()], check=True)


class Network(contextlib.ExitStack):
    """Hosts around the hub, which last until it is closed."""

    def __init__(self, round_trip_s: float = 0) -> None:
        super().__init__()
        self.round_trip_s = round_trip_s

    def add_host(self, host: int, mbit: float, hub: str = "hub") -> list[str]:
        """Returns the words that run a command there. A link of 0 has no limit."""
        holder = self.start("unshare", "--net", "sh", "-c", "echo; exec cat")
        inside = ["nsenter", "--target", str(holder), "--net"]
        near, far = f"v{host}", f"eth{host}"
        if self.round_trip_s:
            self.start(sys.executable, str(Path(__file__).with_name("delay.py")), near, far, str(self.round_trip_s / 4))
        else:
            subprocess.run(f"ip link add {near} type veth peer name {far}".split(), check=True)
        mtu = f"mtu {DELAYED_MTU}" if self.round_trip_s else ""
        bucket = f"root tbf rate {mbit}mbit burst 128kb latency {QUEUE}"
        limits = [([], f"tc qdisc add dev {near} {bucket}"), (inside, f"tc qdisc add dev {far} {bucket}")] if mbit else []
        for where, command in (([], f"ip link set {far} netns {holder}"),
                               ([], f"ip link set {near} {mtu} master {hub} up"),
                               (inside, "ip link set lo up"),
                               (inside, f"ip address add {address(host)}/24 dev {far}"),
                               (inside, f"ip link set {far} {mtu} up"),
                               *limits):
            subprocess.run([*where, *command.split()], check=True)
        return inside

    def start(self, *command: str) -> int:
        """Starts a process that prints a line when it is ready and ends with its input, and returns its id."""
        process = self.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        if not process.stdout.readline():
            raise RuntimeError(f"{' '.join(command)} failed")
        return process.pid


class ThinCluster(cluster.Cluster):
    """One node for each of options.links, which are in Mbit/s each way. Clients run beside the bridge, with no limit."""

    hub = "hub"
    hosts_before = 0

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        super().__init__(options, folder)
        self.ids = range(1, len(options.links) + 1)
        self.server = ",".join(self.address(node) for node in self.ids)
        self.kafka = ",".join(f"{address(self.hosts_before + node)}:{KAFKA_PORT}" for node in self.ids)
        self.network = Network()
        self.namespaces: dict[int, list[str]] = {}
        self.running: dict[int, subprocess.Popen[bytes]] = {}

    def address(self, node: int) -> str:
        return f"{address(self.hosts_before + node)}:{self.options.port}"

    def up(self) -> None:
        self.home.mkdir()
        voters = self.ids[:2 * self.options.faults + 1]
        shared = [f"cluster.id={uuid.uuid4()}", f"faults={self.options.faults}", "insecure=true",
                  "seeds=" + ",".join(map(self.address, voters)), f"kafka.port={KAFKA_PORT}",
                  f"retention.bytes={self.options.retention}", *self.options.set]
        for node, mbit in zip(self.ids, self.options.links):
            self.namespaces[node] = self.network.add_host(self.hosts_before + node, mbit, self.hub)
            own = [f"node.id={node}", f"listen={self.address(node)}", f"data.dir=data-{node}"]
            (self.home / f"node-{node}.conf").write_text("\n".join([*own, *shared, ""]))
        for init in [self.spawn("init", "--config", self.home / f"node-{node}.conf") for node in voters]:
            init.communicate()
        self.start()
        deadline = time.monotonic() + 90
        while self.run("status", check=False, stderr=subprocess.DEVNULL).returncode or not self.status()["ready"]:
            if time.monotonic() > deadline:
                raise TimeoutError("the cluster did not become ready: see the nodes' logs, with --logs")

    def start(self) -> None:
        for node in self.ids:
            with open(self.home / f"node-{node}.log", "a") as log:
                self.running[node] = subprocess.Popen(
                    [*self.namespaces[node], self.launcher, "node", "--config", self.home / f"node-{node}.conf"],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**os.environ, "WEFT_JAVA_OPTS": self.options.jvm})

    def begin_load(self, words: list[object], warmup_s: float, stderr: int | None = None) -> subprocess.Popen[bytes]:
        """Starts a weft bench with --in-step, and returns once its warm-up has ended."""
        load = subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                stderr=stderr, env=self.environment())
        self.processes.append(load)
        if not load.stdout.readline():
            raise RuntimeError("weft bench could not open its publishers")
        start = time.time() + 0.5
        load.stdin.write(b"%d\n" % (start * 1000))
        load.stdin.flush()
        time.sleep(start + warmup_s - time.time())
        return load

    def down(self) -> None:
        """Kills the nodes."""
        for process in self.running.values():
            process.kill()
            process.wait()

    def remove(self) -> None:
        super().remove()
        self.network.close()

    def inbound_bytes(self) -> int:
        """What has entered all nodes so far, with headers."""
        lines = Path("/proc/self/net/dev").read_text().splitlines()
        return sum(int(line.split(":")[1].split()[8]) for line in lines if line.strip().startswith("v"))
