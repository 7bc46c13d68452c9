"""The choice of the next node, and the decision to retry after a failure."""

import http.client
import random
import ssl
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from seqsplit_client.errors import ApiError, BusyError, UnavailableError

NODE_FAILURES = (OSError, http.client.HTTPException, ApiError)

# New calls avoid a node for this long after it has failed.
_AVOIDANCE_TIME_S = 10.0
# The pause after every node has failed once.
_ROUND_PAUSE_S = 0.25
# Retry-After is extended by up to this share, so that refused clients do not return together.
_RETRY_JITTER_SHARE = 0.2


@dataclass(frozen=True)
class Failover:
    """A failed attempt. `time_s` is from time.monotonic."""

    node_url: str
    time_s: float
    reason: str


class NodePool:
    """Hands out the nodes in turn, with the recently failed ones last. Thread-safe."""

    def __init__(self, urls: Sequence[str]) -> None:
        if not urls:
            raise ValueError("urls must contain at least one node URL")
        for url in urls:
            parts = urlsplit(url)
            if parts.scheme not in ("http", "https") or not parts.hostname:
                raise ValueError(f"node URL {url!r} must start with http://HOST or https://HOST")
        self._urls = [url.rstrip("/").removesuffix("/v1") for url in urls]
        self._failure_times_s: dict[str, float] = {}
        self._lock = threading.Lock()
        self._call_count = 0

    def list_urls(self) -> list[str]:
        """Returns every URL in the order in which a new call should try them."""
        with self._lock:
            cutoff_s = time.monotonic() - _AVOIDANCE_TIME_S

            def get_failure_time_s(url: str) -> float:
                return max(self._failure_times_s.get(url, cutoff_s), cutoff_s)

            first_url = min(self._urls, key=get_failure_time_s)
            self._urls.remove(first_url)
            # Each round starts its alternatives elsewhere, so a node's calls fail over to many.
            offset = self._call_count // (len(self._urls) + 1) % max(len(self._urls), 1)
            alternatives = self._urls[offset:] + self._urls[:offset]
            self._urls.append(first_url)
            self._call_count += 1
            return [first_url, *sorted(alternatives, key=get_failure_time_s)]

    def record_failure(self, url: str) -> None:
        with self._lock:
            self._failure_times_s[url] = time.monotonic()


class RetryState:
    """The attempts of one call."""

    def __init__(self, pool: NodePool, failover_timeout_s: float, busy_timeout_s: float) -> None:
        self.failovers: list[Failover] = []
        self._pool = pool
        self._urls = pool.list_urls()
        self._failover_timeout_s = failover_timeout_s
        self._remaining_busy_time_s = busy_timeout_s
        self._failures_since_progress: list[Failover] = []

    def get_url(self) -> str:
        return self._urls[len(self.failovers) % len(self._urls)]

    def record_progress(self) -> None:
        self._failures_since_progress.clear()

    def prepare_retry(self, error: Exception) -> None:
        """Waits or selects the next node. Raises if `error` is final or a timeout has passed."""
        if isinstance(error, BusyError):
            if error.retry_after_s >= self._remaining_busy_time_s:
                raise error
            wait_s = error.retry_after_s * random.uniform(1, 1 + _RETRY_JITTER_SHARE)
            wait_s = max(wait_s, _ROUND_PAUSE_S)
            self._remaining_busy_time_s -= wait_s
            self.record_progress()
            time.sleep(wait_s)
            return
        if isinstance(error, ssl.SSLCertVerificationError) or (
            isinstance(error, ApiError)
            and error.code != "unavailable"
            and error.status not in (502, 503, 504)
        ):
            raise error
        failure = Failover(self.get_url(), time.monotonic(), f"{type(error).__name__}: {error}")
        self._pool.record_failure(failure.node_url)
        self.failovers.append(failure)
        self._failures_since_progress.append(failure)
        if len(self._failures_since_progress) % len(self._urls) != 0:
            return
        if failure.time_s - self._failures_since_progress[0].time_s >= self._failover_timeout_s:
            raise UnavailableError(
                f"no node made progress for {self._failover_timeout_s} s; "
                f"the last failure, on {failure.node_url}, was {failure.reason}"
            ) from error
        time.sleep(_ROUND_PAUSE_S)
