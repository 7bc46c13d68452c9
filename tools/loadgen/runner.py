"""Sends a workload and records what each request received."""

import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from seqsplit_client import ApiError, Client, ClientError, TokenEvent

from loadgen.workload import Conversation, Workload

# Any other error is a failure.
REFUSAL_STATUSES = (422, 429, 503)


@dataclass
class Result:
    """One request. Its times are from time.monotonic."""

    conversation_index: int
    turn_index: int
    document_name: str
    start_time_s: float  # When it was due, so that a late sender cannot hide latency.
    client: Client
    end_time_s: float = 0
    outcome: str = "failed"  # Or "completed", or "refused".
    error_code: str = ""
    error_message: str = ""
    tokens: list[TokenEvent] = field(default_factory=list)
    usage: dict[str, Any] = field(default_factory=dict)
    predicted_first_token_s: float | None = None
    read_share: float | None = None
    failover_count: int = 0

    def get_first_token_time_s(self) -> float | None:
        return self.tokens[0].arrival_time_s - self.start_time_s if self.tokens else None


def send_request(
    result: Result, messages: Sequence[Mapping[str, str]], parameters: Mapping[str, Any]
) -> None:
    stream = result.client.stream_chat(messages, **parameters)
    try:
        for token in stream:
            result.tokens.append(token)
        if stream.finish_reason and result.tokens:
            result.outcome = "completed"
        else:
            result.error_code = "unfinished"
    except ClientError as error:
        cause = error.__cause__ if isinstance(error.__cause__, ApiError) else error
        result.error_code = cause.code if isinstance(cause, ApiError) else type(error).__name__
        result.error_message = str(error)
        if isinstance(cause, ApiError) and cause.status in REFUSAL_STATUSES and not result.tokens:
            result.outcome = "refused"
    result.end_time_s = time.monotonic()
    result.usage = stream.usage or {}
    result.failover_count = len(stream.failovers)
    result.read_share = stream.read_share if result.tokens else None
    if stream.predicted_first_token_ms:
        result.predicted_first_token_s = stream.predicted_first_token_ms / 1000


def run_workload(
    workload: Workload,
    conversations: Sequence[Conversation],
    clients: Sequence[Client],
    parameters: Mapping[str, Any],
) -> list[Result]:
    """Starts each conversation on time, whatever the earlier ones do, and waits for all.

    Conversations use `clients` in turn. A refused request is not repeated.
    """
    results: list[Result] = []

    def run_conversation(conversation: Conversation, start_time_s: float) -> None:
        client = clients[conversation.index % len(clients)]
        messages = []
        prefix = f"{conversation.first_line}\n{conversation.document.text}\n\nQuestion: "
        for turn_index, question in enumerate(conversation.questions):
            if turn_index > 0:
                time.sleep(workload.think_time_s)
                prefix, start_time_s = "", time.monotonic()
            name = conversation.document.name
            result = Result(conversation.index, turn_index, name, start_time_s, client)
            results.append(result)
            messages.append({"role": "user", "content": prefix + question})
            scope = conversation.document.scopes.get(question, parameters.get("scope", "auto"))
            send_request(result, messages, {**parameters, "scope": scope})
            if result.outcome != "completed":
                return
            answer = "".join(token.text for token in result.tokens)
            messages.append({"role": "assistant", "content": answer})

    threads: list[threading.Thread] = []
    origin_s = time.monotonic()
    for conversation in conversations:
        due_time_s = origin_s + conversation.arrival_time_s
        if workload.arrivals == "sequential" and threads:
            threads[-1].join()
            due_time_s = time.monotonic() + workload.think_time_s
        time.sleep(max(0, due_time_s - time.monotonic()))
        arguments = (conversation, due_time_s)
        threads.append(threading.Thread(target=run_conversation, args=arguments, daemon=True))
        threads[-1].start()
    for thread in threads:
        thread.join()
    return sorted(results, key=lambda result: result.start_time_s)
