"""The one way that these scripts start a local Weft cluster, run commands against it, and remove it."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
WEFT = HOME / "bin/weft"


def workload(name):
    """The type of a flag that names a workload."""
    for file in HOME / f"bench/workloads/{name}.conf", Path(name):
        if file.is_file():
            return file
    raise ValueError(name)


def retention_bytes(options) -> int:
    number, unit = re.fullmatch(r"(\d+)(|KiB|MiB|GiB)", options.retention).groups()
    return int(number) << 10 * ["", "KiB", "MiB", "GiB"].index(unit)


def files_bytes(options) -> int:
    """What all of Weft's brokers keep. Any other system gets as much, since a disk can be slower under larger files."""
    return options.nodes * retention_bytes(options)


def use_jdk(folder):
    os.environ["JAVA_HOME"] = os.path.abspath(folder)


def add_arguments(parser, **defaults):
    """Adds the flags that start() reads. A script's own defaults win, and one of None leaves its flag out."""
    flags = {
        "data": dict(type=Path, default=HOME / "target", help="where the temporary folder goes; /dev/shm for tmpfs"),
        "nodes": dict(type=int, default=5),
        "faults": dict(type=int, default=2),
        "port": dict(type=int, default=7600, help="the first node's port. The others follow"),
        "retention": dict(default="1GiB", help="bytes that each broker keeps"),
        "set": dict(action="append", default=[], metavar="KEY=VALUE", help="a setting of every node"),
        "roles": dict(action="append", default=[], metavar="NODES=ROLES", help="as in weft cluster up"),
        "secure": dict(action="store_true", help="with TLS on every connection, and a token"),
        "weft": dict(type=Path, default=WEFT, help="another checkout's bin/weft"),
        "jdk": dict(type=use_jdk, help="the JDK's folder, in place of JAVA_HOME"),
        "jvm": dict(default="", metavar="OPTIONS", help="more JVM options for the nodes, as in --jvm=-Xmx1g"),
        "logs": dict(type=Path, help="where to keep a copy of the nodes' logs"),
    }
    for name, flag in flags.items():
        if defaults.get(name, "") is not None:
            parser.add_argument(f"--{name}", **flag)
    parser.set_defaults(**defaults)


@contextlib.contextmanager
def scratch(parent):
    """A temporary folder. From here on SIGTERM unwinds the script, so that it cleans up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench.", dir=parent) as folder:
        yield Path(folder).resolve()


@contextlib.contextmanager
def create(options, kind=None, **changes):
    """A cluster that has not been started yet. Afterwards its nodes, its commands and its data are gone.

    kind is a subclass of Cluster to make in its place.
    """
    options = type(options)(**{**vars(options), **changes})
    with scratch(options.data) as folder:
        cluster = (kind or Cluster)(options, folder)
        try:
            yield cluster
        finally:
            cluster.remove()


@contextlib.contextmanager
def start(options, **changes):
    """The same, ready for a publish."""
    with create(options, **changes) as cluster:
        cluster.up()
        yield cluster


def java(tool="java"):
    return Path(os.environ["JAVA_HOME"], "bin", tool) if os.environ.get("JAVA_HOME") else tool


def library(weft):
    """The folder with a launcher's jars. It builds them if it has to."""
    return Path(subprocess.check_output([weft.resolve(), "--print-lib"], text=True).strip())


def bench_launcher(*class_path, jvm=()):
    """What bin/weft runs for weft bench, on another class path."""
    ours = library(WEFT)
    return [java(), f"@{ours}/all.options", f"@{ours}/bench.options", *jvm, *os.environ.get("WEFT_JAVA_OPTS", "").split(),
            "-cp", os.pathsep.join(map(str, class_path)), "io.weft.cli.Main"]


class Cluster:
    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.home = folder / "cluster"
        self.launcher = options.weft.resolve()
        self.server = f"127.0.0.1:{options.port}"
        self.processes = []

    def up(self, *flags, nodes=None, jvm=""):
        """Creates the cluster, or starts its stopped nodes. With more nodes than it has, it grows."""
        options = self.options
        count = nodes or options.nodes
        if not self.home.exists():
            first = ["--port", options.port, "--faults", options.faults, *["--secure"] * bool(options.secure)]
            first += [f"--set=retention.bytes={options.retention}"] * bool(options.retention)
            flags = [*first, *flags, *(f"--set={each}" for each in options.set),
                     *(f"--roles={each}" for each in options.roles or [])]
        jvm = f"{os.environ.get('WEFT_JAVA_OPTS', '')} {jvm} {options.jvm}".strip()
        self.run("cluster", "up", "--dir", self.home, "--nodes", count, *flags, environment={"WEFT_JAVA_OPTS": jvm})
        self.server = ",".join(f"127.0.0.1:{options.port + node}" for node in range(min(count, 16)))

    def down(self):
        self.run("cluster", "down", "--dir", self.home, check=False, stderr=subprocess.DEVNULL)

    def remove(self):
        for process in self.processes:
            process.kill()
            process.wait()
        self.down()
        if self.options.logs:
            self.options.logs.mkdir(parents=True, exist_ok=True)
            for file in [*self.home.glob("*.log"), *self.folder.glob("*.json")]:
                shutil.copy(file, self.options.logs)

    def environment(self):
        return {**os.environ, "WEFT_SERVER": self.server}

    def credentials(self):
        secure = self.options.secure
        return ["--tls-ca", self.home / "ca.pem", "--token-file", self.home / "admin.token"] if secure else []

    def run(self, *words, environment=(), **more):
        """Runs a command of weft against this cluster to its end. It must succeed, and its output is kept."""
        more = {"stdout": subprocess.PIPE, "check": True, "env": {**self.environment(), **dict(environment)}, **more}
        return subprocess.run([self.launcher, *map(str, words)], **more)

    def spawn(self, *words, **more):
        """Starts such a command. It is killed if it outlasts the cluster."""
        more = {"stdout": subprocess.PIPE, "env": self.environment(), **more}
        self.processes.append(subprocess.Popen([self.launcher, *map(str, words)], **more))
        return self.processes[-1]

    def bench(self, *flags, **more):
        """Starts weft bench, which prints JSON that includes the nodes' CPU time."""
        return self.spawn("bench", "--json", "--dir", self.home, *self.credentials(), *flags, **more)

    def status(self):
        return json.loads(self.run("status", "--json", *self.credentials()).stdout)

    def nodes(self):
        return json.loads(self.run("cluster", "nodes", "--json", "--dir", self.home).stdout)

    def pids(self):
        return [node["pid"] for node in self.nodes() if node["pid"]]

    def metric(self, pattern, nodes=None):
        """The sum of the metrics whose names match, over all nodes or some, numbered from 0. It needs a plain cluster."""
        return total(pattern, self.metrics(nodes))

    def metrics(self, nodes=None):
        """Their pages of metrics, one after another."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        pages = ""
        for node in range(self.options.nodes) if nodes is None else nodes:
            with direct.open(f"http://127.0.0.1:{self.options.port + node}/metrics", timeout=10) as page:
                pages += page.read().decode()
        return pages


def total(pattern, pages):
    """The sum of the metrics whose names match."""
    return sum(map(float, re.findall(rf"^(?:{pattern}).* (\S+)$", pages, re.M)))


def result(process):
    """Waits for a command that must succeed, and returns the JSON that it printed."""
    output = process.communicate()[0]
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, process.args)
    return json.loads(output)
