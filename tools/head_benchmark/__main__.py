"""Compare moving heads with moving the session and with doing nothing, on the testbed.

Usage, as root: PYTHONPATH=tools:python python3 -m head_benchmark

Each `--balancing` mode gets its own cluster of two pinned nodes. For every condition, one session
decodes after a cached prompt, and the rate of the second half of its answer is printed.
"""

import argparse
import itertools
import os
import statistics
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from seqsplit_client import Client
from testbed import Testbed

DOCUMENT_PATH = Path(__file__).resolve().parents[2] / "samples/supply-agreement.txt"
CHARACTERS_PER_TOKEN = 5
NODE_IDS = ("node0", "node1")
# Link and CPU measurements reach every node's view within this time.
SETTLING_TIME_S = 4


@dataclass(frozen=True)
class Condition:
    name: str
    link_delay_ms: float = 0
    owner_busy_loop_count: int = 0


CONDITIONS = (
    Condition("wired"),
    Condition("4 ms round trip", link_delay_ms=2),
    Condition("busy owner", owner_busy_loop_count=2),
)


def get_request_status(client: Client, response_id: str) -> dict[str, Any]:
    while True:
        for request in client.request_json("GET", "/v1/cluster")["requests"]:
            if request["response_id"] == response_id and request["owner"]:
                return dict(request)
        time.sleep(0.05)


def measure_stream(
    testbed: Testbed, client: Client, prompt: str, condition: Condition, token_count: int
) -> tuple[float, dict[str, Any]]:
    """Return the tokens per second of the answer's second half, and the request's status."""
    messages = [{"role": "user", "content": prompt}]
    with client.stream_chat(messages, min_tokens=token_count, max_tokens=token_count) as stream:
        tokens = iter(stream)
        response_id = next(tokens).response_id
        owner = get_request_status(client, response_id)["owner"]
        testbed.set_cpu_load(owner, condition.owner_busy_loop_count)
        times_s = [token.arrival_time_s for token in tokens][token_count // 2 :]
        testbed.set_cpu_load(owner, 0)
    rate = (len(times_s) - 1) / (times_s[-1] - times_s[0])
    return rate, get_request_status(client, response_id)


def describe_moves(requests: list[dict[str, Any]]) -> str:
    reasons = [move["end_reason"] or "kept" for item in requests for move in item["head_moves"]]
    session_move_count = sum(len(item["moves"]) for item in requests)
    return f"{session_move_count} session moves, head moves: {', '.join(reasons) or 'none'}"


def measure_mode(mode: str, arguments: argparse.Namespace) -> None:
    characters = itertools.cycle(DOCUMENT_PATH.read_text(encoding="utf-8"))
    prompt = "".join(itertools.islice(characters, arguments.tokens * CHARACTERS_PER_TOKEN))
    testbed = Testbed.start(
        f"head-benchmark-{os.getpid()}",
        model=arguments.model,
        node_count=len(NODE_IDS),
        thread_count=arguments.threads,
        serve_arguments=[
            f"--balancing={mode}",
            f"--accuracy-floor={arguments.accuracy_floor}",
            "--deadline-ms=600000",
        ],
    )
    with testbed, testbed.enter_host():
        cluster = testbed.describe_cluster()
        client = Client([cluster["nodes"][0]["url"]], cluster["api_key"], silence_timeout_s=30)
        measure_stream(testbed, client, prompt, CONDITIONS[0], arguments.answer_tokens)
        for condition in CONDITIONS:
            testbed.set_link(NODE_IDS[1], delay_ms=condition.link_delay_ms)
            rates, requests = [], []
            for _ in range(arguments.repeats):
                time.sleep(SETTLING_TIME_S)
                rate, request = measure_stream(
                    testbed, client, prompt, condition, arguments.answer_tokens
                )
                rates.append(rate)
                requests.append(request)
            print(
                f"{requests[0]['prompt_token_count']} tokens, {condition.name}, {mode}: "
                f"{statistics.median(rates):.1f} tokens/s ({min(rates):.1f} to {max(rates):.1f}); "
                f"{describe_moves(requests)}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="ibm-granite/granite-4.0-350m")
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--tokens", type=int, default=30000, help="approximate prompt length")
    parser.add_argument("--accuracy-floor", type=float, default=1, help="1 gives exact attention")
    parser.add_argument("--answer-tokens", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--modes", nargs="+", default=["off", "sessions", "heads", "auto"])
    arguments = parser.parse_args()
    for mode in arguments.modes:
        measure_mode(mode, arguments)


if __name__ == "__main__":
    main()
