"""The choice of the next node, and the decision to retry after a failure."""

import http.client
import random
import ssl
import threading
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

from seqsplit_client.errors import ApiError, BusyError, ProtocolError, UnavailableError
from seqsplit_client.probes import Health, ProbeFunction, select_node

NODE_FAILURES = (OSError, http.client.HTTPException, ApiError, ProtocolError)

DEFAULT_FAILOVER_TIMEOUT_S = 120.0

# New calls avoid a node for this long after it has failed.
_AVOIDANCE_TIME_S = 10.0
# Follows each failure but the first since the last token.
_RETRY_DELAY_S = 0.25
# A delay is extended by up to this share, so that clients do not return together.
_DELAY_JITTER_SHARE = 0.2


def _add_jitter(delay_s: float) -> float:
    return delay_s * random.uniform(1, 1 + _DELAY_JITTER_SHARE)


def _is_final(error: Exception) -> bool:
    if not isinstance(error, ApiError):
        return False
    if error.forbids_retry:
        return True
    if error.code == "http_error":
        return error.status < http.client.INTERNAL_SERVER_ERROR
    return error.code not in ("unavailable", "too_many_connections")


@dataclass(frozen=True)
class Failover:
    """An attempt that failed, or whose node drained. `time_s` is from time.monotonic."""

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

    def list_urls(self) -> list[str]:
        """Returns every URL in the order in which a new call should try them."""
        with self._lock:
            cutoff_s = time.monotonic() - _AVOIDANCE_TIME_S

            def get_failure_time_s(url: str) -> float:
                return max(self._failure_times_s.get(url, cutoff_s), cutoff_s)

            first_url = min(self._urls, key=get_failure_time_s)
            self._urls.remove(first_url)
            # The order is random, so that the clients of one node fail over to different nodes.
            alternatives = random.sample(self._urls, len(self._urls))
            self._urls.append(first_url)
            return [first_url, *sorted(alternatives, key=get_failure_time_s)]

    def record_failure(self, url: str) -> None:
        with self._lock:
            self._failure_times_s[url] = time.monotonic()


class RetryState:
    """The attempts of one call."""

    def __init__(
        self,
        pool: NodePool,
        probe_node: ProbeFunction,
        failover_timeout_s: float,
        busy_timeout_s: float,
    ) -> None:
        self.failovers: list[Failover] = []
        self._pool = pool
        self._probe_node = probe_node
        self._urls = deque(pool.list_urls())  # The current node is the first.
        self._failover_timeout_s = failover_timeout_s
        self._remaining_busy_time_s = busy_timeout_s
        self._failures_since_progress: list[Failover] = []
        self._pause_time_s: float | None = None

    def get_url(self) -> str:
        return self._urls[0]

    def record_progress(self) -> None:
        self._failures_since_progress.clear()
        self._pause_time_s = None

    def record_pause(self) -> None:
        """Notes that a node is alive but sends no token. Raises once that has lasted too long."""
        if self._pause_time_s is None:
            self._pause_time_s = time.monotonic()
        timeout_s = self._failover_timeout_s or DEFAULT_FAILOVER_TIMEOUT_S
        if time.monotonic() - self._pause_time_s >= timeout_s:
            raise UnavailableError(
                f"no node made progress for {timeout_s} s; the answer is paused on {self.get_url()}"
            )

    def prepare_handover(self) -> bool:
        """Selects the successor of a draining node. Returns False if no other node is ready."""
        url, health = self._select_other_node()
        if health == Health.READY:
            self._record_failover("the node is draining")
            self._urls.rotate(-self._urls.index(url))
        return health == Health.READY

    def prepare_retry(self, error: Exception) -> None:
        """Waits or selects the next node. Raises if `error` is final or a timeout has passed."""
        if isinstance(error, BusyError):
            if error.retry_after_s >= self._remaining_busy_time_s:
                raise error
            wait_s = _add_jitter(max(error.retry_after_s, _RETRY_DELAY_S))
            self._remaining_busy_time_s -= wait_s
            self.record_progress()
            time.sleep(wait_s)
            return
        if _is_final(error):
            raise error
        if isinstance(error, ssl.SSLCertVerificationError):
            self._remove_untrusted_node(error)
            return
        failures = self._failures_since_progress
        failure = self._record_failover(f"{type(error).__name__}: {error}")
        failures.append(failure)
        elapsed_s = failure.time_s - failures[0].time_s
        if len(failures) >= len(self._urls) and elapsed_s >= self._failover_timeout_s:
            raise UnavailableError(
                f"no node made progress for {self._failover_timeout_s} s; "
                f"the last failure, on {failure.node_url}, was {failure.reason}"
            ) from error
        if len(failures) > 1:
            time.sleep(_add_jitter(_RETRY_DELAY_S))
        url, health = self._select_other_node()
        if health != Health.SILENT:
            self._urls.rotate(-self._urls.index(url))

    def _remove_untrusted_node(self, error: ssl.SSLCertVerificationError) -> None:
        """Selects another node for the rest of the call. Raises `error` if no other one replies."""
        url, health = self._select_other_node()
        if health == Health.SILENT:
            raise error
        self._record_failover(f"{type(error).__name__}: {error}")
        self._urls.popleft()
        self._urls.rotate(-self._urls.index(url))

    def _record_failover(self, reason: str) -> Failover:
        failover = Failover(self.get_url(), time.monotonic(), reason)
        self._pool.record_failure(failover.node_url)
        self.failovers.append(failover)
        return failover

    def _select_other_node(self) -> tuple[str, Health]:
        url, *other_urls = self._urls
        return select_node(other_urls, self._probe_node) if other_urls else (url, Health.SILENT)
