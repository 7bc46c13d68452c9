"""Times short requests and streams beside other work, on a running cluster.

Each phase prints one line for each kind of request. See docs/internals/testbed.md.
"""

import argparse
import json
import random
import secrets
import statistics
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from loadgen.documents import read_documents, resize_documents
from seqsplit_client import ApiError, Client, ClientError

MAX_PREDICTION_ERROR = 0.15
SESSION_TOKEN_COUNT = 4000


@dataclass
class Call:
    deadline_s: float
    start_time_s: float = field(default_factory=time.monotonic)
    token_times_s: list[float] = field(default_factory=list)
    response_id: str = ""
    predicted_s: float = 0
    read_share: float = 1
    error_code: str = ""
    is_cancelled: bool = False
    has_ended: bool = False


def wait_until(predicate: Callable[[], object]) -> None:
    while not predicate():
        time.sleep(0.1)


class Load:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.urls = arguments.url.split(",")
        self.admin = Client(self.urls, arguments.api_key_file.read_text())
        self.random = random.Random(arguments.seed)
        self.documents = resize_documents(
            read_documents(arguments.documents)[:20],
            arguments.tokens,
            lambda text: self.admin.request_json("POST", "/v1/tokenize", {"text": text})["count"],
        )

    def draw_document(self) -> str:
        """Its first line is unique, so that no context is cached."""
        return f"{secrets.token_hex(8)}\n{self.random.choice(self.documents).text}"

    def start_call(self, text: str, token_count: int, group: str = "", **parameters: Any) -> Call:
        """Each call has its own key, as if it came from another person."""
        body = {"name": secrets.token_hex(8)} | ({"group": group} if group else {})
        api_key = self.admin.request_json("POST", "/v1/admin/keys", body)["api_key"]
        client = Client(self.random.sample(self.urls, len(self.urls)), api_key, busy_timeout_s=0)
        question = f"Question {secrets.token_hex(4)}: Which law governs this agreement?"
        messages = [{"role": "user", "content": f"{text}\n\n{question}"}]
        parameters |= {"min_tokens": token_count, "max_tokens": token_count, "temperature": 1}
        call = Call(parameters.get("deadline_ms", self.arguments.deadline_s * 1000) / 1000)

        def read_stream() -> None:
            try:
                with client.stream_chat(messages, **parameters) as stream:
                    for token in stream:
                        call.token_times_s.append(token.arrival_time_s)
                        call.response_id, call.read_share = (
                            token.response_id,
                            stream.read_share or 1,
                        )
                        call.predicted_s = (stream.predicted_first_token_ms or 0) / 1000
                        if call.is_cancelled:
                            break
            except ClientError as error:
                cause = error.__cause__ if isinstance(error.__cause__, ApiError) else error
                call.error_code = cause.code if isinstance(cause, ApiError) else repr(error)
                if time.monotonic() > call.start_time_s + 0.95 * call.deadline_s:
                    call.error_code += " at the deadline"
            call.has_ended = True

        threading.Thread(target=read_stream, daemon=True).start()
        return call

    def start_question(self) -> Call:
        text = self.draw_document()
        if self.arguments.question_share < 1:
            text = text[: round(len(text) * self.arguments.question_share)]
        return self.start_call(text, self.arguments.answer_tokens, scope="passages")

    def start_read(self, token_count: int = 0, text: str = "", **parameters: Any) -> Call:
        parameters.setdefault("deadline_ms", round(30_000 * self.arguments.deadline_s))
        token_count = token_count or self.arguments.answer_tokens
        return self.start_call(
            text or self.draw_document(), token_count, scope="whole", **parameters
        )

    def offer_questions(self) -> list[Call]:
        """Every phase has the same Poisson arrivals."""
        arrivals = random.Random(self.arguments.seed)
        calls = []
        for _ in range(self.arguments.questions):
            calls.append(self.start_question())
            time.sleep(arrivals.expovariate(self.arguments.rate_per_hour / 3600))
        wait_until(lambda: all(call.has_ended or call.token_times_s for call in calls))
        return calls

    def start_repeating(self, start: Callable[[], Call], stop: threading.Event) -> list[Call]:
        """Starts another call whenever the previous one has its first token."""
        calls = []

        def repeat_calls() -> None:
            while not stop.is_set():
                calls.append(start())
                wait_until(lambda: calls[-1].has_ended or calls[-1].token_times_s)
                stop.wait(1 if calls[-1].error_code else 0)

        threading.Thread(target=repeat_calls, daemon=True).start()
        return calls

    def print_first_tokens(self, name: str, calls: Sequence[Call]) -> None:
        answered = [call for call in calls if call.token_times_s]
        times_s = [call.token_times_s[0] - call.start_time_s for call in answered]
        pairs = list(zip(times_s, answered, strict=True))
        on_time_count = sum(time_s <= call.deadline_s for time_s, call in pairs)
        errors = dict(Counter(call.error_code for call in calls if call.error_code))
        print(f"{name}: {on_time_count} of {len(calls)} on time; errors {errors}", flush=True)
        if not answered:
            return
        ratios = [time_s / call.predicted_s for time_s, call in pairs if call.predicted_s] or [0]
        print(
            f"  first token: median {statistics.median(times_s):.2f} s, worst {max(times_s):.2f} s;"
            f" median {statistics.median(ratios):.2f} of the prediction,"
            f" {sum(abs(ratio - 1) <= MAX_PREDICTION_ERROR for ratio in ratios)} within 15%;"
            f" median share read {statistics.median(call.read_share for call in answered):.2f}"
        )
        rows = self.admin.request_json("GET", "/v1/cluster")["requests"]
        response_ids = {call.response_id for call in answered}
        if rows := [row for row in rows if row["response_id"] in response_ids and row["tasks"]]:
            print(f"  median ms: {json.dumps(compute_phase_times(rows))}", flush=True)


