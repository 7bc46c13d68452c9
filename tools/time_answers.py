"""Times complete answers on an idle cluster, by kind. See docs/internals/numerics.md."""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from faults.workload import WHOLE_SESSION_DEADLINE_MS, build_messages
from loadgen.documents import Document, read_documents, resize_documents
from seqsplit_client import Client

QUESTIONS = {
    "clause": (
        "How long is the term, and how does it renew or end?",
        "Explain what each party grants to the other, and on what conditions.",
    ),
    "summary": (
        "Summarise this contract for a partner who has not read it.",
        "What are the main risks in this agreement for each party?",
    ),
    "table": (
        "Make a table of this contract's key terms.",
        "Make a table of obligations: who, what, when, and the section.",
    ),
    "draft": (
        "Draft a notice of termination of this agreement for material breach.",
        "Draft an email to our client explaining what we should renegotiate.",
    ),
    "short": ("Name the parties, and nothing else.", "Is this a lease? Reply in one sentence."),
}
LONG_ANSWER_KINDS = ("clause", "summary", "table", "draft")
CASES = (*QUESTIONS, "whole", "concurrent")
IDLE_TIME_S = 0.5
MAX_SOURCE_COUNT = 3  # A short document is extended with the following ones.


@dataclass(frozen=True)
class Timing:
    first_token_s: float
    last_token_s: float
    token_count: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--url", required=True, help="comma-separated URLs of the nodes")
    parser.add_argument("--api-key-file", type=Path, required=True)
    parser.add_argument("--documents", type=Path, required=True, help="a directory of *.txt files")
    parser.add_argument("--count", type=int, default=2, help="documents in each case")
    parser.add_argument("--first-index", type=int, default=0, help="selects other documents")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, help="what to time")
    parser.add_argument("--excerpt-tokens", type=int, default=1500, help="the size of passages")
    parser.add_argument("--whole-tokens", type=int, default=12000, help="in the case whole")
    parser.add_argument("--sessions", type=int, default=4, help="in the case concurrent")
    parser.add_argument("--max-tokens", type=int, default=256, help="of an answer")
    parser.add_argument("--temperature", type=float, default=0, help="the seed is fixed")
    return parser.parse_args()


def format_timings(case: str, timings: list[Timing]) -> str:
    decoded_count = sum(timing.token_count - 1 for timing in timings)
    decode_time_s = sum(timing.last_token_s - timing.first_token_s for timing in timings)
    return (
        f"{case:10} {len(timings)} answers, "
        f"mean {statistics.mean(timing.token_count for timing in timings):3.0f} tokens, "
        f"first {statistics.mean(timing.first_token_s for timing in timings):5.2f} s, "
        f"complete {statistics.mean(timing.last_token_s for timing in timings):5.2f} s, "
        f"{decoded_count / decode_time_s if decoded_count else 0:4.1f} tokens/s"
    )


def main() -> None:
    arguments = parse_arguments()
    client = Client(arguments.url.split(","), arguments.api_key_file.read_text().strip())
    # An explicit accuracy floor forbids selection, so every release reads the same tokens.
    accuracy_floor = client.request_json("GET", "/v1/cluster")["accuracy_floor"]

    def count_tokens(text: str) -> int:
        return int(client.request_json("POST", "/v1/tokenize", {"text": text})["count"])

    def time_answer(document: Document, question: str) -> Timing:
        start_time_s = time.monotonic()
        with client.stream_chat(
            build_messages(document.name, document.text, question),
            accuracy_floor=accuracy_floor,
            deadline_ms=WHOLE_SESSION_DEADLINE_MS,
            max_tokens=arguments.max_tokens,
            temperature=arguments.temperature,
            seed=1,
        ) as stream:
            times_s = [token.arrival_time_s - start_time_s for token in stream]
        time.sleep(IDLE_TIME_S)
        return Timing(times_s[0], times_s[-1], len(times_s))

    def time_case(case: str, document: Document, variant: int) -> list[Timing]:
        if case != "concurrent":
            questions = QUESTIONS.get(case, QUESTIONS["summary"])
            return [time_answer(document, questions[variant % len(questions)])]
        mixed = [QUESTIONS[kind][index] for index in (0, 1) for kind in LONG_ANSWER_KINDS]
        with ThreadPoolExecutor(arguments.sessions) as executor:
            futures = [
                executor.submit(time_answer, document, mixed[index % len(mixed)])
                for index in range(arguments.sessions)
            ]
        return [future.result() for future in futures]

    documents = read_documents(arguments.documents)
    for case in arguments.cases:
        token_count = arguments.whole_tokens if case == "whole" else arguments.excerpt_tokens
        timings = []
        for variant in range(arguments.first_index, arguments.first_index + arguments.count):
            index = (variant * len(CASES) + CASES.index(case)) % len(documents)
            sources = (documents[index:] + documents[:index])[:MAX_SOURCE_COUNT]
            document = resize_documents(sources, token_count, count_tokens)[0]
            timings += time_case(case, document, variant)
        print(format_timings(case, timings), flush=True)


if __name__ == "__main__":
    main()
