"""The faults that are done to a cluster under load, one after another.

After each, the cluster must become healthy in the sense of docs/operations.md. Only then may
other nodes lose data, so no more than f nodes lack data at a time. Kills, pauses and cuts lose
none, so a `flurry` of them may follow each fault without that wait, in the middle of repair.
"""

import random
import re
import signal
import threading
import time
from contextlib import contextmanager

from recording import Stuck

SCRUB_PATIENCE_S = 300
UNREADY_S = 10  # How long a node that is cut off may go on saying that it is ready.


class Faults:
    def __init__(self, cluster, recording, seed, also=(), flurry=0, only=None):
        self.cluster, self.recording, self.network = cluster, recording, cluster.network
        self.random, self.flurry = random.Random(seed), flurry
        self.client_hosts = [len(cluster.nodes) + 1, len(cluster.nodes) + 2]
        self.damaged = set()  # Nodes with flipped bits that nobody may have noticed yet.
        self.deck = [self.kill, self.pause, self.wipe, self.old_disk, self.flip, self.kill_all,
                     self.kill_all_and_wipe, self.storm, self.reshard, self.terminate,
                     self.lose_relays, self.move_shard, self.stutter, self.slow_node,
                     self.slow_node, self.wipe_beside_slow_node, self.odd_file, self.change_setting]
        if self.network.can_cut:
            self.deck += [self.partition, self.one_way_cut, self.shatter, self.forget_while_cut,
                          self.muffle_leader, self.probe_while_cut]
        if len(cluster.stores) > 2 * cluster.faults + 1:
            self.deck += [self.drain]
        if cluster.tls:
            self.deck += [self.replace_key]
        self.deck += [getattr(self, name) for name in also]
        if only:
            self.deck = [fault for fault in self.deck if fault.__name__ in only]
            assert self.deck, f"this scenario has none of the faults {only}"
        self.outdated = {}  # For each restarted node, an incarnation from before the restart.
        self.odd_node = self.random.choice(cluster.stores)
        self.status = None
        self.await_health()

    def run(self, seconds):
        """Deals the shuffled deck, again and again, until the time is up."""
        deadline = time.monotonic() + seconds
        while True:
            for fault in self.random.sample(self.deck, len(self.deck)):
                if time.monotonic() > deadline:
                    return
                fault()
                self.network.heal()
                for _ in range(self.flurry):
                    self.jolt()
                self.await_health()
                self.recording.await_acknowledgement(f"after {fault.__name__}")

    # What the faults share

    def note(self, kind, *details):
        self.recording.history.event("fault", kind, time.strftime("%H:%M:%S"), *details)

    def sleep(self, most):
        time.sleep(self.random.uniform(0, most))

    def await_health(self):
        def is_healthy(status):
            up = {node["id"]: node["incarnation"] for node in status["nodes"] if node["up"]}
            return (status["ready"] and not status["absent_voters"]
                    and status["under_replicated_segments"] == 0
                    and all(up.get(node, 0) > self.outdated.get(node, 0) for node in self.cluster.nodes))

        self.cluster.restart_crashed()
        self.status = self.recording.await_status(is_healthy, "healthy")
        shown = {**self.status.get("settings", {}), "history": self.status.get("history")}
        self.recording.history.event("healthy", *(f"{key}={value}" for key, value in shown.items() if value))

    def start(self, nodes):
        for node in self.status["nodes"]:
            if node["id"] in nodes:
                self.outdated[node["id"]] = node["incarnation"]
        self.cluster.start(nodes)

    def minority(self):
        """Up to f nodes, usually f, and half the time with the root's leader."""
        count = self.random.choice([1, self.cluster.faults, self.cluster.faults])
        nodes = self.random.sample(self.cluster.stores, count)
        if self.random.random() < 0.5 and self.status["root_leader"] not in nodes:
            nodes[0] = self.status["root_leader"]
        return nodes

    def may_lose_data(self):
        """A minority that includes every node which is still damaged."""
        others = [node for node in self.minority() if node not in self.damaged]
        return (sorted(self.damaged) + others)[:self.cluster.faults]

    def rest(self, nodes):
        return [node for node in self.cluster.nodes if node not in nodes]

    def expect_progress(self, when):
        self.recording.await_acknowledgement(when)
        self.sleep(2)

    def wipe_disks(self, nodes):
        for node in nodes:
            self.cluster.wipe(node)
            self.damaged.discard(node)

    def admin(self, *args, again_on=None):
        """`again_on` is part of a refusal that asks for another try, which it gets while patience lasts."""
        deadline = time.monotonic() + self.recording.patience
        answer = self.recording.weft("admin", *args)
        while answer.returncode != 0 and again_on and again_on in answer.stderr and time.monotonic() < deadline:
            self.recording.history.event("undecided", args, answer.stderr)
            answer = self.recording.weft("admin", *args)
        if answer.returncode != 0:
            self.recording.history.event("error", "admin", "REFUSED", args, answer.stderr)
        return answer

    # Processes

    def kill(self):
        nodes = self.minority()
        self.note("kill", nodes)
        self.cluster.kill(nodes)
        self.expect_progress(f"with {nodes} killed")
        self.start(nodes)

    def terminate(self):
        node = self.minority()[0]
        self.note("sigterm", node)
        self.restart(node)

    def pause(self):
        nodes = self.minority()
        self.note("pause", nodes)
        self.cluster.send(nodes, signal.SIGSTOP)
        self.expect_progress(f"with {nodes} paused")
        self.cluster.send(nodes, signal.SIGCONT)

    def stutter(self):
        """Silences the leader and the shards' nodes for about as long as it takes to suspect them."""
        self.note("stutter")
        busy = [self.status["root_leader"], *(shard["node"] for shard in self.status["shards"][:2])]
        for _ in range(12):
            nodes = sorted({self.random.choice(busy), self.random.choice(self.cluster.stores)}
                           & set(self.cluster.stores))
            if self.network.can_cut and self.random.random() < 0.3:
                self.split(nodes, self.rest(nodes))
            else:
                self.cluster.send(nodes, signal.SIGSTOP)
            time.sleep(self.random.uniform(0.05, 0.3))
            self.cluster.send(nodes, signal.SIGCONT)
            self.network.heal()
            self.sleep(0.3)

    def lose_relays(self):
        relays = self.rest(self.cluster.stores)
        self.note("relay-loss", relays)
        self.cluster.send(relays[:1], signal.SIGSTOP)
        self.sleep(2)
        self.cluster.kill(relays)
        self.start(relays)

    def kill_all(self):
        self.note("kill-all")
        self.cluster.kill(self.cluster.nodes)
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.start([node])
            self.sleep(0.4)

    def storm(self):
        """Kills and pauses any nodes in quick succession, without waiting for recovery."""
        self.note("storm")
        for _ in range(6):
            nodes = self.random.sample(self.cluster.nodes, self.random.randint(1, 2))
            if self.random.random() < 0.5:
                self.cluster.kill(nodes)
                self.start(nodes)
            else:
                self.cluster.send(nodes, signal.SIGSTOP)
                self.sleep(1)
                self.cluster.send(nodes, signal.SIGCONT)
            self.sleep(1.2)

    def jolt(self):
        """One short fault, with no wait for the cluster to get over it."""
        nodes = self.minority()
        kind = self.random.choice(["kill", "pause", "slow"] + ["cut"] * self.network.can_cut)
        self.note(f"short-{kind}", nodes)
        if kind == "kill":
            self.cluster.kill(nodes)
            self.start(nodes)
        elif kind == "slow":
            with self.slowed(nodes[0]):
                self.sleep(1.5)
        else:
            if kind == "cut":
                self.split(nodes, self.rest(nodes))
            else:
                self.cluster.send(nodes, signal.SIGSTOP)
            self.sleep(1)
            self.cluster.send(nodes, signal.SIGCONT)
            self.network.heal()
        self.sleep(1)

    # Nodes that are slow but alive

    @contextmanager
    def slowed(self, node):
        """Gives a node a quarter of its processor time, a thin link or a lossy one. Yields which."""
        way = self.random.choice(["processor"] + ["link", "loss"] * self.network.can_cut)
        over = threading.Event()

        def starve():
            while not over.wait(0.01):
                self.cluster.send([node], signal.SIGSTOP)
                time.sleep(0.03)
                self.cluster.send([node], signal.SIGCONT)

        starver = threading.Thread(target=starve if way == "processor" else None)
        starver.start()
        if way == "link":
            self.network.throttle(node, self.random.choice([2, 10, 50]))
        elif way == "loss":
            self.network.cut(self.rest([node]) + self.client_hosts, [node], self.random.choice([2, 10, 25]))
        try:
            yield way
        finally:
            over.set()
            starver.join()
            self.network.heal()

    def slow_node(self):
        node = self.random.choice([self.status["root_leader"], self.random.choice(self.status["shards"])["node"],
                                   self.random.choice(self.cluster.nodes)])
        with self.slowed(node) as way:
            self.note(f"slow-{way}", node)
            time.sleep(2)
            self.expect_progress(f"with node {node} slow")

    def wipe_beside_slow_node(self):
        """What was written around a slow node must still have a copy when f others are destroyed."""
        nodes = self.may_lose_data()
        slow = self.random.choice([node for node in self.cluster.stores if node not in nodes])
        with self.slowed(slow) as way:
            self.note("wipe-beside-slow", nodes, way, slow)
            self.sleep(3)
            self.cluster.kill(nodes)
        self.wipe_disks(nodes)
        self.start(nodes)

    # Disks

    def wipe(self):
        self.destroy(self.may_lose_data())

    def destroy(self, nodes):
        self.note("wipe", nodes)
        self.cluster.kill(nodes)
        self.wipe_disks(nodes)
        self.expect_progress(f"with {nodes} destroyed")
        self.start(nodes)

    def kill_all_and_wipe(self):
        nodes = self.may_lose_data()
        self.note("kill-all-and-wipe", nodes)
        self.cluster.kill(self.cluster.nodes)
        self.wipe_disks(nodes)
        self.start(self.cluster.nodes)

    def roll_back(self, nodes):
        """Kills the nodes and gives them the disks that they had a few seconds ago."""
        for node in nodes:
            self.cluster.copy_disk(node)
        self.expect_progress("after a short pause")
        self.sleep(2)
        self.cluster.kill(nodes)
        for node in nodes:
            self.cluster.restore_disk(node)

    def old_disk(self):
        nodes = self.may_lose_data()
        self.note("old-disk", nodes)
        self.roll_back(nodes)
        self.start(nodes)

    def flip(self):
        nodes = self.may_lose_data()
        self.damaged.update(nodes)
        self.note("bit-flips", *(self.cluster.flip_bits(node, self.random, self.random.randint(0, 2))
                                 for node in nodes))
        self.sleep(2)
        self.cluster.kill(nodes)
        self.start(nodes)

    def hide_damage(self):
        """After a round of the scrub, a healthy status must make it safe to destroy f other nodes."""
        nodes = self.may_lose_data()
        self.note("hidden-damage", *(self.cluster.flip_bits(node, self.random, 0) for node in nodes))
        self.await_scrub(nodes)
        self.await_health()
        self.damaged.clear()
        self.destroy(self.random.sample([node for node in self.cluster.stores if node not in nodes],
                                        self.cluster.faults))

    def await_scrub(self, nodes: list[int]) -> None:
        """The round under way may have passed the damage, so this waits for the end of the next."""
        deadline, first = time.monotonic() + SCRUB_PATIENCE_S, {}
        waiting = set(nodes)
        while waiting:
            if time.monotonic() > deadline:
                raise Stuck(f"the scrub of {sorted(waiting)} took over {SCRUB_PATIENCE_S} s for two rounds")
            for node in list(waiting):
                rounds = self.cluster.metric(node, "weft_store_scrub_rounds_total")
                if rounds is not None and rounds >= first.setdefault(node, rounds) + 2:
                    waiting.remove(node)
            time.sleep(0.5)

    # The network

    def split(self, side, other):
        self.network.cut(side, other)
        self.network.cut(other, side)

    def partition(self):
        """Cuts off a minority, with one of the clients' hosts on each side."""
        nodes = self.minority()
        near, far = self.random.sample(self.client_hosts, 2)
        self.note("partition", nodes)
        self.split([*nodes, near], [*self.rest(nodes), far])
        self.expect_progress(f"with {nodes} cut off")

    def probe_while_cut(self):
        """Asks every node whether it is ready, as a load balancer does, during a partition and after it."""
        nodes = self.minority()
        self.note("probed-partition", nodes)
        self.split(nodes, self.rest(nodes))
        self.expect_progress(f"with {nodes} cut off")
        self.probe(nodes, "cut-off", 503, UNREADY_S)
        self.probe(self.rest(nodes), "connected", 200, self.recording.patience)
        self.network.heal()
        self.probe(self.cluster.nodes, "healed", 200, self.recording.patience)

    def probe(self, nodes, state, expected, within_s):
        deadline = time.monotonic() + within_s
        for node in nodes:
            while (ready := self.cluster.get(node, "/ready")) != expected and time.monotonic() < deadline:
                time.sleep(0.1)
            self.recording.history.event("probed", node, state, ready, self.cluster.get(node, "/health"))

    def one_way_cut(self):
        nodes = self.minority()
        sources, targets = self.random.sample([nodes, self.rest(nodes)], 2)
        self.note("one-way-cut", sources, "to", targets)
        self.network.cut(sources, targets)
        self.expect_progress(f"with {sources} unable to send to {targets}")

    def muffle_leader(self):
        """The leader keeps its majority, but f others cannot hear it, so it may hand over."""
        leader = self.status["root_leader"]
        deaf = self.random.sample([node for node in self.cluster.stores if node != leader],
                                  self.cluster.faults)
        self.note("muffled-leader", leader, "to", deaf)
        self.network.cut([leader], deaf)
        time.sleep(1)
        self.expect_progress(f"with {deaf} unable to hear {leader}")

    def shatter(self):
        """Cuts random links, the clients' too, and changes them every second or so."""
        self.note("flapping-links")
        hosts = self.cluster.nodes + self.client_hosts
        for _ in range(4):
            for host in hosts:
                sources = [other for other in hosts if other != host and self.random.random() < 0.25]
                if sources:
                    self.network.cut(sources, [host])
            self.sleep(2)
            self.network.heal()

    def forget_while_cut(self):
        """Nodes come back with old disks beside nodes that lag, and away from all that know better."""
        forgetful = self.may_lose_data()
        others = [node for node in self.cluster.stores if node not in forgetful]
        lagging = self.random.sample(others, self.cluster.faults)
        self.note("old-disk-while-cut", forgetful, "beside", lagging)
        self.split(lagging, self.rest(lagging))
        self.roll_back(forgetful)
        side = [*forgetful, *lagging, self.client_hosts[0]]
        informed = [node for node in others if node not in lagging]
        self.cluster.send(informed, signal.SIGSTOP)  # They must not use the instant without a cut.
        self.network.heal()
        self.split(side, self.rest(side))
        self.cluster.send(informed, signal.SIGCONT)
        self.start(forgetful)
        time.sleep(5)

    # Operations

    def upgrade(self, tools):
        """Restarts the nodes one at a time on another build, and pauses some while builds are mixed."""
        self.cluster.tools = tools
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.note("upgrade", node)
            self.restart(node)
            self.await_health()
            self.pause()
            self.await_health()

    def reshard(self):
        """Kills a minority while the shards are being split or merged."""
        shards = self.random.choice([1, 2, 3, 7, 16])
        self.note("reshard", shards)
        self.admin("reshard", shards, "--no-wait")
        self.kill()
        self.recording.await_status(lambda status: len(status["shards"]) == shards, "resharded")

    def move_shard(self):
        shard = self.random.choice(self.status["shards"])["id"]
        node = self.random.choice(self.cluster.stores)
        self.note("move-shard", shard, "to", node)
        self.admin("move", shard, node)

    def drain(self):
        """A drained node is needed for nothing, so it may be destroyed along with f others."""
        nodes = self.may_lose_data()
        drained = self.random.choice([node for node in self.cluster.stores if node not in nodes])
        self.note("drain-and-wipe", drained, "and", nodes)
        if self.admin("drain", drained).returncode == 0:
            self.await_health()
            nodes.append(drained)
            self.cluster.kill(nodes)
            self.wipe_disks(nodes)
            self.expect_progress(f"with {nodes} destroyed")
            self.start(nodes)
            self.recording.await_status(lambda status: status["ready"], "ready")
        self.admin("drain", drained, "--cancel")

    def restart(self, node):
        self.cluster.kill([node], signal.SIGTERM)
        self.start([node])

    def odd_file(self):
        """One node asks for settings that would delete or refuse nearly everything. It keeps them."""
        self.note("odd-settings", self.odd_node)
        self.cluster.overrides[self.odd_node].update({
            "retention.time": "1s", "retention.bytes": "4MiB", "topics.max": 1, "batch.max.bytes": "64KiB",
            "shard.names": 1, "kafka.group.expiry": "1s"})
        self.restart(self.odd_node)

    def change_setting(self):
        """A setting that was changed must outlive the leader that changed it."""
        setting = f"topics.max={self.random.randrange(1000, 9000)}"
        self.note("change-setting", setting)
        self.admin("settings", setting)
        self.recording.history.event("set", setting)
        self.kill()

    def replace_key(self):
        """A node's key is an admin's until the node has another. Then every node must refuse it."""
        node = self.random.choice(self.cluster.nodes)
        self.note("replace-key", node)
        folder, name, overrides = self.cluster.folder, f"key-{time.monotonic_ns()}", self.cluster.overrides[node]
        old = {"WEFT_TOKEN_FILE": None, "WEFT_CERT_FILE": overrides.get("tls.cert", f"{folder}/node-{node}.pem"),
               "WEFT_KEY_FILE": overrides.get("tls.key", f"{folder}/node-{node}.key")}
        self.recording.attempt("may", "tokens", "list", env=old)
        self.recording.attempt("may", "certificate", name, "--dir", folder, "--node-host", self.network.ip(node))
        overrides.update({"tls.cert": f"{folder}/{name}.pem", "tls.key": f"{folder}/{name}.key"})
        self.restart(node)
        self.await_health()
        time.sleep(1)  # A revocation takes "about a second".
        for address in self.cluster.env["WEFT_SERVER"].split(","):
            self.recording.attempt("may-not", "tokens", "list", "--server", address, env=old)

    def back_up(self):
        self.note("backup")
        began = time.monotonic_ns()
        if self.admin("backup", self.cluster.folder / "backup").returncode == 0:
            self.recording.history.event("backup", began)

    def trim(self):
        position = self.status["end"] // 3
        self.note("trim", position)
        group, commit = self.recording.leave_group(
            "orders", max(self.status["start"], position - self.random.randrange(2000)))
        asked = time.monotonic_ns()
        self.recording.history.event("trim", position)
        if (answer := self.admin("trim", position, again_on="read to learn what")).returncode == 0:
            self.recording.history.event("trim-done", position)
            warning = re.search(rf"Group {group} is at \d+, and loses (\w+)|cannot tell", answer.stderr)
            told = (warning[1] or "unknown") if warning else "none"
            self.recording.history.event("trim-told", asked, position, "orders", commit, told)