def compute_phase_times(rows: Sequence[Any]) -> dict[str, int]:
    def compute_median(name: str, combine: Callable[[list[float]], float]) -> float:
        return statistics.median(combine([task[name] for task in row["tasks"]]) for row in rows)

    times_ms = {
        "to assignment": statistics.median(row["assignment_ms"] for row in rows),
        "half finished": compute_median("finish_ms", statistics.median),
        "last finished": compute_median("finish_ms", max),
        "mean compute": compute_median("compute_ms", statistics.mean),
        "mean wait": compute_median("wait_ms", statistics.mean),
    }
    return {name: round(time_ms) for name, time_ms in times_ms.items()}


def print_streams(name: str, calls: Sequence[Call], start_time_s: float) -> None:
    end_time_s = time.monotonic()
    rates, gaps_s = [], []
    for call in calls:
        times_s = [time_s for time_s in call.token_times_s if time_s > start_time_s]
        rates.append(len(times_s) / (end_time_s - start_time_s))
        gaps_s += [end - begin for begin, end in pairwise([start_time_s, *times_s, end_time_s])]
    print(
        f"{name}: {len(calls)} streams; median {statistics.median(rates):.2f} tokens/s,"
        f" lowest {min(rates):.2f}; longest gap {max(gaps_s):.2f} s",
        flush=True,
    )


def observe_streams(name: str, calls: Sequence[Call], duration_s: float) -> None:
    start_time_s = time.monotonic()
    time.sleep(duration_s)
    print_streams(name, calls, start_time_s)


def end_calls(calls: Sequence[Call]) -> None:
    for call in calls:
        call.is_cancelled = True
    wait_until(lambda: all(call.has_ended for call in calls))


def run_idle(load: Load) -> None:
    for name, start, count in (("question", load.start_question, 6), ("read", load.start_read, 2)):
        calls = []
        for _ in range(count):
            calls.append(start())
            end_calls(calls)
            time.sleep(load.arguments.deadline_s / 2)
        load.print_first_tokens(f"idle {name}", calls)


