#!/usr/bin/env python3
"""Publishes a log that is ten times the brokers' disks, with MinIO over TLS as the archive, and reads it back. Nodes and MinIO are killed during both.

It needs minio, kcat and openssl on the PATH, and 3 GB of disk. WEFT_TEST_PORT is the first of ten ports to use.
"""
import base64
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from local_store import WEFT, await_local_start, environment, start_store, use_tls, weft

PORT = int(os.environ.get("WEFT_TEST_PORT", 7940))
KAFKA_PORT, STORE_PORT = PORT + 4, PORT + 9
NODES = 3
DISK_BYTES = 48 << 20
VALUE_BYTES = 8192
MESSAGES = 11 * NODES * DISK_BYTES // VALUE_BYTES
ENV = environment(PORT) | {"WEFT_JAVA_OPTS": "-Xmx512m -XX:MaxDirectMemorySize=512m -XX:ActiveProcessorCount=2"}


def line(number: int) -> bytes:
    return base64.b64encode(random.Random(number).randbytes(VALUE_BYTES * 3 // 4)) + b"\n"


class ObjectStorageTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster = f"--dir={self.folder / 'cluster'}"
        self.node_env = ENV | {"WEFT_JAVA_OPTS": f"{ENV['WEFT_JAVA_OPTS']} {use_tls(self.folder)}"}
        self.start_store()
        self.addCleanup(weft, ENV, "cluster", "down", self.cluster)
        weft(self.node_env, "cluster", "up", self.cluster, f"--nodes={NODES}", "--faults=1", f"--port={PORT}", f"--set=kafka.port={KAFKA_PORT}",
             f"--set=retention.bytes={DISK_BYTES}", "--set=archive.url=s3://bucket/some/prefix", f"--set=archive.endpoint=https://127.0.0.1:{STORE_PORT}")
        weft(ENV, "topics", "create", "events", "--partitions=1")

    def spawn(self, *command: str, **pipes: Any) -> Any:
        process = self.enterContext(subprocess.Popen(command, env=ENV, **pipes))
        self.addCleanup(process.kill)
        return process

    def start_store(self) -> None:
        self.store = self.enterContext(start_store(ENV, self.folder, STORE_PORT))
        self.addCleanup(self.store.kill)

    def disturb(self, number: int) -> None:
        """Kills each node and then the store, evenly over a pass through the messages, and starts a node again halfway to the next."""
        step, rest = divmod(number, MESSAGES // (2 * NODES + 3))
        if rest != 0 or step == 0:
            return
        if step % 2 == 0:
            weft(self.node_env, "cluster", "up", self.cluster)
        elif step // 2 < NODES:
            os.kill(json.loads(weft(ENV, "cluster", "nodes", self.cluster, "--json"))[step // 2]["pid"], signal.SIGKILL)
        elif step // 2 == NODES:
            self.store.kill()
            self.store.wait()
            self.start_store()

    def publish(self) -> None:
        publisher = self.spawn(WEFT, "publish", "--topic=events", stdin=subprocess.PIPE)
        for number in range(MESSAGES):
            self.disturb(number)
            publisher.stdin.write(line(number))
        publisher.stdin.close()
        self.assertEqual(publisher.wait(300), 0)

    def test_the_whole_log_comes_back(self) -> None:
        self.publish()
        status = await_local_start(ENV, 0.9)
        self.assertEqual((status["start"], status["end"]), (0, MESSAGES))

        reader = self.spawn(WEFT, "read", stdout=subprocess.PIPE)
        for number in range(MESSAGES):
            self.disturb(number)
            self.assertTrue(reader.stdout.readline() == line(number), f"message {number} differs")
        self.assertEqual((reader.stdout.read(), reader.wait(60)), (b"", 0))

        consumer = self.spawn("timeout", "300", "kcat", "-C", "-q", "-e", "-b", f"127.0.0.1:{KAFKA_PORT}", "-t", "events", "-f", "%o %s\n",
                              stdout=subprocess.PIPE)
        for number in range(MESSAGES):
            self.assertTrue(consumer.stdout.readline() == b"%d %s" % (number, line(number)), f"record {number} differs")
        self.assertEqual((consumer.stdout.read(), consumer.wait(60)), (b"", 0))


if __name__ == "__main__":
    unittest.main()
