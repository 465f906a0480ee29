"""A cluster of real node processes on this machine, each in a network namespace of its own."""

import http.client
import os
import shutil
import signal
import ssl
import subprocess
import time
from collections import defaultdict
from contextlib import closing
from pathlib import Path

PORT = 28000
KAFKA_PORT = 28100
# As bin/weft sets for a node.
TUNABLES = "glibc.malloc.hugetlb=1:glibc.malloc.mmap_threshold=0x400000:glibc.malloc.trim_threshold=0x800000"


def run(*command, **options):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL, **options)


class Network:
    """Hosts 1 to `count` on one bridge. The caller must be in a private network namespace."""

    can_cut = True

    def __init__(self, count):
        run("ip", "link", "set", "lo", "up")
        run("ip", "link", "add", "hub", "type", "bridge")
        run("ip", "address", "add", "192.168.90.254/24", "dev", "hub")
        run("ip", "link", "set", "hub", "up")
        self.holders, self.cut_hosts, self.slow_hosts = {}, set(), set()
        for host in range(1, count + 1):
            # The namespace lasts as long as this cat, which ends when its input closes.
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.holders[host] = holder
            run("ip", "link", "add", f"host{host}", "type", "veth",
                "peer", "name", "eth0", "netns", holder.pid)
            run("ip", "link", "set", f"host{host}", "master", "hub", "up")
            run(*self.on(host), "ip", "-batch", "-", text=True, input=(
                f"link set lo up\naddress add {self.ip(host)}/24 dev eth0\nlink set eth0 up\n"))

    def ip(self, host):
        return f"192.168.90.{host}"

    def on(self, host):
        """The prefix that runs a command on a host."""
        return ("nsenter", f"--net=/proc/{self.holders[host].pid}/ns/net")

    def cut(self, sources, targets, percent=100):
        """Silently drops what the sources send to the targets, or a share of it."""
        share = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        for target in targets:
            addresses = ", ".join(self.ip(host) for host in sources if host != target)
            self.cut_hosts.add(target)
            run(*self.on(target), "nft", "-f", "-", text=True, input=(
                "add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }\n"
                f"add rule ip cut in ip saddr {{ {addresses} }} {share} drop\n"))

    def throttle(self, host, mbit_s):
        """Limits what a host sends, behind a queue of 200 ms."""
        self.slow_hosts.add(host)
        run(*self.on(host), "tc", "qdisc", "replace", "dev", "eth0", "root", "tbf",
            "rate", f"{mbit_s}mbit", "burst", "128k", "latency", "200ms")

    def heal(self):
        while self.slow_hosts:
            run(*self.on(self.slow_hosts.pop()), "tc", "qdisc", "del", "dev", "eth0", "root")
        while self.cut_hosts:
            run(*self.on(self.cut_hosts.pop()), "nft", "delete", "table", "ip", "cut")


class Loopback:
    """What is left where namespaces cannot be made: one host, and no partitions."""

    can_cut = False

    def ip(self, host):
        return "127.0.0.1"

    def on(self, host):
        return ()

    def heal(self):
        pass


