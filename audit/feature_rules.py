"""The rules for the record of a features scenario. PROMISES.md says which promise each guards."""

from bisect import bisect_left
from functools import cache

from feature_log import PUBLISH_QUOTA, READ_QUOTA, SECOND, TOMBSTONE_S, TOPIC_QUOTA, Batch, Log, Message
from histories import NEVER, Event, History, Report

PASSING_ERRORS = {"read": {"UNAVAILABLE", "UNREACHABLE"}, "open": {"UNAVAILABLE", "UNREACHABLE"},
                  "group": {"UNAVAILABLE", "UNREACHABLE", "FENCED"}}
QUOTA_WINDOW_S = 30
AHEAD_S = 3  # "About a second's worth, plus one batch at each node."
FETCHED_AHEAD_BYTES = 4 << 20  # A reader's buffer, and its fetches.


class Read:
    """Follows one read through the messages that match it. It may pass only those that could be deleted by then."""

    def __init__(self, rules: "FeatureRules", history: History, opening: Event) -> None:
        self.log, self.report, self.opened = rules.log, rules.report, opening.time
        self.name = f"{history.name}, reading {' '.join(opening.fields)} since {opening.time},"
        topics, key, start, *partition = opening.fields
        self.whole_log, self.by_key = topics == "*", key != "-"
        self.due, self.of_topics = rules.matching(topics, key, *partition), rules.matching(topics, "-")
        self.position = 0 if start == "start" else int(start)
        self.next = first_from(self.due, self.position)
        # What had expired by this time may be passed in silence. None stands for the time of the next event.
        self.told: float | None = None if start == "start" else -NEVER
        self.values: set[tuple[str, str]] = set()  # The keys for which it holds a value.

    def expires(self, message: Message) -> float:
        return message.leaves_log if self.whole_log else message.expires

    def take(self, event: Event) -> None:
        kind, time, fields = event
        self.told = time if self.told is None else self.told
        if kind == "message":
            self.take_message(time, int(fields[0]), fields[3:])
        elif kind == "trimmed":
            self.take_trim(time)
        elif kind == "end-offset":
            latest = int(fields[0])
            if latest > len(self.due):
                self.report.violation("offset", f"{self.name} was given {latest} as the latest of {len(self.due)}")
            self.take_end(time, self.due[latest].position if latest < len(self.due) else NEVER)
        elif kind == "end":
            self.take_end(time, int(fields[0]))
        elif kind == "at":
            self.pass_to(time, int(fields[0]))

    def take_message(self, time: int, position: int, offset: list[str]) -> None:
        self.pass_to(time, position)
        if self.next == len(self.due) or (message := self.due[self.next]).position != position:
            return self.report.violation("reader", f"{self.name} got {position} again, out of order or unasked")
        if offset and int(offset[0]) != message.offset:
            self.report.violation("offset", f"{self.name} got {message} as {offset[0]}, not {message.offset}")
        (self.values.discard if message.is_tombstone else self.values.add)((message.topic, message.key))
        self.next, self.position = self.next + 1, position + 1
        is_old = time > message.leaves_log + 20 * SECOND
        self.report.counts["read past the log's retention" if is_old else "read"] += 1

    def take_trim(self, time: int) -> None:
        ahead = self.of_topics[first_from(self.of_topics, self.position):]
        if not any(self.expires(m) < time or m.is_tombstone and m.batch.sent + TOMBSTONE_S * SECOND < time for m in ahead):
            self.report.violation("false-trim", f"{self.name} was told of a loss at {self.position} at {time}")
        self.report.counts["told of a trim"] += 1
        self.told = None
        self.values.clear()

    def take_end(self, time: int, end: float) -> None:
        self.pass_to(time, end)
        if end < self.log.end_before(self.opened):
            self.report.violation("stale-end", f"{self.name} ended at {end}, before {self.log.end_before(self.opened)}")
        self.report.counts["whole reads by key" if self.by_key else "whole reads"] += 1

    def pass_to(self, time: int, position: float) -> None:
        while self.next < len(self.due) and (message := self.due[self.next]).position < position:
            self.next += 1
            if self.expires(message) < self.told:
                self.report.counts["passed as expired"] += 1
            elif message.compacts < time and not self.whole_log:
                self.report.counts["passed as compacted"] += 1
                is_last = not message.after or message.after.batch.sent > time
                self.report.counts["passed as dropped tombstones"] += is_last
                if is_last and (message.topic, message.key) in self.values:
                    self.report.violation("missed-deletion", f"{self.name} has a value, and passed {message} at {time}")
            elif self.expires(message) < time:
                self.report.violation("untold-loss", f"{self.name} passed {message} at {time}")
            else:
                self.report.violation("missing", f"{self.name} passed {message} at {time}")


def first_from(messages: list[Message], position: int) -> int:
    return bisect_left(messages, position, key=lambda message: message.position)


