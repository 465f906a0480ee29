#!/usr/bin/env python3
"""Backs a cluster up during trims, deletions and compaction, with and without MinIO, restores every backup, and compares every message.

It needs minio on the PATH. WEFT_TEST_PORT is the first of ten ports to use.
"""
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from local_store import WEFT, environment, start_store, weft

PORT = int(os.environ.get("WEFT_TEST_PORT", 7950))
KAFKA_PORT, STORE_PORT = PORT + 4, PORT + 9
BACKUPS = 2
ENV = environment(PORT)
NODE_ENV = ENV | {"WEFT_JAVA_OPTS": "-Xmx512m -XX:MaxDirectMemorySize=512m -XX:ActiveProcessorCount=2"}


class Message(NamedTuple):
    position: int
    topic: str
    key: str
    value: str


class Contents(NamedTuple):
    """Where the log begins, and all that was published to topics that have not been deleted."""
    start: int
    messages: list[Message]


def wait_until(what: str, condition: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.001)


def status() -> dict[str, Any]:
    return json.loads(weft(ENV, "status", "--json"))


def read(*topics: str) -> list[Message]:
    lines = weft(ENV, "read", "--format=json", *(f"--topic={topic}" for topic in topics)).splitlines()
    return [Message(*(fields[name] for name in Message._fields)) for fields in map(json.loads, lines)]


class BackupsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.prefix = self.folder / "store/bucket/log"
        self.random = random.Random(1)
        self.contents = Contents(0, [])

    def use_store(self) -> list[str]:
        self.addCleanup(self.enterContext(start_store(ENV, self.folder, STORE_PORT)).kill)
        return ["--set=archive.url=s3://bucket/log", f"--set=archive.endpoint=http://127.0.0.1:{STORE_PORT}", "--set=retention.bytes=8MiB"]

    def create(self, *settings: str) -> None:
        self.up("original", "--nodes=3", "--faults=1", f"--port={PORT}", f"--set=kafka.port={KAFKA_PORT}", "--set=segment.bytes=1MiB", *settings)
        weft(ENV, "topics", "create", "kept", "--set=retention.time=unlimited")
        weft(ENV, "topics", "create", "table", "--set=compact=true")

    def up(self, cluster: str, *options: str) -> None:
        self.addCleanup(self.down, cluster)
        weft(NODE_ENV, "cluster", "up", f"--dir={self.folder / cluster}", *options)

    def down(self, cluster: str) -> None:
        weft(ENV, "cluster", "down", f"--dir={self.folder / cluster}")

    def publish(self, topic: str, keys: int) -> None:
        records = [(f"key-{key}", self.random.randbytes(4096).hex()) for key in range(keys)]
        positions = subprocess.run([WEFT, "publish", f"--topic={topic}", "--key-separator=:", "--acks"], env=ENV, check=True, text=True, timeout=300,
                                   input="".join(f"{key}:{value}\n" for key, value in records), stdout=subprocess.PIPE).stdout.split()
        sent = [Message(int(position), topic, *record) for position, record in zip(positions, records, strict=True)]
        self.contents = self.contents._replace(messages=self.contents.messages + sent)

    def fill(self) -> None:
        weft(ENV, "topics", "create", "doomed", "--set=retention.time=unlimited")
        for topic, keys in ("doomed", 200), ("kept", 200), ("table", 200), ("plain", 3000):
            self.publish(topic, keys)

    def trim(self, position: int) -> None:
        weft(ENV, "admin", "trim", str(position))
        self.contents = self.contents._replace(start=position)

    def back_up_amid_losses(self, name: str) -> Contents:
        """The backup stands still, with its first files begun, until all that it lists of the log and two topics has gone."""
        self.fill()
        end = status()["end"]
        self.trim(end - 2900)
        taken = self.contents
        backup = self.enterContext(subprocess.Popen([WEFT, "admin", "backup", self.folder / name], env=ENV))
        self.addCleanup(backup.kill)
        wait_until("the backup copies", lambda: any((self.folder / name).glob("*.records*")))
        backup.send_signal(signal.SIGSTOP)
        weft(ENV, "topics", "delete", "doomed", "--with-messages")
        self.contents = taken._replace(messages=[message for message in taken.messages if message.topic != "doomed"])
        self.publish("table", 200)
        self.trim(end + 200)
        wait_until("the table is compacted", lambda: len(read("table")) == 200)
        backup.send_signal(signal.SIGCONT)
        self.assertEqual(backup.wait(120), 0)
        return taken

    def restore(self, name: str) -> None:
        cluster = self.folder / f"from-{name}"
        cluster.mkdir()
        for settings in (self.folder / "original").glob("*.conf"):
            weft(NODE_ENV, "restore", f"--config={shutil.copy(settings, cluster)}", str(self.folder / name))

    def assert_has(self, expected: Contents) -> None:
        self.assertTrue(read() == [message for message in expected.messages if message.position >= expected.start], "the log differs")
        kept = ("kept", "doomed")
        self.assertTrue(read(*kept) == [message for message in expected.messages if message.topic in kept], "the kept topics differ")
        table = [message for message in expected.messages if message.topic == "table"]
        self.assertTrue(set({message.key: message for message in table}.values()) <= set(read("table")) <= set(table), "the table differs")

    def assert_restored(self, backups: dict[str, Contents]) -> None:
        for name, expected in backups.items():
            self.up(f"from-{name}")
            self.assert_has(expected)
            wait_until("it has its own files", lambda: not status()["archive"]["adopting"])
            self.down(f"from-{name}")

    def back_up_and_restore(self) -> dict[str, Contents]:
        backups = {f"backup-{number}": self.back_up_amid_losses(f"backup-{number}") for number in range(BACKUPS)}
        self.down("original")
        self.originals = list(self.prefix.glob("*"))
        for name in backups:
            self.restore(name)
        self.assert_restored(backups)
        return backups

    def test_backups_of_brokers_restore_whole(self) -> None:
        self.create()
        self.back_up_and_restore()

    def test_backups_with_a_store_restore_whole_and_come_to_need_nothing_of_the_original(self) -> None:
        self.create(*self.use_store())
        backups = self.back_up_and_restore()
        [history] = self.originals
        shutil.rmtree(history)
        self.assert_restored(backups)

    def test_a_copy_of_the_folders_deletes_nothing_that_the_original_lists(self) -> None:
        self.create(*self.use_store())
        self.fill()
        expected = self.contents
        wait_until("all is archived", lambda: status()["archived_end"] == len(expected.messages) and status()["local_start"] > 0)
        self.down("original")
        shutil.copytree(self.folder / "original", self.folder / "copy")

        self.up("copy")
        weft(ENV, "topics", "delete", "doomed", "kept", "table", "--with-messages")
        self.trim(len(expected.messages))
        wait_until("it lists nothing", lambda: status()["archive"]["bytes"] == 0)
        self.down("copy")

        self.up("original")
        self.assert_has(expected)


if __name__ == "__main__":
    unittest.main()
