"""Processes of weft bench on this machine that run one load in step: one that publishes, and others that read."""
import contextlib
import json
import math
import os
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from . import cluster, threads
from .servers import System

DRAIN_S = 10
LEAD_S = 0.3
FILL_RATE = 150_000
CALM = {"late-readers": 0, "crashing-readers": 0}
# These are divided among the reading processes, unless the members of groups are.
COUNTS = "readers", "late-readers", "crashing-readers"
# The publisher with the gap is one more process, whose own messages nobody times. This many fit its buffer for 15 s.
GAP_RATE = 2000

Settings = dict[str, object]


@dataclass
class Step:
    result: dict
    usage: dict[str, float]
    violations: list[str]
    remarks: list[str] = field(default_factory=list)


class Process:
    def __init__(self, system: System, name: str, settings: Settings, one_clock: bool = True):
        self.settings = settings
        self.file = system.folder / name
        self.runs = 0
        flags = [f"--{key}={value}" for key, value in settings.items()] + ["--one-clock"] * one_clock
        command = [*system.bench_command("some"), "--json", "--quiet", "--on-cue", "--in-step", "--drain", DRAIN_S,
                   "--history", self.file, *flags]
        self.process = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        system.cleanup.callback(self.process.wait)
        system.cleanup.callback(self.process.kill)

    def tell(self, line: object) -> None:
        print(line, file=self.process.stdin, flush=True)

    def hear(self) -> str:
        if not (line := self.process.stdout.readline()):
            raise OSError(f"the process {self.file.name} has ended")
        return line

    def finish(self) -> tuple[Path, Path]:
        """Waits for a run's end, and returns the files with its result and its history."""
        result = self.file.with_suffix(".json")
        result.write_text(self.hear())
        self.runs += 1
        return result, self.file.with_suffix(f".{self.runs - 1}")


class Crew:
    """Each member has a client of its own. Those of a group that shares its keys are in different processes too."""

    def __init__(self, system: System, settings: dict[str, str], processes: int, busiest: int):
        self.system, self.busiest = system, busiest
        self.warmup, self.seconds = int(settings["warmup"]), int(settings["seconds"])
        self.shares_groups = processes > 1 and settings["read"] == "shared" and not system.tunable
        usual = {key: value for key, value in settings.items() if key != "gap"}
        no_readers = {**usual, **CALM, "readers": 0}
        self.publishing = Process(system, "publishers", no_readers)
        self.reading = [Process(system, f"readers-{number}", self.part(usual, number, processes)) for number in range(processes)]
        gap = {**no_readers, "publishers": 1, "gap": settings.get("gap")}
        self.gaps = [Process(system, "gap", gap, one_clock=False)] if "gap" in settings else []

    def part(self, settings: dict[str, str], number: int, processes: int) -> Settings:
        counts = {key: int(settings.get(key, 0)) for key in COUNTS} | {"members": int(settings.get("members", 1))}
        for key in ["members"] if self.shares_groups else COUNTS:
            counts[key] = len(range(number, counts[key], processes))
        if self.shares_groups and number > 0:
            counts["crashing-readers"] = 0
        return {**settings, **counts, "publishers": 0, "reader-clients": counts["readers"] * counts["members"]}

    def fill(self) -> Step:
        """Publishes as much as the brokers keep, and half as much again. Memory that is touched for the first time costs many cores."""
        options = self.system.options
        messages = 1.5 * cluster.files_bytes(options) / (options.faults + 1) / 1024
        return self.step([], {"rate": FILL_RATE, "batch": 64, "compressible": 0, "warmup": 0, "seconds": math.ceil(messages / FILL_RATE)})

    def prime(self, rate: int, seconds: int) -> Step:
        return self.step(self.reading, {**CALM, "rate": rate, "warmup": 0, "seconds": seconds})

    def run_alone(self, rate: int) -> Step:
        return self.step([], {"rate": rate, "warmup": 1, "seconds": min(4, self.seconds)})

    def run(self, rate: int, victim: int) -> Step:
        return self.step([*self.reading, *self.gaps], {"rate": rate, "warmup": self.warmup, "seconds": self.seconds}, victim)

    def step(self, others: list[Process], changes: Settings, victim: int = 0) -> Step:
        crew = [self.publishing, *others]
        changes |= {"group": f"run-{self.publishing.runs}"} if self.shares_groups else {}
        # The publishers come first, since Kafka's make the topic.
        for wave in [self.publishing], others:
            for each in wave:
                its = {**changes, "rate": GAP_RATE} if each in self.gaps else changes
                each.tell(" ".join(f"{key}={value}" for key, value in its.items()))
            for each in wave:
                each.hear()
        servers, start = self.system.pids(), time.time() + LEAD_S
        for each in crew:
            each.tell(round(start * 1e3))
        began = start + changes["warmup"]
        usage, remarks = self.watch(servers, [each.process.pid for each in crew], began, began + changes["seconds"], victim)
        results, histories = zip(*[each.finish() for each in crew])
        timed = [file for each, file in zip(crew, results) if each not in self.gaps]
        if len(timed) < len(crew):
            remarks.append(f"   the gap lasted {json.loads(results[-1].read_text())['ack_ms']['max'] / 1e3:.1f} s")
        result, verdict = ask("bench", "merge", *timed), ask("check", *histories)
        for history in histories:
            history.unlink()
        return Step(result, usage, verdict["examples"], remarks)

    def watch(self, servers: list[int], clients: list[int], began: float, ended: float, victim: int) -> tuple[dict[str, float], list[str]]:
        """Cores and bytes a second between two times, and the busiest threads."""
        def sample(at: float) -> tuple[float, Counter]:
            time.sleep(max(0, at - time.time()))
            return time.time(), Counter({"sent": loopback_bytes(), **{pid: cpu_seconds(pid) for pid in servers + clients}})

        samplers = [threads.Sampler(pids) for pids in (servers, clients) if self.busiest]
        first, before = sample(began)
        if victim:
            time.sleep(1.5)
            os.kill(servers[victim - 1], signal.SIGKILL)
        last, after = sample(ended)
        for sampler in samplers:
            sampler.stop()
        used = after - before
        totals = {"servers": sum(used[pid] for pid in servers), "clients": sum(used[pid] for pid in clients), "sent": used["sent"]}
        return ({key: total / (last - first) for key, total in totals.items()},
                ["   " + threads.busiest(*sampler.between(began, ended), self.busiest) for sampler in samplers])


def ask(*words: object) -> dict:
    """A command's JSON. Its status is 1 if it found a violation."""
    return json.loads(subprocess.run([cluster.WEFT, *map(str, words), "--json"], stdout=subprocess.PIPE).stdout)


def loopback_bytes() -> int:
    line = next(line for line in Path("/proc/net/dev").read_text().splitlines() if line.strip().startswith("lo:"))
    return int(line.split(":")[1].split()[0])


def cpu_seconds(pid: int) -> float:
    """Of a process, with the threads that have ended and without its compilers. It is 0 once the process has gone."""
    def ticks(folder: Path) -> tuple[str, int]:
        with contextlib.suppress(OSError):
            name, _, fields = (folder / "stat").read_text().rpartition(")")
            return name, sum(map(int, fields.split()[11:13]))
        return "", 0

    total = ticks(Path(f"/proc/{pid}"))[1]
    compilers = sum(used for name, used in map(ticks, Path(f"/proc/{pid}/task").glob("*")) if "CompilerThre" in name)
    return (total - compilers) / os.sysconf("SC_CLK_TCK")
