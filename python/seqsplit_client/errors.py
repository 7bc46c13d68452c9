"""The exceptions that the client raises."""


class ClientError(Exception):
    """The base class of this package's exceptions."""


class ApiError(ClientError):
    """An error that a node reported. `status` is 200 for an error event inside a stream."""

    def __init__(self, status: int, code: str, message: str, retry_after_s: float = 0) -> None:
        super().__init__(f"{code} (HTTP {status}): {message}")
        self.status = status
        self.code = code
        self.message = message
        self.retry_after_s = retry_after_s
        self.suggested_deadline_ms: int | None = None  # For the code "deadline_unreachable".
        self.forbids_retry = False  # The reply has `x-should-retry: false`.


class BusyError(ApiError):
    """A busy or rate-limit refusal. A retry after `retry_after_s` can succeed."""


class UnavailableError(ClientError):
    """No node made progress within `failover_timeout_s`. `__cause__` is the last failure."""


class ProtocolError(ClientError):
    """A node sent malformed data, or a token that does not continue the stream."""
