"""Samples what the threads of some processes do, from Linux's /proc."""
import contextlib
import re
import threading
import time
from collections import Counter
from pathlib import Path


class Sampler:
    """Keeps a sample a second of each thread's wake-ups and CPU time, and of the counters that a function returns."""

    def __init__(self, pids, counters=dict):
        self.pids = pids
        self.counters = counters
        self.counts = []
        self.samples = []
        self.stopped = False
        threading.Thread(target=self.run, daemon=True).start()

    def stop(self):
        self.stopped = True

    def run(self):
        while not self.stopped:
            began, threads = time.time(), {}
            self.counts.append((began, self.counters()))
            for pid in self.pids:
                with contextlib.suppress(OSError):
                    for task in Path(f"/proc/{pid}/task").iterdir():
                        with contextlib.suppress(OSError):
                            threads[task.name] = sample(task)
            self.samples.append(((began + time.time()) / 2, threads))
            time.sleep(max(0.1, began + 1 - time.time()))

    def between(self, first, last):
        """Wake-ups a second and cores, for each kind of thread, from the samples that lie between two Unix times."""
        inside = [each for each in self.samples if first <= each[0] <= last]
        if len(inside) < 2:
            return Counter(), Counter()
        (began, before), (ended, after) = inside[0], inside[-1]
        wakeups, cores = Counter(), Counter()
        for task, (kind, sleeps, cpu_ns) in after.items():
            _, earlier_sleeps, earlier_ns = before.get(task, (kind, 0, 0))
            wakeups[kind] += (sleeps - earlier_sleeps) / (ended - began)
            cores[kind] += (cpu_ns - earlier_ns) / 1e9 / (ended - began)
        return wakeups, cores

    def rates_between(self, first, last):
        """How much each counter rose in a second."""
        inside = [each for each in self.counts if first <= each[0] <= last]
        if len(inside) < 2:
            return Counter()
        (began, before), (ended, after) = inside[0], inside[-1]
        return {name: (after[name] - before[name]) / (ended - began) for name in after}


def busiest(wakeups, cores, count):
    return ", ".join(f"{kind} {used:.2f}/{wakeups[kind]:.0f}" for kind, used in cores.most_common(count))


def sample(task):
    name, sleeps = re.match(r"Name:\t(.*?)\n.*\nvoluntary_ctxt_switches:\t(\d+)", (task / "status").read_text(), re.S).groups()
    return re.sub(r"[-#\d]+$|-\d+", "", name), int(sleeps), int((task / "schedstat").read_text().split()[0])
