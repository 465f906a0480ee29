import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from ._errors import WeftError


def start_task(work: Coroutine[Any, Any, None], on_cancelled: Callable[[WeftError], None]) -> asyncio.Task[None]:
    """A program that ends cancels every task, and whoever waits for this one's results must hear of that."""

    def check(task: asyncio.Task[None]) -> None:
        if task.cancelled():
            on_cancelled(WeftError("closed", "its task was cancelled", False))

    task = asyncio.create_task(work)
    task.add_done_callback(check)
    return task


class Step:
    """Work that goes on when the wait for it is cancelled, as by `asyncio.wait_for`. The next wait takes it up."""

    def __init__(self, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._work = work
        self._task: asyncio.Task[None] | None = None

    async def wait(self) -> None:
        """Begins the work, unless it is under way. Once it has failed, every wait raises that."""
        if not self._task or (self._task.done() and not (self._task.cancelled() or self._task.exception())):
            self._task = asyncio.create_task(self._work())
        await asyncio.wait([task := self._task])
        if not task.cancelled():
            task.result()

    async def stop(self) -> None:
        if self._task:
            self._task.cancel()
            await asyncio.gather(self._task, return_exceptions=True)
