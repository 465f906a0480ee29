"""Requests, their repeats, and the choice of a node."""

import asyncio
import io
import logging
import random
import ssl
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import Any
from urllib.parse import quote, urlencode

import aiohttp
import orjson
from yarl import URL

from ._errors import WeftError, error_of, is_passing

_log = logging.getLogger("weft")

# Seconds. An attempt's time doubles whenever it runs out, since the link may be thin or a quota spent.
_FIRST_ATTEMPT = 5.0
_FIRST_PAUSE = 0.02
_LONGEST_PAUSE = 1.0
_TURN = 0.002
_STEPS = 10

# Seconds without a byte after which a node counts as gone.
SILENCE = 10.0

# A larger body is written in pieces.
_WRITE_BYTES = 1 << 20

# A bookmark comes in a header, and grows with the number of topics.
_HEADER_BYTES = 1 << 20


def target(path: str, parameters: Mapping[str, object]) -> str:
    """Leaves out parameters that are None or False. A list gives its parameter many times."""
    given = {
        name: "true" if it is True else it for name, it in parameters.items() if it is not None and it is not False
    }
    return f"{path}?{urlencode(given, doseq=True, quote_via=quote)}"


class Transport:
    """What the publishers and readers of one client share."""

    def __init__(self, nodes: Sequence[str], tls: ssl.SSLContext | None, token: str | None, timeout: float) -> None:
        self.nodes = nodes
        self.timeout = timeout
        self.has_been_answered = False
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls or True),
            timeout=aiohttp.ClientTimeout(),
            headers={"Authorization": f"Bearer {token}"} if token else None,
            read_bufsize=1 << 18,
            max_field_size=_HEADER_BYTES,
        )


class Route:
    """Stays with one node until that fails."""

    def __init__(self, transport: Transport, index: int | None = None) -> None:
        self.transport = transport
        self.index = random.randrange(len(transport.nodes)) if index is None else index

    def leave(self, index: int) -> None:
        if index == self.index:
            self.index = (index + 1) % len(self.transport.nodes)

    async def post(
        self,
        path: str,
        body: bytes = b"",
        headers: Mapping[str, str] | None = None,
        turn: Callable[[], Awaitable[None]] | None = None,
    ) -> tuple[dict[str, Any], str | None]:
        """Repeats a request until it is answered, each time after `turn`. Returns the answer and the history."""
        retries = Retries(self, self.transport.timeout)
        limit, certain = _FIRST_ATTEMPT, True
        while True:
            began = time.monotonic()
            try:
                with self._unreachable():
                    async with (
                        retries.attempt(min(limit, self.transport.timeout)),
                        await self._request("POST", path, body, headers) as answer,
                    ):
                        return orjson.loads(await answer.read()), answer.headers.get("Weft-History")
            except WeftError as error:
                certain = error.certain = certain and error.certain
                if time.monotonic() - began >= limit:
                    limit *= 2
                await retries.after(error, error.code == "internal")
            if turn:
                began = time.monotonic()
                await turn()
                retries.excuse(time.monotonic() - began)

    async def open(self, path: str, silence: float, retries: "Retries") -> "Lines":
        """A node gets all of a long `silence` to begin its answer only if no other is left to try."""
        index = self.index
        with self._unreachable():
            async with retries.attempt(silence if retries.is_last_node() else min(silence, SILENCE)):
                answer = await self._request("GET", path, None, None)
        if "Weft-History" not in answer.headers:
            # A node of release 0.6 names none if it was asked before it had joined its cluster.
            answer.close()
            raise WeftError("unavailable", f"{answer.url.origin()} named no history in Weft-History")
        return Lines(answer, index, self._lines(answer, index, silence))

    async def _lines(
        self, answer: aiohttp.ClientResponse, index: int, silence: float
    ) -> AsyncGenerator[tuple[list[dict[str, Any]], int]]:
        pieces: list[bytes] = []
        with self._unreachable(index):
            while data := await _read(answer, silence):
                whole, newline, rest = data.rpartition(b"\n")
                if newline:
                    text = b"".join([*pieces, whole])
                    pieces.clear()
                    lines = [orjson.loads(line) for line in text.split(b"\n")]
                    error = error_of(lines.pop()) if "error" in lines[-1] else None
                    yield lines, len(text)
                    if error:
                        raise error
                pieces.append(rest)

    async def _request(
        self, method: str, path: str, body: bytes | None, headers: Mapping[str, str] | None
    ) -> aiohttp.ClientResponse:
        url = URL(self.transport.nodes[self.index] + path, encoded=True)
        data = io.BytesIO(body) if body and len(body) > _WRITE_BYTES else body
        answer = await self.transport.session.request(method, url, data=data, headers=headers, allow_redirects=False)
        self.transport.has_been_answered = True
        if answer.status == 200:
            return answer
        async with answer:
            text = await answer.text(errors="replace")
        # A proxy's answer may look like Weft's, and says nothing of what was stored.
        is_own = "Weft-Error" in answer.headers or "Weft-History" in answer.headers
        if is_own:
            with suppress(ValueError, KeyError, TypeError):
                raise error_of(orjson.loads(text))
        is_gone = answer.status >= 500 or answer.status in (408, 429)
        reason = f"{url.origin()} answered {answer.status}: {text[:200].strip()!r}"
        raise WeftError("unreachable" if is_gone else "invalid", reason, is_own and not is_gone)

    @contextmanager
    def _unreachable(self, index: int | None = None) -> Iterator[None]:
        node = self.transport.nodes[self.index if index is None else index]
        try:
            yield
        except aiohttp.ClientConnectorCertificateError as cause:
            raise WeftError("untrusted", f"{node}: {cause.certificate_error}: give the cluster's ca.pem") from cause
        except (aiohttp.ClientError, OSError, orjson.JSONDecodeError) as cause:
            is_unsent = isinstance(cause, aiohttp.ClientConnectorError)
            raise WeftError("unreachable", f"{node}: {str(cause) or 'no answer'}", is_unsent) from cause


