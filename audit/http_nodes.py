"""Requests over HTTP, each to any node."""

import http.client
import json
import random
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

BROKEN = (OSError, http.client.HTTPException)
MAY_BE_STORED = (0, 500, 504)
TRY_AGAIN = (*MAY_BE_STORED, 408, 429, 503)
Answer = tuple[int, dict[str, Any]]


class Nodes:
    def __init__(self, env: dict[str, str], seed: int) -> None:
        self.addresses, self.random = env["WEFT_SERVER"].split(","), random.Random(seed)
        self.context = ssl.create_default_context(cafile=env["WEFT_CA_FILE"]) if "WEFT_CA_FILE" in env else None
        self.token = {"Authorization": "Bearer " + Path(env["WEFT_TOKEN_FILE"]).read_text().strip()} if self.context else {}

    @contextmanager
    def request(self, target: str, body: str | None, headers: dict[str, str],
                timeout_s: float) -> Iterator[http.client.HTTPResponse]:
        address = self.random.choice(self.addresses)
        with closing(http.client.HTTPSConnection(address, timeout=timeout_s, context=self.context) if self.context
                     else http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
            connection.request("GET" if body is None else "POST", target, body, self.token | headers)
            yield connection.getresponse()

    def post(self, target: str, body: str, headers: dict[str, str]) -> Answer:
        """The status is 0 if no answer came. Some attempts hang up before one can."""
        try:
            with self.request(target, body, headers, self.random.choice([0.03, 1, 5])) as answer:
                return answer.status, json.loads(answer.read())
        except BROKEN:
            return 0, {}


def lines(answer: http.client.HTTPResponse) -> Iterator[dict[str, Any]]:
    """Unlike the answer's own iterator, it raises an exception if the stream is left unfinished."""
    rest = b""
    while data := answer.read1():
        *whole, rest = (rest + data).split(b"\n")
        yield from map(json.loads, whole)
    if rest:
        yield json.loads(rest)
