"""The part of a server's or a client's machine in a run."""
import contextlib
import gzip
import http.client
import itertools
import json
import os
import re
import signal
import socket
import ssl
import subprocess
import time
import urllib.request
import uuid
from collections import Counter

from .. import cluster, systems
from ..servers import Servers
from . import probes
from .board import Link, sleep_until
from .plan import places

KEYS = 1_000_000
LOG_BYTES = 200_000


def run(plan):
    if plan.index not in plan.everyone:
        return 0
    with contextlib.ExitStack() as cleanup:
        kind = Client if plan.index in plan.clients else KafkaServer if plan.is_kafka else Server
        kind(str(plan.index), plan.data, plan, cleanup).run()
    return 0


class Machine(Servers):
    """Has begin() and take_steps(). Its one process is the node or the load."""

    def run(self):
        plan = self.plan = self.options
        self.link = Link(plan)
        os.environ.update(plan.credentials())
        self.places = {socket.gethostbyname(plan.hosts[place]): place for place in plan.everyone}
        if not (start := self.probe()):
            return
        self.echoes = probes.Echoes(plan)
        try:
            self.begin(uuid.UUID(int=int(start * 1000)))
            self.take_steps()
        finally:
            self.link.hand_in_bytes("log", gzip.compress(self.labelled(self.log.read_text() if self.log.exists() else "")))

    def probe(self):
        with contextlib.closing(probes.Links(self.plan)) as links:
            self.link.hand_in("hello", os.cpu_count())
            start = self.link.wait_for("probe")
            figures = {**links.measure(start), **probes.disk(self.folder)} if start and self.plan.probe else {}
        self.link.hand_in("probe", figures)
        return self.link.wait_for("start")

    def labelled(self, text):
        text = text if len(text) < LOG_BYTES else f"{text[:LOG_BYTES // 2]}\n...\n{text[-LOG_BYTES // 2:]}"
        return "".join(f"{self.plan.index} {line}\n" for line in text.splitlines()).encode()

    def watch(self, number, start):
        waits = self.waits()
        sleep_until(start + self.plan.warmup)
        usage = probes.Usage(self.processes[0].pid, self.folder, self.plan, self.places)
        self.echoes.take()
        sleep_until(start + self.plan.warmup + self.plan.steps[number].seconds)
        self.link.hand_in(f"usage-{number}", {**usage.since(), "trips": self.echoes.take(), "waits": self.waits() - waits})

    def waits(self) -> Counter[str]:
        return Counter()


