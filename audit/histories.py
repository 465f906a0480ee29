"""What the rules share: recorded histories, sent messages and the report."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict, namedtuple
from functools import lru_cache
from itertools import accumulate
from sys import intern

NEVER = float("inf")
SLACK_NS = 20_000_000  # Between a recorded time and the client library's own reading of the clock.

Event = namedtuple("Event", "kind time fields")


@lru_cache(maxsize=None)
def split_once(text):
    """Many readers record the same fields, and share one list of them."""
    return text.split()


def parse_event(line):
    if line.startswith("message "):  # Nearly all are, and the plain constructor is slow.
        _, time, rest = line.split(" ", 2)
        return tuple.__new__(Event, ("message", int(time), split_once(rest)))
    kind, time, *fields = line.split()
    return Event(intern(kind), int(time), fields)


class History:
    """One client's record. A last line without its end was cut off by a kill, and is left out."""

    def __init__(self, name, text):
        header, *lines = text.split("\n")[:-1] or ['{"kind": "empty"}']
        self.name, self.header = name, json.loads(header)
        self.kind = self.header["kind"]
        self.events = list(map(parse_event, lines))
        self.kinds = {event.kind for event in self.events}

    def all(self, *kinds):
        return [] if self.kinds.isdisjoint(kinds) else [e for e in self.events if e.kind in kinds]

    def time_of(self, kind):
        return next((event.time for event in self.events if event.kind == kind), NEVER)


class Sent:
    """A message, and what became of it."""

    __slots__ = ("id", "history", "time", "content", "extras", "batch", "topic", "key",
                 "outcome", "outcome_time", "code", "position", "seen_time")

    def __init__(self, history, event):
        self.history, self.time = history, event.time
        self.id, self.content, self.extras, self.batch = event.fields
        self.topic, self.key, _ = self.content.split("/")
        self.outcome = self.code = self.position = None
        self.outcome_time = self.seen_time = NEVER

    def __str__(self):
        return f"{self.id} (position {self.position}, outcome {self.outcome})"


class Report:
    def __init__(self):
        self.counts, self.faults, self.violations = Counter(), Counter(), defaultdict(list)

    def violation(self, rule, text):
        self.violations[rule].append(text)

    def add(self, other):
        self.counts += other.counts
        self.faults += other.faults
        for rule, texts in other.violations.items():
            self.violations[rule] += texts

    def __str__(self):
        def listed(counter):
            return ", ".join(f"{name} {count:,}" for name, count in sorted(counter.items()) if count)

        lines = [f"counts: {listed(self.counts)}", f"faults: {listed(self.faults) or 'none recorded'}"]
        for rule, texts in self.violations.items():
            lines.append(f"VIOLATION {rule}, {len(texts):,} times:")
            lines += [f"  {text[:1500]}" for text in texts[:4]]
        return "\n".join([*lines, f"verdict: {'FAIL' if self.violations else 'PASS'}"])


@lru_cache(maxsize=None)
def kafka_hash(key):
    """MurmurHash2 with Kafka's seed, made positive as its default partitioner does."""
    data, m, mask = key.encode(), 0x5BD1E995, 0xFFFFFFFF
    h, whole = 0x9747B28C ^ len(data), len(data) // 4 * 4
    for i in range(0, whole, 4):
        k = int.from_bytes(data[i:i + 4], "little") * m & mask
        h = (h * m ^ (k ^ k >> 24) * m) & mask
    if whole < len(data):
        h = (h ^ int.from_bytes(data[whole:], "little")) * m & mask
    h = (h ^ h >> 13) * m & mask
    return (h ^ h >> 15) & 0x7FFFFFFF


def highest_before(facts):
    """From (time, number) pairs, makes a function that gives the highest number before a time."""
    facts = sorted(facts)
    times = [time for time, _ in facts]
    highest = [0, *accumulate((number for _, number in facts), max)]
    return lambda time: highest[bisect_left(times, time)]
