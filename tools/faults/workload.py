"""The clients of a run: long sessions, witnesses and arriving conversations."""

import random
import threading
import time
import traceback
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from loadgen.documents import Document
from loadgen.workload import Conversation, build_conversations
from loadgen.workload import Workload as Arrivals

from faults.recorder import Call, Recorder

RETRY_PAUSE_S = 0.5
SESSION_START_TIMEOUT_S = 60
WHOLE_SESSION_DEADLINE_MS = 240_000
WITNESS_PROMPT_CHARACTER_COUNT = 1000
WITNESS_TOKEN_COUNT = 300
AUDIT_THREAD_COUNT = 4


@dataclass(frozen=True)
class WorkloadOptions:
    duration_s: float = 3600  # Of the arrivals.
    session_count: int = 25
    session_token_count: int = 3000
    # After a refusal. With a selection floor, a longer deadline makes a session read more.
    session_retry_deadline_ms: float = 60_000
    # These sessions forbid selection and wait for their first token, as a large model needs.
    whole_session_count: int = 0
    whole_token_count: int = 12000  # The length of their contracts.
    rate_per_hour: float = 300
    burst_request_count: int = 1  # Of each arrival, within one second.
    answer_token_count: int = 128
    follow_up_probability: float = 0
    reuse_probability: float = 0
    delete_probability: float = 0.2
    cancel_probability: float = 0.1
    seed: int = 0


def build_messages(prompt_name: str, text: str, question: str) -> list[dict[str, str]]:
    return [{"role": "user", "content": f"File {prompt_name}\n\n{text}\n\nQuestion: {question}"}]


def build_parameters(token_count: int, generator: random.Random) -> dict[str, Any]:
    """Half of the responses are greedy. The others sample with a seed that the cluster draws."""
    temperature = generator.choice([0, 0.8])
    return {"max_tokens": token_count, "min_tokens": token_count, "temperature": temperature}


