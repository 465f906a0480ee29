"""Measures a machine: what its link and its disk can do, and what it uses during a step."""
import contextlib
import itertools
import mmap
import os
import re
import socket
import statistics
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from .board import sleep_until
from .plan import Plan

MIB = 1 << 20
PEERS = 3
ECHOES_PER_S = 20


def background(task, *arguments):
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


class Links:
    """The machines form a ring, and each sends to the next three, so all send and receive at once, as brokers do."""

    def __init__(self, plan):
        self.plan = plan
        self.received = Counter()
        self.listener = socket.create_server((plan.listen, plan.port_of(plan.index)))
        background(self.accept)

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                background(self.receive, self.listener.accept()[0])

    def receive(self, link):
        with contextlib.suppress(OSError), link:
            while link.recv(1) == b"?":
                link.sendall(b"!")
            buffer = bytearray(MIB)
            while count := link.recv_into(buffer):
                self.received[link] += count

    def measure(self, start):
        """Round trips come first, while all is quiet. The first second of sending does not count."""
        ring = self.plan.everyone
        here = ring.index(self.plan.index)
        trips, end = [], start + 2 + self.plan.probe
        for turn in range(1, PEERS + 1):
            background(self.send, ring[(here + turn) % len(ring)], trips if turn == 1 else None, start, end)
        sleep_until(start + 2)
        before = sum(list(self.received.values()))
        sleep_until(end)
        rate = (sum(list(self.received.values())) - before) / self.plan.probe
        return {"link_mb_s": rate / 1e6, "round_trip_ms": statistics.median(trips or [0]) * 1e3}

    def send(self, peer, trips, start, end):
        with contextlib.suppress(OSError), socket.create_connection((self.plan.hosts[peer], self.plan.port_of(peer)), 5) as link:
            sleep_until(start)
            while trips is not None and time.time() < start + 0.9:
                began = time.perf_counter()
                link.sendall(b"?")
                link.recv(1)
                trips.append(time.perf_counter() - began)
                time.sleep(0.005)
            sleep_until(start + 1)
            noise = b"." + os.urandom(MIB)
            while time.time() < end:
                link.sendall(noise)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()


def disk(folder):
    """Direct writes by one thread, each of them synced."""
    block = mmap.mmap(-1, MIB)
    block.write(os.urandom(MIB))
    file = os.open(folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)

    def seconds_for_each(size):
        began = time.perf_counter()
        for number in range(64):
            os.pwrite(file, memoryview(block)[:size], number * size)
            os.fdatasync(file)
        return (time.perf_counter() - began) / 64

    figures = {"append_mb_s": MIB / seconds_for_each(MIB) / 1e6, "overwrite_mb_s": MIB / seconds_for_each(MIB) / 1e6,
               "sync_4k_ms": seconds_for_each(4096) * 1e3}
    os.close(file)
    os.remove(folder / "probe")
    return figures


class Echoes:
    """Times bare round trips under the load, which no system on these machines could beat.

    They also keep paths awake: a large network sets one up on demand and drops it when idle, which would be charged to the next failover.
    """

    def __init__(self, plan: Plan) -> None:
        hubs = plan.roots + plan.sequencers + plan.clients
        near = [place for place in plan.servers if abs(place - plan.index) <= 8]
        self.peers = [(socket.gethostbyname(plan.hosts[place]), plan.port_of(place))
                      for place in (plan.everyone if plan.index in hubs else hubs + near) if place != plan.index]
        self.trips: list[float] = []
        self.link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.link.bind((plan.listen, plan.port_of(plan.index)))
        background(self.ask)
        background(self.answer)

    def ask(self) -> None:
        for peer in itertools.cycle(self.peers):
            with contextlib.suppress(OSError):
                self.link.sendto(b"?%f" % time.perf_counter(), peer)
            time.sleep(min(10 / len(self.peers), 1 / ECHOES_PER_S))

    def answer(self) -> None:
        while True:
            with contextlib.suppress(OSError, ValueError):
                text, peer = self.link.recvfrom(64)
                if text.startswith(b"?"):
                    self.link.sendto(text[1:], peer)
                else:
                    self.trips.append(round((time.perf_counter() - float(text)) * 1e3, 1))

    def take(self) -> list[float]:
        """The milliseconds of each round trip since the last call."""
        trips, self.trips = self.trips, []
        return trips


class Usage:
    """What the machine, a process and a folder's disk use until since(). A connection that closes meanwhile is not counted."""

    def __init__(self, pid, folder, plan, place_of_address):
        self.subjects = pid, folder, plan, place_of_address
        self.plan = plan
        self.time = time.time()
        self.ticks = [int(each) for each in Path("/proc/stat").read_text().split()[1:9]]
        self.threads, self.written, self.disk_ms = {}, 0, 0
        with contextlib.suppress(OSError):
            device = folder.stat().st_dev
            disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
            self.written, self.disk_ms = 512 * int(disk[6]), int(disk[9])
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    name, fields = re.match(r"\d+ \((.*)\) (.*)", (task / "stat").read_text()).groups()
                    self.threads[task.name, re.sub(r"[-#\d]+$|-\d+", "", name)] = sum(map(int, fields.split()[11:13]))
        self.sent, self.received, self.packets, self.filled, self.resent = (Counter() for _ in range(5))
        for line in subprocess.check_output(["ss", "-tinOH"], text=True).splitlines():
            here, peer = (re.sub(r"\[::ffff:|]", "", end) for end in line.split()[3:5])
            # Other connections may be those of a tunnel, which carries the same bytes again.
            if (place := place_of_address.get(peer.rsplit(":", 1)[0])) is not None:
                for counts, field in ((self.sent, "bytes_acked:"), (self.received, "bytes_received:"),
                                      (self.packets, "segs_out:"), (self.filled, "data_segs_out:"), (self.resent, r"retrans:\d+/")):
                    counts[place, here, peer] = sum(map(int, re.findall(rf" {field}(\d+)", line)))

    def since(self):
        now = Usage(*self.subjects)
        seconds = now.time - self.time
        ticks = [after - before for before, after in zip(self.ticks, now.ticks)]
        cores, from_racks = Counter(), Counter()
        for thread, used in now.threads.items():
            cores[thread[1]] += (used - self.threads.get(thread, 0)) / os.sysconf("SC_CLK_TCK") / seconds
        for (place, *_), count in (now.received - self.received).items():
            from_racks[self.plan.racks.get(place, -1)] += count / seconds / 1e6
        packets, filled = Counter(), Counter()
        for by_role, counts in (packets, now.packets - self.packets), (filled, now.filled - self.filled):
            for (place, *_), count in counts.items():
                by_role[self.plan.roles_of(place)] += count / seconds
        return {"busy": 100 - 100 * (ticks[3] + ticks[4]) / sum(ticks), "cores": cores.total(), "threads": cores,
                "in_mb_s": from_racks.total(), "out_mb_s": (now.sent - self.sent).total() / seconds / 1e6,
                "disk_mb_s": (now.written - self.written) / seconds / 1e6, "from_racks": from_racks,
                "packets": packets, "filled": filled, "resent": (now.resent - self.resent).total() / seconds,
                "stolen": 100 * ticks[7] / sum(ticks), "own": 100 * cores.total() / (os.cpu_count() or 1),
                "disk_busy": (now.disk_ms - self.disk_ms) / seconds / 10}
