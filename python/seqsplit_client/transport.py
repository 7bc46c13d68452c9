"""One HTTP exchange with one node."""

import contextlib
import http.client
import json
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from seqsplit_client.errors import ApiError, BusyError

_PROBE_INTERVAL_S = 0.25
_DEFAULT_RETRY_AFTER_S = 1.0
# The longest wait for the headers of a reply from a node that answers probes.
_REPLY_TIMEOUT_S = 3600.0


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: Mapping[str, Any] | None = None
    headers: Mapping[str, str] = field(default_factory=dict)


def build_api_error(status: int, error: Mapping[str, Any], retry_after: str = "") -> ApiError:
    """Returns the exception for the `error` object of a reply or of a stream event."""
    code = str(error.get("code"))
    error_type = BusyError if code == "busy" or status == 429 else ApiError
    retry_after_s = float(retry_after) if retry_after.isdecimal() else _DEFAULT_RETRY_AFTER_S
    return error_type(status, code, str(error.get("message")), retry_after_s)


def _read_api_error(response: http.client.HTTPResponse) -> ApiError:
    try:
        error = dict(json.load(response)["error"])
    except (ValueError, KeyError, TypeError):  # A proxy's error page.
        error = {"code": "http_error", "message": response.reason}
    return build_api_error(response.status, error, response.getheader("Retry-After", ""))


class Transport:
    """Opens one connection for each exchange. Thread-safe."""

    def __init__(self, api_key: str, ca_file: str | None, silence_timeout_s: float) -> None:
        self._api_key = api_key
        self._tls_context = ssl.create_default_context(cafile=ca_file)
        self._silence_timeout_s = silence_timeout_s

    @contextlib.contextmanager
    def open_response(self, url: str, request: Request) -> Iterator[http.client.HTTPResponse]:
        """Yields a successful response, whose reads time out after `silence_timeout_s`.

        Raises ApiError for a refusal, and OSError or HTTPException if the node fails.
        """
        headers = {"Authorization": f"Bearer {self._api_key}", **request.headers}
        body = None
        if request.body is not None:
            body = json.dumps(request.body).encode()
            headers["Content-Type"] = "application/json"
        with contextlib.closing(self._create_connection(url)) as connection:
            connection.connect()
            node_socket = connection.sock
            with self._monitor_node(url, node_socket):
                connection.request(request.method, urlsplit(url).path + request.path, body, headers)
                response = connection.getresponse()
            with response:
                node_socket.settimeout(self._silence_timeout_s)
                if response.status != http.client.OK:
                    raise _read_api_error(response)
                yield response

    def _create_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(
                parts.netloc, timeout=self._silence_timeout_s, context=self._tls_context
            )
        return http.client.HTTPConnection(parts.netloc, timeout=self._silence_timeout_s)

    def _is_responsive(self, url: str) -> bool:
        try:
            with contextlib.closing(self._create_connection(url)) as connection:
                connection.request("GET", urlsplit(url).path + "/health")
                connection.getresponse().close()
        except (OSError, http.client.HTTPException):
            return False
        return True

    @contextlib.contextmanager
    def _monitor_node(self, url: str, node_socket: socket.socket) -> Iterator[None]:
        """Shuts `node_socket` down if the node replies to no probe for `silence_timeout_s`.

        A node sends nothing before the first token, so silence alone does not show a crash.
        """
        is_finished = threading.Event()

        reply_times_s = [time.monotonic()]

        def probe_node() -> None:
            if self._is_responsive(url):
                reply_times_s.append(time.monotonic())

        # Probes overlap, because one lost packet delays a new connection by a whole second.
        def start_probes() -> None:
            while not is_finished.wait(_PROBE_INTERVAL_S):
                if (
                    time.monotonic() - reply_times_s[-1]
                    > self._silence_timeout_s + _PROBE_INTERVAL_S
                ):
                    with contextlib.suppress(OSError):
                        node_socket.shutdown(socket.SHUT_RDWR)
                    return
                threading.Thread(target=probe_node, daemon=True).start()

        node_socket.settimeout(_REPLY_TIMEOUT_S)
        threading.Thread(target=start_probes, daemon=True).start()
        try:
            yield
        finally:
            is_finished.set()
