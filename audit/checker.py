"""Checks a folder of recorded histories against the promises in PROMISES.md.

It first merges all acknowledgements and reads into one log. Each rule then compares the clients'
records with that log. A violation is named after its rule.
"""

import copy
import gc
from bisect import bisect_left
from collections import defaultdict
from functools import lru_cache
from itertools import groupby

from feature_rules import FeatureRules
from group_rules import GroupRules
from histories import NEVER, SLACK_NS, History, Report, Sent, highest_before, kafka_hash
from kafka_rules import KafkaRules
from offsets import UNKNOWN, Offsets
from operation_rules import OperationRules

# For each call, the failures that the manual lets a correct caller see.
NO_ANSWER = {"UNREACHABLE", "UNAVAILABLE"}
INTERRUPTED = NO_ANSWER | {"FENCED", "TRIMMED"}
ALLOWED_ERRORS = {"open": NO_ANSWER | {"TRIMMED"}, "commit": NO_ANSWER | {"FENCED"},
                  "bounds": NO_ANSWER, "describe": NO_ANSWER, "search": NO_ANSWER, "lag": NO_ANSWER,
                  "after-reset": INTERRUPTED, "take-back": INTERRUPTED | {"INVALID"},
                  "switch": INTERRUPTED | {"INVALID"}}


