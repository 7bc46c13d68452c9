"""Requests for /health, with which the client tests nodes."""

import contextlib
import enum
import socket
import threading
from collections.abc import Callable, Iterator, Sequence

_PROBE_INTERVAL_S = 0.25
_PREFERENCE_TIMEOUT_S = 0.1


class Health(enum.IntEnum):
    """The result of a probe, in increasing order of preference."""

    SILENT = 0
    NOT_READY = 1
    READY = 2


ProbeFunction = Callable[[str], Health]


def select_node(urls: Sequence[str], probe_node: ProbeFunction) -> tuple[str, Health]:
    """Probes all `urls` at once and returns the first of those with the best health.

    Waits 100 ms for an earlier URL, and until the probes time out for any reply.
    """
    healths: dict[str, Health] = {}
    changed = threading.Condition()

    def run_probe(url: str) -> None:
        health = probe_node(url)
        with changed:
            healths[url] = health
            changed.notify()

    def is_complete() -> bool:
        return all(url in healths for url in urls)

    for url in urls:
        threading.Thread(target=run_probe, args=(url,), daemon=True).start()
    with changed:
        changed.wait_for(
            lambda: is_complete() or healths.get(urls[0]) == Health.READY, _PREFERENCE_TIMEOUT_S
        )
        changed.wait_for(lambda: is_complete() or any(healths.values()))
        candidates = [(url, healths.get(url, Health.SILENT)) for url in urls]
    return max(candidates, key=lambda candidate: candidate[1])


@contextlib.contextmanager
def monitor_node(
    url: str, probe_node: ProbeFunction, node_socket: socket.socket, silence_timeout_s: float
) -> Iterator[None]:
    """Shuts `node_socket` down if the node replies to no probe for `silence_timeout_s`."""
    is_finished = threading.Event()
    unanswered_probe_count = 0

    def run_probe() -> None:
        nonlocal unanswered_probe_count
        if probe_node(url) != Health.SILENT:
            unanswered_probe_count = 0

    # Probes overlap, because one lost packet delays a new connection by a whole second.
    def start_probes() -> None:
        nonlocal unanswered_probe_count
        while not is_finished.wait(_PROBE_INTERVAL_S):
            if unanswered_probe_count * _PROBE_INTERVAL_S >= silence_timeout_s:
                with contextlib.suppress(OSError):
                    node_socket.shutdown(socket.SHUT_RDWR)
                return
            unanswered_probe_count += 1
            threading.Thread(target=run_probe, daemon=True).start()

    threading.Thread(target=start_probes, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()
