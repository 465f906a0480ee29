"""Kafka's own transactional programs must have an exact output, while they and the nodes are killed and paused."""
import itertools
import json
import os
import signal
import time
from collections import defaultdict
from collections.abc import Callable

from frameworks import java, send
from harness import HERE, NODES, Cluster, Watched, expect, wait_until

KEYS = 20
PAUSE_S = 8


class Programs:
    """Some copies of one program. One that ends by itself, as a fenced one does, is started again."""

    def __init__(self, count: int, start: Callable[[int], Watched]) -> None:
        self.start = start
        self.running = [start(number) for number in range(count)]

    def revive(self) -> None:
        self.running = [one if one.process.poll() is None else self.start(number) for number, one in enumerate(self.running)]
        time.sleep(0.5)

    def end(self) -> None:
        for one in self.running:
            one.process.kill()


def disturb(cluster: Cluster, programs: Programs, rounds: int, feed: Callable[[], None], output: str) -> None:
    """Each fault comes while records flow, and the output must grow after it."""
    def flow() -> None:
        goal = len(cluster.log(output)) + 1
        feed()
        wait_until(lambda: len(cluster.log(output)) >= goal, "the output to grow", step=programs.revive)
        feed()

    flow()
    for turn, of_node, kills in itertools.product(range(rounds), (False, True), (True, False)):
        nodes = json.loads(cluster.command("nodes", "--json"))
        pid = nodes[(turn + kills) % NODES]["pid"] if of_node else programs.running[turn % len(programs.running)].process.pid
        os.kill(pid, signal.SIGKILL if kills else signal.SIGSTOP)
        if not kills:
            time.sleep(PAUSE_S)
            os.kill(pid, signal.SIGCONT)
        elif of_node:
            cluster.command("up")
            wait_until(lambda: not json.loads(cluster.ask("status", "--json"))["absent_voters"], "the node to vote again")
        flow()


def copier(cluster: Cluster, rounds: int) -> str:
    """The tool copies what its partition has when it starts, and then ends."""
    for topic in ("originals", "copies"):
        cluster.ask("topics", "create", topic, "--partitions", 1)
    numbers = itertools.count()
    sent: list[str] = []

    def feed() -> None:
        more = [str(next(numbers)) for _ in range(1500)]
        send(cluster, "originals", *(f"key:{value}" for value in more))
        sent.extend(more)

    feed()
    programs = Programs(1, lambda _: java(
        "org.apache.kafka.tools.TransactionalMessageCopier", "--broker-list", cluster.brokers, "--input-topic", "originals",
        "--input-partition", 0, "--output-topic", "copies", "--transactional-id", "copier", "--consumer-group", "copier",
        "--transaction-size", 100, "--enable-random-aborts", "--use-group-metadata"))
    disturb(cluster, programs, rounds, feed, "copies")
    wait_until(lambda: sent[-1] in cluster.log("copies").values(), "the last copy", step=programs.revive)
    programs.end()
    expect(list(cluster.log("copies").values()) == sent, "a record was lost, repeated or reordered")
    return f"{len(sent)} records copied once each and in order, through {4 * rounds} kills and pauses"


def exactly_once(cluster: Cluster, rounds: int) -> str:
    """A pause outlasts a member's session, so the other takes its partitions and restores their counts."""
    for topic in ("visits", "visit-counts"):
        cluster.ask("topics", "create", topic, "--partitions", 4)
    visits = 0

    def feed() -> None:
        nonlocal visits
        send(cluster, "visits", *[f"key-{key}:x" for key in range(KEYS)] * 250)
        visits += 250

    programs = Programs(2, lambda number: java(HERE / "ExactCounts.java", cluster.brokers, cluster.folder / f"exact-{number}"))
    disturb(cluster, programs, rounds, feed, "visit-counts")
    wait_until(lambda: len(cluster.log("visit-counts")) >= KEYS * visits, "the last counts", step=programs.revive)
    programs.end()
    counts = defaultdict(list)
    for key, count in map(str.split, cluster.log("visit-counts").values()):
        counts[key].append(int(count))
    expect(all(counts[f"key-{key}"] == list(range(1, visits + 1)) for key in range(KEYS)), "a count was lost or repeated")
    return f"{KEYS * visits} visits counted exactly, through {4 * rounds} kills and pauses"
