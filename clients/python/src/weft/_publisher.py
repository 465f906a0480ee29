import asyncio
import time
import uuid
from collections import deque
from typing import Self
from urllib.parse import quote

from ._errors import WeftError
from ._http import Route, Turns, target
from ._messages import Data, Headers, encode

# The cluster's limit on a name's batches, from its oldest unanswered one on.
_WINDOW = 16
_FIRST_WINDOW = 2
# Seconds. A later answer shows that batches queue somewhere, and soon they would time out.
_LATE = 2.0
# Beyond so many, only full batches are sent, so that a busy publisher's batches grow.
_EAGER_BATCHES = 4
_BATCH_BYTES = 256 << 10
_BATCH_TOPICS = 1024


class _Batch:
    def __init__(self, sequence: int) -> None:
        self.sequence = sequence
        self.lines: list[bytes] = []
        self.topics: set[str] = set()
        self.size = 0
        self.request: asyncio.Task[int | WeftError] | None = None
        self.outcome: int | WeftError | None = None
        self.settled = asyncio.Event()


class Ack:
    """The outcome of one message, once it is known."""

    __slots__ = "_batch", "_index"

    def __init__(self, batch: _Batch, index: int) -> None:
        self._batch = batch
        self._index = index

    async def position(self) -> int:
        """Waits until the message is stored, or raises `WeftError`."""
        await self._batch.settled.wait()
        if isinstance(self._batch.outcome, WeftError):
            raise self._batch.outcome.with_traceback(None)
        assert self._batch.outcome is not None
        return self._batch.outcome + self._index


class Publisher:
    """Stores messages once each, in the order of the calls. Use it in `async with`.

    A batch that fails stops it, so no message is ever stored after a gap.
    """

    def __init__(self, route: Route, name: str | None, accept_repeats: bool, buffer_bytes: int) -> None:
        self.count = 0
        """How many of the name's messages were in the log when it was opened."""
        self._route = route
        self._name = name
        self._accept_repeats = accept_repeats
        self._buffer_bytes = buffer_bytes
        self._key = str(uuid.uuid4())
        self._session: str | None = None
        self._history: str | None = None
        self._is_open = False
        self._sequence = 0
        self._batches_sent = 0
        self._window = _FIRST_WINDOW
        self._size = 0
        self._unsent: deque[_Batch] = deque()
        self._sent: deque[_Batch] = deque()
        self._failure: WeftError | None = None
        self._turns = Turns()

    async def __aenter__(self) -> Self:
        if self._name is not None:
            path = target(f"/v1/publishers/{quote(self._name, safe='')}", {"accept_repeats": self._accept_repeats})
            answer, self._history = await self._route.post(path, headers={"Idempotency-Key": self._key})
            self._session = answer["session"]
            self._sequence = self.count = answer["count"]
        self._is_open = True
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        """Waits for what was sent, unless the task is cancelled or interrupted."""
        self._is_open = False
        try:
            if kind is None:
                await self.flush()
            elif issubclass(kind, Exception):
                await self._settled()
        finally:
            self._stop(WeftError("closed", "the publisher was closed", False))

    async def send(
        self,
        topic: str,
        value: Data,
        *,
        key: Data = None,
        headers: Headers | None = None,
        timestamp: int | None = None,
    ) -> Ack:
        """Queues a message, and then waits only while the buffer is full. Cancelling that wait takes nothing back."""
        if self._failure:
            raise self._failure.with_traceback(None)
        if not self._is_open:
            raise RuntimeError("use the publisher inside `async with`")
        line = encode(topic, value, key, headers, timestamp)
        batch = self._unsent[-1] if self._unsent else None
        if not batch or batch.size + len(line) > _BATCH_BYTES or len(batch.topics) == _BATCH_TOPICS:
            self._unsent.append(batch := _Batch(self._sequence))
            asyncio.get_running_loop().call_soon(self._send_batches)
        ack = Ack(batch, len(batch.lines))
        batch.lines.append(line)
        batch.topics.add(topic)
        batch.size += len(line)
        self._size += len(line)
        self._sequence += 1
        while self._size > self._buffer_bytes:
            await (self._sent or self._unsent)[0].settled.wait()
        if self._turns.is_over():
            await self._turns.give_way()
        return ack

    async def publish(
        self,
        topic: str,
        value: Data,
        *,
        key: Data = None,
        headers: Headers | None = None,
        timestamp: int | None = None,
    ) -> int:
        """Sends a message, waits until it is stored, and returns its position."""
        return await (await self.send(topic, value, key=key, headers=headers, timestamp=timestamp)).position()

    async def flush(self) -> None:
        """Waits until all that was sent before is stored, or raises `WeftError`."""
        await self._settled()
        if self._failure:
            raise self._failure.with_traceback(None)

    async def _settled(self) -> None:
        if batches := self._unsent or self._sent:
            await batches[-1].settled.wait()

    def _send_batches(self) -> None:
        while self._unsent:
            most = 1 if self._session is None else _WINDOW if len(self._unsent) > 1 else _EAGER_BATCHES
            if len(self._sent) >= min(most, self._window):
                return
            batch = self._unsent.popleft()
            self._sent.append(batch)
            self._batches_sent += 1
            batch.request = asyncio.create_task(self._store(batch, self._batches_sent))
            batch.request.add_done_callback(self._settle_answered)

    async def _store(self, batch: _Batch, number: int) -> int | WeftError:
        body = b"".join(batch.lines)
        batch.lines.clear()
        if self._session is None:
            place, headers = {}, {"Idempotency-Key": self._key, "Idempotency-Sequence": str(number)}
        else:
            place, headers = {"session": self._session, "sequence": batch.sequence}, None
        try:
            path = target("/v1/messages", {**place, "history": self._history})
            began = time.monotonic()
            answer, self._history = await self._route.post(path, body, headers, lambda: self._await_turn(batch))
            is_late = time.monotonic() - began > _LATE
            self._window = max(1, self._window // 2) if is_late else min(_WINDOW, self._window + 1)
            return int(answer["position"])
        except WeftError as error:
            if error.code == "trimmed" and "position" in error.details:
                return int(error.details["position"])
            error.certain &= error.code not in ("fenced", "sequence_used")
            return error
        except Exception as cause:
            return WeftError("closed" if self._route.transport.session.closed else "internal", repr(cause), False)

    async def _await_turn(self, batch: _Batch) -> None:
        """After a failure the oldest batch goes alone, since the others could take the room that it needs."""
        self._window = 1
        while self._sent.index(batch) >= self._window:
            await self._sent[0].settled.wait()

    def _settle_answered(self, _: object) -> None:
        while self._sent and (request := self._sent[0].request) and request.done():
            outcome = (
                WeftError("closed", "the request was cancelled", False) if request.cancelled() else request.result()
            )
            if isinstance(outcome, WeftError):
                self._stop(outcome)
            else:
                self._settle(self._sent.popleft(), outcome)
        self._send_batches()

    def _stop(self, error: WeftError) -> None:
        """Later batches wait for the failed one's sequence, so they can be stored only if that is."""
        self._failure = self._failure or error
        while self._sent:
            batch = self._sent.popleft()
            assert batch.request
            batch.request.cancel()
            self._settle(batch, error)
        while self._unsent:
            self._settle(self._unsent.popleft(), WeftError(error.code, error.message))

    def _settle(self, batch: _Batch, outcome: int | WeftError) -> None:
        self._size -= batch.size
        batch.outcome = outcome
        batch.settled.set()
