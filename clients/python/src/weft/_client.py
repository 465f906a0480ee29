import os
import ssl
from collections.abc import Iterable
from typing import Self

from yarl import URL

from ._http import Route, Transport
from ._member import Listener, Member
from ._messages import Loss
from ._publisher import Publisher
from ._reader import Callback, Reader


class Weft:
    """A client of one cluster. Use it in `async with`.

    `servers` are `HOST:PORT` or URLs, as a list or with commas. Name several, since it uses no others.
    `tls` is the path of the cluster's `ca.pem`, or a context, which may hold a client certificate.
    With that or a `token` it uses TLS. `timeout` is how many seconds a request is tried for.
    """

    def __init__(
        self,
        servers: str | Iterable[str] = "127.0.0.1:7400",
        *,
        tls: str | os.PathLike[str] | ssl.SSLContext | None = None,
        token: str | None = None,
        timeout: float = 60,
    ) -> None:
        is_secure = tls is not None or token is not None
        self._nodes = [
            _origin(it.strip(), is_secure) for it in (servers.split(",") if isinstance(servers, str) else servers)
        ]
        if not self._nodes:
            raise ValueError("name at least one server")
        self._tls = tls if tls is None or isinstance(tls, ssl.SSLContext) else ssl.create_default_context(cafile=tls)
        self._token = token and token.strip()
        self._timeout = timeout
        self._transport: Transport | None = None

    async def __aenter__(self) -> Self:
        self._transport = Transport(self._nodes, self._tls, self._token, self._timeout)
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._transport:
            await self._transport.session.close()

    def publisher(
        self, name: str | None = None, *, accept_repeats: bool = False, buffer_bytes: int = 8 << 20
    ) -> Publisher:
        """With a name it has 16 batches in flight, and fences the name's earlier publisher. Without, it has one."""
        return Publisher(self._route(), name, accept_repeats, buffer_bytes)

    def reader(
        self,
        *topics: str,
        start: int | str = "start",
        follow: bool = False,
        key: bytes | str | None = None,
        history: str | None = None,
        on_loss: Callback[Loss] = None,
    ) -> Reader:
        """Reads these topics, or all, from `start`: "start", "end", a position or a bookmark.

        Without `follow` it stops at the end. Without `on_loss`, messages that were deleted unread raise `trimmed`.
        """
        return Reader(self._route(), {"topic": topics, "key": key}, start, follow, history, on_loss)

    def member(
        self,
        group: str,
        *topics: str,
        shared: bool = False,
        start: int | str = "start",
        name: str | None = None,
        max_uncommitted: int = 2000,
        count_deliveries: bool = False,
        session_timeout: float | None = None,
        poll_timeout: float | None = None,
        on_assigned: Callback[frozenset[int]] = None,
        on_revoked: Callback[frozenset[int]] = None,
        on_lost: Callback[frozenset[int]] = None,
        on_loss: Callback[Loss] = None,
    ) -> Member:
        """Joins a group. With `shared` its members share the keys. Otherwise one reads, and the others stand by."""
        parameters: dict[str, object] = {
            "topic": topics,
            "shared": shared,
            "from": start,
            "name": name or f"pid-{os.getpid()}",
            "max_uncommitted": max_uncommitted,
            "count_deliveries": count_deliveries,
            "session_timeout_ms": session_timeout and round(1000 * session_timeout),
            "poll_timeout_ms": poll_timeout and round(1000 * poll_timeout),
            "accept_loss": on_loss is not None,
        }
        return Member(self._route(), group, parameters, Listener(on_assigned, on_revoked, on_lost, on_loss))

    def _route(self) -> Route:
        if not self._transport:
            raise RuntimeError("use the client inside `async with`")
        return Route(self._transport)


def _origin(server: str, is_secure: bool) -> str:
    url = URL(server if "://" in server else f"{'https' if is_secure else 'http'}://{server}")
    if not url.host or url.scheme not in ("http", "https"):
        raise ValueError(f"{server!r} is neither HOST:PORT nor a URL of HTTP")
    if is_secure and url.scheme != "https":
        raise ValueError(f"{server} would be used without TLS: write https://")
    return str(url).rstrip("/")
