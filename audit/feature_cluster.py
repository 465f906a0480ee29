"""A cluster whose nodes have two disks each that can really fail, and an object store that can too.

The caller must be in private network and mount namespaces. The disks go when those do.
"""

import fcntl
import os
import random
import select
import signal
import socket
import struct
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from cluster import Cluster, Network, run
from recording import HERE, Tools

sys.path.append(str(HERE.parent / "weft-testing" / "system"))
import local_store  # noqa: E402

STORE_PORT = 28200
IN_BUCKET = {"archive.url": "s3://bucket/weft", "archive.endpoint": f"http://127.0.0.1:{STORE_PORT}"}
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
LISTEN = ("import socket, sys; server = socket.create_server(('127.0.0.1', int(sys.argv[1])));"
          "socket.send_fds(socket.socket(fileno=0), [b'.'], [server.fileno()])")


class Disk:
    """An ext4 file system in a sparse file."""

    def __init__(self, path: Path) -> None:
        self.path, self.image, self.data = path, path.with_suffix(".img"), path / "weft"
        path.mkdir(parents=True)
        run("mkfs.ext4", "-q", "-b", 4096, "-m", 0, "-J", "size=16", self.image, "3G")
        self.mount()

    def mount(self) -> None:
        run("mount", "-o", "loop,discard,noinit_itable", self.image, self.path)

    def fail(self) -> None:
        """Every later call fails, and what was not synced is lost, as in a power cut."""
        folder = os.open(self.path, os.O_RDONLY)
        try:
            if os.fstat(folder).st_dev == self.image.stat().st_dev:
                raise RuntimeError(f"{self.path} is not mounted, so this would stop the machine's own disk")
            fcntl.ioctl(folder, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        finally:
            os.close(folder)

    def revive(self) -> None:
        run("umount", self.path)
        self.mount()


class Store:
    """MinIO, which each node reaches through a proxy on its own loopback."""

    def __init__(self, folder: Path, network: Network, nodes: list[int]) -> None:
        self.folder = folder
        self.breaks = 0.0  # The chance that a connection ends in place of its next bytes.
        self.start()
        for node in nodes:
            ours, theirs = socket.socketpair()
            with ours, theirs:
                run(*network.on(node), sys.executable, "-c", LISTEN, STORE_PORT, stdin=theirs)
                server = socket.socket(fileno=socket.recv_fds(ours, 1, 1)[1][0])
            threading.Thread(target=self.accept, args=(server,), daemon=True).start()

    def start(self) -> None:
        self.process = local_store.start_store(dict(os.environ), self.folder, STORE_PORT)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def accept(self, server: socket.socket) -> None:
        while True:
            threading.Thread(target=self.forward, args=(server.accept()[0],), daemon=True).start()

    def forward(self, node: socket.socket) -> None:
        with suppress(OSError), node, socket.create_connection(("127.0.0.1", STORE_PORT)) as store:
            for end in (node, store):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select([node, store], [], [])[0]:
                    if not (data := source.recv(1 << 18)) or random.random() < self.breaks:
                        return
                    (store if source is node else node).sendall(data)


class FeatureCluster(Cluster):
    def __init__(self, tools: Tools, folder: Path, network: Network, **scenario: Any) -> None:
        environment = local_store.environment(STORE_PORT)  # Fixed keys, and none of the caller's.
        os.environ.clear()
        os.environ.update(environment)
        self.disks: dict[int, list[Disk]] = {}
        super().__init__(tools, folder, network, **scenario)
        self.store = Store(folder, network, self.nodes) if "archive.url" in scenario["settings"] else None

    def configure(self, node: int) -> None:
        super().configure(node)
        self.disks[node] = [Disk(self.data(node) / name) for name in "ab"]
        config = self.config(node)
        config.write_text(config.read_text().replace(self.data(node).name, ",".join(map(str, self.folders(node)))))

    def folders(self, node: int) -> list[Path]:
        return [disk.data for disk in self.disks[node]]

    def cut_power(self, nodes: list[int]) -> None:
        self.send(nodes, signal.SIGSTOP)
        time.sleep(0.01)
        disks = [disk for node in nodes for disk in self.disks[node]]
        for disk in disks:
            disk.fail()
        self.kill(nodes)
        for disk in disks:
            disk.revive()

    def close(self) -> None:
        if self.store:
            self.store.kill()
        super().close()
