"""Offers contract questions to a cluster, reports the latency and verifies the answers.

The exit status is 1 if a request failed other than by a refusal, or an answer failed verification.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import random
import secrets
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from seqsplit_client import Client, ClientError
from testbed import Testbed, TestbedError

from loadgen.documents import read_documents, resize_documents
from loadgen.link_bytes import LinkBytes, read_link_metrics, subtract_link_bytes
from loadgen.report import build_report, format_report
from loadgen.runner import run_workload
from loadgen.verification import fetch_records, verify_records
from loadgen.workload import Workload, build_conversations

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
DEFAULT_DEADLINE_MS = 4000


def parse_positive_float(text: str) -> float:
    if not 0 < float(text) < 1e9:
        raise argparse.ArgumentTypeError(f"expected a positive number, got {text}")
    return float(text)


def parse_positive_integer(text: str) -> int:
    parse_positive_float(text)
    return int(text)


def parse_verify_count(text: str) -> int:
    return sys.maxsize if text == "all" else 0 if text == "0" else parse_positive_integer(text)


def add_workload_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("workload").add_argument
    add("--documents", type=Path, default=ROOT_DIRECTORY / "samples", help="a directory of *.txt")
    add("--questions", type=Path, help="JSON lines with contract, question and optionally scope")
    add(
        "--scope",
        choices=("auto", "passages", "whole"),
        help="of questions without one; default: auto, or passages for a random: model",
    )
    add("--tokens", type=parse_positive_integer, help="cut or extend each document to this length")
    add("--arrivals", choices=("poisson", "burst", "sequential"), help="sequential: one at a time")
    add("--rate-per-hour", type=parse_positive_float, help="the mean rate of new conversations")
    add("--burst-size", type=parse_positive_integer, help="requests in a burst")
    add("--burst-window-s", type=float, help="a burst is spread evenly over this time")
    add("--duration-s", type=parse_positive_float, help="of the arrivals")
    add(
        "--requests",
        type=parse_positive_integer,
        dest="request_count",
        help="replaces the duration",
    )
    add("--zipf-exponent", type=float, help="of document popularity; 0 is uniform")
    add("--reuse-documents", action="store_true", dest="reuses_documents", help="allow cache hits")
    add("--follow-up-probability", type=float, help="after each answer")
    add("--think-time-s", type=float, help="before a follow-up or the next sequential request")
    add("--seed", type=int, help="of arrivals, documents and questions")
    add("--max-tokens", type=parse_positive_integer, default=128, help="of each answer")
    add("--min-tokens", type=int, default=0, help="of each answer")
    add("--temperature", type=float, help="default: 0, which is greedy, or 1 for a random: model")
    add(
        "--deadline-ms",
        type=parse_positive_integer,
        help="to request, and to score in place of 4000",
    )
    parser.set_defaults(**dataclasses.asdict(Workload()))


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="loadgen", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument_group("cluster").add_argument
    add("--testbed", help="the name of a running testbed, whose client host sends the requests")
    add("--cluster", type=Path, default=os.environ.get("SEQSPLIT_CLUSTER"), help="a cluster.json")
    add("--url", default=os.environ.get("SEQSPLIT_URL"), help="node URLs, separated by commas")
    add("--api-key-file", type=Path, help="keys to use in turn, one a line; or $SEQSPLIT_API_KEY")
    add("--ca-file", default=os.environ.get("SEQSPLIT_CA_FILE"), help="for HTTPS")
    add("--failover-timeout-s", type=float, default=30, help="a stream fails after this long")
    add_workload_options(parser)
    add = parser.add_argument_group("results").add_argument
    add("--json", type=Path, help="also write the report, with every request, to this file")
    add("--verify", type=parse_verify_count, default=3, help="responses to recompute, or all")
    add("--model", help="for verification; default: the name in /v1/models")
    add("--binary", type=Path, default=ROOT_DIRECTORY / "build/bin/seqsplit", help="to verify")
    add("--verify-argument", action="append", default=[], help="as --verify-argument=--threads=8")
    return parser


def read_cluster(arguments: argparse.Namespace) -> tuple[list[str], list[str], Testbed | None]:
    """Returns the node URLs, the API keys, and the testbed that the nodes run in."""
    path = Testbed(arguments.testbed).get_cluster_path() if arguments.testbed else arguments.cluster
    cluster = json.loads(path.read_text()) if path else {}
    urls = [node["url"] for node in cluster.get("nodes", [])]
    urls = arguments.url.split(",") if arguments.url else urls
    api_keys = cluster.get("api_key", os.environ.get("SEQSPLIT_API_KEY", "")).split()
    api_keys = arguments.api_key_file.read_text().split() if arguments.api_key_file else api_keys
    if not urls or not api_keys:
        raise ValueError("pass --testbed, --cluster, or --url with --api-key-file")
    return urls, api_keys, Testbed(cluster["testbed"]) if "testbed" in cluster else None


@contextlib.contextmanager
def enter_client_host(testbed: Testbed | None) -> Iterator[None]:
    """Uses the network and the CPUs of the testbed's client, if there is a testbed."""
    with contextlib.ExitStack() as stack:
        if testbed:
            stack.enter_context(testbed.enter_host())
            if cpus := testbed.get_state().support_cpus:
                stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
                os.sched_setaffinity(0, cpus)
        yield


