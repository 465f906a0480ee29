import asyncio
from collections.abc import Callable
from urllib.parse import quote

import orjson

from ._errors import WeftError
from ._http import Route
from ._step import start_task


class Commits:
    """The receipts of one stream, numbered in the order of their lines. One request at a time stores the latest."""

    def __init__(self, route: Route, group: str, on_failure: Callable[[WeftError], None]) -> None:
        self._route = route
        self._path = f"/v1/groups/{quote(group, safe='')}/commit"
        self._on_failure = on_failure
        self._issued = self._last_message = self._wanted = self._answered = 0
        self._issued_receipt = self._wanted_receipt = ""
        self._committed = self._stored = 0
        # A receipt from after a loss of keys is stored, but only for the other keys.
        self._lost_until = 0
        # The messages up to the first were all lost, so need no commit. Those up to the second hold revoked slots.
        self._excused = self._revoked_at = 0
        self._has_ended = self._asks_for_more = False
        self._task: asyncio.Task[None] | None = None
        self._answer = asyncio.Event()

    def on_message(self, receipt: str) -> int:
        self._last_message = self._issued = self._issued + 1
        self._issued_receipt = receipt
        return self._issued

    def on_notice(self, receipt: str) -> None:
        """A notice's receipt covers the messages before it, so it waits for their commit."""
        if receipt != self._issued_receipt:
            self._issued += 1
            self._issued_receipt = receipt
            self._want_notices()

    def on_lost(self) -> None:
        if self._stored < self._last_message:
            self._lost_until = self._last_message

    def on_all_lost(self) -> None:
        """The node lets it join again only once a receipt has come back."""
        self._excused = self._last_message
        self._want_notices()

    def on_revoked(self) -> None:
        self._revoked_at = self._last_message

    def owes_revoked(self) -> bool:
        return self._stored < self._revoked_at

    def commit(self, number: int, receipt: str) -> None:
        if number > self._committed:
            self._committed = number
            self._want(number, receipt)
            self._want_notices()

    def on_starved(self) -> None:
        """A program that commits in bulk may need more than the node thinks."""
        if max(self._committed, self._excused) < self._last_message:
            self._asks_for_more = True
            self._want(self._wanted, self._wanted_receipt)

    async def flush(self) -> None:
        number = self._committed
        while self._answered < number and not self._has_ended:
            await self._answer.wait()
        if self._stored < number or 0 < number <= self._lost_until:
            raise WeftError("fenced", "the member has lost keys, so their messages may come again", False)

    def end(self) -> None:
        self._has_ended = True
        self._answer.set()
        if self._task:
            self._task.cancel()

    def _want_notices(self) -> None:
        if max(self._committed, self._excused) == self._last_message < self._issued:
            self._want(self._issued, self._issued_receipt)

    def _want(self, number: int, receipt: str) -> None:
        self._wanted, self._wanted_receipt = number, receipt
        if not self._task and not self._has_ended:
            self._task = start_task(self._store(), self._on_failure)

    async def _store(self) -> None:
        while (number := self._wanted) > self._answered or self._asks_for_more:
            body = orjson.dumps({"receipt": self._wanted_receipt, "more": self._asks_for_more})
            self._asks_for_more = False
            try:
                await self._route.post(self._path, body)
                self._stored = number
            except WeftError as error:
                if error.code != "fenced":
                    return self._on_failure(error)
            self._answered = number
            self._answer.set()
            self._answer.clear()
        self._task = None
