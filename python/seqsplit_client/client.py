"""The calls of the cluster's HTTP API."""

import json
import uuid
from collections.abc import Mapping, Sequence
from typing import Any, Literal
from urllib.parse import quote

from seqsplit_client.errors import ApiError, ProtocolError
from seqsplit_client.failover import DEFAULT_FAILOVER_TIMEOUT_S, NODE_FAILURES, NodePool, RetryState
from seqsplit_client.stream import Stream, build_resume_request
from seqsplit_client.transport import Request, Transport


def _get_record_path(response_id: str) -> str:
    return f"/v1/records/{quote(response_id, safe='')}"


class Client:
    """Calls a cluster through any of its nodes, which successive calls use in turn. Thread-safe.

    Args:
        urls: The base URL of one node or of several.
        api_key: The bearer token.
        ca_file: A PEM file of the certificate authority to trust in place of the system's.
        silence_timeout_s: A node has failed if it sends nothing for this long.
        failover_timeout_s: How long to keep trying without progress. 0 tries each node once,
            and waits for a paused answer for the default time.
        busy_timeout_s: The total time to wait after busy refusals. 0 raises the first one.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        api_key: str,
        *,
        ca_file: str | None = None,
        silence_timeout_s: float = 1.0,
        failover_timeout_s: float = DEFAULT_FAILOVER_TIMEOUT_S,
        busy_timeout_s: float = 60.0,
    ) -> None:
        self._pool = NodePool([urls] if isinstance(urls, str) else urls)
        self._transport = Transport(api_key.strip(), ca_file, silence_timeout_s)
        self._failover_timeout_s = failover_timeout_s
        self._busy_timeout_s = busy_timeout_s

    def stream_chat(
        self,
        messages: Sequence[Mapping[str, Any]],
        *,
        idempotency_key: str | None = None,
        scope: Literal["auto", "passages", "whole"] = "auto",
        **parameters: Any,
    ) -> Stream:
        """Streams a chat completion. `parameters` are further fields of the request body.

        `scope` states whether selected passages of the documents suffice. It overrides no floor.
        """
        if scope != "auto":
            parameters["scope"] = scope
        body = {
            "model": "default",
            "messages": list(messages),
            "stream_options": {"include_usage": True},
            **parameters,
            "stream": True,
        }
        headers = {"Idempotency-Key": idempotency_key or uuid.uuid4().hex}
        request = Request("POST", "/v1/chat/completions", body, headers)
        return Stream(self._transport, self._create_retry_state(), request)

    def resume_stream(self, response_id: str, starting_after: int = -1) -> Stream:
        """Streams the tokens of an earlier response whose indices exceed `starting_after`."""
        request = build_resume_request(response_id, starting_after)
        retry_state = self._create_retry_state()
        return Stream(self._transport, retry_state, request, response_id, starting_after)

    def get_record(self, response_id: str) -> dict[str, Any]:
        """Returns the header and the stored tokens, as `seqsplit verify` reads them."""
        return self.request_json("GET", _get_record_path(response_id))

    def cancel_response(self, response_id: str) -> dict[str, Any]:
        """Stops generation and returns the record."""
        return self.request_json("POST", _get_record_path(response_id) + "/cancel")

    def delete_record(
        self, response_id: str, *, delete_later_turns: bool = False
    ) -> dict[str, Any]:
        """Deletes a record. The reply's `later_turns` names the records that contain its text."""
        query = "?later_turns=delete" if delete_later_turns else ""
        request = Request("DELETE", _get_record_path(response_id) + query, None)
        # The first attempt deletes the record last, so it has deleted any later turns.
        later_turns = {"ids": [], "deleted": delete_later_turns, "is_complete": False}
        reply = {"id": response_id, "deleted": True, "later_turns": later_turns}
        return self._request_json(request, reply_of_missing_repeat=reply)

    def get_account(self) -> dict[str, Any]:
        """Returns the key's holder. `handover_count` counts the keys to their earlier records."""
        return self.request_json("GET", "/v1/me")

    def request_json(
        self, method: str, path: str, body: Mapping[str, Any] | None = None
    ) -> dict[str, Any]:
        """Returns the JSON reply. After a failure, the request is repeated on another node."""
        return self._request_json(Request(method, path, body))

    def _request_json(
        self, request: Request, reply_of_missing_repeat: dict[str, Any] | None = None
    ) -> dict[str, Any]:
        retry_state = self._create_retry_state()
        is_repeat = False
        while True:
            url = retry_state.get_url()
            try:
                with self._transport.open_response(url, request) as response:
                    reply = response.read()
            except NODE_FAILURES as error:
                is_missing = isinstance(error, ApiError) and error.code == "not_found"
                if is_repeat and is_missing and reply_of_missing_repeat:
                    return reply_of_missing_repeat
                retry_state.prepare_retry(error)
                is_repeat |= not isinstance(error, ConnectionRefusedError)
                continue
            try:
                return dict(json.loads(reply))
            except (ValueError, TypeError) as error:
                raise ProtocolError(f"the reply from {url} is not a JSON object") from error

    def _create_retry_state(self) -> RetryState:
        return RetryState(
            self._pool, self._transport.probe_node, self._failover_timeout_s, self._busy_timeout_s
        )
