"""Clients of the HTTP interface. Each request goes to any node."""

import base64
import itertools
import json
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from feature_log import TOPICS
from http_nodes import BROKEN, MAY_BE_STORED, TRY_AGAIN, Answer, Nodes, lines
from recording import History, Recording


def content(topic: str, key: str, value: bytes | None) -> str:
    return f"{topic}/{key}/-/0" if value is None else f"{topic}/{key}/{zlib.crc32(value)}/{len(value)}"


class HttpClient:
    def __init__(self, recording: Recording, name: str, kind: str, user: dict[str, str] | None = None) -> None:
        self.calm, self.nodes = recording.calm, Nodes(recording.env | (user or {}), recording.random.getrandbits(60))
        self.random = self.nodes.random
        self.history = History(recording.folder, f"{name}-http-{next(recording.numbers)}", kind=kind)

    def post(self, query: str, body: str, headers: dict[str, str]) -> Answer:
        return self.nodes.post(f"/v1/messages{query}", body, headers)

    def key(self) -> str:
        return f"k{int(3000 ** self.random.random())}"

    def ids(self, pause_s: float) -> Iterator[str]:
        for number in itertools.count():
            if self.calm.wait(self.random.uniform(0, 2 * pause_s)):
                return
            yield f"{self.history.name}.{number}"

    def draft(self, batch: str, places: list[tuple[str, str]], since: int | str = "-") -> str:
        """Records a batch with a message for each topic and key, and returns its body."""
        messages = [(topic, key, self.random.randbytes(self.random.randrange(200, 1800))) for topic, key in places]
        self.history.event("send", batch, since, *(content(*message) for message in messages))
        return "\n".join(json.dumps({"topic": topic, "key": key, "value_base64": base64.b64encode(value).decode(),
                                     "headers": [{"key": "id", "value": f"{batch}#{index}"}]})
                         for index, (topic, key, value) in enumerate(messages))

    def places(self, topics: list[str]) -> list[tuple[str, str]]:
        return [(self.random.choice(topics), self.key()) for _ in range(self.random.randint(1, 4))]

    def record(self, batch: str, status: int, answer: dict[str, Any]) -> None:
        if status in (200, 409):
            self.history.event("ack" if status == 200 else "conflict", batch, answer["position"])
        else:
            self.history.event("unknown" if status in MAY_BE_STORED else "lost", batch, status, answer)

    def insist(self, batch: str, query: str, body: str, headers: dict[str, str]) -> Answer:
        """Repeats a request, at times through several nodes at once, until it is decided. Records each decision."""
        while True:
            with ThreadPoolExecutor() as pool:
                answers = pool.map(lambda _: self.post(query, body, headers), range(self.random.choice([1, 1, 3])))
            decided = [answer for answer in answers if answer[0] not in TRY_AGAIN or "position" in answer[1]]
            for answer in decided:
                self.record(batch, *answer)
            if decided or self.calm.wait(0.1):
                return (decided or [(0, {})])[0]

    def publish_once(self, topics: list[str], pause_s: float) -> None:
        for batch in self.ids(pause_s):
            self.record(batch, *self.post("", self.draft(batch, self.places([self.random.choice(topics)])), {}))

    def publish_with_keys(self, topics: list[str], counts: bool) -> None:
        """Gives each batch a key, or `counts` them under one. Earlier requests are sent again much later."""
        earlier = []
        for sequence, batch in enumerate(self.ids(0.1), 1):
            headers = ({"Idempotency-Key": self.history.name, "Idempotency-Sequence": str(sequence)} if counts
                       else {"Idempotency-Key": batch})
            earlier.append((batch, "", self.draft(batch, self.places(topics)), headers))
            self.insist(*earlier[-1])
            if self.random.random() < 0.3:
                old, *request = self.random.choice(earlier)
                status, answer = self.post(*request)
                if status not in TRY_AGAIN and not (status == 422 and counts and old != batch):
                    self.record(old, status, answer)

    def publish_if(self) -> None:
        seen: dict[tuple[str, str], int] = {}
        stored = []
        for batch in self.ids(0.1):
            place, count = (self.random.choice(["events", "states"]), self.key()), self.random.randint(1, 3)
            since = self.random.choice([seen.get(place, 0), max(seen.values(), default=0)])
            request = (batch, f"?if_unchanged_since={since}", self.draft(batch, [place] * count, since),
                       {"Idempotency-Key": batch})
            status, answer = self.insist(*request)
            if status in (200, 409):
                seen[place] = answer["position"] + answer.get("count", 1)
            if status == 200:
                stored.append(request)
                if self.random.random() < 0.3:
                    self.insist(*self.random.choice(stored))

    def read(self) -> None:
        end = 0
        while not self.calm.wait(self.random.uniform(0, 2)):
            topic, key = self.random.choice(list(TOPICS)), self.key() if self.random.random() < 0.8 else "-"
            start = self.random.choice(["start", self.random.randint(0, end)])
            self.history.event("open", topic, key, start)
            try:
                with self.nodes.request(f"/v1/messages?topic={topic}&from={start}" + f"&key={key}" * (key != "-"), None, {}, 10) as answer:
                    if all(map(self.record_line, lines(answer))) and answer.status == 200:
                        end = int(answer.headers["Weft-End"])
                        self.history.event("end", end)
            except BROKEN:
                pass

    def record_line(self, line: dict[str, Any]) -> bool:
        if "error" not in line:
            value = base64.b64decode(line["value_base64"]) if line.get("value_base64") else None
            self.history.event("message", line["position"], line["headers"][0]["value"],
                               content(line["topic"], line["key"], value))
        elif line["error"] == "trimmed":
            self.history.event("trimmed", line["position"])
        else:
            self.history.event("error", "read", line["error"].upper(), line["message"])
        return "error" not in line
