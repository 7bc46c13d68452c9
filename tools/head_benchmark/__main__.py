"""Compare moving heads with moving the session and with doing nothing, on the testbed.

Usage, as root: PYTHONPATH=tools:python python3 -m head_benchmark

Each `--balancing` mode gets its own cluster of two pinned nodes. For every condition, one session
decodes after a cached prompt, and the rate of the second half of its answer is printed. Then a new
prompt starts on one node while the other's link is slow, the link recovers, and the first-token
time is printed. The gateway can re-split that request in every mode.
"""

import argparse
import itertools
import os
import threading
import time
import uuid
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
WIRED_RATE_MBIT = 900
UNUSABLE_RATE_MBIT = 5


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


def measure_first_token(
    testbed: Testbed, client: Client, prompt: str, condition: Condition
) -> tuple[float, dict[str, Any]]:
    """Return the seconds to the first token of an uncached prompt, and the request's status."""
    testbed.set_link(NODE_IDS[1], rate_mbit=UNUSABLE_RATE_MBIT, delay_ms=0)
    time.sleep(2 * SETTLING_TIME_S)

    def apply_condition() -> None:
        testbed.set_link(NODE_IDS[1], rate_mbit=WIRED_RATE_MBIT)
        nodes = client.request_json("GET", "/v1/cluster")["nodes"]
        owner = max(nodes, key=lambda node: node["prefill_backlog_ms"])
        testbed.set_cpu_load(owner["id"], condition.owner_busy_loop_count)

    timer = threading.Timer(1, apply_condition)
    timer.start()
    start_time_s = time.monotonic()
    messages = [{"role": "user", "content": f"{uuid.uuid4()} {prompt}"}]
    (token,) = client.stream_chat(messages, max_tokens=1)
    timer.join()
    for node_id in NODE_IDS:
        testbed.set_cpu_load(node_id, 0)
    return token.arrival_time_s - start_time_s, get_request_status(client, token.response_id)


def print_results(label: str, unit: str, results: list[tuple[float, dict[str, Any]]]) -> None:
    values, requests = zip(*results, strict=True)
    head_moves = [
        f"{move['phase']} {move['end_reason'] or 'kept'}"
        for request in requests
        for move in request["head_moves"]
    ]
    move_count = sum(len(request["moves"]) + request["resplit_count"] for request in requests)
    print(
        f"{label}, {requests[0]['prompt_token_count']} tokens: "
        f"{' '.join(f'{value:.1f}' for value in values)} {unit}; "
        f"moves or re-splits: {move_count}; heads: {', '.join(head_moves) or 'none'}",
        flush=True,
    )


def build_prompt(token_count: int) -> str:
    characters = itertools.cycle(DOCUMENT_PATH.read_text(encoding="utf-8"))
    return "".join(itertools.islice(characters, token_count * CHARACTERS_PER_TOKEN))


def measure_mode(mode: str, arguments: argparse.Namespace) -> None:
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
        prompt = build_prompt(arguments.tokens)
        list(client.stream_chat([{"role": "user", "content": prompt}], max_tokens=1))
        for condition in CONDITIONS:
            testbed.set_link(NODE_IDS[1], delay_ms=condition.link_delay_ms)
            results = []
            for _ in range(arguments.repeats):
                time.sleep(SETTLING_TIME_S)
                results.append(
                    measure_stream(testbed, client, prompt, condition, arguments.answer_tokens)
                )
            print_results(f"{mode}, decode, {condition.name}", "tokens/s", results)
        prompt = build_prompt(arguments.prefill_tokens)
        for condition in CONDITIONS if prompt else ():
            if condition.link_delay_ms == 0:
                results = [
                    measure_first_token(testbed, client, prompt, condition)
                    for _ in range(arguments.repeats)
                ]
                print_results(f"{mode}, prefill, {condition.name}", "s", results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="ibm-granite/granite-4.0-350m")
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--tokens", type=int, default=30000, help="approximate prompt length")
    parser.add_argument("--prefill-tokens", type=int, default=8000, help="0 skips the prefill")
    parser.add_argument("--accuracy-floor", type=float, default=1, help="1 gives exact attention")
    parser.add_argument("--answer-tokens", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--modes", nargs="+", default=["off", "sessions", "heads", "auto"])
    arguments = parser.parse_args()
    for mode in arguments.modes:
        measure_mode(mode, arguments)


if __name__ == "__main__":
    main()
