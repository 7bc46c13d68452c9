"""One HTTP exchange with one node."""

import contextlib
import http.client
import json
import ssl
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from seqsplit_client.errors import ApiError, BusyError
from seqsplit_client.probes import Health, monitor_node

_DEFAULT_RETRY_AFTER_S = 1.0
# The longest wait for the headers of a reply from a node that answers probes.
_REPLY_TIMEOUT_S = 3600.0
# TCP repeats a lost SYN only after a second, so a new attempt follows this share of the timeout.
_FIRST_CONNECT_TIMEOUT_SHARE = 0.25


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: Mapping[str, Any] | None = None
    headers: Mapping[str, str] = field(default_factory=dict)


def build_api_error(status: int, error: Mapping[str, Any], retry_after: str = "") -> ApiError:
    """Returns the exception for the `error` object of a reply or of a stream event."""
    code = str(error.get("code", "http_error"))
    error_type = BusyError if code == "busy" or status == 429 else ApiError
    retry_after_s = float(retry_after) if retry_after.isdecimal() else _DEFAULT_RETRY_AFTER_S
    api_error = error_type(status, code, str(error.get("message")), retry_after_s)
    api_error.suggested_deadline_ms = error.get("suggested_deadline_ms")
    return api_error


def _read_api_error(response: http.client.HTTPResponse) -> ApiError:
    try:
        error = dict(json.load(response)["error"])
    except (ValueError, KeyError, TypeError):  # A proxy's error page.
        error = {"code": "http_error", "message": response.reason}
    api_error = build_api_error(response.status, error, response.getheader("Retry-After", ""))
    api_error.forbids_retry = response.getheader("x-should-retry") == "false"
    return api_error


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
        with contextlib.closing(self._open_connection(url)) as connection:
            node_socket = connection.sock
            node_socket.settimeout(_REPLY_TIMEOUT_S)
            # A node sends nothing before the first token, so silence alone does not show a crash.
            with monitor_node(url, self.probe_node, node_socket, self._silence_timeout_s):
                connection.request(request.method, urlsplit(url).path + request.path, body, headers)
                response = connection.getresponse()
            with response:
                node_socket.settimeout(self._silence_timeout_s)
                if response.status != http.client.OK:
                    raise _read_api_error(response)
                yield response

    def probe_node(self, url: str) -> Health:
        try:
            with contextlib.closing(self._open_connection(url)) as connection:
                connection.request("GET", urlsplit(url).path + "/health")
                with connection.getresponse() as response:
                    return Health.READY if response.status == http.client.OK else Health.NOT_READY
        except (OSError, ValueError, http.client.HTTPException):
            return Health.SILENT

    def _open_connection(self, url: str) -> http.client.HTTPConnection:
        first_timeout_s = _FIRST_CONNECT_TIMEOUT_SHARE * self._silence_timeout_s
        try:
            return self._connect_once(url, first_timeout_s)
        except TimeoutError:
            return self._connect_once(url, self._silence_timeout_s - first_timeout_s)

    def _connect_once(self, url: str, timeout_s: float) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._tls_context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout_s)
        )
        connection.connect()
        connection.sock.settimeout(self._silence_timeout_s)
        return connection