def run_load(arguments: argparse.Namespace) -> dict[str, Any]:
    urls, api_keys, testbed = read_cluster(arguments)
    if arguments.verify and not arguments.binary.exists():
        raise ValueError(f"{arguments.binary} does not exist; pass --binary, or --verify 0")
    workload = Workload(**{name: getattr(arguments, name) for name in vars(Workload())})
    documents = read_documents(arguments.documents, arguments.questions)
    options = {"ca_file": arguments.ca_file, "failover_timeout_s": arguments.failover_timeout_s}
    # Rotating the URLs keeps the first request of every key from going to the same node.
    clients = [
        Client(
            urls[index % len(urls) :] + urls[: index % len(urls)], key, busy_timeout_s=0, **options
        )
        for index, key in enumerate(api_keys)
    ]
    names = ("max_tokens", "min_tokens", "temperature", "deadline_ms", "scope")
    parameters = {name: value for name in names if (value := getattr(arguments, name)) is not None}

    def read_link_bytes() -> LinkBytes:
        if testbed:
            return testbed.read_link_bytes()
        return read_link_metrics(urls, api_keys[0], arguments.ca_file)

    with enter_client_host(testbed):
        setup_client = Client(urls, api_keys[0], **options)
        model = setup_client.request_json("GET", "/v1/models")["data"][0]["id"]
        # Greedy answers of random weights are loops, which prompt lookup would decode too fast.
        parameters.setdefault("temperature", 1 if model.startswith("random:") else 0)
        parameters.setdefault("scope", "passages" if model.startswith("random:") else "auto")
        if arguments.tokens:
            documents = resize_documents(
                documents,
                arguments.tokens,
                lambda text: setup_client.request_json("POST", "/v1/tokenize", {"text": text})[
                    "count"
                ],
            )
        conversations = build_conversations(workload, documents, secrets.token_hex(4))
        print(f"Sending {len(conversations)} conversations to {len(urls)} nodes", file=sys.stderr)
        initial_bytes = read_link_bytes()
        origin_s = time.monotonic()
        results = run_workload(workload, conversations, clients, parameters)
        link_bytes = subtract_link_bytes(read_link_bytes(), initial_bytes)
        answered_results = [result for result in results if result.tokens]
        records, problems = fetch_records(answered_results)
    sample = random.sample(sorted(records), min(arguments.verify, len(records)))
    print(f"Recomputing {len(sample)} responses", file=sys.stderr)
    command = [str(arguments.binary), "verify", "--model", arguments.model or model]
    problems += verify_records(
        {key: records[key] for key in sample}, command + arguments.verify_argument
    )
    return {
        "model": model,
        "workload": dataclasses.asdict(workload) | parameters | {"tokens": arguments.tokens},
        "link_bytes": link_bytes,
        "verification": {
            "compared_count": len(answered_results),
            "verified_count": len(sample),
            "problems": problems,
        },
        **build_report(results, origin_s, (arguments.deadline_ms or DEFAULT_DEADLINE_MS) / 1000),
    }


def main() -> None:
    arguments = build_parser().parse_args()
    try:
        report = run_load(arguments)
        print(format_report(report), flush=True)
        if arguments.json:
            arguments.json.write_text(json.dumps(report, indent=2) + "\n")
    except (ClientError, TestbedError, OSError, ValueError) as error:
        sys.exit(f"loadgen: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
    sys.exit(bool(report["failures"] or report["verification"]["problems"]))


if __name__ == "__main__":
    main()