class FeatureRules:
    def __init__(self, histories: list[History]) -> None:
        self.histories, self.report = histories, Report()
        self.log = Log(histories, self.report)

    def check(self) -> Report:
        for history in self.histories:
            self.check_failures(history)
            self.check_reads(history)
        for batch in self.log.batches.values():
            self.check_outcomes(batch)
            if batch.since is not None:
                self.check_condition(batch, batch.since)
        self.check_order()
        self.check_quotas()
        self.check_whole()
        return self.report

    @cache
    def matching(self, topics: str, key: str, partition: str | None = None) -> list[Message]:
        if key != "-":
            return self.log.keys[topics, key]
        if partition:
            return self.log.partitions[topics, int(partition)]
        names = topics.split(",")
        return [message for message in self.log.messages if topics == "*" or message.topic in names]

    def check_failures(self, history: History) -> None:
        for kind, _, fields in history.all("fault", "stuck", "crash", "error", "attempt"):
            if kind == "fault":
                self.report.faults[fields[0]] += 1
            elif kind == "error" and fields[1] in PASSING_ERRORS.get(fields[0], ()):
                self.report.counts[f"{fields[0]} {fields[1]}"] += 1
            elif kind != "attempt" or fields[1] != "0":
                self.report.violation("error", f"{history.name}: {kind} {' '.join(fields)}")

    def check_reads(self, history: History) -> None:
        read = None
        for event in history.all("open", "message", "trimmed", "at", "end", "end-offset"):
            if event.kind == "open":
                read = Read(self, history, event)
            else:
                read.take(event)

    def check_outcomes(self, batch: Batch) -> None:
        for kind, time, fields in batch.outcomes:
            cause = f" {fields[1]}" if kind == "lost" else ""
            self.report.counts[f"{'http ' * ('-http-' in batch.id)}{'if ' * (batch.since is not None)}{kind}{cause}"] += 1
            if kind in ("lost", "conflict") and batch.position is not None:
                self.report.violation("lost-appears", f"{batch.id} is at {batch.position}, but got {kind} {fields} at {time}")
            if kind == "lost" and not may_be_refused(batch, fields[1]):
                self.report.violation("refusal", f"{batch.contents[0]}: {' '.join(fields)}")

    def check_condition(self, batch: Batch, since: int) -> None:
        """With the order of the log as the witness, these and `real-time` make the calls linearizable."""
        if (first := self.log.at.get(batch.position)) and first.before and first.before.position >= since:
            self.report.violation("condition", f"{first} named {since}, and follows {first.before}")
        for _, time, (_, position) in (outcome for outcome in batch.outcomes if outcome.kind == "conflict"):
            other = self.log.at.get(int(position))
            if (not other or not batch.contents[0].startswith(f"{other.topic}/{other.key}/") or other.position < since
                    or other.batch.sent > time):
                self.report.violation("false-conflict", f"{batch.id} named {since}, and conflicted with {other or position}")
            elif other.after and (other.after.batch is other.batch or other.after.position < self.log.end_before(batch.sent)):
                self.report.violation("stale-conflict", f"{batch.id} conflicted with {other}, not {other.after}")

    def check_order(self) -> None:
        latest: dict[str, int] = {}
        for batch in self.log.batches.values():
            if batch.position is None:
                continue
            if batch.position < self.log.end_before(batch.sent):
                self.report.violation("real-time", f"{batch.id} is at {batch.position}, before what was confirmed earlier")
            if batch.history.header.get("ordered") and batch.position < latest.get(batch.history.name, 0):
                self.report.violation("send-order", f"{batch.id} is at {batch.position}")
            latest[batch.history.name] = batch.position
            parts = [self.log.at.get(batch.position + index) for index in range(len(batch.contents))]
            if any(part and part.batch is not batch for part in parts):
                self.report.violation("batch", f"only a part of {batch.id} is at {batch.position}")

    def check_quotas(self) -> None:
        """Only what was both sent and confirmed within a window counts towards it."""
        own = [message for message in self.log.messages if message.id.startswith("metered")]
        if len(topics := {message.topic for message in own}) > TOPIC_QUOTA:
            self.report.violation("topic-quota", f"the user has {sorted(topics)}")
        if self.busiest("publish", [(m.batch.sent, m.confirmed, m.size) for m in own]) > PUBLISH_QUOTA * (QUOTA_WINDOW_S + AHEAD_S):
            self.report.violation("publish-quota", f"the user published more than {PUBLISH_QUOTA} bytes a second")
        reads = [(time, time, int(fields[2].split("/")[-1])) for history in self.histories
                 if history.name.startswith("metered") for _, time, fields in history.all("message")]
        if self.busiest("read", reads) > READ_QUOTA * (QUOTA_WINDOW_S + AHEAD_S) + FETCHED_AHEAD_BYTES:
            self.report.violation("read-quota", f"the user read more than {READ_QUOTA} bytes a second")

    def busiest(self, name: str, transfers: list[tuple[int, float, int]]) -> int:
        most = max((sum(size for began, ended, size in transfers if start <= began and ended <= start + QUOTA_WINDOW_S * SECOND)
                    for start in {began // SECOND * SECOND for began, _, _ in transfers}), default=0)
        self.report.counts[f"highest {name} rate under a quota"] = most // QUOTA_WINDOW_S
        return most

    def check_whole(self) -> None:
        ends = [int(event.fields[0]) for history in self.histories for event in history.all("finished")]
        if not ends or not self.log.messages or any(position not in self.log.at for position in range(ends[0])):
            self.report.violation("incomplete", f"{len(self.log.at)} positions are known, and the run ended at {ends}")
        self.report.counts["positions"] = len(self.log.at)


def may_be_refused(batch: Batch, cause: str) -> bool:
    topic = batch.contents[0].split("/")[0]
    return cause in ("TIMEOUT", "UNAVAILABLE", "UNREACHABLE", "408", "503") or topic.startswith("own-") and cause in ("429", "507")
