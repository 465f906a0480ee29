"""Runs the clients against a cluster and records what they send and get back.

It kills and pauses its own client processes, and never touches a node.
"""

import itertools
import json
import os
import random
import select
import signal
import subprocess
import sys
import threading
import time
import zlib
from collections import defaultdict
from pathlib import Path

from operation_rules import REFUSAL

HERE = Path(__file__).resolve().parent


class Stuck(Exception):
    """Something that must make progress did not."""


class Tools:
    """The command lines for one build of Weft, and for the clients, which it compiles.

    An `old` build gets only the clients that release 0.1 can compile.
    """

    @staticmethod
    def find_lib(weft):
        return Path(subprocess.check_output([weft, "--print-lib"], text=True).strip())

    def __init__(self, lib, classes, old=False):
        self.lib, self.classes, self.main = lib, classes, "Recorder" if old else "NewerRecorder"
        if not classes.exists():
            sources = sorted((HERE / "clients").glob("*.java" if old else "**/*.java"))
            javac = ["javac", "-proc:none", "-cp", f"{self.lib}/*", "-d", classes]
            subprocess.run([*javac, *sources], check=True)

    def java(self, options, *args, optimized=False):
        """The same JVM as bin/weft starts, but small enough for many to share a machine."""
        return ["java", f"@{self.lib}/all.options", f"@{self.lib}/{options}.options", "-Xmx1g",
                "-XX:ActiveProcessorCount=4", f"-XX:TieredStopAtLevel={4 if optimized else 1}",
                "-cp", f"{self.lib}/*:{self.classes}", *map(str, args)]

    def weft(self, *args):
        return self.java("node" if args[0] == "node" else "command", "io.weft.cli.Main", *args)


class History:
    """The Python twin of clients/History.java."""

    def __init__(self, folder, name, /, **header):
        self.name, self.header = name, header
        self.file = open(folder / f"{name}.history", "wb", buffering=0)
        self.file.write(json.dumps(header).encode() + b"\n")

    def event(self, kind, *fields):
        line = " ".join(map(str, (kind, time.monotonic_ns(), *fields)))
        self.file.write(line.replace("\n", " ").encode() + b"\n")


def save_threads(process, path):
    """Keeps a JVM's stacks, for whoever has to find out why it was stuck."""
    with open(path, "wb") as file:
        subprocess.run(["timeout", "15", "jstack", str(process.pid)], stdout=file, stderr=file)


def content(topic, key, value):
    return f"{topic}/{key or '-'}/{zlib.crc32(value.encode())}"


