"""The checker's rules for what only Kafka's clients are promised."""

from bisect import bisect_left
from functools import lru_cache

from histories import NEVER, SLACK_NS


class KafkaRules:
    def is_untold_trim(self, history, position, time):
        """Where the listener cannot know that a trim took a record, the manual lets it go on in silence."""
        untold = "-kafka-" in history.name and position < self.start_after(time)
        self.counts["Kafka records trimmed untold"] += untold
        return untold

    def check_repeats(self, history):
        """Without idempotence a record may be stored again, but not after a later one that was acknowledged."""
        later = None
        for message in reversed(self.sent_by[history]):
            repeats = self.repeats.get(message.id, [])
            self.counts["Kafka records stored again"] += len(repeats)
            if later and max(repeats, default=-1) > later.position:
                self.fail("late-retry", f"{message} is also at {repeats}, after {later}")
            if message.outcome == "ack" and message.position is not None:
                later = message

    def check_resets(self, history):
        """An offset is out of range only if its partition has lost a record at or after it."""
        for _, time, fields in history.all("trimmed"):
            if history.header.get("topics") and time > self.run.time_of("newer"):
                offset, start = int(fields[1]), self.start_after(time)
                self.counts["Kafka offsets out of range"] += 1
                if (not self.span((*history.header["topics"], *history.header["partition"]), offset, start)
                        and bisect_left(self.holes, offset) >= bisect_left(self.holes, start)):
                    self.fail("false-reset", f"{history.name} lost nothing from {offset} to {start}")

    def check_edges(self, history):
        """A partition's earliest offset hides no kept record, and its latest lies after all that was seen."""
        for _, answered, (asked, topic, *numbers) in history.all("edges"):
            index, count, earliest, latest = map(int, numbers)
            partition, kept = (topic, index, count), self.start_after(answered)
            if (self.span(partition, kept, earliest) or latest > self.end_after(answered)
                    or self.span(partition, max(kept, latest), self.end_before(int(asked)))):
                self.fail("edges", f"{history.name} was told {earliest} to {latest} for {partition} at {answered}")
            exact = latest in (0, earliest) or self.span(partition, latest - 1, latest)
            self.counts["exact latest offsets" if exact else "latest offsets too high"] += 1

    def check_searches(self, history):
        """A search by time gives the partition's first kept record whose timestamp has reached it."""
        @lru_cache(maxsize=None)
        def stamps(partition):
            return [int(m.extras.partition("/")[0]) for m in self.partition(*partition)]

        def has_late(first, end):
            span = self.span(partition, first, end)
            return max(stamps(partition)[span.start:span.stop], default=-1) >= time

        for _, answered, (asked, topic, *numbers) in history.all("found"):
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
