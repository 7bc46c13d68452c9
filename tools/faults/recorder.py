"""Calls to the cluster, each written to the history with its result."""

import contextlib
import hashlib
import itertools
import json
import math
import threading
import time
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from seqsplit_client import (
    ApiError,
    Client,
    ClientError,
    ProtocolError,
    Stream,
    UnavailableError,
)

from faults.history import Event, HistoryWriter

FAILOVER_TIMEOUT_S = 300
SECONDS_PER_DAY = 86_400
# A witness resumes this many tokens early, so that the history shows what a replay delivers.
REPLAYED_TOKEN_COUNT = 5
PROMPT_PARAMETERS = ("response_format", "tools", "tool_choice")


def hash_tokens(token_ids: Sequence[int]) -> str:
    return hashlib.sha256(json.dumps(list(token_ids)).encode()).hexdigest()[:16]


def describe_failure(error: ClientError) -> Event:
    """Status 0 stands for no reply, or a reply of "unavailable"."""
    return {"status": error.status if isinstance(error, ApiError) else 0, "message": str(error)}


@dataclass
class Call:
    """A chat completion, and its progress, which other threads may read."""

    kind: str
    key_index: int
    prompt_name: str  # Calls with different names share no cacheable prefix.
    messages: list[dict[str, str]]
    parameters: dict[str, Any]
    # If set, the call uses this node alone, and reads its record before it resumes elsewhere. A
    # resume would regenerate lost tokens, so only such a read can show a loss.
    witnessed_node_id: str | None = None
    abandon_after_count: int | None = None
    request_id: int = -1
    response_id: str | None = None
    texts: list[str] = field(default_factory=list)
    last_token_time_s: float = -1
    outcome: str | None = None
    idempotency_key: str = field(default_factory=lambda: uuid.uuid4().hex)
    is_deleted: bool = False  # Set when the deletion is sent.