class Checker(GroupRules, KafkaRules, OperationRules):
    def __init__(self, histories):
        self.histories = histories
        self.report = Report()
        self.fail, self.counts = self.report.violation, self.report.counts
        self.run, = self.of_kind("run")
        self.base = self.run.header["base"]
        self.sent = {}  # By id.
        self.sent_by = defaultdict(list)  # By history, in send order.
        self.log = {}  # By position.
        self.repeats = defaultdict(list)  # By id, the further positions of a message that may have several.

    def of_kind(self, *kinds):
        return [history for history in self.histories if history.kind in kinds]

    def check(self):
        Offsets(self.histories, self.run, self.report).translate()
        self.merge_log()
        self.check_run()
        self.check_attempts()
        self.check_real_time()
        self.check_bounds()
        self.check_settings()
        self.check_new_histories()
        self.check_backup()
        self.check_trim_warnings()
        self.check_probes()
        for history in self.of_kind("publisher"):
            self.check_outcomes(history)
            self.check_send_order(history)
            self.check_repeats(history)
        for history in self.of_kind("file"):
            self.check_file(history)
        for histories in self.grouped("publisher", "name"):
            self.check_name(histories)
        self.check_readers()
        for history in self.of_kind("search"):
            self.check_searches(history)
            self.check_edges(history)
        for history in self.of_kind("restarts"):
            self.check_restarts(history)
        for history in self.of_kind("kafka-survivor"):
            self.check_leader_epoch(history)
        for history in self.of_kind("lag"):
            self.check_lag(history)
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
        merged, deliveries = {}, 0  # A later read with the very same fields tells nothing new.
        # Acknowledgements go first, so that a message with several positions has the acknowledged one.
        for history in sorted(self.histories, key=lambda history: history.kind != "publisher"):
            if "-kafka-" in history.name:
                self.counts.update({"Kafka acks": len(history.all("ack")),
                                    "Kafka deliveries": len(history.all("message"))})
            if "-http-" in history.name:
                self.counts.update({"HTTP acks": len(history.all("ack")), "HTTP deliveries": len(history.all("message")),
                                    "HTTP commits": len(history.all("committed"))})
            for kind, time, fields in history.events:
                if kind == "message":
                    deliveries += 1
                    message = merged.get(id(fields))
                    if message is None or time < message.seen_time:
                        self.merge_read(history, time, *fields)
                        merged[id(fields)] = self.log.get(int(fields[0]))
                elif kind in ("ack", "lost", "unknown"):
                    self.merge_outcome(history, kind, time, *fields[:2])
        self.end = max(self.log, default=self.base - 1) + 1
        self.ordered = [self.log[position] for position in sorted(self.log)]
        self.positions = [message.position for message in self.ordered]
        # Retention can take positions before any reader has seen them. Then a message that is
        # missing from the merged log may be in the real one, and no rule may rely on its absence.
        self.holes = [p for p in range(self.base, self.end) if p not in self.log]
        self.counts.update({"sent": len(self.sent), "in the log": len(self.log), "deliveries": deliveries,
                            "positions trimmed unseen": len(self.holes)})

    def merge_outcome(self, history, kind, time, message_id, detail):
        self.counts[kind] += 1
        message = self.sent.get(message_id)
        if message is None or message.outcome:
            return self.fail("outcome-order", f"{history.name} got a surplus {kind} for {message_id}")
        message.outcome, message.outcome_time, message.code = kind, time, detail
        if kind == "ack" and detail != UNKNOWN:
            self.place(message, int(detail), time, history)

    def merge_read(self, history, time, position, message_id, content, extras, routing):
        message = self.sent.get(message_id)
        if message is None or time < message.time:
            return self.fail("invented", f"{history.name} read {message_id} at {position}, unsent")
        if content != message.content or extras != message.extras and "-" not in (extras, message.extras):
            self.fail("content", f"{history.name} read {content} {extras} for {message_id}, "
                      f"sent as {message.content} {message.extras}")
        bits = 0xFF if "-kafka-" in message.history.name else 0x7FFFFFFF  # A Kafka record keeps only its key's slot.
        if "-" not in (routing, message.key) and (int(routing) ^ kafka_hash(message.key)) & bits:
            self.fail("routing", f"{history.name} read routing number {routing} for key {message.key}")
        self.place(message, int(position), time, history)

    def place(self, message, position, time, history):
        if message.position not in (None, position) and message.history.header.get("repeats"):
            if position not in self.repeats[message.id]:
                self.repeats[message.id].append(position)
            message = copy.copy(message)
            message.position, message.seen_time = position, time
        if self.log.get(position, message).id != message.id:
            self.fail("reassigned", f"{history.name} has {message.id} at {position}, "
                      f"where another client has {self.log[position].id}")
        elif message.position not in (None, position):
            self.fail("duplicate", f"{history.name} has {message} at {position} too")
        else:
            self.log[position], message.position = message, position
            message.seen_time = min(message.seen_time, time)

    def between(self, first, end):
        return self.ordered[bisect_left(self.positions, first):bisect_left(self.positions, end)]

    @lru_cache(maxsize=None)
    def partition(self, topic, partition, partitions):
        return [m for m in self.ordered if m.topic == topic and kafka_hash(m.key) % partitions == partition]

    def span(self, partition, first, end):
        """The indexes in a partition of its messages between two positions."""
        return range(*(bisect_left(self.partition(*partition), p, key=lambda m: m.position) for p in (first, end)))

    def has_holes(self, first, end):
        return bisect_left(self.holes, first) < bisect_left(self.holes, end)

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
                   if history.header.get("style") == "final" for event in history.all("at")]
        if not self.finished or not self.counts["ack"] or max(reached, default=-1) < self.end:
            self.fail("incomplete", f"no final read reached the end of the log, {self.end}")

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
        end_before = self.end_before = highest_before(
            [(m.seen_time, m.position + 1) for m in self.ordered]
            + [(answered, end) for _, answered, _, end, _ in queries])
        start_before = self.start_before = highest_before(
            [(answered, start) for _, answered, start, _, _ in queries]
            + [(e.time, int(e.fields[0])) for e in self.run.all("trim-done")])
        self.bounds = sorted((asked, start, end) for asked, _, start, end, _ in queries if start >= 0)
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

    def start_after(self, time):
        """The log's start as it was told to the next query. All from there on was kept until that time."""
        index = bisect_left(self.bounds, (time,))
        return self.bounds[index][1] if index < len(self.bounds) else self.start

    def end_after(self, time):
        index = bisect_left(self.bounds, (time,))
        return self.bounds[index][2] if index < len(self.bounds) else self.end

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
                if message.topic == "refused":
                    self.fail("refusal", f"{message} was not refused")
                if stopped:
                    self.fail("after-loss", f"{message} follows {stopped}, which stops its publisher")
            if ended and message.outcome == "ack":
                self.fail("after-unknown", f"{message} follows {ended}")
            if message.outcome == "lost" and message.topic == "refused":
                self.counts["messages refused"] += 1
            elif message.code in ("DENIED", "INVALID") and not stopped:
                self.fail("refusal", f"{message} was {message.code} for another message's sake")
            elif message.outcome == "lost" and not ended and previous != "lost":
                self.check_loss_is_due(message, message.outcome_time)
            if message.outcome == "unknown":
                ended = message
            if message.outcome == "lost" and history.header.get("stops"):
                stopped = message
            previous = previous if message.topic == "refused" and not stopped else message.outcome

    def may_overtake(self, answered, message):
        """Kafka's producer completes a batch when its answer comes, though an older one may wait at another listener."""
        return ("-kafka-" in message.history.name and message.outcome in ("ack", None)
                and answered in self.sent and self.sent[answered].outcome == "ack")

    def check_loss_is_due(self, message, time):
        """Without a refusal, a publisher gives up only at its delivery timeout."""
        timeout_ns = message.history.header.get("timeout_ms", 0) * 1e6
        refused = message.code in ("FENCED", "FULL", "-") or message.topic == "refused"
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
        if "-http-" in histories[0].name:
            for history in histories:
                for event in history.all("unknown")[:1]:
                    if not any(other is not history and other.time_of("opening") < event.time for other in histories):
                        self.fail("fence", f"{history.name} was fenced, and nobody else had opened its name")
            return  # HTTP tells a successor only the count.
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
            given_up = self.given_up() if history.header.get("style") == "recovered" else ()
            shared_end = min((int(event.fields[2]) for event in self.run.all(history.header.get("style"))
                              if event.kind in ("recovered", "restored")), default=self.end)
            if "partition" in history.header:
                self.check_resets(history)
            for kind, time, fields in history.events:
                if kind in ("start", "seek", "trimmed"):
                    position, got = int(fields[0]), []
                elif kind == "message":
                    got.append(int(fields[0]))
                elif kind == "at":
                    reached = int(fields[0])
                    # A key that no share has had is expected of them all.
                    due = [m.position for m in self.between(position, min(reached, shared_end))
                           if (topics is None or m.topic in topics)
                           and (partitions == 1 or kafka_hash(m.key) % partitions == partition)
                           and (share is None or shares.get(m.key, share) == share) and m.position not in given_up]
                    if got != due:
                        returned = set(got)
                        due = [p for p in due if p in returned or not self.is_untold_trim(history, p, time)]
                    if got != due or reached < position:
                        self.fail("reader", f"{history.name}, from {position} to {reached}, missed "
                                  f"{sorted(set(due) - set(got))[:5]} and got {got[:5]}...")
                    position, got = reached, []
            if history.header.get("style") == "final" and history.time_of("start") < self.run.time_of("bounds"):
                self.fail("incomplete", f"{history.name} began before the faults were over")


def check_folder(folder):
    gc.disable()  # Millions of events and no garbage: collecting would only cost time.
    paths = sorted(folder.glob("*.history"))
    histories = [History(path.stem, path.read_text(errors="replace")) for path in paths]
    return (FeatureRules if any(history.header.get("features") for history in histories) else Checker)(histories).check()
