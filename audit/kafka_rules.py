"""The checker's rules for what only Kafka's clients are promised."""

from functools import lru_cache

from histories import NEVER, SLACK_NS
from offsets import UNKNOWN, lowest


class KafkaRules:
    def is_untold_trim(self, history, position, time):
        """A loss may go untold only if it was trimmed before an upgrade had ended."""
        if "-kafka-" not in history.name or not self.run.header.get("upgrades"):
            return False
        untold = position < self.start_after(min(time, self.run.time_of("newer")))
        self.counts["Kafka records trimmed untold"] += untold
        return untold

    def check_repeats(self, history):
        """Without idempotence a record may be stored again, but not after a later one that was acknowledged."""
        nearest = placed = None
        for message in reversed(self.sent_by[history]):
            repeats = self.repeats.get(message.id, [])
            self.counts["Kafka records stored again"] += len(repeats)
            for later in filter(None, (nearest, placed)):
                if any(self.follows_acknowledged_copy(position, later) for position in repeats):
                    self.fail("late-retry", f"{message} is also at {repeats}, after {later}")
                    break
            if message.outcome == "ack" and message.position is not None:
                nearest, placed = message, placed if message.code == UNKNOWN else message

    def follows_acknowledged_copy(self, position, later):
        """If its offset could not be turned into a position, any copy may be meant, also the unseen rest of the batch at `position`."""
        if later.code != UNKNOWN:
            return position > later.position
        return position > max([later.position, *self.repeats.get(later.id, [])]) and not self.has_holes(position + 1, position + 2)

    def check_resets(self, history):
        """An offset is out of range only if its partition has lost a record at or after it."""
        for _, time, fields in history.all("trimmed"):
            if history.header.get("topics") and time > self.run.time_of("newer"):
                offset, start = lowest(fields[1]), self.start_after(time)
                self.counts["Kafka offsets out of range"] += 1
                if not self.may_have_lost((*history.header["topics"], *history.header["partition"]), offset, start):
                    self.fail("false-reset", f"{history.name} lost nothing from {offset} to {start}")

    def may_have_lost(self, partition, offset, start):
        return bool(self.span(partition, offset, start)) or self.has_holes(offset, start)

    def check_restarts(self, history):
        """A consumer that resumes near the trim point is told of any loss, and without one skips nothing."""
        for _, time, (policy, topic, *numbers) in history.all("restart"):
            index, count, offset, landed = map(int, numbers)
            partition, start = (topic, index, count), self.start_after(time)
            lost = self.may_have_lost(partition, lowest(numbers[2]), start)
            skipped = [self.partition(*partition)[index].position for index in self.span(partition, offset, lowest(numbers[3]))]
            about = f"{history.name}, with the policy {policy} at {offset} in {partition} and the start at {start},"
            self.counts[f"Kafka restarts {'after a' if lost else 'with no'} loss"] += 1
            if landed < 0 and not lost:
                self.fail("false-reset", f"{about} lost nothing")
            elif policy == "none" and not all(self.is_untold_trim(history, p, time) for p in skipped):
                self.fail("untold-loss", f"{about} passed {len(skipped)} records up to {landed}")
            elif skipped and not lost:
                self.fail("reset-skip", f"{about} skipped {len(skipped)} kept records up to {landed}")

    def check_leader_epoch(self, history):
        """An offset that the new history does not have is neither read from nor committed. One that it has goes on."""
        for _, time, (offset, poll, commit) in history.all("carried"):
            changes = [event for event in self.run.all("recovered", "restored") if event.time < time]
            self.counts[f"Kafka offsets across histories, {poll}"] += 1
            if int(offset) > int(changes[-1].fields[2]):
                wrong = (poll, commit) != ("TRUNCATED", "REFUSED")
            else:  # After a second change its history may be no ancestor of this one.
                wrong = len(changes) == 1 and (poll, commit) != ("WENT_ON", "COMMITTED")
            if wrong:
                self.fail("history", f"{history.name} got {poll} and {commit} for {offset}, after {changes[-1]}")

    def check_edges(self, history):
        """A partition's earliest offset hides no kept record, and its latest lies after all that was seen."""
        for _, answered, (asked, topic, *numbers) in history.all("edges"):
            index, count, earliest, latest = map(int, numbers)
            partition, kept = (topic, index, count), self.start_after(answered)
            if (self.span(partition, kept, lowest(numbers[2])) or lowest(numbers[3]) > self.end_after(answered)
                    or self.span(partition, max(kept, latest), self.end_before(int(asked)))):
                self.fail("edges", f"{history.name} was told {earliest} to {latest} for {partition} at {answered}")
            self.counts["latest offsets"] += 1

    def check_searches(self, history):
        """A search by time gives the partition's first kept record whose timestamp has reached it."""
        @lru_cache(maxsize=None)
        def stamps(partition):
            return [int(m.extras.partition("/")[0]) for m in self.partition(*partition)]

        def has_late(first, end):
            span = self.span(partition, first, end)
            return max(stamps(partition)[span.start:span.stop], default=-1) >= time

        for _, answered, (asked, topic, *numbers) in history.all("found"):
            if numbers[-1] == UNKNOWN:
                continue
            index, count, time, offset = map(int, numbers)
            partition, kept = (topic, index, count), self.start_after(answered)
            self.counts["searches by time"] += 1
            if offset < 0:
                wrong = has_late(kept, self.end_before(int(asked)))
            else:
                wrong = (has_late(kept, offset) or offset >= self.end and self.finished
                         or offset in self.log and not has_late(offset, offset + 1))
            if wrong:
                self.fail("search", f"{history.name} got {offset} for the time {time} in {partition} at {answered}")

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
