"""Seeded random programs of transactions, and the clients that run them.

A program is lines of words, and a client prints one outcome for each. Its topics are NAME-in and NAME-out, with three partitions each.

  create COUNT              the topics, with so many records in each partition of the input. Only Java's client has this
  open                      a new producer takes the transactional id, which aborts what is open
  begin, commit
  abort [flushed]           librdkafka first flushes if told to. Otherwise it races a Kafka broker's markers, and can end fatally
  send PARTITION VALUE...   "any" leaves the partitions to the client. Only kafkajs waits for the answer
  flush
  pause MS
  offset GROUP PARTITION N  for "members" as its first member, and for "others" as nobody
  outdated PARTITION N      as that member was before the last rebalance
  join, leave               a member comes, or the newest goes. It ends once all have their partitions
  read                      what is committed. Only Java's client has this
"""
import os
import random
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass, field

from harness import FETCHED, HERE

CLIENTS = ("java", "librdkafka", "kafkajs")
PARTITIONS = 3
MOST_MEMBERS = 3
INPUTS = 1000


@dataclass
class Effects:
    """Records by the partition that they were sent to, and offsets by group and partition."""
    records: dict[str, list[str]] = field(default_factory=dict)
    offsets: dict[str, int] = field(default_factory=dict)


class Program:
    """The steps for a client, with the outcome that each must have, and all that they commit."""

    def __init__(self, client: str, seed: int, transactions: int) -> None:
        self.client, self.name = client, f"{client}-{seed}"
        self.random = random.Random(self.name)
        self.steps: list[tuple[str, str]] = [("open", "done"), ("join", "done")]
        self.committed = Effects()
        self.members = 1
        self.rebalances = 0
        for _ in range(transactions):
            self.add_transaction()

    def add(self, step: str, outcome: str = "done") -> None:
        self.steps.append((step, outcome))

    def add_transaction(self) -> None:
        draw, staged = self.random, Effects()
        ending = draw.choices(["commit", "abort", "open"], [10, 9, 1])[0]
        self.add("begin")
        for kind in draw.choices(["send", "flush", "pause", "offset", "rebalance"], [12, 2, 3, 5, 1], k=draw.randint(1, 6)):
            if kind == "send":
                partition = draw.choice(["any", *map(str, range(PARTITIONS))])
                values = [f"{partition}.{len(self.steps)}.{number}" for number in range(draw.randint(1, 4))]
                staged.records.setdefault(partition, []).extend(values)
                self.add(" ".join(["send", partition, *values]))
            elif kind == "offset":
                place = f"{draw.choice(['members', 'others'])} {draw.randrange(PARTITIONS)}"
                staged.offsets[place] = len(self.steps) % INPUTS
                self.add(f"offset {place} {staged.offsets[place]}")
            elif kind == "rebalance":
                # kafkajs gets no moved partition on Weft until its transaction has ended.
                if self.client != "kafkajs" or not staged.offsets:
                    self.add_rebalance()
            else:
                self.add("flush" if kind == "flush" else f"pause {draw.randint(1, 12)}")
        if ending == "abort" and self.rebalances and self.client != "kafkajs" and draw.random() < 0.2:
            self.add(f"outdated {draw.randrange(PARTITIONS)} 1", "abortable")
        elif ending == "open":
            self.add("flush")
        self.add(ending)
        if ending == "commit":
            self.committed.offsets.update(staged.offsets)
            for partition, values in staged.records.items():
                self.committed.records.setdefault(partition, []).extend(values)

    def add_rebalance(self) -> None:
        joins = self.members == 1 or (self.members < MOST_MEMBERS and self.random.random() < 0.5)
        self.members += 1 if joins else -1
        self.rebalances += 1
        self.add("join" if joins else "leave")

    def expected(self) -> list[str]:
        return [outcome for _, outcome in self.steps] + describe(self.committed)

    def labels(self) -> list[str]:
        return [f"step {number}, {step}" for number, (step, _) in enumerate(self.steps)] + ["records", "offsets"]

    def run(self, java: Sequence[object], servers: str, is_kafka: bool) -> list[str]:
        """The outcomes, and then what was committed. A client stops at its first unexpected failure."""
        commands: dict[str, Sequence[object]] = {
            "java": [*java, HERE / "Steps.java"],
            "librdkafka": [sys.executable, HERE / "steps.py"],
            "kafkajs": ["node", HERE / "steps.js"],
        }
        perform([*commands["java"], servers, self.name], [f"create {INPUTS}"])
        steps = ["abort flushed" if step == "abort" and is_kafka else step for step, _ in self.steps]
        outcomes = perform([*commands[self.client], servers, self.name], steps)
        outcomes += ["not reached"] * (len(self.steps) - len(outcomes))
        return outcomes + describe(parse(perform([*commands["java"], servers, self.name], ["read"])))


def perform(command: Sequence[object], steps: list[str]) -> list[str]:
    environment = {**os.environ, "NODE_PATH": str(FETCHED / "node_modules"), "KAFKAJS_NO_PARTITIONER_WARNING": "1"}
    return subprocess.run([str(part) for part in command], input="\n".join(steps) + "\n", text=True,
                          stdout=subprocess.PIPE, env=environment, timeout=900).stdout.splitlines()


def parse(lines: list[str]) -> Effects:
    """A record names the partition that it was sent to. One that lies in another is listed apart."""
    found = Effects()
    for kind, *words in map(str.split, lines):
        if kind == "record":
            partition, value = words
            meant = value.split(".")[0]
            found.records.setdefault(meant if meant in ("any", partition) else "misplaced", []).append(value)
        elif kind == "offset":
            found.offsets[" ".join(words[:2])] = int(words[2])
    return found


def describe(effects: Effects) -> list[str]:
    records = {partition: sorted(values) if partition == "any" else values for partition, values in effects.records.items()}
    return [str(sorted(records.items())), str(sorted(effects.offsets.items()))]