class Server(Machine):
    killed = False

    def begin(self, cluster_id):
        plan = self.plan
        os.environ["WEFT_JAVA_OPTS"] = f"{os.environ.get('WEFT_JAVA_OPTS', '')} {plan.jvm}".strip()
        config = self.config = self.write("node.conf", {
            "cluster.id": cluster_id, "node.id": plan.node_id(plan.index), "machine": f"machine-{plan.index}",
            "listen": f"{plan.listen}:{plan.port_of(plan.index)}", "advertise": plan.address(plan.index),
            "seeds": plan.seeds, "roles": plan.roles_of(plan.index), "faults": plan.faults, **self.security(),
            "retention.bytes": plan.retention, **self.own_settings("rack")})
        if plan.index in plan.roots:
            self.finish([plan.weft.resolve(), "init", "--config", config])
        node = self.spawn([plan.weft.resolve(), "node", "--config", config])
        deadline = time.monotonic() + 90
        while (ready := self.page("ready")) is None and node.poll() is None and time.monotonic() < deadline:
            time.sleep(0.3)
        self.link.hand_in("ready", ready)

    def security(self) -> dict[str, object]:
        if not self.plan.secure:
            return {"insecure": "true"}
        file = self.plan.secure.resolve() / f"node-{self.plan.index + 1}.conf"
        return {key: file.with_name(value) if key.startswith("tls.") else value
                for key, value in re.findall(r"(?m)^(tls\.\w+|first\.token\.hash) = (.+)", file.read_text())}

    def own_settings(self, rack_key):
        rack = self.plan.racks.get(self.plan.index)
        return {**({} if rack is None else {rack_key: f"rack-{rack}"}), **dict(each.split("=", 1) for each in self.plan.set)}

    def page(self, name):
        secure = self.plan.secure
        trust = ssl.create_default_context(cafile=secure / "ca.pem") if secure else None
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        if secure:
            direct.addheaders = [("Authorization", f"Bearer {(secure / 'admin.token').read_text().strip()}")]
        url = f"{'https' if secure else 'http'}://{self.plan.address(self.plan.index)}/{name}"
        with contextlib.suppress(OSError, http.client.HTTPException), direct.open(url, timeout=3) as page:
            return page.read().decode()

    def waits(self) -> Counter[str]:
        """The sums, counts and buckets of the node's timers, and its counts of bytes."""
        page = "" if self.plan.is_kafka else self.page("metrics") or ""
        return Counter({name: float(value) for name, value in re.findall(r"(?m)^weft_(\w+_(?:seconds_(?:sum|count|bucket)|bytes_total)\S*) (\S+)", page)})

    def take_steps(self):
        for number in range(len(self.plan.steps)):
            if not (start := self.link.wait_for(f"step-{number}")):
                break
            if number == len(self.plan.steps) - 1:
                probes.background(self.inject_faults, start + self.plan.warmup)
            self.watch(number, start)
        self.link.wait_for("end")
        self.link.hand_in("crashed", self.processes[0].poll() is not None and not self.killed)
        if not self.plan.is_kafka:
            self.link.hand_in_bytes("metrics", gzip.compress(self.labelled(re.sub(r"(?m)^#.*\n", "", self.page("metrics") or ""))))

    def inject_faults(self, start):
        plan = self.plan
        for number, fault in enumerate(plan.fault):
            if fault.victims.isalpha():
                may_be = plan.index in (plan.roots if fault.victims == "leader" else plan.sequencers)
                is_victim = may_be and self.link.wait_for(f"victim-{number}") == plan.node_id(plan.index)
            else:
                is_victim = plan.index in places(fault.victims)
            node = self.processes[0]
            if is_victim and fault.action == "restart":
                turn = 0 if fault.victims.isalpha() else places(fault.victims).index(plan.index)
                sleep_until(start + fault.second + turn * plan.pause)
                probes.background(self.link.hand_in, f"fault-{number}", time.time() - start)
                node.terminate()
                node.wait()
                self.spawn([cluster.WEFT, "node", "--config", self.config])
                self.processes.remove(node)
            elif is_victim:
                sleep_until(start + fault.second)
                self.killed |= fault.action == "kill"
                node.send_signal(signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
                probes.background(self.link.hand_in, f"fault-{number}", time.time() - start)
                sleep_until(start + fault.second + plan.pause)
                node.send_signal(signal.SIGCONT)


class KafkaServer(Server):
    def begin(self, cluster_id):
        plan = self.plan
        role, listener = ("controller", "CONTROLLER") if plan.index in plan.roots else ("broker", "PLAINTEXT")
        # Each client's topic has a partition for each broker, with three copies.
        kept = cluster.retention_bytes(plan) // (3 * len(plan.clients))
        file = self.write("kafka.properties", {
            "process.roles": role, "node.id": plan.index, "log.dirs": self.folder / "data",
            "controller.quorum.voters": ",".join(f"{place}@{plan.address(place)}" for place in plan.roots),
            "listeners": f"{listener}://{plan.listen}:{plan.port_of(plan.index)}",
            "advertised.listeners": f"{listener}://{plan.address(plan.index)}",
            **systems.kafka_settings(plan.system.endswith("synced"), kept), **self.own_settings("broker.rack")})
        self.await_answer(systems.start_kafka(self, file, cluster_id), plan.port_of(plan.index), systems.KAFKA_HELLO)
        self.link.hand_in("ready", True)


class Client(Machine):
    def begin(self, _):
        plan = self.plan
        links = self.link.wait_for("links")
        rates = ",".join(f"{self.share(step.rate, links if any(links) else None) or min(step.rate, 1)}:{step.seconds}" for step in plan.steps)
        command = [*self.launcher(), plan.workload.resolve(), "--json", "--quiet", "--in-step", "--seed", plan.index,
                   "--rates", rates, "--warmup", plan.warmup, "--drain", plan.drain, "--history", "history",
                   *self.publishers(), *self.readers(), *plan.bench_flags]
        if plan.index in plan.racks and not plan.is_kafka:
            command += ["--rack", f"rack-{plan.racks[plan.index]}"]
        self.link.wait_for("formed")
        with self.log.open("a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                   stderr=log, cwd=self.folder, text=True))

    def launcher(self):
        plan = self.plan
        if not plan.is_kafka:
            return [*systems.generator(plan.weft), "bench", "--server", plan.seeds]
        return [*cluster.bench_launcher(cluster.library(cluster.WEFT) / "*", jvm=systems.LARGE_HEAP), "bench",
                "--kafka", ",".join(map(plan.address, plan.brokers)), "--kafka-partitions", len(plan.brokers),
                "--kafka-producers", 4]

    def before(self, total, more=0, weights=None):
        """How much of a total the clients before this one have."""
        weights = weights or [1] * len(self.plan.clients)
        return int(total * sum(weights[:self.plan.clients.index(self.plan.index) + more]) // sum(weights))

    def share(self, total, weights=None):
        return self.before(total, 1, weights) - self.before(total, 0, weights)

    def publishers(self):
        """Rates are skewed within each client. Its heaviest batch the same part of the messages as in the whole workload."""
        workload = {key: int(value) for key, value in re.findall(r"(?m)^([\w-]+) *= *(\d+)\s*$", self.plan.workload.read_text())}
        total = self.plan.publishers or workload.get("publishers", 1000)
        flags = ["--publishers", self.share(total), "--churn", self.share(workload.get("churn", 0))]
        if workload.get("batching"):
            sums = list(itertools.accumulate(1 / rank for rank in range(1, total + 1)))
            wanted = sums[min(total, workload["batching"]) - 1] / sums[-1] * sums[self.share(total) - 1]
            flags += ["--batching", 1 + min(range(total), key=lambda rank: abs(sums[rank] - wanted))]
        return flags

    def readers(self):
        """Groups that want the same bytes have a client each, or those would cross the links only once."""
        plan, topics = self.plan, 1 if self.plan.clients_of_topic > 1 else self.share(self.plan.topics)
        groups = topics * plan.fan_out
        if plan.is_kafka:
            return ["--topics", 1, "--read-topics", 0, "--first-topic", plan.index, "--readers", min(topics, 1) * plan.fan_out,
                    "--read", "shared", "--members", max(1, min(topics, len(plan.brokers)))]
        flags = ["--readers", groups, "--read", "shared" if plan.members else "group"]
        if plan.members:
            flags += ["--members", plan.members, "--keys", KEYS]
        if plan.clients_of_topic > 1:
            flags += ["--group", f"topic-{self.before(plan.topics)}"]
        if groups and (plan.fan_out > 1 or plan.each_reads == "all" or plan.members):
            flags += ["--reader-clients", groups * max(1, plan.members)]
        if plan.each_reads == "topic" and groups:
            flags += ["--topics", topics, "--read-topics", 1, "--first-topic", self.before(plan.topics)]
        return flags

    def take_steps(self):
        """A load that has died hands in nulls, so that nobody waits for it."""
        bench = self.processes[0]
        for number in range(len(self.plan.steps)):
            self.link.hand_in(f"open-{number}", bench.stdout.readline() or None)
            if not (start := self.link.wait_for(f"step-{number}")):
                break
            with contextlib.suppress(BrokenPipeError):
                os.write(bench.stdin.fileno(), b"%d\n" % (start * 1000))
            self.watch(number, start)
            self.link.hand_in(f"result-{number}", json.loads(bench.stdout.readline() or "null"))
            history = self.folder / ("history" if len(self.plan.steps) == 1 else f"history.{number}")
            self.link.hand_in_bytes(f"history-{number}", self.condensed(history) if history.exists() else b"")
        self.link.wait_for("end")

    def condensed(self, history):
        if self.plan.members:
            whole, history = history, history.with_name(f"{history.name}.condensed")
            subprocess.run([cluster.WEFT, "check", "--condense", history, whole], check=True)
        return history.read_bytes()
