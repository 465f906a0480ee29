"""The log that the record of a features scenario shows, and what each topic may have deleted from it by when."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import accumulate

from histories import NEVER, Event, History, Report, highest_before, kafka_hash

SECOND = 10**9
PARTITIONS = 4
LOG_RETENTION_S = 40
TOMBSTONE_S = 15
PUBLISH_QUOTA, READ_QUOTA, TOPIC_QUOTA = 100_000, 400_000, 3
FRAMING_BYTES = 128  # The most that a message's key, header and framing add to its size.


@dataclass(frozen=True)
class Topic:
    settings: str = ""
    keeps_s: float | None = None  # None leaves it to the log.
    keeps_bytes: float = NEVER

    @property
    def compact(self) -> bool:
        return "compact=true" in self.settings

    @property
    def conditional(self) -> bool:
        return "conditional=true" in self.settings

    def options(self) -> list[str]:
        return [f"--partitions={PARTITIONS}", *(f"--set={setting}" for setting in self.settings.split())]


TOPICS = {
    "plain": Topic(),
    "kept": Topic("retention.time=unlimited index.keys=true", NEVER),
    "brief": Topic("retention.time=10s", 10),
    "longer": Topic("retention.time=80s", 80),
    "sized": Topic("retention.time=unlimited retention.bytes=2MiB", NEVER, 2 << 20),
    "compacted": Topic(f"compact=true delete.retention.ms={TOMBSTONE_S * 1000}", NEVER),
    "events": Topic("conditional=true retention.time=unlimited", NEVER),
    "states": Topic("conditional=true compact=true", NEVER),
}


@dataclass
class Batch:
    id: str
    history: History
    sent: int
    since: int | None
    contents: list[str]
    outcomes: list[Event] = field(default_factory=list)
    position: int | None = None


class Message:
    def __init__(self, position: int, batch: Batch, index: int) -> None:
        self.position, self.batch, self.id, self.content = position, batch, f"{batch.id}#{index}", batch.contents[index]
        self.topic, self.key, checksum, size = self.content.split("/")
        self.is_tombstone, self.size = checksum == "-", int(size)
        self.partition, self.offset = kafka_hash(self.key) % PARTITIONS, 0
        self.before: Message | None = None  # Of the same topic and key.
        self.after: Message | None = None
        self.confirmed = NEVER  # When a client first knew that it was in the log.
        self.leaves_log: float = batch.sent + LOG_RETENTION_S * SECOND  # Each of these is the earliest that it may.
        self.expires = self.compacts = NEVER

    def __str__(self) -> str:
        return f"{self.id} ({self.content}) at {self.position}"


class Log:
    """Merges every acknowledgement and every read."""

    def __init__(self, histories: list[History], report: Report) -> None:
        self.report = report
        self.batches: dict[str, Batch] = {}
        self.at: dict[int, Message] = {}
        for history in histories:
            for _, time, (name, since, *contents) in history.all("send"):
                self.batches[name] = Batch(name, history, time, None if since == "-" else int(since), contents)
        for history in histories:
            self.merge(history)
        self.messages = [self.at[position] for position in sorted(self.at)]
        self.end_before = highest_before((message.confirmed, message.position + 1) for message in self.messages)
        self.partitions: dict[tuple[str, int], list[Message]] = defaultdict(list)
        self.keys: dict[tuple[str, str], list[Message]] = defaultdict(list)
        for message in self.messages:
            partition, key = self.partitions[message.topic, message.partition], self.keys[message.topic, message.key]
            message.offset = len(partition)
            if key:
                message.before, key[-1].after = key[-1], message
            partition.append(message)
            key.append(message)
        for _, time, (position,) in (event for history in histories for event in history.all("trim")):
            for message in self.messages:
                if message.position < int(position):
                    message.leaves_log = min(message.leaves_log, time)
        for (topic, _), messages in self.partitions.items():
            set_lifetimes(TOPICS.get(topic, Topic()), messages)

    def merge(self, history: History) -> None:
        for event in history.all("ack", "conflict", "lost", "unknown"):
            batch = self.batches[event.fields[0]]
            batch.outcomes.append(event)
            if event.kind == "ack":
                for index, content in enumerate(batch.contents):
                    self.place(history, event.time, int(event.fields[1]) + index, f"{batch.id}#{index}", content)
        for _, time, fields in history.all("message"):
            self.place(history, time, int(fields[0]), fields[1], fields[2])

    def place(self, history: History, time: int, position: int, name: str, content: str) -> None:
        if not (message := self.at.get(position)):
            batch_id, _, index = name.partition("#")
            if not (batch := self.batches.get(batch_id)):
                return self.report.violation("invented", f"{history.name} has {name} at {position}")
            if batch.position not in (None, position - int(index)):
                self.report.violation("duplicate", f"{history.name} has {name} at {position}, its batch is at {batch.position}")
            batch.position = position - int(index)
            message = self.at[position] = Message(position, batch, int(index))
        if message.id != name:
            self.report.violation("reassigned", f"{history.name} has {name} in place of {message}")
        elif message.content != content:
            self.report.violation("content", f"{history.name} has {content} for {message}")
        message.confirmed = min(message.confirmed, time)


def set_lifetimes(topic: Topic, partition: list[Message]) -> None:
    """Ages count from the sending, which is before the ordering, so no deletion is called early that was not."""
    totals = list(accumulate(message.size + FRAMING_BYTES for message in partition))
    for message, total in zip(partition, totals):
        message.expires = message.batch.sent + topic.keeps_s * SECOND if topic.keeps_s else message.leaves_log
        if (enough := bisect_left(totals, total + topic.keeps_bytes)) < len(partition):
            message.expires = min(message.expires, partition[enough].batch.sent)
        if topic.compact:
            message.compacts = min(message.after.batch.sent if message.after else NEVER,
                                   message.batch.sent + TOMBSTONE_S * SECOND if message.is_tombstone else NEVER)
