"""A streamed answer that continues on another node when its own fails."""

import json
import time
from collections.abc import Generator, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Self
from urllib.parse import quote

from seqsplit_client.errors import ApiError, BusyError, ProtocolError
from seqsplit_client.failover import NODE_FAILURES, Failover, RetryState
from seqsplit_client.transport import Request, Transport, build_api_error

_DRAIN_COMMENT = b": draining"
_KEEP_ALIVE_COMMENT = b": keep-alive"


@dataclass(frozen=True)
class TokenEvent:
    """One token. `text` can be empty. `arrival_time_s` is from time.monotonic."""

    response_id: str
    index: int
    token_id: int
    text: str
    plan_id: str
    logits_hash: str
    finish_reason: str | None
    logprobs: dict[str, Any] | None
    node_url: str
    arrival_time_s: float
    reasoning_text: str = ""
    choice_index: int = 0


@dataclass
class Choice:
    """The state of one of a stream's `n` answers, each of which is a response of its own."""

    response_id: str | None = None
    last_index: int = -1
    finish_reason: str | None = None
    # As in a message, with the arguments so far.
    tool_calls: list[dict[str, Any]] = field(default_factory=list)

    def apply_call_delta(self, delta: dict[str, Any]) -> None:
        call = next((call for call in self.tool_calls if call["index"] == delta["index"]), None)
        if call is None:
            self.tool_calls.append(delta)
        else:
            call["function"]["arguments"] += delta["function"]["arguments"]


def build_resume_request(response_id: str, starting_after: int) -> Request:
    path = f"/v1/streams/{quote(response_id, safe='')}?starting_after={starting_after}"
    return Request("GET", path)


def _read_event_data(lines: Iterable[bytes]) -> Iterator[bytes]:
    """Yields the two comments above, and the data of each terminated server-sent event."""
    data_lines: list[bytes] = []
    for line in lines:
        if line.startswith(b"data:"):
            data_lines.append(line.removeprefix(b"data:").strip())
        elif line in (b"\n", b"\r\n") and data_lines:
            yield b"\n".join(data_lines)
            data_lines.clear()
        elif line.strip() in (_DRAIN_COMMENT, _KEEP_ALIVE_COMMENT):
            yield line.strip()


