"""Counts the labelled requests for which a running cluster would select passages."""

import argparse
import json
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from seqsplit_client import Client

from routing_benchmark.layouts import DIGEST_NOTE, LAYOUTS, find_selection_obstacle

TOOL_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_DOCUMENT_NAME = "supply-agreement.txt"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="routing_benchmark", description=__doc__)
    add = parser.add_argument
    add("--cluster", type=Path, required=True, help="a cluster.json")
    add("--documents", type=Path, default=TOOL_DIRECTORY.parents[1] / "samples")
    add(
        "--requests",
        type=Path,
        default=TOOL_DIRECTORY / "validation_requests.jsonl",
        help="JSON lines with request, needs (passages or whole), and optionally contract",
    )
    add("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    add("--output", type=Path, help="gets the first layout's decisions, for loadgen --questions")
    return parser.parse_args()


def measure_layout(
    client: Client, layout: str, entries: list[dict[str, Any]], documents_directory: Path
) -> list[str]:
    """Prints the errors and the totals, and returns the scope that each entry got."""
    scopes = []
    selections: dict[str, list[bool]] = defaultdict(list)
    times_ms = []
    digest_count = 0
    for entry in entries:
        path = documents_directory / entry.get("contract", DEFAULT_DOCUMENT_NAME)
        content = LAYOUTS[layout](path.read_text("utf-8-sig"), entry["request"])
        start_time_s = time.monotonic()
        obstacle = find_selection_obstacle(client, [{"role": "user", "content": content}])
        times_ms.append(1000 * (time.monotonic() - start_time_s))
        scopes.append("whole" if obstacle else "passages")
        digest_count += obstacle == DIGEST_NOTE
        selections[entry["needs"]].append(not obstacle)
        if scopes[-1] != entry["needs"]:
            print(f"  {entry['request']!r}: {obstacle or 'selected'}")
    counts = [f"{sum(values)} of {len(values)} {needs}" for needs, values in selections.items()]
    print(
        f"{layout}: passages for {', '.join(counts)}; {digest_count} digests; "
        f"median {statistics.median(times_ms):.0f} ms"
    )
    return scopes


def main() -> None:
    arguments = parse_arguments()
    cluster = json.loads(arguments.cluster.read_text())
    client = Client(cluster["nodes"][0]["url"], cluster["api_key"])
    if not client.request_json("GET", "/v1/models/default")["selects_passages"]:
        sys.exit("the cluster's selection_floor permits no selection")
    lines = arguments.requests.read_text("utf-8-sig").splitlines()
    entries = [json.loads(line) for line in lines if line.strip()]
    scopes = [
        measure_layout(client, layout, entries, arguments.documents) for layout in arguments.layouts
    ]
    if arguments.output:
        with arguments.output.open("w") as output:
            for entry, scope in zip(entries, scopes[0], strict=True):
                print(
                    json.dumps({**entry, "question": entry["request"], "scope": scope}), file=output
                )


if __name__ == "__main__":
    main()