class Recording:
    """All clients of one run. `hosts` are two command prefixes that place a client on a host.

    `builds` has one build, or an old and a new one, which then take turns.
    """

    def __init__(self, builds, folder, env, seed, rate, patience, hosts=((), ()), bulk_rate=0, crowd_rate=0,
                 **run):
        self.builds, self.folder, self.patience, self.hosts = builds, folder, patience, hosts
        self.tools = builds[0]  # The operator's, which is upgraded last.
        self.turns = defaultdict(lambda: itertools.cycle(builds))
        self.env, self.bulk_rate = {**os.environ, **env}, bulk_rate
        self.crowd = (300, crowd_rate // 2) if crowd_rate else (30, rate // 8)  # On each host.
        self.random = random.Random(seed)
        self.rate = max(1, rate // 14)  # About fourteen publishers are busy at a time.
        self.numbers = itertools.count(1)
        self.clients, self.children, self.threads = {}, [], []
        self.http_groups: list[str] = []
        self.calm = threading.Event()
        folder.mkdir(parents=True)
        self.base = self.await_status(lambda status: status["ready"], "ready")["end"]
        self.history = History(folder, "run", kind="run", base=self.base, **run)

    # The weft command

    def weft(self, *args, env=None, text=None):
        """A variable that `env` sets to None is left out."""
        env = {key: value for key, value in {**self.env, **(env or {})}.items() if value is not None}
        try:
            return subprocess.run(self.tools.weft(*args), env=env, input=text or "", capture_output=True,
                                  text=True, timeout=self.patience)
        except subprocess.TimeoutExpired as e:
            raise Stuck(f"weft {args} did not return in {self.patience} s") from e

    def await_status(self, condition, what):
        """Returns the first status that meets the condition."""
        deadline = time.monotonic() + self.patience
        while True:
            answer = self.weft("status", "--json")
            if answer.returncode == 0 and condition(status := json.loads(answer.stdout)):
                return status
            if time.monotonic() > deadline:
                raise Stuck(f"not {what} after {self.patience} s: {answer.stderr} {answer.stdout}")
            time.sleep(0.2)

    # Client processes

    def spawn(self, name, command, env=None):
        with open(self.folder / f"{name}.log", "ab") as log:
            child = subprocess.Popen(command, env={**self.env, **(env or {})}, stderr=log, text=True,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1,
                                     start_new_session=True)
        self.children.append(child)
        return child

    def start_client(self, prefix, host, clients, env=None, tools=None):
        name = f"{prefix}{next(self.numbers)}"
        if clients.startswith("http-"):
            command = [sys.executable, HERE / "http_worker.py", self.folder, name, self.random.getrandbits(60), self.base]
            self.clients[name] = self.spawn(name, [*host, *map(str, command), *clients.split()], env)
            return name
        tools = tools or next(self.turns[clients if prefix == "victim" else "others"])
        self.history.event("client", name, tools.main)
        # Kafka's client decrypts in Java. Without the optimizing compiler it cannot follow a heavy log.
        command = tools.java("command", tools.main, self.folder, name, self.random.getrandbits(60),
                             self.base, self.rate, *clients.split(), optimized="kafka-read" in clients or "crowd" in clients)
        self.clients[name] = self.spawn(name, [*host, *command], env)
        return name

    def kill_client(self, name):
        child = self.clients.pop(name)
        if child.poll() is not None:
            self.history.event("crash", f"client {name} exited with {child.returncode}")
        child.kill()
        child.wait()

    def start(self):
        """Starts the load."""
        self.start_client("witness", (), "publish:plain publish:idle publish:quiet read:direct read:spot")
        common = "publish:plain publish:hasty publish:brittle read:spot read:tail "
        self.start_client("east", self.hosts[0], common + "read:all read:share0 group:shared:steady")
        self.start_client("west", self.hosts[1], common + "read:topics read:share1 "
                          "group:shared:fickle group:exclusive:fickle")
        for host in self.hosts:
            self.start_client("crowd", host, "crowd-publish:%d:%d read:spot-some" % self.crowd + " read:some" * 6
                              + " read:topics group:crowded:steady group:crowded:steady group:crowded:fickle")
        if "WEFT_CA_FILE" in self.env:
            self.start_limited_user()
        for name, host in zip(("named1", "named2"), self.hosts):
            self.background(self.harass, host, f"publish:{name} publish:plain "
                            "group:shared:steady group:exclusive:steady", 5)
        if "AUDIT_KAFKA" in self.env:
            self.start_client("steady", self.hosts[0], "kafka-publish:plain kafka-read:orders "
                              "kafka-read:quiet kafka-read:__weft_log kafka-group")
            self.background(self.harass, self.hosts[1], "kafka-publish:plain kafka-group", 10)
        if self.bulk_rate:
            self.start_bulk()
        self.background(self.publish_lines)
        self.background(self.load_file)
        self.await_acknowledgement("at the start")

    def start_newer(self):
        """Starts the clients whose promises an older version did not make."""
        self.tools = self.builds[-1]
        settings = self.await_status(lambda status: status["settings"], "upgraded")["settings"]
        self.history.event("newer")
        self.http_groups = [f"http-{mode}-{self.base}" for mode in ("shared", "exclusive")]
        members = "http-group:shared http-group:exclusive"
        self.start_client("web", self.hosts[0], f"http-publish:web1 {members}")
        self.background(self.harass, self.hosts[1], f"http-publish:web2 {members}", 6)
        # No link of this host is cut: a request that only the network holds up may land after its retry.
        clients = "switch-topics lag choosing-group:steady"
        if "AUDIT_KAFKA" in self.env:
            clients += " kafka-search kafka-idle-groups kafka-restarts kafka-publish:repeating"
        self.start_client("asker", (), clients, tools=self.tools)
        clients = "choosing-group:fickle choosing-group:fickle"
        if settings["batch.max.bytes"] == "4MiB":
            clients += " refused-publish:size:plain refused-publish:size:stopping"
        self.start_client("chooser", self.hosts[1], clients, tools=self.tools)
        if "WEFT_CA_FILE" in self.env:
            env = self.create_user("picky", *(f"--publish={topic}" for topic in ("orders", "trucks", "notes")))
            self.start_client("picky", self.hosts[0], "refused-publish:rights:plain "
                              "refused-publish:rights:stopping", env, self.tools)
            env = self.create_user("narrow", "--read=trucks", "--read=notes")
            self.start_client("narrow", self.hosts[1], "read:topics read:spot-topics", env, self.tools)
            self.background(self.overreach, *self.create_watcher())

    def start_bulk(self):
        """Ten publishers of large batches share the rate. Some time out, and some are killed."""
        def bulk(*styles):
            return " ".join(f"bulk-publish:{style}:{self.bulk_rate // 10}" for style in styles)

        for host in self.hosts:
            self.start_client("bulk", host, bulk("plain", "plain", "plain", "hasty"))
        self.background(self.harass, self.hosts[0], bulk("plain", "named3"), 8)
        if "AUDIT_KAFKA" in self.env:
            self.start_client("bulk", self.hosts[1], "kafka-publish:bulk")

    def background(self, task, *args):
        def guarded():
            try:
                task(*args)
            except Stuck as e:
                self.history.event("stuck", e)
            except Exception as e:
                self.history.event("crash", f"the recorder's {task.__name__}: {e!r}")
                raise

        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def harass(self, host, clients, pause_s):
        """Replaces a client process again and again, after a kill or while it is paused."""
        old = self.start_client("victim", host, clients)
        while not self.calm.wait(self.random.uniform(pause_s, 2.5 * pause_s)):
            if self.random.random() < 0.5:
                self.history.event("fault", "client-kill", old)
                self.kill_client(old)
                old = self.start_client("victim", host, clients)
            else:
                self.history.event("fault", "client-pause", old)
                self.clients[old].send_signal(signal.SIGSTOP)
                new = self.start_client("victim", host, clients)
                self.calm.wait(pause_s)
                self.clients[old].send_signal(signal.SIGCONT)
                self.calm.wait(2.5)
                self.kill_client(old)
                old = new

    def create_user(self, name, *rights):
        """Returns the variables with which a client is that user."""
        token = self.folder / f"{name}.token"
        token.write_text(self.attempt("may", "tokens", "create", f"{name}-{self.base}", *rights).stdout)
        return {"WEFT_TOKEN_FILE": str(token)}

    def start_limited_user(self):
        """A user who may read one topic and publish to none tries both."""
        env = self.create_user("limited", "--read", "orders")
        self.start_client("limited", (), "read:rights", env)
        history = History(self.folder, "forbidden", kind="publisher", forbidden=True)
        history.event("send", "forbidden.0", content("orders", None, "forbidden.0"), "-", 0)
        answer = self.attempt("may-not", "publish", "--topic", "orders", "--acks", env=env, text="forbidden.0\n")
        self.record_outcome(history, "forbidden.0", answer.stdout.strip() or "lost")

    def create_watcher(self):
        """Makes an idle group, and a user who may watch it and read its topic."""
        group = f"watched-{self.base}"
        self.attempt("may", "read", "--group", group, "--topic", "orders", "--from", "end", "--count", 1, "--follow")
        return group, self.create_user("watched", "--watch", group, "--read", "orders")

    def leave_group(self, topic, position):
        """Makes a group that reads one message from a position on, and stops. Returns its name and its commit."""
        group = f"left-{self.base}-{next(self.numbers)}"
        self.attempt("may", "read", "--group", group, "--topic", topic, "--from", position, "--count", 1)
        return group, json.loads(self.attempt("may", "groups", "describe", group, "--json").stdout)["position"]

    def attempt(self, right, *args, env=None, text=None):
        """Repeats a command that was neither granted nor refused, while patience lasts."""
        def is_undecided(answer):
            if right == "may":
                return "no answer" in answer.stderr
            return answer.returncode == 1 and not REFUSAL.search(answer.stderr)

        deadline = time.monotonic() + self.patience
        while is_undecided(answer := self.weft(*args, env=env, text=text)) and time.monotonic() < deadline:
            self.history.event("undecided", args, answer.stderr)
        self.history.event("attempt", right, answer.returncode, args, answer.stderr)
        return answer

    def overreach(self, group, env):
        """The watcher tries to do more than look, during the faults and after, and is then revoked."""
        describe = ("groups", "describe", group, "--json")
        forbidden = [("groups", "reset", group, "--to", "end"), ("groups", "delete", group),
                     ("read", "--group", group, "--topic", "orders", "--count", 1),
                     ("groups", "describe", f"shared-{self.base}"),
                     ("read", "--topic", "trucks", "--count", 1)]
        while not self.calm.wait(5):
            self.attempt("may-not", *self.random.choice(forbidden), env=env)
        self.await_acknowledgement("after the faults")
        for command in forbidden:
            self.attempt("may-not", *command, env=env)
        self.attempt("may", *describe, env=env)
        self.attempt("may", "tokens", "revoke", group)
        time.sleep(3)  # A revocation takes "about a second".
        self.attempt("may-not", *describe, env=env)

    def await_acknowledgement(self, when, client="witness"):
        """Waits until the client has a message acknowledged that it sends from now on."""
        deadline = time.monotonic() + self.patience
        offsets = {path: path.stat().st_size for path in self.folder.glob(f"{client}*-plain-*")}
        while time.monotonic() < deadline:
            time.sleep(0.1)
            for path in self.folder.glob(f"{client}*-plain-*"):
                with open(path) as file:
                    file.seek(offsets.get(path, 0))
                    events = [line.split() for line in file.read().split("\n")[1:-1]]
                sent = {event[2] for event in events if event[0] == "send"}
                if any(event[0] == "ack" and event[2] in sent for event in events):
                    return
        raise Stuck(f"no new message was acknowledged in {self.patience} s {when}")

    # Clients on the weft command

    @staticmethod
    def record_outcome(history, message, word):
        if word.isdigit():
            history.event("ack", message, word)
        else:
            history.event(word, message, "-")

    def publish_lines(self):
        """Runs `weft publish --acks` for a few seconds at a time, with a short timeout."""
        while not self.calm.is_set():
            name = f"lines{next(self.numbers)}"
            history = History(self.folder, name, kind="publisher", timeout_ms=1000)
            child = self.spawn("lines", next(self.turns["lines"]).weft(
                "publish", "--topic", "trucks", "--key-separator", "=", "--acks", "--timeout", 1))

            def record_outcomes():
                for number, line in enumerate(child.stdout):
                    self.record_outcome(history, f"{name}.{number}", line.strip())

            listener = threading.Thread(target=record_outcomes, daemon=True)
            listener.start()
            try:
                for number in range(600):
                    message, key = f"{name}.{number}", f"k{number % 300}"
                    value = f"{message} é=\t"
                    history.event("send", message, content("trucks", key, value), "-", number)
                    child.stdin.write(f"{key}={value}\n")
                    if self.calm.wait(0.015):
                        break
                child.stdin.close()
            except BrokenPipeError:
                pass  # It could not open, or has ended. Its exit status says so.
            listener.join(self.patience)
            if listener.is_alive():
                raise Stuck(f"weft publish ({name}) did not exit")
            history.event("exit", child.wait())

    def load_file(self):
        """Loads one growing file with `weft publish --name --resume`, killing every run but the last."""
        history = History(self.folder, "file", kind="file")
        command = ("publish", "--topic", "notes", "--name", f"file-{self.base}", "--resume")
        lines = []

        def add_line():
            message = f"file.{len(lines)}"
            history.event("send", message, content("notes", None, message), "-", len(lines))
            lines.append(message + "\n")

        while not self.calm.is_set():
            child = self.spawn("file", next(self.turns["file"]).weft(*command))
            killer = threading.Timer(self.random.uniform(3, 9), child.kill)
            killer.start()
            try:
                child.stdin.write("".join(lines))
                while not self.calm.wait(0.02):
                    add_line()
                    child.stdin.write(lines[-1])
            except BrokenPipeError:
                pass  # Killed, as planned.
            killer.join()
            child.wait()
            self.history.event("fault", "client-kill", "file")
        add_line()
        deadline = time.monotonic() + self.patience
        trust = ()
        while (answer := self.weft(*command, *trust, text="".join(lines))).returncode != 0:
            if len(self.builds) > 1 and "--trust-input" in answer.stderr:
                trust = ("--trust-input",)  # Lines of the old build have been trimmed.
            if time.monotonic() > deadline:
                raise Stuck(f"weft publish --resume still fails: {answer.stderr}")
        history.event("closed")
        # Lines that an old build published have no fingerprint, and may have been trimmed.
        for changed in {len(lines) - 1, 0 if len(self.builds) == 1 else len(lines) - 1}:
            self.resume_other(command, [*lines[:changed], "other\n", *lines[changed + 1:], "more\n"])
        self.resume_other(command, lines[:-1])

    def resume_other(self, command, lines):
        answer = self.weft(*command, text="".join(lines))
        self.history.event("other-input", answer.returncode, answer.stderr)

    def read_with_command(self, end):
        """Reads the last messages with `weft read`, and again in two steps as a group."""
        first = max(self.base, end - 5000)
        group = ("--group", f"command-{self.base}")
        for name, runs in (("read", [()]), ("read-group", [(*group, "--count", 777), group])):
            history = History(self.folder, name, kind="reader")
            history.event("seek", first)
            for options in runs:
                answer = self.weft("read", "--from", first, "--format", "json", *options)
                for message in map(json.loads, answer.stdout.splitlines()):
                    value = message["value"]
                    history.event("message", message["position"], value.split(" ")[0],
                                  content(message["topic"], message["key"], value), "-", "-")
                if answer.returncode != 0:
                    history.event("error", "read", "FAILED", answer.stderr)
            history.event("at", end)

    # The end of a run

    def tell_all(self, order):
        """Gives every client process an order, and waits until each has carried it out."""
        deadline = time.monotonic() + self.patience
        for child in self.clients.values():
            if child.poll() is None:
                child.stdin.write(order + "\n")
        for name, child in self.clients.items():
            if not select.select([child.stdout], [], [], max(0, deadline - time.monotonic()))[0]:
                save_threads(child, self.folder / f"{name}.threads")
                self.history.event("stuck", f"{name} did not '{order}' in {self.patience} s")
            else:
                child.stdout.readline()
        self.history.event("obeyed", order, f"in {time.monotonic() - deadline + self.patience:.1f} s")

    def finish(self):
        """Call it once the faults are over. Every client must then get to the end of the log."""
        self.calm.set()
        self.await_acknowledgement("after the faults")
        for thread in self.threads:
            thread.join()
        self.tell_all("stop")
        asked = time.monotonic_ns()
        status = self.await_status(lambda status: status["ready"], "ready")
        self.history.event("bounds", asked, status["start"], status["end"])
        self.read_at_end(status["end"])
        self.tell_all(f"finish {status['end']}")
        for group in self.http_groups:
            self.await_commit(group, status["end"])
        self.history.event("finished", status["end"])

    def await_commit(self, group: str, end: int) -> None:
        deadline = time.monotonic() + self.patience
        while (answer := self.weft("groups", "describe", group, "--json")).returncode or json.loads(answer.stdout)["position"] < end:
            if time.monotonic() > deadline:
                raise Stuck(f"{group} did not commit {end}: {answer.stderr} {answer.stdout}")

    def read_at_end(self, end: int) -> None:
        self.read_with_command(end)
        self.start_client("last", (), "read:final")

    def kill_clients(self):
        for name in list(self.clients):
            self.kill_client(name)

    def close(self):
        """Ends every process that this recording started."""
        self.calm.set()
        for thread in self.threads:
            thread.join(10)
        self.kill_clients()
        for child in self.children:
            child.kill()
            child.wait()
