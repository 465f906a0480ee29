"""The part of the first machine: it keeps the others in step, gathers what they saw, and checks it."""
import json
import os
import shlex
import subprocess
import sys
import time

from .. import cluster
from . import phases, summary
from .board import Board, sleep_until

# Seconds. Machines that are cut off or without power cost the short wait in each step.
LONG_WAIT, SHORT_WAIT = 120, 3
LEAST_SHARE = 0.9


def run(plan):
    plan.logs.mkdir(parents=True, exist_ok=True)
    with cluster.scratch(plan.data) as folder, open(plan.logs / "report.txt", "w", buffering=1) as file:
        return Reporter(plan, Board(plan, folder), file).run()


class Reporter:
    def __init__(self, plan, board, file):
        self.plan, self.board, self.file = plan, board, file
        self.lead_s = 1 + len(plan.everyone) / 250
        self.present = plan.everyone
        self.histories = []
        self.probed, self.results = {}, []
        self.failed = False

    def say(self, *lines):
        for out in sys.stdout, self.file:
            print(*lines, sep="\n", file=out, flush=True)

    def complain(self, problem, places):
        if places:
            self.failed = True
            self.say(f"PROBLEM: {problem}: {' '.join(map(str, sorted(places)))}")

    def keep(self, name, value):
        (self.plan.logs / f"{name}.json").write_text(json.dumps(value))
        return value

    def gather(self, kind, places, problem, patience_s=LONG_WAIT):
        """The run goes on without machines that fail here."""
        places = set(places) & set(self.present)
        values = self.board.values(kind, places, patience_s)
        absent = places - set(values)
        self.complain(problem, absent)
        self.present = [place for place in self.present if place not in absent]
        return values

    def weft(self, *words):
        done = subprocess.run([cluster.WEFT, *map(str, words)], stdout=subprocess.PIPE, text=True,
                              env={**os.environ, **self.plan.credentials(),
                                   "WEFT_JAVA_OPTS": "-XX:MaxRAMPercentage=80 -XX:MaxGCPauseMillis=500"})
        return json.loads(done.stdout or "null")

    def run(self):
        began = time.time()
        flags = shlex.join(sys.argv[1:]).replace(",".join(self.plan.hosts), "...")
        self.say(f"# {self.plan.name}: bench/machines {flags}")
        try:
            if self.form():
                for number in range(len(self.plan.steps)):
                    if not self.take_step(number):
                        break
        finally:
            self.board.post("end", True)
        self.collect()
        self.check()
        self.say(*summary.within_bound(self.plan, self.probed, self.results))
        self.say(f"{self.plan.name} ended after {time.time() - began:.0f} s, {'WITH PROBLEMS' if self.failed else 'all well'}")
        return int(self.failed)

    def form(self):
        plan = self.plan
        cores = self.gather("hello", plan.everyone, "machines that did not come", LONG_WAIT / 2)
        self.board.post("probe", time.time() + self.lead_s * bool(plan.probe))
        probed = self.probed = self.keep("machines", self.gather("probe", plan.everyone, "machines that were not measured"))
        self.say(*summary.machines(plan, cores, probed))
        self.board.post("links", [probed.get(place, {}).get("link_mb_s", 0) for place in plan.clients])
        start = self.board.post("start", time.time())
        ready = self.gather("ready", plan.servers, "nodes that did not get ready")
        self.say(f"{len(ready)} nodes were ready after {time.time() - start:.1f} s")
        return self.board.post("formed", bool(set(ready) & set(plan.brokers)))

    def take_step(self, number):
        """Returns whether to go on."""
        plan, step = self.plan, self.plan.steps[number]
        if not self.gather(f"open-{number}", plan.clients, "clients that could not open"):
            return False
        start = self.board.post(f"step-{number}", time.time() + self.lead_s) + plan.warmup
        self.say("", f"## Step {number}: {f'{step.rate:,}/s' if step.rate else 'the peak'} for {step.seconds} s from {start:.1f}")
        faults = plan.fault if number == len(plan.steps) - 1 else []
        for turn, fault in enumerate(faults):
            if fault.victims.isalpha():
                sleep_until(start + fault.second - 3 - self.lead_s)
                self.board.post(f"victim-{turn}", self.victim(fault.victims))
        sleep_until(start + step.seconds)
        results = self.gather(f"result-{number}", plan.clients, "clients without a result")
        if not results:
            return False
        files = [self.board.folder / f"{place}.result-{number}" for place in results]
        result = self.keep(f"result-{number}", self.weft("bench", "merge", "--json", *files))
        self.results.append(result)
        self.keep(f"timelines-{number}", {place: each["timeline"] for place, each in results.items()})
        usage = self.keep(f"usage-{number}", self.board.values(f"usage-{number}", self.present, SHORT_WAIT))
        histories = self.board.files(f"history-{number}", results, LONG_WAIT)
        self.histories += [histories[place] for place in results if place in histories]
        self.complain("clients whose history is missing", set(results) - set(histories))
        self.complain("clients that saw violations", [place for place, each in results.items() if each["violations"]])
        self.complain("clients with messages left over", [place for place, each in results.items() if summary.left_over(each)])
        struck = [self.board.values(f"fault-{turn}", [], 0) for turn in range(len(faults))]
        self.complain("faults that struck nobody, by second", [fault.second for fault, hit in zip(faults, struck) if not hit])
        self.say(*summary.step(plan, step, result, usage), *phases.table(plan, self.probed, results, usage),
                 *summary.stalls(step, result, faults, struck),
                 "  each client's ack p99: " + " ".join(f"{results[place]['ack_ms']['p99']:.0f}" for place in sorted(results)))
        return number == 0 or plan.fault or summary.rate(plan, result) >= LEAST_SHARE * step.rate

    def victim(self, kind):
        status = self.weft("status", "--json", "--server", self.plan.seeds)
        return status and (status["root_leader"] if kind == "leader" else status["shards"][0]["node"])

    def collect(self):
        logs = self.board.files("log", self.present, 3 * SHORT_WAIT)
        for kind, files in ("log", logs), ("metrics", self.board.files("metrics", [], 0)):
            (self.plan.logs / f"all.{kind}.gz").write_bytes(b"".join(file.read_bytes() for file in files.values()))
        self.say("", *summary.warnings(self.plan.logs / "all.log.gz"))
        if silent := set(self.present) - set(logs):
            self.say(f"machines that were cut off or down at the end: {' '.join(map(str, sorted(silent)))}")
        self.complain("nodes that ended by themselves", [place for place, it in self.board.values("crashed", [], 0).items() if it])

    def check(self):
        if self.plan.is_kafka:
            return self.say("Each client has a topic of its own, and has checked it")
        verdict = self.keep("verdict", self.weft("check", "--json", *self.histories)) if self.histories else None
        self.failed |= not verdict or verdict["violations"] > 0
        self.say(*summary.verdict(verdict, len(self.histories)))
