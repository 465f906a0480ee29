import re
from base64 import b64decode, b64encode
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import orjson

Data = bytes | str | None
Headers = Mapping[str, Data] | Iterable[tuple[str, Data]]

MAX_MESSAGE_BYTES = 1 << 20
_MAX_HEADERS = 1 << 16
_HEADER_BYTES = 10


class Message:
    """One message of the log. `slot` is set in a group, and `earlier_deliveries` if that counts them."""

    __slots__ = "_receipt", "earlier_deliveries", "headers", "key", "position", "slot", "timestamp", "topic", "value"

    def __init__(self, line: dict[str, Any], receipt: Any = None) -> None:
        self.position: int = line["position"]
        self.topic: str = line["topic"]
        self.key: bytes | None = _read(line, "key", "key_base64")
        self.value: bytes | None = _read(line, "value", "value_base64")
        self.headers: list[tuple[str, bytes | None]] = [
            (header["key"], _read(header, "value", "value_base64")) for header in line["headers"]
        ]
        self.timestamp: int = line["timestamp"]
        self.slot: int | None = line.get("slot")
        self.earlier_deliveries: int = line.get("earlier_deliveries", 0)
        self._receipt = receipt

    def __repr__(self) -> str:
        return f"Message(position={self.position}, topic={self.topic!r}, key={self.key!r}, value={self.value!r})"


@dataclass(frozen=True)
class Loss:
    """Messages from position `start` on were deleted unread. Reading goes on with what is kept from `end`.

    Unless it is `certain`, the reader may have lost nothing that it wants.
    """

    start: int
    end: int
    certain: bool
    message: str


def encode(topic: str, value: Data, key: Data, headers: Headers | None, timestamp: int | None) -> bytes:
    """A message's line. What the cluster would refuse is refused here, where it cannot take a batch with it."""
    line: dict[str, Any] = {"topic": _checked(topic)}
    size = _write(line, "key", key) + _write(line, "value", value)
    if headers is not None:
        line["headers"] = []
        for name, data in headers.items() if isinstance(headers, Mapping) else headers:
            line["headers"].append(header := {"key": name})
            size += _HEADER_BYTES + len(str.encode(name)) + _write(header, "value", data)
        if len(line["headers"]) > _MAX_HEADERS:
            raise ValueError("a message holds up to 65,536 headers")
    if size > MAX_MESSAGE_BYTES:
        raise ValueError(f"a message holds up to 1 MiB, and this has {size} bytes")
    if timestamp is not None:
        if type(timestamp) is not int or abs(timestamp) >= 1 << 63:
            raise ValueError("give the timestamp in whole milliseconds since 1970")
        line["timestamp"] = timestamp
    return orjson.dumps(line, option=orjson.OPT_APPEND_NEWLINE)


@lru_cache(maxsize=4096)
def _checked(topic: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9._-]{1,249}", topic):
        raise ValueError(f"{topic!r} cannot name a topic: use 1 to 249 ASCII letters, digits, '.', '_' and '-'")
    return topic


def _write(line: dict[str, Any], field: str, data: Data) -> int:
    if data is None:
        return 0
    if isinstance(data, str):
        line[field] = data
        return len(data) if data.isascii() else len(data.encode())
    line[field + "_base64"] = b64encode(data).decode()
    return memoryview(data).nbytes


def _read(line: dict[str, Any], field: str, exact: str) -> bytes | None:
    if exact in line:
        return b64decode(line[exact])
    text: str | None = line[field]
    return None if text is None else text.encode()
