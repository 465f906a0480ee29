"""The checker's rules for what only Kafka's clients are promised."""

from bisect import bisect_left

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

    def records_between(self, topic, partition, partitions, first, end):
        records = self.partition(topic, partition, partitions)
        return records[slice(*(bisect_left(records, p, key=lambda m: m.position) for p in (first, end)))]

    def check_resets(self, history):
        """An offset is out of range only if its partition has lost a record at or after it."""
        for _, time, fields in history.all("trimmed"):
            if history.header.get("topics") and time > self.run.time_of("newer"):
                offset, start = int(fields[1]), self.start_after(time)
                self.counts["Kafka offsets out of range"] += 1
                if (not self.records_between(*history.header["topics"], *history.header["partition"], offset, start)
                        and bisect_left(self.holes, offset) == len(self.holes)):
                    self.fail("false-reset", f"{history.name} lost nothing from {offset} to {start}")

    def check_edges(self, history):
        """A partition's earliest offset hides no kept record, and its latest lies after all that was seen."""
        for _, answered, (asked, topic, *numbers) in history.all("edges"):
            *partition, earliest, latest = map(int, numbers)
            hidden = self.records_between(topic, *partition, self.start_after(answered), earliest)
            beyond = self.records_between(topic, *partition, latest, self.end)
            wrong = hidden[:1] + [m for m in beyond if m.seen_time < int(asked)][:1]
            if wrong or latest > self.end and self.finished:
                self.fail("edges", f"{history.name} was told {earliest} to {latest} for {topic} {partition}, "
                          f"which has {', '.join(map(str, wrong))}")
            exact = latest in (0, earliest) or self.records_between(topic, *partition, latest - 1, latest)
            self.counts["exact latest offsets" if exact else "latest offsets too high"] += 1

    def check_searches(self, history):
        """A search by time gives the partition's first kept record whose timestamp has reached it."""
        def is_late(message):
            return int(message.extras.partition("/")[0]) >= time

        for _, answered, (asked, topic, *numbers) in history.all("found"):
            *partition, time, offset = map(int, numbers)
            self.counts["searches by time"] += 1
            kept = self.records_between(topic, *partition, self.start_after(answered), self.end)
            first = next(filter(is_late, kept), None)
            if offset < 0:
                wrong = any(m.seen_time < int(asked) and is_late(m) for m in kept)
            else:
                found = self.records_between(topic, *partition, offset, offset + 1)
                wrong = (first and first.position < offset or offset >= self.end and self.finished
                         or offset in self.log and not any(map(is_late, found)))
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
