"""Turns the offsets that Kafka's clients recorded into positions, and checks that offsets count a partition's records.

A client writes an offset as `topic:partition:partitions@offset`. It becomes the position after the partition's last record below
that offset. With `=` for `@` it names one record, and becomes that record's position.
"""

import re
from bisect import bisect_left
from collections import defaultdict
from itertools import count

from histories import History, Report, kafka_hash

OFFSET = re.compile(r"([\w.-]+:\d+:\d+)([@=])(-?\d+)")
UNKNOWN = "?"


class Place(str):
    """The highest position that an offset can stand for. It may be lower if records of unknown outcome were trimmed unread."""

    lowest: int


def lowest(field: str) -> int:
    return field.lowest if isinstance(field, Place) else int(field)


class Numbering:
    """One partition's records whose positions are known, each with its offset.

    `unread` has the offsets that were acknowledged for records which nobody read. Those lie in holes.
    """

    def __init__(self, positions: list[int], told: dict[int, int], unread: set[int], holes: list[int], base: int,
                 upgraded: bool) -> None:
        self.positions, self.holes, self.base = positions, holes, base
        self.offsets: list[int] = []
        self.sure: list[bool] = []
        self.faults: list[str] = []
        # Up to some position an upgraded log has positions for offsets. Counting starts there, at an offset of its own.
        last_sparse = max((p for p, offset in told.items() if p == offset), default=-1) if upgraded else -1
        previous, offset, sure = base - 1, -1, base == 0 and not upgraded
        for position in positions:
            sure = sure and not self.has_holes(previous, position)
            offset = position if position <= last_sparse else offset + 1
            while offset in unread and not sure and position > last_sparse:
                offset += 1
            if position in told:
                if told[position] < offset or told[position] > offset and (sure or position <= last_sparse):
                    self.faults.append(f"the record at {position} has the offset {told[position]}, and not {offset}")
                offset, sure = told[position], position > last_sparse
            self.offsets.append(offset)
            self.sure.append(sure or position <= last_sparse)
            previous = position
        for i in reversed(range(len(positions) - 1)):
            if not upgraded and not self.sure[i] and self.sure[i + 1] and not self.has_holes(*positions[i:i + 2]):
                self.offsets[i], self.sure[i] = self.offsets[i + 1] - 1, True
        # Counting forward gave each unsure record its lowest offset. Counting back gives its highest.
        self.highest = self.offsets.copy()
        for i in reversed(range(len(positions) - 1)):
            if not upgraded and not self.sure[i]:
                self.highest[i] = next(offset for offset in count(self.highest[i + 1] - 1, -1) if offset not in unread)

    def has_holes(self, first: float, end: float) -> bool:
        return bisect_left(self.holes, first) < bisect_left(self.holes, end)

    def after_last_below(self, offset: int) -> Place:
        low, high = (self.positions[index - 1] + 1 if (index := bisect_left(offsets, offset)) else self.base
                     for offsets in (self.highest, self.offsets))
        place = Place(high)
        place.lowest = low
        return place

    def record_at(self, offset: int) -> int | None:
        index = bisect_left(self.offsets, offset)
        return self.positions[index] if self.offsets[index:index + 1] == [offset] and self.sure[index] else None

    def rules_out(self, offset: int) -> bool:
        """Whether no record can have this offset, if the whole log has been read."""
        index = bisect_left(self.offsets, offset)
        around = slice(max(0, index - 1), index + 1)
        first = self.positions[index - 1] if index else self.base
        end = self.positions[index] if index < len(self.positions) else float("inf")
        return (self.record_at(offset) is None and all(self.sure[around]) and not self.has_holes(first, end)
                and (index > 0 or self.base == 0))


class Offsets:
    def __init__(self, histories: list[History], run: History, report: Report) -> None:
        self.kafka = [history for history in histories if "-kafka-" in history.name]
        self.run, self.report = run, report
        read = {id(fields): fields for history in histories if "message" in history.kinds
                for kind, _, fields in history.events if kind == "message"} if self.kafka else {}
        contents = {int(fields[0]): fields[2] for fields in read.values()}
        read_ids = {fields[1] for fields in read.values()}
        self.unread: dict[str, set[int]] = defaultdict(set)
        for history in histories if self.kafka else ():
            sent = {fields[0]: fields[1] for _, _, fields in history.all("send") if fields[0] not in read_ids}
            for _, _, (message_id, place, *_) in history.all("ack"):
                if message_id in sent and (match := OFFSET.fullmatch(place)):
                    self.unread[match[1]].add(int(match[3]))
                elif message_id in sent and place != UNKNOWN:
                    contents.setdefault(int(place), sent[message_id])
        self.contents = dict(sorted(contents.items()))
        self.holes = [p for p in range(run.header["base"], max(self.contents, default=0)) if p not in self.contents]
        self.told: dict[str, dict[int, int]] = defaultdict(dict)
        self.numberings: dict[str, Numbering] = {}

    def translate(self) -> None:
        for history in self.kafka:
            for _, _, (partition, offset, position) in history.all("numbered"):
                if self.told[partition].setdefault(int(position), int(offset)) != int(offset):
                    self.fail("offset", f"{history.name} has the offset {offset} at {position}, unlike another consumer")
        for partition in self.told:
            self.numbering(partition)
        for history in self.kafka:
            self.check_latest(history)
            for kind, _, fields in history.events:
                if kind not in ("message", "numbered", "send"):
                    fields[:] = [self.position_of(field, history) for field in fields]

    def fail(self, rule: str, text: str) -> None:
        self.report.violation(rule, text)

    def numbering(self, partition: str) -> Numbering:
        if partition not in self.numberings:
            topic, index, partitions = partition.split(":")
            positions = [position for position, content in self.contents.items() if content.startswith(topic + "/")
                         and kafka_hash(content.split("/")[1]) % int(partitions) == int(index)]
            self.numberings[partition] = found = Numbering(
                positions, self.told.get(partition, {}), self.unread[partition], self.holes, self.run.header["base"],
                bool(self.run.header.get("upgrades")))
            self.report.counts["Kafka offsets checked"] += len(self.told.get(partition, {}))
            for fault in found.faults:
                self.fail("offset", f"in {partition} {fault}")
        return self.numberings[partition]

    def position_of(self, field: str, history: History) -> str:
        if not (match := OFFSET.fullmatch(field)):
            return field
        numbering, offset = self.numbering(match[1]), int(match[3])
        if match[2] == "@":
            return numbering.after_last_below(offset)
        position = numbering.record_at(offset)
        if position is None:
            self.report.counts["Kafka offsets of unseen records"] += 1
            if offset < 0 or self.run.all("finished") and numbering.rules_out(offset):
                self.fail("offset", f"{history.name} was told {field}, which no record has")
        return UNKNOWN if position is None else str(position)

    def check_latest(self, history: History) -> None:
        """A latest offset never falls, and a record lies just below it unless the partition has none."""
        highest: dict[str, int] = {}
        for _, _, (*_, earliest, latest) in history.all("edges"):
            if match := OFFSET.fullmatch(latest):
                partition, offset = match[1], int(match[3])
                if offset < highest.get(partition, 0):
                    self.fail("offset", f"{history.name} was told {latest} after {highest[partition]}")
                highest[partition] = offset
                if latest != earliest and self.run.all("finished") and self.numbering(partition).rules_out(offset - 1):
                    self.fail("offset", f"{history.name} was told the latest offset {latest}, with no record below it")