def run_questions(load: Load) -> None:
    questions = load.offer_questions()
    load.print_first_tokens("questions alone", questions)
    end_calls(questions)


def run_reads(load: Load) -> None:
    stop = threading.Event()
    reads = load.start_repeating(load.start_read, stop)
    questions = load.offer_questions()
    stop.set()
    end_calls(questions + reads)
    load.print_first_tokens("questions beside reads", questions)
    load.print_first_tokens("those reads", reads)


def run_stream(load: Load) -> None:
    duration_s = 8 * load.arguments.deadline_s
    text = load.draw_document()
    stream = load.start_read(SESSION_TOKEN_COUNT, text[: len(text) // 8])
    wait_until(lambda: stream.has_ended or stream.token_times_s)
    observe_streams("stream alone", [stream], duration_s)
    flex: dict[str, Any] = {"service_tier": "flex", "deadline_ms": 3_600_000}
    for name, start in (("flex", lambda: load.start_read(**flex)), ("whole", load.start_read)):
        stop = threading.Event()
        reads = load.start_repeating(start, stop)
        observe_streams(f"stream beside {name} reads", [stream], duration_s)
        stop.set()
        end_calls(reads)
        load.print_first_tokens(f"those {name} reads", reads)
    end_calls([stream])


def run_sessions(load: Load) -> None:
    """The sessions share one contract, so that they start within minutes."""
    text = load.draw_document()
    sessions = []
    for _ in range(load.arguments.sessions):
        sessions.append(load.start_read(SESSION_TOKEN_COUNT, text, group="sessions"))
        wait_until(lambda: sessions[-1].has_ended or sessions[-1].token_times_s)
    load.print_first_tokens("sessions", sessions)
    sessions = [call for call in sessions if not call.has_ended]
    time.sleep(10 * load.arguments.deadline_s)  # They move to other nodes.
    observe_streams("sessions alone", sessions, 5 * load.arguments.deadline_s)
    nodes = load.admin.request_json("GET", "/v1/cluster")["nodes"]
    print("  by node:", [node["generating_session_count"] for node in nodes])
    start_time_s = time.monotonic()
    questions = load.offer_questions()
    print_streams("sessions beside questions", sessions, start_time_s)
    load.print_first_tokens("questions beside sessions", questions)
    start_time_s = time.monotonic()
    read = load.start_read()
    wait_until(lambda: read.has_ended or read.token_times_s)
    print_streams("sessions beside a read", sessions, start_time_s)
    load.print_first_tokens("that read", [read])
    end_calls([*sessions, *questions, read])


PHASES = {
    "idle": run_idle,
    "questions": run_questions,
    "reads": run_reads,
    "stream": run_stream,
    "sessions": run_sessions,
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("phases", nargs="+", choices=PHASES)
    add("--url", required=True, help="node URLs, separated by commas")
    add("--api-key-file", required=True, type=Path, help="of an admin key")
    add("--documents", type=Path, default=Path("samples"), help="a directory of *.txt")
    add("--tokens", type=int, default=12000, help="of each contract")
    add("--question-share", type=float, default=1, help="of a contract that a question sends")
    add("--answer-tokens", type=int, default=60, help="of a question or a read")
    add("--deadline-s", type=float, default=4, help="the cluster's; a read gets 30 times as long")
    add("--rate-per-hour", type=float, default=300, help="of questions")
    add("--questions", type=int, default=30, help="in each phase")
    add("--sessions", type=int, default=25, help="in the phase of that name")
    add("--seed", type=int, default=1, help="of arrivals, documents and gateways")
    arguments = parser.parse_args()
    load = Load(arguments)
    for phase in arguments.phases:
        PHASES[phase](load)


if __name__ == "__main__":
    main()
