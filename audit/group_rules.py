"""The checker's rules for consumer groups, Weft's and Kafka's."""

from bisect import bisect_left
from collections import defaultdict

from histories import NEVER


class GroupRules:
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
        met = max([self.base] + [int(e.fields[0]) for h in histories for e in h.all("trimmed")])
        floor, sought = max(met, self.beginning_of(histories)), met > self.base
        delivered = set()
        for history in histories:
            self.check_listener(history)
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
                        and offered.get(before, NEVER) > time and not self.is_untold_trim(history, before, time)):
                    self.fail("group-skip", f"{history.name} got {position}, but had not just had "
                              f"{before}, and no member had committed that")
                last[stream] = position
                if not sought and any(done < opening for done, _ in committed.get(position, ())):
                    self.fail("group-rewind", f"{history.name} joined after the commit of {position}, "
                              "and got it again")
        for position, commits in committed.items():
            if len(commits) > 1 and not sought:
                self.fail("stale-commit", f"{position} was committed by {[name for _, name in commits]}")
        missed = [position for position in previous if position >= floor and position not in delivered
                  and not self.is_untold_trim(histories[0], position, NEVER)]
        if missed and self.finished:
            self.fail("group-skip", f"{header['group']} never got {missed[:5]}, of {len(missed)}")
        self.counts["group joins"] += len(histories)
        self.counts["groups that met a trim"] += sought

    def beginning_of(self, histories):
        """A new group begins at the log's start as it is when it is first opened. Kafka's members seek to the base."""
        opened = min(history.time_of("poll") for history in histories)
        if self.base or opened == NEVER or "-kafka-" in histories[0].name:
            return self.base
        delivered = (int(event.fields[0]) for history in histories for event in history.all("message"))
        return min(self.start_after(opened), min(delivered, default=NEVER))

    def collect_commits(self, histories):
        """By position: when a commit that may have covered it began, and those that surely did."""
        offered, committed = {}, defaultdict(list)
        for history in histories:
            uncommitted, last_poll, poll_before = [], [], []
            for kind, time, fields in history.events:
                if kind == "poll":
                    poll_before, last_poll = last_poll, []
                elif kind == "revoked":
                    last_poll, poll_before = last_poll + poll_before, []  # It still has those slots.
                elif kind in ("taken", "gone"):
                    last_poll, poll_before = [], []
                elif kind == "message":
                    uncommitted.append(int(fields[0]))
                    last_poll.append(int(fields[0]))
                elif kind == "commit":
                    done = len(uncommitted) - int(fields[0] if fields else 0)  # Less what is still in hand.
                    for position in uncommitted[:done]:
                        offered[position] = min(offered.get(position, NEVER), time)
                    del uncommitted[:done]
                elif kind == "committed":
                    # Only the last poll counts: at its start the member may have given slots up.
                    self.counts["commits"] += 1
                    for position in last_poll:
                        committed[position].append((time, history.name))
                    last_poll, poll_before = [], []
        return offered, committed

    def check_listener(self, history):
        """A member gets messages only of slots that it was told it has, and commits none that it lost."""
        held, losing = set(), False
        for kind, _, fields in history.all("assigned", "revoked", "taken", "slots", "gone", "committed"):
            slots = set(fields)
            if slots & held if kind == "assigned" else slots - held:
                self.fail("listener", f"{history.name} had '{kind}' for {fields}, while it held {sorted(held)}")
            if kind == "committed" and losing:
                self.fail("listener", f"{history.name} committed in onLost")
            if kind in ("assigned", "revoked", "taken"):
                self.counts[f"listener calls, {kind}"] += 1
                held = held | slots if kind == "assigned" else held - slots
            losing = kind == "taken"

    def check_lag(self, history):
        """Lag counts the kept messages of the group's topic from its position on. An estimate is never 0."""
        for _, answered, (asked, topic, position, lag, exact) in history.all("lag"):
            asked, position, lag = int(asked), int(position), int(lag)
            self.counts["exact lags" if exact == "true" else "estimated lags"] += 1
            first, end = max(position, self.start_before(asked)), self.end_after(answered)
            least = len(self.span((topic, 0, 1), max(position, self.start_after(answered)), self.end_before(asked)))
            most = len(self.span((topic, 0, 1), first, end)) + bisect_left(self.holes, end) - bisect_left(self.holes, first)
            if not (least <= lag <= most if exact == "true" else lag > 0):
                self.fail("lag", f"{history.name} was told {lag} (exact: {exact}) for {topic} "
                          f"from {position}, not {least} to {most}")
