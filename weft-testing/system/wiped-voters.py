#!/usr/bin/env python3
"""Beyond f, on real processes: voters that lost their disks must not forget that by copying a deposed leader's log.

The leader's machine freezes. The other two voters acknowledge more, and lose their disks. The leader thaws beside them, and they
are restarted. No position may then be acknowledged twice in one history.

usage: wiped-voters.py [PATH/TO/bin/weft]. It needs root, nft and unshare, and runs in a network namespace of its own.
The exit status is 0 if Weft behaves, 1 if it does not, and 2 if the case was not staged.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

PORT = 7400
VOTERS, BROKERS = (1, 2, 3), (4, 5)
FIRST_GROUP_ID = 61000  # Each node runs under a group of its own, by which the firewall knows its packets.
LEAST_WINDOW_S = 0.35  # In so long, a voter that waits asks the thawed leader to take it.


class NotStaged(Exception):
    pass


class Cluster:
    def __init__(self, weft: str, folder: Path) -> None:
        self.weft, self.folder = weft, folder
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        for node in VOTERS + BROKERS:
            (folder / f"{node}.conf").write_text(
                f"cluster.id = wiped-voters\nnode.id = {node}\nfaults = 1\nlisten = {address(node)}\nmachine = m{node}\n"
                f"seeds = {','.join(map(address, VOTERS))}\ndata.dir = data-{node}\n"
                f"roles = {'root' if node in VOTERS else 'broker,sequencer'}\n")
        for node in VOTERS:
            subprocess.run([weft, "init", "--config", folder / f"{node}.conf"], check=True, capture_output=True)

    def start(self, node: int) -> None:
        with (self.folder / f"{node}.log").open("wb") as log:
            self.processes[node] = subprocess.Popen(
                ["setpriv", "--clear-groups", "--regid", str(FIRST_GROUP_ID + node),
                 self.weft, "node", "--config", self.folder / f"{node}.conf"], stdout=log, stderr=log)

    def end(self, node: int, how: signal.Signals = signal.SIGKILL) -> None:
        self.processes[node].send_signal(how)
        self.processes[node].wait()

    def has_logged(self, node: int, words: str) -> bool:
        return words in (self.folder / f"{node}.log").read_text(errors="replace")

    def has_log(self, voter: int) -> bool:
        return any(self.folder.glob(f"data-{voter}/root/raft/log-*"))

    def run(self, nodes: Iterable[int], *words: str, text: str = "") -> str:
        command = [self.weft, *words, "--server", ",".join(map(address, nodes))]
        return subprocess.run(command, input=text, capture_output=True, text=True).stdout

    def status(self, nodes: Iterable[int] = VOTERS + BROKERS) -> dict[str, Any]:
        return json.loads(self.run(nodes, "status", "--json") or "{}")

    def publish(self, nodes: Iterable[int], seconds: int) -> set[int]:
        answers = self.run(nodes, "publish", "--acks", "--timeout", str(seconds), text="line\n" * 100)
        return {int(answer) for answer in answers.split() if answer.isdigit()}


def address(node: int) -> str:
    return f"127.0.0.1:{PORT + node}"


def add_rules(table: str, rules: Iterable[str]) -> None:
    chain = "\n".join(["type filter hook output priority 0", *rules])
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"table inet {table} {{ chain out {{ {chain}\n}}\n}}\n")


def wait_until(what: str, condition: Callable[[], Any], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise NotStaged(f"waited in vain until {what}")
        time.sleep(0.01)


def stage(cluster: Cluster) -> bool:
    """Returns whether Weft behaved."""
    add_rules("label", ["ct mark 99 drop", *(f"meta skgid {FIRST_GROUP_ID + voter} ct mark 0 ct state new ct mark set {voter}"
                                             for voter in VOTERS)])
    for node in VOTERS + BROKERS:
        cluster.start(node)
    wait_until("the cluster is ready", lambda: cluster.status().get("ready"))
    acknowledged, first = cluster.publish(BROKERS, 25), cluster.status()
    leader = first["root_leader"]
    others = [voter for voter in VOTERS if voter != leader]

    # A frozen machine takes no packets either, and a connection that meets the cut stays dead.
    cluster.processes[leader].send_signal(signal.SIGSTOP)
    add_rules("cut", [f"{match} ct mark set 99 drop"
                      for match in (f"ct mark {leader}", f"tcp dport {PORT + leader}", f"tcp sport {PORT + leader}")])
    acknowledged |= cluster.publish(BROKERS, 25)
    if len(acknowledged) != 200 or cluster.has_logged(leader, "no longer leads"):
        raise NotStaged("the other two voters did not go on from the first leader")
    for node in (*others, *BROKERS):
        cluster.end(node)
    time.sleep(0.5)
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    for voter in others:
        shutil.rmtree(cluster.folder / f"data-{voter}")
        cluster.start(voter)
    wait_until("both wiped voters wait", lambda: all(cluster.status([voter]).get("waiting_for") for voter in others))

    cluster.processes[leader].send_signal(signal.SIGCONT)
    thawed = time.monotonic()
    wait_until("the old leader steps down, or is followed",
               lambda: cluster.has_logged(leader, "no longer leads") or any(map(cluster.has_log, others)))
    window = time.monotonic() - thawed
    time.sleep(6)
    copied = [voter for voter in others if cluster.has_log(voter)]

    for voter in others:
        cluster.end(voter, signal.SIGTERM)
    for _ in range(5):  # Nodes that stop are started again, as deploy/weft.service has it.
        for node, process in cluster.processes.items():
            if process.poll() is not None:
                cluster.start(node)
        time.sleep(3)
    twice, last = cluster.publish(VOTERS + BROKERS, 8) & acknowledged, cluster.status()
    print(f"The thawed leader went on for {window:.2f} s, and {copied} copied its log. {len(twice)} positions were acknowledged"
          f" twice. The cluster waits for: {last.get('waiting_for') or 'nothing'}")
    if not twice and not copied and window < LEAST_WINDOW_S:
        raise NotStaged("the old leader stepped down too soon")
    return not twice or last.get("history") != first["history"]


def main() -> int:
    if "WEFT_OWN_NETWORK" not in os.environ:
        weft = sys.argv[1] if len(sys.argv) > 1 else str(Path(__file__).resolve().parents[2] / "bin/weft")
        subprocess.run([weft, "--version"], check=True)  # A build needs the network.
        return subprocess.run(["unshare", "--net", sys.executable, __file__, weft],
                              env={**os.environ, "WEFT_OWN_NETWORK": "1"}).returncode
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(sys.argv[1], Path(folder))
        try:
            return 0 if stage(cluster) else 1
        except NotStaged as cause:
            print(f"Not staged: {cause}")
            return 2
        finally:
            for node in cluster.processes:
                cluster.end(node)


if __name__ == "__main__":
    sys.exit(main())
