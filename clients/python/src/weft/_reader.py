import inspect
import math
from collections import deque
from collections.abc import Callable
from typing import Any, Self, TypeVar

from ._errors import WeftError
from ._http import SILENCE, Lines, Retries, Route, target
from ._messages import Loss, Message
from ._step import Step

T = TypeVar("T")
Callback = Callable[[T], object] | None
"""A plain function or a coroutine function."""

# Only a stream that follows has heartbeats.
_SILENCE_WITHOUT_HEARTBEATS = 60.0

# A read with no count is one page, whose end stays where it was though compaction replaces a message by a later one.
_ALL = 1 << 62


async def call(callback: Callback[T], argument: T) -> None:
    if callback and inspect.isawaitable(result := callback(argument)):
        await result


class Reader:
    """Messages in the log's order, each once, whatever nodes fail. Use it in `async with`, and then in `async for`."""

    def __init__(
        self,
        route: Route,
        parameters: dict[str, object],
        start: int | str,
        follow: bool,
        history: str | None,
        on_loss: Callback[Loss],
    ) -> None:
        self.history = history
        """The history that its positions belong to. Store it with a bookmark."""
        self._route = route
        self._parameters = {
            **parameters,
            "follow": follow,
            "heartbeat": follow,
            "bookmark": not follow,
            "count": None if follow else _ALL,
            "terse": True,
        }
        self._follow = follow
        self._on_loss = on_loss
        self._from = str(start)
        self._next: int | None = None
        self._lines: Lines | None = None
        self._due: deque[dict[str, Any]] = deque()
        self._receiving = Step(self._receive)
        self._has_ended = False

    @property
    def bookmark(self) -> str:
        """The `start` of a reader that is to go on after the last message that this one has returned."""
        _, dot, losses = self._from.partition(".")
        return self._from if self._next is None else f"{self._next}{dot}{losses}"

    async def __aenter__(self) -> Self:
        await self._connect(Retries(self._route, self._route.transport.timeout))
        return self

    async def __aexit__(self, *_: object) -> None:
        self._has_ended = True
        await self._receiving.stop()
        if self._lines:
            self._lines.close()
            await self._lines.lists.aclose()

    def __aiter__(self) -> Self:
        if not self._lines:
            raise RuntimeError("use the reader inside `async with`")
        return self

    async def __anext__(self) -> Message:
        while not self._has_ended:
            if not self._due:
                await self._receiving.wait()
            elif "position" in (line := self._due.popleft()):
                self._next = line["position"] + 1
                return Message(line)
            elif "from" in line:
                self._go_on_from(line["from"])
                self._has_ended = not self._follow
        raise StopAsyncIteration

    async def _connect(self, retries: Retries) -> None:
        while True:
            path = target("/v1/messages", {**self._parameters, "from": self.bookmark, "history": self.history})
            try:
                silence = SILENCE if self._follow else _SILENCE_WITHOUT_HEARTBEATS
                self._lines = await self._route.open(path, silence, retries)
            except WeftError as error:
                await self._recover(error, retries)
            else:
                self.history = self._lines.headers["Weft-History"]
                self._go_on_from(self._lines.headers["Weft-Bookmark"])
                return

    async def _receive(self) -> None:
        retries = None
        while not self._due:
            assert self._lines
            try:
                if not (received := await anext(self._lines.lists, None)):
                    raise WeftError("unreachable", "the stream was cut short")
                self._due.extend(received[0])
            except WeftError as error:
                self._lines.close()
                retries = retries or Retries(self._route, math.inf if self._follow else self._route.transport.timeout)
                await self._recover(error, retries)
                await self._connect(retries)

    async def _recover(self, error: WeftError, retries: Retries) -> None:
        if error.code != "trimmed" or not self._on_loss:
            return await retries.after(error)
        start, kept = self.bookmark.partition(".")[0].removeprefix("kept:"), error.details["from"]
        bounds = int(start) if start.isdigit() else 0, int(kept.removeprefix("kept:"))
        await call(self._on_loss, Loss(*bounds, error.details["certain"], error.message))
        self._go_on_from(kept)

    def _go_on_from(self, bookmark: str) -> None:
        self._from, self._next = bookmark, None