class Stream:
    """An iterator of TokenEvent, with no gap or duplicate. Not thread-safe.

    The request is sent when iteration starts. Closing the stream ends its connection; the response
    can still be resumed by `response_id`. That, `last_index`, `finish_reason` and `tool_calls` are
    those of the first of `choices`, whose tokens arrive one choice after another.
    """

    def __init__(
        self,
        transport: Transport,
        retry_state: RetryState,
        request: Request,
        response_id: str | None = None,
        last_index: int = -1,
    ) -> None:
        self.choices = [Choice(response_id, last_index)]  # Those that have started, or the first.
        self.is_cancelled = False
        self.usage: dict[str, Any] | None = None
        self.predicted_first_token_ms: float | None = None
        self.read_share = 1.0  # Of the prompt. Below 1 if passages were selected.
        self.warning: str | None = None  # The Seqsplit-Warning header, which a resume lacks.
        self.start_time_s: float | None = None
        self.failovers: list[Failover] = retry_state.failovers
        self._is_queued = False  # A node has kept the request waiting for its first token.
        # A resume follows one response, so a request for several is repeated with its key instead.
        self._repeats_request = (request.body or {}).get("n") not in (None, 1)
        self._transport = transport
        self._retry_state = retry_state
        self._tokens = self._generate_tokens(request)

    @property
    def response_id(self) -> str | None:
        return self.choices[0].response_id

    @property
    def last_index(self) -> int:
        return self.choices[0].last_index

    @property
    def finish_reason(self) -> str | None:
        return self.choices[0].finish_reason

    @property
    def tool_calls(self) -> list[dict[str, Any]]:
        return self.choices[0].tool_calls

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> TokenEvent:
        return next(self._tokens)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._tokens.close()

    def read_text(self) -> str:
        """Reads the stream to its end, and returns the rest of the first choice's text."""
        return "".join(token.text for token in self if token.choice_index == 0)

    def _generate_tokens(self, request: Request) -> Generator[TokenEvent, None, None]:
        self.start_time_s = time.monotonic()
        while True:
            try:
                if (yield from self._read_tokens(self._retry_state.get_url(), request)):
                    return
            except NODE_FAILURES as error:
                if self._is_queued and not isinstance(error, ApiError):
                    self._retry_state.record_progress()
                self._is_queued = False
                # An admitted response is never given up for `busy_timeout_s`.
                is_paused = isinstance(error, BusyError) and self.response_id is not None
                self._retry_state.prepare_retry(ConnectionError(error) if is_paused else error)
            if self.response_id is not None and not self._repeats_request:
                request = build_resume_request(self.response_id, self.last_index)

    def _read_tokens(self, url: str, request: Request) -> Generator[TokenEvent, None, bool]:
        """Returns True at the end of the answer, and False for a handover to another node."""
        with self._transport.open_response(url, request) as response:
            self.warning = response.getheader("Seqsplit-Warning", self.warning)
            for data in _read_event_data(response):
                if data == b"[DONE]":
                    return True
                if data == _KEEP_ALIVE_COMMENT:
                    # Before the first token, the request's deadline limits the wait.
                    self._is_queued = self.response_id is None
                    if not self._is_queued:
                        self._retry_state.record_pause()
                    continue
                if data == _DRAIN_COMMENT:
                    if self._retry_state.prepare_handover():
                        return False
                    continue
                try:
                    token = self._apply_chunk(json.loads(data), url)
                except (ValueError, LookupError, TypeError) as error:
                    raise ProtocolError(f"{url} sent a malformed event: {error!r}") from error
                if token is not None:
                    self._is_queued = False
                    self._retry_state.record_progress()
                    yield token
        raise ConnectionError("the stream ended before [DONE]")

    def _apply_chunk(self, chunk: dict[str, Any], url: str) -> TokenEvent | None:
        if "error" in chunk:
            raise build_api_error(200, chunk["error"])
        choice = chunk["choices"][0] if chunk["choices"] else {}
        choice_index = choice.get("index", 0)
        if choice_index == len(self.choices):
            self.choices.append(Choice())
        state = self.choices[choice_index]
        if "seqsplit" not in chunk:
            state.finish_reason = choice.get("finish_reason") or state.finish_reason
            self.is_cancelled = self.is_cancelled or chunk.get("cancelled", False)
            self.usage = chunk.get("usage") or self.usage
            return None
        fields = chunk["seqsplit"]
        response_id = fields.get("id", chunk["id"])
        is_own_response = state.response_id in (None, response_id)
        is_repeated = (
            state.finish_reason is not None
            or state is not self.choices[-1]
            or (is_own_response and fields["index"] <= state.last_index)
        )
        if self._repeats_request and is_repeated:
            return None
        if self._repeats_request and not is_own_response:
            # The record has been erased, so the repeated request has started another response.
            raise ApiError(404, "not_found", f"Response {state.response_id} no longer exists.")
        if fields["index"] != state.last_index + 1 or not is_own_response:
            raise ProtocolError(
                f"{url} sent token {fields['index']} of {response_id}; "
                f"expected token {state.last_index + 1} of {state.response_id}"
            )
        token = TokenEvent(
            response_id=response_id,
            index=fields["index"],
            token_id=fields["token_id"],
            text=choice["delta"].get("content") or "",
            plan_id=fields["plan_id"],
            logits_hash=fields["logits_hash"],
            finish_reason=choice.get("finish_reason"),
            logprobs=choice.get("logprobs"),
            node_url=url,
            arrival_time_s=time.monotonic(),
            reasoning_text=choice["delta"].get("reasoning_content") or "",
            choice_index=choice_index,
        )
        for delta in choice["delta"].get("tool_calls") or []:
            state.apply_call_delta(delta)
        state.response_id, state.last_index = token.response_id, token.index
        state.finish_reason = token.finish_reason
        if "predicted_first_token_ms" in fields:
            self.predicted_first_token_ms = fields["predicted_first_token_ms"]
        self.read_share = fields.get("read_share", self.read_share)
        return token
