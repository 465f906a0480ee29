"""What all the systems that can be measured have in common."""
import contextlib
import math
import shutil
import socket
import subprocess
import time

from . import cluster

# For clients that keep their messages on the heap.
LARGE_HEAP = ["-Xms4g", "-Xmn2g"]


class System:
    """Has start(), a folder, pids(), and bench_command(tuning), which runs weft bench against it."""
    tunable = False

    def __init__(self, case, data, options, cleanup):
        self.case, self.data, self.options, self.cleanup = case, data, options, cleanup

    def scratch(self, parent):
        return self.cleanup.enter_context(cluster.scratch(parent))

    def kept_bytes(self, servers: int) -> int:
        """What each of so many servers may keep."""
        return cluster.files_bytes(self.options) // servers

    def pid_flags(self):
        return [f"--pids={pid}" for pid in self.pids()]

    def syncs(self):
        """How many there have been, if it is known."""
        return math.nan


class Servers(System):
    """A system of plain processes, which share a folder and a log."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.folder = self.scratch(self.data)
        self.log = self.folder / f"{self.case}.log"
        self.processes = []
        self.cleanup.callback(self.stop)

    def write(self, name, settings):
        (self.folder / name).write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return self.folder / name

    def spawn(self, command):
        with self.log.open("a") as log:
            self.processes.append(subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, cwd=self.folder))
        return self.processes[-1]

    def finish(self, command):
        if self.spawn(command).wait():
            self.fail()
        self.processes.pop()

    def await_answer(self, process, port, request=b""):
        """Waits until the port takes a connection, and answers the request if there is one."""
        deadline = time.monotonic() + 90
        while process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 5) as link:
                link.sendall(request)
                if not request or link.recv(4):
                    return
            time.sleep(0.2)
        self.fail()

    def fail(self):
        raise OSError(f"{self.case} did not start. Its log ends:\n{self.log.read_text()[-2000:]}")

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if self.options.logs and self.log.exists():
            self.options.logs.mkdir(parents=True, exist_ok=True)
            shutil.copy(self.log, self.options.logs)

    def pids(self):
        return [process.pid for process in self.processes]
