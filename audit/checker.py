"""Checks a folder of recorded histories against the promises in PROMISES.md.

It first merges all acknowledgements and reads into one log. Each rule then compares the clients'
records with that log. A violation is named after its rule.
"""

import gc
import json
from bisect import bisect_left
from collections import Counter, defaultdict, namedtuple
from functools import lru_cache
from itertools import accumulate, groupby
from sys import intern

NEVER = float("inf")
SLACK_NS = 20_000_000  # Between a recorded time and the client library's own reading of the clock.

# For each call, the failures that the manual lets a correct caller see.
NO_ANSWER = {"UNREACHABLE", "UNAVAILABLE"}
INTERRUPTED = NO_ANSWER | {"FENCED", "TRIMMED"}
ALLOWED_ERRORS = {"open": NO_ANSWER | {"TRIMMED"}, "commit": NO_ANSWER | {"FENCED"},
                  "bounds": NO_ANSWER, "describe": NO_ANSWER, "search": NO_ANSWER, "after-reset": INTERRUPTED,
                  "take-back": INTERRUPTED | {"INVALID"}, "switch": INTERRUPTED | {"INVALID"}}

Event = namedtuple("Event", "kind time fields")


@lru_cache(maxsize=None)
def split_once(text):
    """Many readers record the same fields, and share one list of them."""
    return text.split()


def parse_event(line):
    kind, time, rest = (line + " ").split(" ", 2)
    return Event(intern(kind), int(time), split_once(rest) if kind == "message" else rest.split())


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


