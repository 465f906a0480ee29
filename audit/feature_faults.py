"""Power cuts, and faults of single disks and of the archive's store, among those of faults.py."""

import os
import shutil
import signal
import time

from faults import Faults
from feature_cluster import FeatureCluster
from recording import Recording

OWN = ("power_cut", "power_cut_everywhere", "start_without", "fail_disk", "replace_disk", "fill_disk", "trim_near_end")
OF_STORE = ("kill_store", "hang_store", "break_requests")
SHARED = ("pause", "wipe", "old_disk", "flip", "storm", "reshard", "stutter", "partition", "one_way_cut", "shatter")


class FeatureFaults(Faults):
    def __init__(self, cluster: FeatureCluster, recording: Recording, seed: str, only: list[str] | None) -> None:
        own = OWN + (OF_STORE if cluster.store else ())
        super().__init__(cluster, recording, seed, own, flurry=1, only=only or own + SHARED)

    def power_cut(self) -> None:
        nodes = self.minority()
        self.note("power-cut", nodes)
        self.cluster.cut_power(nodes)
        self.expect_progress(f"with {nodes} off")
        self.start(nodes)

    def power_cut_everywhere(self) -> None:
        self.note("power-cut-everywhere")
        self.cluster.cut_power(self.cluster.nodes)
        self.start(self.cluster.nodes)

    def start_without(self) -> None:
        """Voters stay away after a power cut. Each counts as a lost disk, and comes back later with its own or none."""
        nodes = self.may_lose_data()
        others, folder = self.rest(nodes), self.cluster.folder
        self.note("start-without", nodes)
        self.cluster.cut_power(self.cluster.nodes)
        self.start(others)
        deadline = time.monotonic() + self.recording.patience
        while not all(self.cluster.get(node, "/health") for node in others) and time.monotonic() < deadline:
            time.sleep(0.2)
        self.recording.attempt("may", "admin", "start-without", *nodes, env={
            "WEFT_TOKEN_FILE": None, "WEFT_CERT_FILE": f"{folder}/node-{others[0]}.pem",
            "WEFT_KEY_FILE": f"{folder}/node-{others[0]}.key"})
        self.expect_progress(f"after a start without {nodes}")
        if self.random.random() < 0.5:
            self.wipe_disks(nodes)
        self.start(nodes)

    def fail_disk(self) -> None:
        """One disk fails under each of some running nodes. Only a voter whose root's files it has may stop."""
        disks = {node: self.random.choice(self.cluster.disks[node]) for node in self.may_lose_data()}
        may_stop = [node for node, disk in disks.items() if (disk.data / "root").exists()]
        self.note("disk-failure", *(disk.path for disk in disks.values()))
        for disk in disks.values():
            disk.fail()
        time.sleep(3)
        self.expect_progress(f"with a failed disk in each of {list(disks)}")
        for node in may_stop:
            process = self.cluster.processes.pop(node)
            process.kill()
            process.wait()
        self.cluster.kill([node for node in disks if node not in may_stop])
        for disk in disks.values():
            disk.revive()
        self.start(list(disks))

    def replace_disk(self) -> None:
        disks = {node: self.random.choice(self.cluster.disks[node]) for node in self.may_lose_data()}
        self.note("disk-replaced", *(disk.path for disk in disks.values()))
        self.cluster.kill(list(disks))
        for disk in disks.values():
            shutil.rmtree(disk.data)
        self.start(list(disks))

    def fill_disk(self) -> None:
        """Another program fills one disk of every node."""
        self.note("disk-full")
        ballast = [self.random.choice(disks).path / "ballast" for disks in self.cluster.disks.values()]
        for path in ballast:
            with open(path, "wb") as file:
                try:
                    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free)
                except OSError:
                    pass  # The node took some of it first, and the rest is allocated.
        time.sleep(3)
        self.expect_progress("with one disk of each node full")
        for path in ballast:
            path.unlink()

    def trim_near_end(self) -> None:
        """Kept topics must stay whole, also those that keep less than the log and so had no copy."""
        self.note("trim", self.status["end"])
        self.expect_progress("before a trim")
        self.recording.history.event("trim", self.status["end"])
        self.admin("trim", self.status["end"], again_on="read to learn what")

    def carry_on(self, when: str) -> None:
        time.sleep(4)
        self.jolt()
        time.sleep(4)
        self.expect_progress(when)

    def kill_store(self) -> None:
        self.note("store-killed")
        self.cluster.store.kill()
        self.carry_on("with the store away")
        self.cluster.store.start()

    def hang_store(self) -> None:
        """The requests that it holds are carried out late, after their jobs may have been done again."""
        self.note("store-paused")
        self.cluster.store.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        self.carry_on("with the store hanging")
        self.cluster.store.process.send_signal(signal.SIGCONT)

    def break_requests(self) -> None:
        self.note("store-requests-broken")
        self.cluster.store.breaks = 0.2
        self.carry_on("with the store's connections breaking")
        self.cluster.store.breaks = 0
