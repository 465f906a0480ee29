"""What follows the recording: a loss beyond f and its recovery, and the restore of a backup.

Each begins a new history. Clients of the old one must fail, and a new reader goes over what is left.
"""

import json
import time
from contextlib import contextmanager

from cluster import run
from recording import Stuck


class Disasters:
    def __init__(self, cluster, recording, random):
        self.cluster, self.recording, self.random = cluster, recording, random

    @contextmanager
    def new_history(self, kind):
        """Stops every node under a client. The body must leave them running in another history."""
        recording = self.recording
        recording.kill_clients()
        name = recording.start_client("survivor", (), "survivor kafka-survivor", tools=recording.tools)
        deadline = time.monotonic() + recording.patience
        while sum("\nopened" in path.read_text() for path in recording.folder.glob(f"{name}-*.history")) < 2:
            if time.monotonic() > deadline:
                raise Stuck(f"{name} did not open")
            time.sleep(0.1)
        self.cluster.kill(self.cluster.nodes)
        yield
        status = recording.await_status(lambda status: status["ready"], kind)
        # The log's own end lies beyond the hole with which the new history begins.
        recording.history.event(kind, status["history"], status["start"], status["start"] + status["messages"])
        recording.start_client(kind, (), f"read:{kind}", tools=recording.tools)
        recording.tell_all(f"finish {status['end']}")
        recording.kill_clients()
        recording.attempt("may", "publish", text="It works.\n")

    def recover(self):
        """Destroys more than f voters, and with them the only copies of some segments."""
        voters = 2 * self.cluster.faults + 1
        assert len(self.cluster.stores) == voters and not self.cluster.tls
        nodes = self.random.sample(self.cluster.stores, self.random.randint(self.cluster.faults + 1, voters - 1))
        with self.new_history("recovered"):
            self.recording.history.event("fault", "loss-beyond-f", nodes)
            for node in nodes:
                self.cluster.wipe(node)
            self.cluster.start(self.cluster.nodes)
            self.until("the voters' recovery", "recover", "--accept-data-loss", status=0)
            self.recording.await_status(
                lambda status: sum(node["up"] for node in status["nodes"]) == len(self.cluster.nodes), "up")
            answer = self.until("a plan", "recover", "--json", status=2, unless="nothing to recover")
            if answer.returncode == 2:
                plan = json.loads(answer.stdout)
                for lost in plan["lost_positions"]:
                    self.recording.history.event("given-up", lost["first"], lost["end"])
                self.until("the recovery", "recover", "--accept-data-loss", "--plan", plan["id"], status=0)
                # Names may be refused only if the plan has said that their counts are in doubt.
                if plan["names"] or plan["set_back_buckets"] or plan["emptied_buckets"]:
                    self.until("the manual's last step, for names", "recover", "--accept-repeats", status=0)

    def until(self, what, *command, status, unless=None):
        deadline = time.monotonic() + self.recording.patience
        while True:
            answer = self.recording.weft("admin", *command)
            self.recording.history.event("tried", command, answer.returncode, answer.stderr[-500:])
            if answer.returncode == status or unless and unless in answer.stderr:
                return answer
            if time.monotonic() > deadline:
                raise Stuck(f"{what} failed: {answer.stderr}")

    def restore(self):
        with self.new_history("restored"):
            for node in self.cluster.nodes:
                self.cluster.wipe(node)
                run(*self.cluster.tools.weft("restore", "--config", self.cluster.config(node),
                                             self.cluster.folder / "backup"))
            self.cluster.start(self.cluster.nodes)