class Checker:
    def __init__(self, histories):
        self.histories = histories
        self.report = Report()
        self.fail, self.counts = self.report.violation, self.report.counts
        self.run, = self.of_kind("run")
        self.base = self.run.header["base"]
        self.sent = {}  # By id.
        self.sent_by = defaultdict(list)  # By history, in send order.
        self.log = {}  # By position.

    def of_kind(self, *kinds):
        return [history for history in self.histories if history.kind in kinds]

    def check(self):
        self.merge_log()
        self.check_run()
        self.check_attempts()
        self.check_real_time()
        self.check_bounds()
        for history in self.of_kind("publisher"):
            self.check_outcomes(history)
            self.check_send_order(history)
        for history in self.of_kind("file"):
            self.check_file(history)
        for histories in self.grouped("publisher", "name"):
            self.check_name(histories)
        self.check_readers()
        self.check_searches()
        for history in self.of_kind("idle-group"):
            self.check_idle_groups(history)
        for histories in self.grouped("member", "group"):
            self.check_group(histories)
        return self.report

    def grouped(self, kind, field):
        groups = defaultdict(list)
        for history in self.of_kind(kind):
            if history.header.get(field):
                groups[history.header[field]].append(history)
        return groups.values()

    # The one log

    def merge_log(self):
        for history in self.histories:
            for event in history.all("send"):
                message = Sent(history, event)
                self.sent[message.id] = message
                self.sent_by[history].append(message)
        for history in self.histories:
            if "-kafka-" in history.name:
                self.counts.update({"Kafka acks": len(history.all("ack")),
                                    "Kafka deliveries": len(history.all("message"))})
            for kind, time, fields in history.events:
                if kind == "message":
                    self.merge_read(history, time, *fields)
                elif kind in ("ack", "lost", "unknown"):
                    self.merge_outcome(history, kind, time, *fields[:2])
        self.end = max(self.log, default=self.base - 1) + 1
        self.ordered = [self.log[position] for position in sorted(self.log)]
        self.positions = [message.position for message in self.ordered]
        # Retention can take positions before any reader has seen them. Then a message that is
        # missing from the merged log may be in the real one, and no rule may rely on its absence.
        self.holes = [p for p in range(self.base, self.end) if p not in self.log]
        self.counts.update({"sent": len(self.sent), "in the log": len(self.log),
                            "positions trimmed unseen": len(self.holes)})

    def merge_outcome(self, history, kind, time, message_id, detail):
        self.counts[kind] += 1
        message = self.sent.get(message_id)
        if message is None or message.outcome:
            return self.fail("outcome-order", f"{history.name} got a surplus {kind} for {message_id}")
        message.outcome, message.outcome_time, message.code = kind, time, detail
        if kind == "ack":
            self.place(message, int(detail), time, history)

    def merge_read(self, history, time, position, message_id, content, extras, routing):
        self.counts["deliveries"] += 1
        message = self.sent.get(message_id)
        if message is None or time < message.time:
            return self.fail("invented", f"{history.name} read {message_id} at {position}, unsent")
        if content != message.content or extras != message.extras and "-" not in (extras, message.extras):
            self.fail("content", f"{history.name} read {content} {extras} for {message_id}, "
                      f"sent as {message.content} {message.extras}")
        if "-" not in (routing, message.key) and int(routing) & 0x7FFFFFFF != kafka_hash(message.key):
            self.fail("routing", f"{history.name} read routing number {routing} for key {message.key}")
        self.place(message, int(position), time, history)

    def place(self, message, position, time, history):
        if self.log.get(position, message) is not message:
            self.fail("reassigned", f"{history.name} has {message.id} at {position}, "
                      f"where another client has {self.log[position].id}")
        elif message.position not in (None, position):
            self.fail("duplicate", f"{history.name} has {message} at {position} too")
        else:
            self.log[position], message.position = message, position
            message.seen_time = min(message.seen_time, time)

    def between(self, first, end):
        return self.ordered[bisect_left(self.positions, first):bisect_left(self.positions, end)]

    def check_run(self):
        """Nothing crashed or hung, and the last reader went over all that is left of the log."""
        for history in self.histories:
            for kind, _, fields in history.all("stuck", "crash", "error", "fault"):
                if kind == "fault":
                    self.report.faults[fields[0]] += 1
                elif kind != "error":
                    self.fail(kind, " ".join(fields))
                elif fields[1] in ALLOWED_ERRORS.get(fields[0], ()):
                    self.counts[f"{fields[0]} {fields[1]}"] += 1
                else:
                    self.fail("error", f"{history.name}: {' '.join(fields)}")
        self.finished = bool(self.run.all("finished"))
        reached = [int(event.fields[0]) for history in self.of_kind("reader")
                   if history.header.get("final") for event in history.all("at")]
        if not self.finished or not self.counts["ack"] or max(reached, default=-1) < self.end:
            self.fail("incomplete", f"no final read reached the end of the log, {self.end}")

    def check_attempts(self):
        """A command succeeds if its user has the right, and otherwise fails, though not as wrong usage."""
        for _, _, (right, status, *text) in self.run.all("attempt"):
            self.counts["tries of a right"] += 1
            if status != {"may": "0", "may-not": "1"}[right]:
                self.fail("rights", f"a user who {right} got the exit status {status}: {' '.join(text)}")

    def check_real_time(self):
        """What was acknowledged or read before a message was sent lies before that message."""
        earliest = None
        for message in reversed(self.ordered):
            if earliest and earliest.seen_time < message.time:
                self.fail("real-time", f"{message} was sent after {earliest} had its position")
            if not earliest or message.seen_time < earliest.seen_time:
                earliest = message

    def check_bounds(self):
        queries = [(int(fields[0]), time, int(fields[1]), int(fields[2]), history)
                   for history in self.histories for _, time, fields in history.all("bounds")]
        self.counts["end queries"] += len(queries)
        end_before = highest_before([(m.seen_time, m.position + 1) for m in self.ordered]
                                    + [(answered, end) for _, answered, _, end, _ in queries])
        start_before = highest_before([(answered, start) for _, answered, start, _, _ in queries]
                                      + [(e.time, int(e.fields[0])) for e in self.run.all("trim-done")])
        for asked, answered, start, end, history in queries:
            last = self.log.get(end - 1)
            if end < end_before(asked):
                self.fail("stale-end", f"{history.name} was told {end} after {end_before(asked)}")
            if self.finished and end > self.end or last and last.time > answered:
                self.fail("early-end", f"{history.name} was told {end}, beyond what had been sent")
            if 0 <= start < start_before(asked):
                self.fail("stale-start", f"{history.name} was told {start} after {start_before(asked)}")
        starts = [(answered, start) for _, answered, start, _, _ in queries]
        starts += [(event.time, int(event.fields[0])) for history in self.histories
                   for event in history.all("trimmed", "start")]
        self.check_trimming(starts)

    def check_trimming(self, starts):
        """The log's start moves only as far as an operator or retention.time allows."""
        self.start = max([self.base] + [start for _, start in starts])
        self.counts["positions trimmed"] += self.start - self.base
        if self.finished and self.holes and self.holes[-1] >= self.start:
            self.fail("hole", f"nobody could read position {self.holes[-1]}")
        asked_before = highest_before([(e.time, int(e.fields[0])) for e in self.run.all("trim")])
        retention_ns = (self.run.header.get("retention_s") or NEVER) * 1e9
        for time, start in starts:
            if start > max(self.base, asked_before(time)) and not self.run.header.get("may_trim"):
                last = self.log.get(start - 1)
                if retention_ns == NEVER or last and time - last.time < retention_ns:
                    self.fail("early-trim", f"the log started at {start} too soon")

    # Publishers

    def check_outcomes(self, history):
        messages = self.sent_by[history]
        outcomes = [event.fields[0] for event in history.all("ack", "lost", "unknown")]
        for message, answered in zip(messages, outcomes):
            if message.id != answered and not self.may_overtake(answered, message):
                self.fail("outcome-order", f"{answered} got its outcome before {message}")
                break
        turns, first_later_turn = {answered: turn for turn, answered in enumerate(outcomes)}, len(outcomes)
        for message in reversed(messages):
            turn = turns.get(message.id, len(outcomes))
            if message.outcome in ("lost", "unknown") and first_later_turn < turn:
                self.fail("outcome-order", f"{outcomes[first_later_turn]} got its outcome before {message}")
                break
            first_later_turn = min(first_later_turn, turn)
        if history.all("closed") and len(outcomes) < len(messages):
            self.fail("no-outcome", f"{history.name} closed without one for {messages[len(outcomes)]}")
        for event in history.all("exit"):
            if (event.fields[0] == "0") != all(message.outcome == "ack" for message in messages):
                self.fail("exit-status", f"{history.name} exited with {event.fields[0]}")
        ended = stopped = previous = None
        for message in messages:
            if message.position is not None:
                if message.outcome == "lost":
                    self.fail("lost-appears", f"{message} is in the log")
                if history.header.get("forbidden"):
                    self.fail("rights", f"{message} was published without the right")
                if stopped:
                    self.fail("after-loss", f"{message} follows {stopped}, which stops its publisher")
            if ended and message.outcome == "ack":
                self.fail("after-unknown", f"{message} follows {ended}")
            if message.outcome == "lost" and not ended and previous != "lost":
                self.check_loss_is_due(message, message.outcome_time)
            if message.outcome == "unknown":
                ended = message
            if message.outcome == "lost" and history.header.get("stops"):
                stopped = message
            previous = message.outcome

    def may_overtake(self, answered, message):
        """Kafka's producer completes a batch when its answer comes, though an older one may wait at another listener."""
        return ("-kafka-" in message.history.name and message.outcome in ("ack", None)
                and answered in self.sent and self.sent[answered].outcome == "ack")

    def check_loss_is_due(self, message, time):
        """Without a refusal, a publisher gives up only at its delivery timeout."""
        timeout_ns = message.history.header.get("timeout_ms", 0) * 1e6
        refused = message.code in ("FENCED", "DENIED", "FULL", "-")
        if not refused and time + SLACK_NS < message.time + timeout_ns:
            self.fail("early-loss", f"{message} was dropped after {(time - message.time) / 1e6:.0f} ms")

    def check_send_order(self, history):
        messages = self.sent_by[history]
        last = missing = None
        for message in messages:
            if message.position is None:
                if not missing and message.outcome != "lost" and not self.holes:
                    missing = message
                continue
            if last and message.position < last.position:
                self.fail("send-order", f"{message} lies before {last}")
            if missing:
                # Only a loss explains a gap. Its report may have died with the publisher.
                if message.outcome == "ack" or history.header.get("stops"):
                    self.fail("silent-gap", f"{message} follows {missing}")
                else:
                    self.check_loss_is_due(missing, message.seen_time)
            last, missing = message, None
        for _, batch in groupby(messages, lambda message: message.batch):
            batch = list(batch)
            firsts = {None if m.position is None else m.position - i for i, m in enumerate(batch)}
            if len(firsts - {None} if self.holes else firsts) > 1:
                self.fail("batch", f"the batch of {batch[0]} has {[m.position for m in batch]}")

    def check_file(self, history):
        """However often its loader was killed, a file is in the log once, whole and in order."""
        self.check_send_order(history)
        missing = [message for message in self.sent_by[history] if message.position is None]
        if missing and history.all("closed") and not self.holes:
            self.fail("resume", f"{missing[0]} was skipped")

    def check_name(self, histories):
        """The name's n-th message in the log is the one that its publisher took for the n-th."""
        opened = sorted((h for h in histories if h.all("opened")), key=lambda h: h.time_of("opened"))
        self.counts["opens of a name"] += len(opened)
        numbered = {}  # The name's messages that are in the log, by their number.
        for history in opened:
            first = int(history.all("opened")[0].fields[0])
            fenced = min((other.time_of("opened") for other in opened
                          if other.time_of("opening") > history.time_of("opened")), default=NEVER)
            for number, message in enumerate(self.sent_by[history], first):
                if message.position is not None:
                    if message.time > fenced:
                        self.fail("fence", f"{message} was sent after its successor had opened")
                    if numbered.setdefault(number, message) is not message:
                        self.fail("resume", f"{message} and {numbered[number]} are both number {number}")
        if self.holes:
            return
        in_order = sorted(numbered, key=lambda number: numbered[number].position)
        claimed = max((int(h.all("opened")[0].fields[0]) for h in opened), default=0)
        if in_order != list(range(len(in_order))) or self.finished and claimed > len(in_order):
            self.fail("resume", f"{histories[0].header['name']} skipped or reordered messages")
        told = set()
        for history in opened:
            for event in history.all("unconfirmed"):
                first, count, position = map(int, event.fields)
                for i in range(count if position >= 0 else 0):
                    told.add(first + i)
                    if numbered.get(first + i) is not self.log.get(position + i, False):
                        self.fail("unconfirmed", f"{history.name} was told {event.fields}")
        for number, message in numbered.items():
            if number < claimed and message.outcome != "ack" and number not in told:
                self.fail("unconfirmed", f"no publisher of the name was told of {message}")

    # Readers

    def check_readers(self):
        """Between two of its positions, a reader gets exactly the log's messages that match."""
        shares = {}
        for history in self.of_kind("reader"):
            if (share := history.header.get("share")) is not None:
                for key in {event.fields[2].split("/")[1] for event in history.all("message")}:
                    if shares.setdefault(key, share) != share:
                        self.fail("share", f"key {key} is in two shares")
        for history in self.of_kind("reader"):
            topics, share = history.header.get("topics"), history.header.get("share")
            partition, partitions = history.header.get("partition", (0, 1))
            position, got = None, []
            for kind, _, fields in history.events:
                if kind in ("start", "seek", "trimmed"):
                    position, got = int(fields[0]), []
                elif kind == "message":
                    got.append(int(fields[0]))
                elif kind == "at":
                    reached = int(fields[0])
                    # A key that no share has had is expected of them all.
                    due = [m.position for m in self.between(position, reached)
                           if (topics is None or m.topic in topics)
                           and kafka_hash(m.key) % partitions == partition
                           and (share is None or shares.get(m.key, share) == share)]
                    if got != due or reached < position:
                        self.fail("reader", f"{history.name}, from {position} to {reached}, missed "
                                  f"{sorted(set(due) - set(got))[:5]} and got {got[:5]}...")
                    position, got = reached, []
            if history.header.get("final") and history.time_of("start") < self.run.time_of("bounds"):
                self.fail("incomplete", f"{history.name} began before the faults were over")

    def check_searches(self):
        """A search by time gives the partition's first kept record whose timestamp has reached it."""
        @lru_cache(maxsize=None)
        def records(topic, partition, partitions):
            return [(int(m.extras.split("/")[0]), m) for m in self.ordered
                    if m.topic == topic and kafka_hash(m.key) % partitions == partition]

        for history in self.of_kind("search"):
            for _, _, (asked, topic, *numbers) in history.all("found"):
                partition, partitions, time, start, offset = map(int, numbers)
                self.counts["searches by time"] += 1
                late = [m for stamp, m in records(topic, partition, partitions) if stamp >= time]
                # The start was asked for afterwards, so all from there on was kept during the search.
                first = next((m for m in late if m.position >= start), None)
                if offset < 0:
                    wrong = first and first.seen_time < int(asked)
                else:
                    wrong = (first and first.position < offset or offset >= self.end and self.finished
                             or offset in self.log and self.log[offset] not in late)
                if wrong:
                    self.fail("search", f"{history.name} got {offset} for the time {time}, not {first}")

    def check_idle_groups(self, history):
        """An unused Kafka group keeps its offset for all of kafka.group.expiry."""
        expiry_ns = (self.run.header.get("group_expiry_s") or NEVER) * 1e9
        for kind, time, (offset,) in history.all("commit", "kept"):
            if kind == "commit":
                committed, since = offset, time
            elif offset == "-1" and time + SLACK_NS >= since + expiry_ns:
                self.counts["Kafka groups expired"] += 1
            elif offset != committed:
                self.fail("early-expiry", f"{history.name} found {offset} for {committed} "
                          f"after {(time - since) / 1e9:.1f} s")

    def check_group(self, histories):
        """Follows each key of a shared group, or the whole stream of an exclusive one."""
        header = histories[0].header
        previous, latest = {}, {}  # For each position, the one before it in its stream.
        for message in self.ordered:
            if message.topic in header["topics"]:
                stream = message.key if header["by_key"] else None
                previous[message.position] = latest.get(stream)
                latest[stream] = message.position
        offered, committed = self.collect_commits(histories)
        # A member that meets a trim has to seek, and so skips and repeats with good reason.
        floor = max([self.base] + [int(e.fields[0]) for h in histories for e in h.all("trimmed")])
        sought = floor > self.base
        delivered = set()
        for history in histories:
            last, opening = {}, history.time_of("opening")
            for _, time, fields in history.all("message"):
                position = int(fields[0])
                delivered.add(position)
                if position not in previous:
                    self.fail("group-filter", f"{history.name} got {position} of another topic")
                    continue
                stream = self.log[position].key if header["by_key"] else None
                before = previous[position]
                if (before is not None and before >= floor and last.get(stream) != before
                        and offered.get(before, NEVER) > time):
                    self.fail("group-skip", f"{history.name} got {position}, but had not just had "
                              f"{before}, and no member had committed that")
                last[stream] = position
                if not sought and any(done < opening for done, _ in committed.get(position, ())):
                    self.fail("group-rewind", f"{history.name} joined after the commit of {position}, "
                              "and got it again")
        for position, commits in committed.items():
            if len(commits) > 1 and not sought:
                self.fail("stale-commit", f"{position} was committed by {[name for _, name in commits]}")
        missed = [position for position in previous if position >= floor and position not in delivered]
        if missed and self.finished:
            self.fail("group-skip", f"{header['group']} never got {missed[:5]}, of {len(missed)}")
        self.counts["group joins"] += len(histories)
        self.counts["groups that met a trim"] += sought

    def collect_commits(self, histories):
        """By position: when a commit that may have covered it began, and those that surely did."""
        offered, committed = {}, defaultdict(list)
        for history in histories:
            uncommitted, last_poll = [], []
            for kind, time, fields in history.events:
                if kind == "poll":
                    last_poll = []
                elif kind == "message":
                    uncommitted.append(int(fields[0]))
                    last_poll.append(int(fields[0]))
                elif kind == "commit":
                    for position in uncommitted:
                        offered[position] = min(offered.get(position, NEVER), time)
                    uncommitted = []
                elif kind == "committed":
                    # Only the last poll counts: at its start the member may have given slots up.
                    self.counts["commits"] += 1
                    for position in last_poll:
                        committed[position].append((time, history.name))
        return offered, committed


def highest_before(facts):
    """From (time, number) pairs, makes a function that gives the highest number before a time."""
    facts = sorted(facts)
    times = [time for time, _ in facts]
    highest = [0, *accumulate((number for _, number in facts), max)]
    return lambda time: highest[bisect_left(times, time)]


def check_folder(folder):
    gc.disable()  # Millions of events and no garbage: collecting would only cost time.
    paths = sorted(folder.glob("*.history"))
    return Checker([History(path.stem, path.read_text(errors="replace")) for path in paths]).check()
