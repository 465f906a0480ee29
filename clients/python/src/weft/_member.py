import asyncio
import math
import time
from collections import deque
from contextlib import aclosing, closing, suppress
from dataclasses import dataclass
from typing import Any, Self

from ._commits import Commits
from ._errors import WeftError
from ._http import SILENCE, Lines, Retries, Route, Turns, target
from ._messages import Loss, Message
from ._reader import Callback, call
from ._step import Step, start_task

_READ_AHEAD_BYTES = 16 << 20

# Seconds. A stream is silent for up to two, so no shorter lease would last.
_SHORTEST_LEASE = 2.5
_DEFAULT_SESSION_MS = 5000


@dataclass(frozen=True)
class Listener:
    on_assigned: Callback[frozenset[int]]
    on_revoked: Callback[frozenset[int]]
    on_lost: Callback[frozenset[int]]
    on_loss: Callback[Loss]


class _Stream:
    """One stay in the group. It reads ahead, so that messages of keys that have been lost are never handed out."""

    def __init__(self, lines: Lines, route: Route, group: str, lease: float) -> None:
        self.commits = Commits(Route(route.transport, lines.index), group, self.end)
        self.queue: deque[tuple[dict[str, Any], int]] = deque()
        self.error: WeftError | None = None
        self.news = asyncio.Event()
        self._lines = lines
        self._lease = lease
        self._heard = time.monotonic()
        self._size = 0
        self._room = asyncio.Event()
        self._task = start_task(self._read(), self.end)

    def is_in_touch(self) -> bool:
        """After a silence as long as its session, others may have its keys. A full queue hears nothing."""
        return time.monotonic() - self._heard < self._lease or self._size > _READ_AHEAD_BYTES

    def take(self) -> dict[str, Any]:
        line, size = self.queue.popleft()
        self._size -= size
        self._room.set()
        return line

    def end(self, error: WeftError) -> None:
        self.error = self.error or error
        self.queue.clear()
        self.commits.end()
        self._task.cancel()
        self._lines.close()
        self.news.set()

    async def _read(self) -> None:
        try:
            with closing(self._lines):
                async with aclosing(self._lines.lists) as lists:
                    async for lines, size in lists:
                        self._heard = time.monotonic()
                        for line in lines:
                            self._add(line, size // len(lines))
                        self.news.set()
                        while self._size > _READ_AHEAD_BYTES:
                            self._room.clear()
                            await self._room.wait()
            self.end(WeftError("unreachable", "the stream was cut short"))
        except WeftError as error:
            self.end(error)

    def _add(self, line: dict[str, Any], size: int) -> None:
        if line.get("notice") == "lost":
            lost = set(line["slots"])
            self.queue = deque(entry for entry in self.queue if entry[0].get("slot") not in lost)
            self._size = sum(size for _, size in self.queue)
        self.queue.append((line, size))
        self._size += size


class Member:
    """A member of a group. Use it in `async with`, and then in `async for`. Only `commit` commits a message.

    It joins again by itself when its node fails. Its callbacks are called between two messages.
    """

    def __init__(self, route: Route, group: str, parameters: dict[str, object], listener: Listener) -> None:
        self.slots: frozenset[int] = frozenset()
        """The slots whose messages it gets."""
        self._route = route
        self._group = group
        self._parameters = {**parameters, "group": group, "follow": True, "terse": True, "paced": True}
        session_ms = parameters.get("session_timeout_ms")
        self._lease = max(_SHORTEST_LEASE, (session_ms if isinstance(session_ms, int) else _DEFAULT_SESSION_MS) / 1000)
        self._listener = listener
        # Those that were revoked while messages were in hand. They have moved only once those are committed.
        self._revoked: frozenset[int] = frozenset()
        self._stream: _Stream | None = None
        self._committed: Commits | None = None
        self._is_closed = False
        self._retries: Retries | None = None
        self._rejoining = Step(self._rejoin)
        self._notice: dict[str, Any] | None = None
        self._telling = Step(self._tell)
        self._turns = Turns()

    async def __aenter__(self) -> Self:
        await self._join(Retries(self._route, self._route.transport.timeout))
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """Waits for its commits, and leaves. Its keys move at once."""
        self._is_closed = True
        try:
            await self._rejoining.stop()
            await self._telling.stop()
            with suppress(WeftError):
                await self.flush()
        finally:
            if self._stream:
                self._stream.end(WeftError("closed", "the member was closed"))

    def commit(self, message: Message) -> None:
        """Says that this message and all before it are dealt with. That is stored in the background."""
        if message._receipt is None:
            raise ValueError("that message did not come from a group")
        self._committed, number, receipt = message._receipt
        self._committed.commit(number, receipt)

    async def flush(self) -> None:
        """Waits until the last `commit` is stored. Raises `WeftError` if its messages may come again."""
        if self._committed:
            await self._committed.flush()

    def __aiter__(self) -> Self:
        if not self._stream:
            raise RuntimeError("use the member inside `async with`")
        return self

    async def __anext__(self) -> Message:
        if self._turns.is_over():
            await self._turns.give_way()
        while (stream := self._stream) and not self._is_closed:
            if self._notice:
                await self._telling.wait()
            elif stream.queue and stream.is_in_touch():
                line = stream.take()
                self._retries = None
                if "position" in line:
                    return Message(line, (stream.commits, stream.commits.on_message(line["receipt"]), line["receipt"]))
                if line.get("notice") == "lost":
                    stream.commits.on_lost()
                self._notice = line
            elif stream.error:
                await self._rejoining.wait()
            else:
                if not stream.queue:
                    stream.commits.on_starved()
                stream.news.clear()
                await stream.news.wait()
        raise StopAsyncIteration

    async def _tell(self) -> None:
        """No message follows a notice, and no commit passes it, until its callback has returned."""
        if self._stream and self._notice:
            await self._on_notice(self._notice, self._stream.commits)
            self._stream.commits.on_notice(self._notice["receipt"])
            self._notice = None

    async def _rejoin(self) -> None:
        if self._stream and self._stream.error and not self._is_closed:
            await self._lose(self.slots | self._unmoved(self._stream.commits))
            self._retries = self._retries or Retries(self._route, math.inf)
            await self._retries.after(self._stream.error)
            await self._join(self._retries)

    async def _join(self, retries: Retries) -> None:
        while True:
            try:
                lines = await self._route.open(target("/v1/messages", self._parameters), SILENCE, retries)
            except WeftError as error:
                await retries.after(error)
            else:
                self._parameters["history"] = lines.headers["Weft-History"]
                self._stream = _Stream(lines, self._route, self._group, self._lease)
                return

    def _unmoved(self, commits: Commits) -> frozenset[int]:
        return self._revoked if commits.owes_revoked() else frozenset()

    async def _on_notice(self, line: dict[str, Any], commits: Commits) -> None:
        slots = frozenset[int](line.get("slots", ()))
        match line.get("notice"):
            case "assigned":
                self.slots |= slots
                await call(self._listener.on_assigned, slots)
            case "revoked":
                self.slots -= slots
                self._revoked = self._unmoved(commits) | slots
                commits.on_revoked()
                await call(self._listener.on_revoked, slots)
            case "lost":
                await self._lose(slots)
                if not self.slots | self._unmoved(commits):
                    commits.on_all_lost()
            case "trimmed":
                if not self._listener.on_loss:
                    raise WeftError("trimmed", line["message"])
                await call(self._listener.on_loss, Loss(line["from"], line["to"], line["certain"], line["message"]))

    async def _lose(self, slots: frozenset[int]) -> None:
        if slots:
            self.slots -= slots
            self._revoked -= slots
            await call(self._listener.on_lost, slots)