class Recorder:
    """Thread-safe. Creates `key_count` API keys, which stand for as many people."""

    def __init__(
        self,
        writer: HistoryWriter,
        urls: Sequence[str],
        admin_key: str,
        key_count: int,
        ca_file: str | None = None,
    ) -> None:
        self.writer = writer
        self.admin_key = admin_key
        self.ca_file = ca_file
        self.admin_client = Client(urls, admin_key, ca_file=ca_file)
        self.is_stopping = threading.Event()
        self.calls: list[Call] = []
        self.deleted_calls: list[Call] = []
        node_clients = [Client(url, admin_key, ca_file=ca_file) for url in urls]
        views = [client.request_json("GET", "/v1/cluster") for client in node_clients]
        node_ids = [view["self"] for view in views]
        self.admin_clients = dict(zip(node_ids, node_clients, strict=True))
        self.node_urls = dict(zip(node_ids, (url.rstrip("/") for url in urls), strict=True))
        self._node_ids = {url: node_id for node_id, url in self.node_urls.items()}
        # The second half of the people form groups of two.
        groups = [f"faults-{i // 2}" if 2 * i >= key_count else "" for i in range(key_count)]
        self.keys: list[Event] = [
            self.admin_client.request_json(
                "POST", "/v1/admin/keys", {"name": f"faults-{index}", "group": group}
            )
            for index, group in enumerate(groups)
        ]
        self._clients = {
            (key_index, node_id): self.create_client(key["api_key"], node_id, key_index)
            for key_index, key in enumerate(self.keys)
            for node_id in [None, *self.node_urls]
        }
        self._request_ids = itertools.count()
        settings = {name: views[0][name] for name in ("model", "accuracy_floor", "deadline_ms")}
        settings["start_unix_s"] = time.time() - writer.get_time()
        settings["retention_s"] = views[0]["retention_days"] * SECONDS_PER_DAY
        settings["selection_floor"] = views[0].get("selection_floor")
        settings["key_groups"] = groups
        self.accuracy_floor: float = settings["accuracy_floor"]
        # Random weights have no routing probe, and would select nothing.
        self.question_scope = "passages" if settings["model"].startswith("random:") else "auto"
        self.retention_s: float = settings["retention_s"] or math.inf
        writer.append_event("settings", node_urls=self.node_urls, **settings)

    def create_client(self, api_key: str, node_id: str | None = None, url_index: int = 0) -> Client:
        """With `node_id`, the client makes one attempt, on that node."""
        urls = list(self.node_urls.values())
        first_index = url_index % len(urls)
        return Client(
            self.node_urls[node_id] if node_id else urls[first_index:] + urls[:first_index],
            api_key,
            ca_file=self.ca_file,
            failover_timeout_s=0 if node_id else FAILOVER_TIMEOUT_S,
            busy_timeout_s=0,
        )

    def get_client(self, key_index: int, node_id: str | None = None) -> Client:
        return self._clients[key_index, node_id]

    def get_age_s(self, call: Call) -> float:
        """Returns the time since the call's last token."""
        return self.writer.get_time() - call.last_token_time_s

    def may_have_expired(self, call: Call) -> bool:
        return self.get_age_s(call) >= self.retention_s

    def run_call(self, call: Call) -> None:
        """Returns when the call has an outcome."""
        call.request_id = next(self._request_ids)
        self.calls.append(call)
        names = ("request_id", "kind", "key_index", "prompt_name", "parameters")
        self.writer.append_event("request", **{name: getattr(call, name) for name in names})
        client = self._clients[call.key_index, call.witnessed_node_id]
        try:
            stream = client.stream_chat(
                call.messages, idempotency_key=call.idempotency_key, **call.parameters
            )
            end = self._read_stream(call, stream)
            if call.witnessed_node_id and end["outcome"] == "unavailable" and call.response_id:
                end = self._resume_witness(call, call.response_id)
        except ProtocolError as error:
            end = {"outcome": "protocol_error", "message": str(error)}
        self.writer.append_event("end", request_id=call.request_id, **end)
        call.outcome = end["outcome"]

    def _resume_witness(self, call: Call, response_id: str) -> Event:
        self.read_record(call)
        starting_after = max(-1, len(call.texts) - 1 - REPLAYED_TOKEN_COUNT)
        del call.texts[starting_after + 1 :]
        self.writer.append_event(
            "resume", request_id=call.request_id, starting_after=starting_after
        )
        client = self._clients[call.key_index, None]
        return self._read_stream(call, client.resume_stream(response_id, starting_after))

    def _read_stream(self, call: Call, stream: Stream) -> Event:
        """Returns the fields of the "end" event."""
        try:
            with stream:
                for token in stream:
                    self.writer.append_event(
                        "token",
                        request_id=call.request_id,
                        node_id=self._node_ids[token.node_url],
                        response_id=token.response_id,
                        token_index=token.index,
                        token_id=token.token_id,
                        plan_id=token.plan_id,
                        logits_hash=token.logits_hash,
                        text=token.text,
                    )
                    call.response_id = token.response_id
                    call.texts.append(token.text)
                    call.last_token_time_s = self.writer.get_time()
                    if self.is_stopping.is_set() or len(call.texts) == call.abandon_after_count:
                        return {"outcome": "abandoned"}
        except ApiError as error:
            details = {"status": error.status, "code": error.code, "message": error.message}
            return {"outcome": "error", **details}
        except UnavailableError as error:
            return {"outcome": "unavailable", "message": str(error)}
        finally:
            self._write_failovers(call, stream)
        return {
            "outcome": "completed",
            "usage": stream.usage,
            "finish_reason": stream.finish_reason,
        }

    def _write_failovers(self, call: Call, stream: Stream) -> None:
        for failover in stream.failovers:
            self.writer.append_event(
                "failover",
                time_s=self.writer.convert_time(failover.time_s),
                request_id=call.request_id,
                node_id=self._node_ids[failover.node_url],
                reason=failover.reason,
            )

    @contextlib.contextmanager
    def record_event(self, event_type: str, **fields: Any) -> Iterator[Event]:
        """Writes the block's times and status, and the yielded fields. Absorbs a ClientError."""
        fields.update(start_time_s=self.writer.get_time(), status=200)
        try:
            yield fields
        except ClientError as error:
            fields.update(describe_failure(error))
        self.writer.append_event(event_type, **fields)

    def _record_request(
        self, event_type: str, call: Call, client: Client, method: str, path: str, **fields: Any
    ) -> None:
        with self.record_event(event_type, request_id=call.request_id, **fields) as event:
            reply = client.request_json(method, f"/v1/records/{call.response_id}{path}")
            event["reply" if method == "DELETE" else "record"] = reply

    def read_record(
        self,
        call: Call,
        node_id: str | None = None,
        key_index: int | None = None,
        is_final: bool = False,
    ) -> None:
        """By default, reads with the call's key through any node, until one replies."""
        key_index = call.key_index if key_index is None else key_index
        client = self._clients[key_index, node_id]
        fields = {"node_id": node_id, "key_index": key_index, "is_final": is_final}
        self._record_request("read", call, client, "GET", "", **fields)

    def cancel_response(self, call: Call) -> None:
        """The reply is the record, so the history shows it as a read."""
        fields = {"node_id": None, "key_index": call.key_index, "is_final": False}
        client = self._clients[call.key_index, None]
        self._record_request("read", call, client, "POST", "/cancel", is_cancel=True, **fields)

    def delete_record(self, call: Call) -> None:
        call.is_deleted = True
        self._record_request("delete", call, self._clients[call.key_index, None], "DELETE", "")
        self.deleted_calls.append(call)

    def record_replay(self, call: Call, stream: Stream, node_id: str | None) -> None:
        """Writes what `stream` delivers of the completed `call`."""
        fields: Event = {"starting_after": stream.last_index, "status": 200, "tokens": []}
        try:
            for token in stream:
                identity = (token.index, token.token_id, token.plan_id, token.logits_hash)
                fields["tokens"].append([token.response_id, *identity, token.text])
        except ProtocolError as error:
            fields.update(status=None, message=str(error))
        except ClientError as error:
            fields.update(describe_failure(error))
        self.writer.append_event("replay", request_id=call.request_id, node_id=node_id, **fields)

    def record_prompt(self, call: Call) -> None:
        """Writes the hash of the tokens of the messages that the call sent."""
        body = {name: value for name, value in call.parameters.items() if name in PROMPT_PARAMETERS}
        body["messages"] = call.messages
        reply = self.admin_client.request_json("POST", "/v1/tokenize", body)
        prompt_hash = hash_tokens(reply["tokens"])
        self.writer.append_event("prompt", request_id=call.request_id, prompt_hash=prompt_hash)

    def purge_people(self) -> None:
        for key in self.keys:
            self._delete_as_admin("/v1/admin/people", key["person_id"])

    def revoke_keys(self) -> None:
        for key in self.keys:
            self._delete_as_admin("/v1/admin/keys", key["id"])

    def _delete_as_admin(self, list_path: str, item_id: str) -> None:
        """A request that the client repeats on another node gets 404 if the first took effect.

        That is accepted only for an item that was listed before the request and is not after it.
        """

        def is_listed() -> bool:
            items = self.admin_client.request_json("GET", list_path)["data"]
            return any(item["id"] == item_id for item in items)

        was_listed = is_listed()
        try:
            self.admin_client.request_json("DELETE", f"{list_path}/{item_id}")
        except ApiError as error:
            if error.code != "not_found" or not was_listed or is_listed():
                raise