class Cluster:
    """Nodes 1 to `stores` have the default roles, and the `relays` follow them."""

    def __init__(self, tools, folder, network, faults, stores, relays, tls, settings):
        self.tools, self.folder, self.network, self.faults = tools, folder, network, faults
        self.stores = list(range(1, stores + 1))
        self.nodes = list(range(1, stores + relays + 1))
        self.processes = {}
        self.tls, self.overrides = tls, defaultdict(dict)  # For each node, settings beside its file's.
        self.on_crash = print
        addresses = ",".join(f"{network.ip(node)}:{PORT + node}" for node in self.nodes)
        listeners = ",".join(f"{network.ip(node)}:{KAFKA_PORT + node}" for node in self.stores)
        self.env = {"WEFT_SERVER": addresses, "AUDIT_KAFKA": listeners}
        if tls:
            self.env["WEFT_CA_FILE"] = str(folder / "ca.pem")
            self.env["WEFT_TOKEN_FILE"] = str(folder / "admin.token")
        options = [f"--set={key}={value}" for key, value in settings.items()]
        run(*tools.weft("init", "--dir", folder, "--faults", faults, "--nodes", addresses,
                        *options, *([] if tls else ["--insecure"])), stderr=subprocess.DEVNULL)
        for node in self.nodes:
            self.configure(node)
        for node in range(1, 2 * faults + 2):
            run(*tools.weft("init", "--config", self.config(node)), stderr=subprocess.DEVNULL)

    def configure(self, node: int) -> None:
        role = f"kafka.port = {KAFKA_PORT + node}\nkafka.partitions = 4" if node in self.stores else "roles = relay"
        with open(self.config(node), "a") as config:
            config.write(f"machine = host-{node}\n{role}\n")

    def close(self) -> None:
        self.kill(list(self.processes))

    def config(self, node):
        return self.folder / f"node-{node}.conf"

    def data(self, node):
        return self.folder / f"data-{node}"

    def folders(self, node: int) -> list[Path]:
        """Those in its `data.dir`."""
        return [self.data(node)]

    def get(self, node, path):
        """The HTTP status of a node's answer, or 0 if it gave none."""
        return self.fetch(node, path, {})[0]

    def metric(self, node: int, name: str) -> float | None:
        token = {"Authorization": "Bearer " + Path(self.env["WEFT_TOKEN_FILE"]).read_text().strip()} if self.tls else {}
        lines = self.fetch(node, "/metrics", token)[1].splitlines()
        return next((float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{"))), None)

    def fetch(self, node: int, path: str, headers: dict[str, str]) -> tuple[int, str]:
        address = (self.network.ip(node), PORT + node)
        if self.tls:
            context = ssl.create_default_context(cafile=self.env["WEFT_CA_FILE"])
            connection = http.client.HTTPSConnection(*address, timeout=30, context=context)
        else:
            connection = http.client.HTTPConnection(*address, timeout=30)
        try:
            with closing(connection):
                connection.request("GET", path, headers=headers)
                answer = connection.getresponse()
                return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""

    def start(self, nodes):
        for node in nodes:
            with open(self.folder / f"node-{node}.log", "ab") as log:
                command = self.tools.weft("node", "--config", self.config(node), *(
                    f"--set={key}={value}" for key, value in self.overrides[node].items()))
                self.processes[node] = subprocess.Popen(
                    [*self.network.on(node), *command], stdin=subprocess.DEVNULL, stdout=log,
                    stderr=log, start_new_session=True, env={"GLIBC_TUNABLES": TUNABLES, **os.environ})

    def send(self, nodes, number):
        for node in nodes:
            self.processes[node].send_signal(number)

    def kill(self, nodes, number=signal.SIGKILL):
        for node in nodes:
            if (status := self.processes[node].poll()) is not None:
                self.on_crash(f"node {node} exited by itself with {status}")
        self.send(nodes, number)
        for node in nodes:
            self.processes[node].wait(120)
            del self.processes[node]

    def restart_crashed(self):
        """Reports nodes that exited by themselves, and starts them as a supervisor would."""
        crashed = [node for node, process in self.processes.items() if process.poll() is not None]
        self.kill(crashed)
        self.start(crashed)

    def wipe(self, node):
        for folder in self.folders(node):
            shutil.rmtree(folder)

    def copy_disk(self, node):
        """Keeps a copy of a node's folder as it is at one instant."""
        self.send([node], signal.SIGSTOP)
        time.sleep(0.1)
        for disk, folder in enumerate(self.folders(node)):
            shutil.rmtree(self.folder / f"old-{node}-{disk}", ignore_errors=True)
            run("cp", "-a", "--sparse=always", folder, self.folder / f"old-{node}-{disk}")
        self.send([node], signal.SIGCONT)

    def restore_disk(self, node):
        self.wipe(node)
        for disk, folder in enumerate(self.folders(node)):
            shutil.move(self.folder / f"old-{node}-{disk}", folder)

    def files(self, node, of_root=False):
        """The root's files, or those in all of a node's other folders."""
        return sorted(path for folder in self.folders(node) for path in folder.glob("*/**/*")
                      if path.is_file() and path.is_relative_to(folder / "root") == of_root)

    def flip_bits(self, node, random, in_root):
        """Flips one bit in the written part of eight of the store's files, and of some of the root's."""
        flipped = []
        for paths, count in ((self.files(node), 8), (self.files(node, of_root=True), in_root)):
            for path in random.sample(paths, min(count, len(paths))):
                try:
                    with open(path, "r+b") as file:
                        if written := file.read().rstrip(b"\0"):
                            offset = random.randrange(len(written))
                            bit = 1 << random.randrange(8)
                            os.pwrite(file.fileno(), bytes([written[offset] ^ bit]), offset)
                            os.fsync(file.fileno())
                            flipped.append(f"{path.relative_to(self.folder)}@{offset}")
                except FileNotFoundError:
                    pass  # The running node has just renamed or deleted it.
        return flipped