class Workload:
    """Runs each client in a thread. Threads inherit the network namespace of the caller."""

    def __init__(
        self,
        recorder: Recorder,
        documents: list[Document],
        whole_documents: list[Document],
        options: WorkloadOptions,
    ) -> None:
        self.recorder = recorder
        self.options = options
        self.session_calls: dict[int, Call] = {}  # The latest call of each long session.
        self._documents = documents
        self._whole_documents = whole_documents
        self._threads: list[threading.Thread] = []
        self._arrivals_stop = threading.Event()
        self._probe_generator = random.Random(options.seed)

    def _build_question_parameters(
        self, token_count: int, generator: random.Random
    ) -> dict[str, Any]:
        return build_parameters(token_count, generator) | {"scope": self.recorder.question_scope}

    def start_thread(self, function: Callable[..., None], *arguments: Any) -> None:
        """stop_clients waits for the thread."""
        self._threads.append(self.start_unmanaged_thread(function, *arguments))

    def start_unmanaged_thread(
        self, function: Callable[..., None], *arguments: Any
    ) -> threading.Thread:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception:
                self.recorder.writer.append_event("exception", message=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def start_sessions(self) -> None:
        """Starts the long sessions one after the other, then a witness on each node."""
        for index in range(self.options.session_count):
            self.start_thread(self._run_session, index)
            deadline_s = time.monotonic() + SESSION_START_TIMEOUT_S
            while time.monotonic() < deadline_s and not (
                index in self.session_calls and self.session_calls[index].texts
            ):
                time.sleep(0.05)
        for index, node_id in enumerate(self.recorder.node_urls):
            self.start_thread(self._run_witness, index, node_id)

    def _run_session(self, index: int) -> None:
        """Asks one question after another about one contract, so its prefill happens once."""
        generator = random.Random(f"{self.options.seed}-session-{index}")
        is_whole = index < self.options.whole_session_count
        documents = self._whole_documents if is_whole else self._documents
        document = documents[index % len(documents)]
        prompt_name = uuid.uuid4().hex
        was_refused = False
        while not self.recorder.is_stopping.is_set():
            token_count = round(self.options.session_token_count * generator.uniform(0.5, 1.5))
            parameters = self._build_question_parameters(token_count, generator)
            if is_whole:
                parameters["deadline_ms"] = WHOLE_SESSION_DEADLINE_MS
                parameters["accuracy_floor"] = self.recorder.accuracy_floor
            elif was_refused:
                parameters["deadline_ms"] = round(self.options.session_retry_deadline_ms)
            question = generator.choice(document.questions)
            messages = build_messages(prompt_name, document.text, question)
            call = Call(
                "session", index % len(self.recorder.keys), prompt_name, messages, parameters
            )
            self.session_calls[index] = call
            self.recorder.run_call(call)
            if was_refused := call.outcome != "completed":
                time.sleep(RETRY_PAUSE_S)

    def _run_witness(self, index: int, node_id: str) -> None:
        generator = random.Random(f"{self.options.seed}-witness-{index}")
        text = self._documents[0].text[:WITNESS_PROMPT_CHARACTER_COUNT]
        prompt_name = uuid.uuid4().hex
        while not self.recorder.is_stopping.is_set():
            token_count = round(WITNESS_TOKEN_COUNT * generator.uniform(0.5, 1.5))
            messages = build_messages(prompt_name, text, "Continue the contract.")
            parameters = build_parameters(token_count, generator)
            key_index = index % len(self.recorder.keys)
            call = Call("witness", key_index, prompt_name, messages, parameters, node_id)
            self.recorder.run_call(call)
            if call.outcome != "completed":
                time.sleep(RETRY_PAUSE_S)

    def start_probe(self, kind: str, token_count: int = 8) -> Call:
        """Sends one request about an unseen contract, and returns at once."""
        generator = self._probe_generator
        document = generator.choice(self._documents)
        prompt_name = uuid.uuid4().hex
        messages = build_messages(prompt_name, document.text, document.questions[0])
        key_index = generator.randrange(len(self.recorder.keys))
        call = Call(
            kind,
            key_index,
            prompt_name,
            messages,
            self._build_question_parameters(token_count, generator),
        )
        self.start_thread(self.recorder.run_call, call)
        return call

    def restart_arrivals(self, seed: int) -> None:
        """Replaces the Poisson process. Equal seeds give equal arrival times and contracts."""
        self._arrivals_stop.set()
        self._arrivals_stop = threading.Event()
        if self.options.rate_per_hour > 0:
            self.start_thread(self._run_arrivals, seed, self._arrivals_stop)

    def _run_arrivals(self, seed: int, stop: threading.Event) -> None:
        arrivals = Arrivals(
            arrivals="burst",
            burst_size=self.options.burst_request_count,
            rate_per_hour=self.options.rate_per_hour,
            duration_s=self.options.duration_s,
            follow_up_probability=self.options.follow_up_probability,
            seed=seed,
        )
        origin_s = time.monotonic()
        for conversation in build_conversations(arrivals, self._documents, uuid.uuid4().hex):
            if stop.wait(origin_s + conversation.arrival_time_s - time.monotonic()):
                return
            generator = random.Random(f"{seed}-conversation-{conversation.index}")
            self.start_thread(self._run_conversation, conversation, generator)

    def _run_conversation(self, conversation: Conversation, generator: random.Random) -> None:
        key_index = generator.randrange(len(self.recorder.keys))
        # Everybody sends a reused contract with the same bytes, so a leak would be a cache hit.
        is_reused = generator.random() < self.options.reuse_probability
        prompt_name = conversation.document.name if is_reused else conversation.first_line
        messages = build_messages(
            prompt_name, conversation.document.text, conversation.questions[0]
        )
        kind = "reused" if is_reused else "new"
        calls = []
        for next_question in [*conversation.questions[1:], None]:
            parameters = self._build_question_parameters(self.options.answer_token_count, generator)
            call = Call(kind, key_index, prompt_name, messages, parameters)
            if generator.random() < self.options.cancel_probability:
                call.abandon_after_count = generator.randint(1, self.options.answer_token_count)
            self.recorder.run_call(call)
            if call.response_id:
                calls.append(call)
            if call.outcome != "completed" or next_question is None:
                break
            kind = "follow_up"
            answer = {"role": "assistant", "content": "".join(call.texts)}
            messages = [*messages, answer, {"role": "user", "content": next_question}]
            self.recorder.is_stopping.wait(generator.uniform(0, Arrivals.think_time_s * 2))
        is_deleted = generator.random() < self.options.delete_probability
        for call in calls:
            self._audit_call(call, is_deleted, generator)

    def _audit_call(self, call: Call, is_deleted: bool, generator: random.Random) -> None:
        """Reads the record while the faults continue: as its owner, and as another person."""
        node_ids = list(self.recorder.node_urls)
        if call.outcome == "abandoned":
            self.recorder.cancel_response(call)
        self.recorder.read_record(call)
        other_key_index = (call.key_index + 1) % len(self.recorder.keys)
        self.recorder.read_record(call, generator.choice(node_ids), other_key_index)
        if is_deleted:
            self.recorder.delete_record(call)
            for node_id in node_ids:
                self.recorder.read_record(call, node_id)

    def stop_clients(self, timeout_s: float) -> None:
        """Each open stream is abandoned at its next token. One without any stays unfinished."""
        self._arrivals_stop.set()
        self.recorder.is_stopping.set()
        deadline_s = time.monotonic() + timeout_s
        for thread in self._threads:
            thread.join(max(0, deadline_s - time.monotonic()))

    def audit_records(self) -> None:
        """Reads every record, through the nodes in turn. Call it after the last fault has ended."""

        def audit_record(call: Call) -> None:
            self.recorder.record_prompt(call)
            self.recorder.read_record(call, is_final=True)

        calls = [call for call in self.recorder.calls if call.response_id]
        # The next record to expire is first.
        calls.sort(key=lambda call: (self.recorder.may_have_expired(call), call.last_token_time_s))
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            list(executor.map(audit_record, calls))
        self.recorder.writer.append_event("audited")
