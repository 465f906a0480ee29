from typing import Any

_PASSING = {"unreachable", "untrusted", "unavailable", "throttled", "timeout", "unknown_outcome"}


class WeftError(Exception):
    """Something that the cluster refused, or could not be asked.

    `code` is the `error` of the HTTP API, or `unreachable`. `certain` says that nothing was stored.
    """

    def __init__(self, code: str, message: str, certain: bool = True) -> None:
        super().__init__(code, message, certain)
        self.code = code
        self.message = message
        self.certain = certain
        self.details: dict[str, Any] = {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


def error_of(line: dict[str, Any]) -> WeftError:
    error = WeftError(line["error"], line["message"], line["error"] not in ("internal", "unknown_outcome"))
    error.details = line
    return error


def is_passing(error: WeftError) -> bool:
    return error.code in _PASSING
