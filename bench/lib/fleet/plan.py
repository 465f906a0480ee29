"""The plan of a run, which every machine works out for itself from the same flags."""
import argparse
import re
from collections import namedtuple

from .. import cluster

Step = namedtuple("Step", "rate seconds")
Fault = namedtuple("Fault", "second action victims")

ROLES = "root", "sequencer", "broker", "relay"


def places(text):
    ranges = [[int(end) for end in part.split("-")] for part in text.split(",")]
    return [place for ends in ranges for place in range(ends[0], ends[-1] + 1)]


def fault(text):
    second, action, victims = text.split(":")
    if action not in ("kill", "pause", "restart") or victims not in ("leader", "owner") and not places(victims):
        raise ValueError(text)
    return Fault(int(second), action, victims)


def word(text):
    if not re.fullmatch(r"\w[\w.-]*", text):
        raise ValueError(text)
    return text


def parse(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter,
                                     allow_abbrev=False)
    add = parser.add_argument
    add("--hosts", required=True, type=lambda text: text.split(","), help="with commas. One may be named several times")
    add("--index", required=True, type=int, help="this machine's place among them, from 0")
    add("--name", required=True, type=word, help="of this run, and of its folder under --out. Use each only once")
    add("--out", required=True, type=cluster.Path, help="where the logs and the report go")
    for role in *ROLES, "client":
        add(f"--{role}s", type=places, default=[], required=role in ("root", "broker", "client"), metavar="PLACES")
    add("--rack", type=places, action="append", default=[], metavar="PLACES", help="a rack or zone, with its clients")
    add("--system", choices=["weft", "kafka", "kafka-synced"], default="weft", help="Kafka's controllers are the roots")
    add("--workload", type=cluster.workload, default="main", help="a name from bench/workloads, or a file")
    add("--publishers", type=int, help="in all, if not the workload's")
    add("--groups", type=int, default=300, help="in all (300)")
    add("--each-reads", choices=["topic", "all"], default="topic", help="a topic for each group, or the whole log")
    add("--fan-out", type=int, default=1, metavar="N", help="groups that read each such topic (1)")
    add("--members", type=int, default=0, metavar="N", help="groups share the keys, with so many members at each of their clients")
    add("--secure", type=cluster.Path, metavar="DIR", help="TLS and a token, from `weft init --nodes` with each of --hosts in order")
    add("--rates", required=True, metavar="RATE[:SECONDS],...",
        help="messages a second in all, and 0 for the peak. The first also warms up. A run without faults ends early at"
             " a later one of which under 90%% gets through")
    add("--seconds", type=int, default=12, help="of a rate that names none (12)")
    add("--warmup", type=int, default=3, help="seconds before each (3)")
    add("--drain", type=int, default=10, help="seconds after each, for outcomes and again for readers (10)")
    add("--fault", type=fault, action="append", default=[], metavar="SECOND:kill|pause|restart:leader|owner|PLACES",
        help="during the last rate. A killed node stays down. Places restart in turn, with this checkout in place of --weft")
    add("--pause", type=float, default=5, help="how many seconds a pause lasts, or lie between restarts (5)")
    add("--probe", type=int, default=4, help="seconds for which the links are measured. 0 also skips the disks (4)")
    add("--links", type=float, default=0, help="the MB/s of all brokers' links together, if that is known without measuring")
    add("--bound", type=float, default=60, help="the ack p99, in ms, within which the highest rate is reported (60)")
    add("--listen", default="0.0.0.0")
    add("--kafka-heap", default="4g")
    cluster.add_arguments(parser, nodes=None, roles=None, secure=None, logs=None, retention="2GiB", port=7400)
    options, flags = parser.parse_known_args()
    plan = Plan(options, flags)
    if not 0 < min(plan.everyone) <= max(plan.everyone) < len(plan.hosts) or set(plan.clients) & set(plan.servers):
        parser.error("places must lie among --hosts and above 0, and a client needs a place of its own")
    if plan.fan_out < 1 or plan.groups % plan.fan_out:
        parser.error("--groups must be a multiple of --fan-out")
    if plan.each_reads == "topic" and plan.topics > 64 * len(plan.clients):
        parser.error("a client can have up to 64 topics, each with --fan-out groups")
    if plan.clients_of_topic > 1 and (len(plan.clients) % plan.topics or not plan.members):
        parser.error("several clients can share a topic only with --members, and equally many for each")
    if any(each.second >= plan.steps[-1].seconds or plan.is_kafka and each.victims.isalpha() for each in plan.fault):
        parser.error("a fault must fall within the last rate's seconds, and on Kafka it must name places")
    return plan


class Plan(argparse.Namespace):
    """The flags, and what follows from them."""

    def __init__(self, options, bench_flags):
        super().__init__(**vars(options))
        self.bench_flags = bench_flags
        self.is_kafka = self.system != "weft"
        self.topics = self.groups // max(1, self.fan_out)
        self.clients_of_topic = -(-len(self.clients) // self.topics) if self.topics and self.each_reads == "topic" else 1
        self.logs = self.out / self.name
        self.fault.sort()
        self.steps = [Step(*map(int, f"{text}:{self.seconds}".split(":")[:2])) for text in self.rates.split(",")]
        others = [] if self.is_kafka else self.sequencers + self.relays
        # A node's id is its place in this list, from 1, as the seeds must come first.
        self.servers = list(dict.fromkeys(self.roots + self.brokers + others))
        self.everyone = sorted(self.servers + self.clients)
        self.seeds = ",".join(map(self.address, self.roots))
        self.racks = {place: number for number, rack in enumerate(self.rack) for place in rack}

    def credentials(self) -> dict[str, str]:
        """The environment of a client."""
        if not self.secure:
            return {}
        return {"WEFT_CA_FILE": str(self.secure.resolve() / "ca.pem"), "WEFT_TOKEN_FILE": str(self.secure.resolve() / "admin.token")}

    def roles_of(self, place):
        return ",".join(role for role in (*ROLES, "client") if place in getattr(self, f"{role}s"))

    def node_id(self, place):
        return self.servers.index(place) + 1

    def port_of(self, place):
        return self.port + place

    def address(self, place):
        return f"{self.hosts[place]}:{self.port_of(place)}"
