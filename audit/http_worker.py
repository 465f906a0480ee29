"""A client process with a named publisher and members of groups over HTTP. It follows the rules of docs/http.md, and no more.

Arguments: the folder, its name, a seed, the log's base, and its clients: `http-publish:NAME`, `http-group:shared`, `http-group:exclusive`.
It takes the same orders on its input as clients/Recorder.java.
"""

import base64
import itertools
import json
import os
import random
import sys
import threading
import time
import traceback
import zlib
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

from http_nodes import BROKEN, TRY_AGAIN, Answer, Nodes, lines
from recording import History, content

GROUP_TOPICS = ["orders", "trucks"]
WINDOW = 16
SILENCE_S = 10
stopping = threading.Event()


def insist(nodes: Nodes, target: str, body: str, **headers: str) -> Answer:
    while (answer := nodes.post(target, body, headers))[0] in TRY_AGAIN:
        time.sleep(0.05)
    return answer


class Publisher:
    """Its batches overlap and go to any node. Some attempts hang up at once, so repeats race with them."""

    def __init__(self, nodes: Nodes, history: History, name: str) -> None:
        self.nodes, self.history, self.name = nodes, history, name
        self.window: deque[tuple[list[str], Future[Answer]]] = deque()
        self.is_fenced = False

    def run(self) -> None:
        self.history.event("opening")
        status, opened = insist(self.nodes, f"/v1/publishers/{self.name}", "", **{"Idempotency-Key": self.history.name})
        if status != 200:
            return self.history.event("error", "open", status, opened)
        self.history.event("opened", opened["count"])
        sequence, draw = opened["count"], self.nodes.random
        with ThreadPoolExecutor(WINDOW) as pool:
            while not self.is_fenced and not stopping.wait(draw.choice([0, 0, 0, 0.1])):
                ids = [f"{self.history.name}.{sequence + index}" for index in range(draw.randint(1, 4))]
                body = "\n".join(self.draft(message, sequence) for message in ids)
                target = f"/v1/messages?session={opened['session']}&sequence={sequence}"
                self.window.append((ids, pool.submit(insist, self.nodes, target, body)))
                sequence += len(ids)
                while self.window and (len(self.window) == WINDOW or self.window[0][1].done()):
                    self.settle_oldest()
            while self.window:
                self.settle_oldest()
        self.history.event("closed")

    def draft(self, message: str, batch: int) -> str:
        draw = self.nodes.random
        topic, key = draw.choice([*GROUP_TOPICS, "notes"]), f"k{draw.randrange(300)}"
        value = f"{message} {'é' * draw.randrange(100)}"
        timestamp = time.time_ns() // 10**6
        self.history.event("send", message, content(topic, key, value), timestamp, batch)
        return json.dumps({"topic": topic, "key": key, "value": value, "timestamp": timestamp})

    def settle_oldest(self) -> None:
        ids, future = self.window.popleft()
        status, answer = future.result()
        self.is_fenced |= status not in (200, 410)
        if status not in (200, 409, 410):
            self.history.event("error", "publish", status, answer)
        for index, message in enumerate(ids):
            self.history.event(*(("unknown", message, "FENCED") if self.is_fenced else ("ack", message, answer["position"] + index)))


class Member:
    """One stream. What it has read since its last commit is recorded as a poll."""

    def __init__(self, nodes: Nodes, history: History) -> None:
        self.nodes, self.history, self.group = nodes, history, history.header["group"]
        self.committed = ""
        self.uncommitted = 0
        self.held: set[int] = set()

    def run(self, base: int) -> None:
        draw = self.nodes.random
        target = (f"/v1/messages?follow=true&accept_loss=true&max_uncommitted=2000&from=kept:{base}&group={self.group}"
                  f"&shared={self.history.header['by_key']}" + "".join(f"&topic={topic}" for topic in GROUP_TOPICS))
        leaves = time.monotonic() + draw.uniform(2, 40)
        self.history.event("opening")
        with self.nodes.request(target, None, {}, SILENCE_S) as answer:
            if answer.status == 200:
                self.history.event("poll")
            for line in lines(answer):
                if "error" in line:
                    return self.history.event("error", "open", line["error"].upper(), line["message"])
                if "position" in line:
                    self.record(line)
                if "position" not in line or self.uncommitted > draw.randrange(20, 1000):
                    self.take_break(line)
                if time.monotonic() > leaves and not stopping.is_set():
                    return

    def record(self, line: dict[str, Any]) -> None:
        value = base64.b64decode(line["value_base64"]) if "value_base64" in line else line["value"].encode()
        self.history.event("slots", line["slot"])
        self.history.event("message", line["position"], value.split()[0].decode(),
                           f"{line['topic']}/{line['key'] or '-'}/{zlib.crc32(value)}", "-", "-")
        self.uncommitted += 1

    def take_break(self, line: dict[str, Any]) -> None:
        notice = line.get("notice")
        if notice == "lost":
            self.history.event("taken", *self.held.intersection(line["slots"]))  # Others were revoked before.
            self.history.event("gone")
        elif notice == "trimmed":
            self.history.event("trimmed", line["to"])
        if line["receipt"] != self.committed:
            self.commit(line["receipt"])
        if notice in ("assigned", "revoked"):
            self.history.event(notice, *line["slots"])
        (self.held.update if notice == "assigned" else self.held.difference_update)(line.get("slots", ()))
        self.history.event("poll")

    def commit(self, receipt: str) -> None:
        self.history.event("commit")
        status, answer = insist(self.nodes, f"/v1/groups/{self.group}/commit", json.dumps({"receipt": receipt}))
        self.history.event(*(["committed"] if status == 200 else ["error", "commit", answer["error"].upper(), answer["message"]]))
        self.committed, self.uncommitted = receipt, 0


def main() -> None:
    folder, process, seed, base, *clients = sys.argv[1:]
    numbers, chance = itertools.count(), random.Random(seed)

    def history(**header: Any) -> History:
        return History(Path(folder), f"{process}-http-{next(numbers)}", **header)

    def publish(nodes: Nodes, name: str) -> None:
        Publisher(nodes, history(kind="publisher", name=f"{name}-{base}", stops=True), f"{name}-{base}").run()

    def follow(nodes: Nodes, mode: str) -> None:
        while True:
            joined = history(kind="member", group=f"http-{mode}-{base}", by_key=mode == "shared", topics=GROUP_TOPICS)
            try:
                Member(nodes, joined).run(int(base))
            except BROKEN:
                pass
            joined.file.close()
            time.sleep(0.3)

    def start(task: Callable[[Nodes, str], None], argument: str) -> threading.Thread:
        thread = threading.Thread(target=task, args=(Nodes(dict(os.environ), chance.getrandbits(60)), argument), daemon=True)
        thread.start()
        return thread

    def crash(failure: threading.ExceptHookArgs) -> None:
        history(kind="crash").event("crash", *traceback.format_exception(failure.exc_value))

    threading.excepthook = crash
    roles = [client.split(":") for client in clients]
    publishers = [start(publish, name) for role, name in roles if role == "http-publish"]
    for mode in (mode for role, mode in roles if role == "http-group"):
        start(follow, mode)
    for _ in sys.stdin:
        stopping.set()
        for publisher in publishers:
            publisher.join()
        print("done", flush=True)


if __name__ == "__main__":
    main()
