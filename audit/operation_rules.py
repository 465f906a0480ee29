"""The checker's rules for rights, the cluster's settings, trims, probes, backups and recoveries."""

import re

# How the command words a refusal for want of a right. Any other failure proves nothing about rights.
REFUSAL = re.compile("no right to|may publish to no topic|needs the admin right|was revoked")


class OperationRules:
    def check_attempts(self):
        """A command succeeds if its user has the right, and is otherwise refused for that reason."""
        for _, _, (right, status, *words) in self.run.all("attempt"):
            self.counts["tries of a right"] += 1
            text = " ".join(words)
            if not (status == "0" if right == "may" else status == "1" and REFUSAL.search(text)):
                self.fail("rights", f"a user who {right} got the exit status {status}: {text}")
        for _, _, (status, *words) in self.run.all("other-input"):
            self.counts["resumes of other input"] += 1
            if status != "1" or "nothing was published" not in " ".join(words).lower():
                self.fail("resume", f"other input got the exit status {status}: {' '.join(words)}")

    def check_settings(self):
        """The history's id never changes by itself, and a setting only when an operator sets it."""
        expected = {}
        for kind, _, fields in self.run.all("healthy", "set"):
            for key, value in (field.split("=", 1) for field in fields):
                if kind == "healthy" and expected.get(key, value) != value:
                    self.fail("settings", f"{key} went from {expected[key]} to {value}")
                expected[key] = value

    def check_new_histories(self):
        """A recovery or a restore has a history of its own, which ends the clients of the one before."""
        met = {field for event in self.run.all("healthy") for field in event.fields}
        for kind, _, (history, *_) in self.run.all("recovered", "restored"):
            self.counts[kind] += 1
            if f"history={history}" in met:
                self.fail("history", f"the cluster was {kind} and still has {history}")
            met.add(f"history={history}")
        for history in self.of_kind("survivor"):
            for _, _, (call, code, *text) in history.all("outlived"):
                self.counts["calls across histories"] += 1
                if code != "OTHER_HISTORY":
                    self.fail("history", f"{history.name}: {call} gave {code} {' '.join(text)}")

    def check_backup(self):
        """The last backup has all that was confirmed before it began. Readers check what it holds."""
        for _, _, (_, start, end) in self.run.all("restored"):
            _, done, (began,) = self.run.all("backup")[-1]
            if int(end) < self.end_before(int(began)) or int(start) > self.start_after(done):
                self.fail("backup", f"it has {start} to {end}, not {self.start_after(done)} "
                          f"to {self.end_before(int(began))}")

    def check_trim_warnings(self):
        """A trim names a stopped group that loses unread messages, and an exact count is right."""
        for _, time, (asked, position, topic, commit, told) in self.run.all("trim-told"):
            first, position = max(int(commit), self.start_before(int(asked))), int(position)
            unread = len(self.span((topic, 0, 1), first, position))
            self.counts["warnings of a trim"] += 1
            if told.isdigit():
                wrong = int(told) != unread and not self.has_holes(first, position)
            else:
                wrong = unread and told == "none"
            if wrong:
                self.fail("trim-warning", f"a trim to {position} told {told} of a group that loses {unread}")

    def check_probes(self):
        """A node that is cut off from a majority comes to say that it is not ready, and later that it is."""
        for _, _, (node, state, ready, health) in self.run.all("probed"):
            self.counts["probes of readiness"] += 1
            if (ready, health) != ("503" if state == "cut-off" else "200", "200"):
                self.fail("probe", f"node {node}, {state}, answered {ready} at /ready and {health} at /health")

    def given_up(self):
        """The positions that a recovery said it would give up."""
        return {position for _, _, fields in self.run.all("given-up") for position in range(*map(int, fields))}