async def _read(answer: aiohttp.ClientResponse, silence: float) -> bytes:
    """Waits in steps, so that a program that has blocked its own loop does not take that for silence."""
    for _ in range(int(silence)):
        try:
            async with asyncio.timeout(1):
                return await answer.content.readany()
        except TimeoutError:
            pass
    raise TimeoutError


class Lines:
    """A stream's lines as they come, in lists, each with its size in bytes."""

    def __init__(
        self, answer: aiohttp.ClientResponse, index: int, lists: AsyncGenerator[tuple[list[dict[str, Any]], int]]
    ) -> None:
        self.headers = answer.headers
        self.index = index
        self.lists = lists
        self.close = answer.close


class Retries:
    """The pauses between attempts, each at the next node, for up to `patience` seconds."""

    def __init__(self, route: Route, patience: float) -> None:
        self._route = route
        self._index = route.index
        self._deadline = time.monotonic() + patience
        self._pause = _FIRST_PAUSE
        self._tried: set[int] = set()
        self._untrusted: WeftError | None = None

    def is_last_node(self) -> bool:
        return len(self._tried | {self._index}) == len(self._route.transport.nodes)

    def excuse(self, seconds: float) -> None:
        self._deadline += seconds

    @asynccontextmanager
    async def attempt(self, seconds: float) -> AsyncIterator[None]:
        """A timeout that counts in steps. So the time in which a program blocks its own loop counts against no node."""
        loop, step = asyncio.get_running_loop(), seconds / _STEPS
        due = loop.time() + step
        timer: asyncio.TimerHandle

        def tick(left: int) -> None:
            nonlocal timer, due
            self.excuse(max(0, loop.time() - due))
            due = loop.time() + step
            if left:
                timer = loop.call_at(due, tick, left - 1)
            else:
                timeout.reschedule(0)

        async with asyncio.timeout(None) as timeout:
            timer = loop.call_at(due, tick, _STEPS - 1)
            try:
                yield
            finally:
                timer.cancel()
                self.excuse(max(0, loop.time() - due))

    async def after(self, error: WeftError, may_pass: bool = False) -> None:
        """Raises the error if no attempt is to follow."""
        if not (may_pass or is_passing(error)) or time.monotonic() >= self._deadline:
            raise error
        self._tried.add(self._index)
        self._untrusted = error if error.code == "untrusted" else self._untrusted
        transport = self._route.transport
        # One node's certificate may have ended. If no node has ever been trusted, the CA is the wrong one.
        if self._untrusted and not transport.has_been_answered and len(self._tried) == len(transport.nodes):
            self._untrusted.certain = error.certain
            raise self._untrusted
        _log.info("Trying again after %s", error)
        self._route.leave(self._index)
        await asyncio.sleep(self._pause * random.uniform(0.5, 1))
        self._pause = min(2 * self._pause, _LONGEST_PAUSE)
        self._index = self._route.index


class Turns:
    """A loop whose awaits never wait would keep requests from being sent. It asks this when to let them."""

    def __init__(self) -> None:
        self._ends = 0.0

    def is_over(self) -> bool:
        return time.monotonic() >= self._ends

    async def give_way(self) -> None:
        await asyncio.sleep(0)
        self._ends = time.monotonic() + _TURN
