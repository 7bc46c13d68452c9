"""Runs scripts/loadgen on a testbed, and shows where its requests' time goes.

Task times are the nodes' own, from GET /v1/cluster. CPU, link and disk use are sampled from /proc.
The options after -- go to scripts/loadgen. See docs/internals/testbed.md.
"""

import argparse
import bisect
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from testbed import Testbed
from testbed.nodes import request_json
from testbed.state import Host

LOADGEN_PATH = Path(__file__).resolve().parents[1] / "scripts/loadgen"
SAMPLE_INTERVAL_S = 0.04
STATUS_INTERVAL_S = 10  # The cluster lists only its latest 100 requests.
CLOCK_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

Request = dict[str, Any]


@dataclass(frozen=True)
class Sample:
    time_s: float  # From time.monotonic.
    cpu_time_s: float
    sent_bytes: int
    received_bytes: int
    is_blocked_on_disk: bool  # Some thread is in uninterruptible sleep.


@dataclass(frozen=True)
class Usage:
    """Shares of an interval. They overlap, because transfers and writes have their own threads."""

    cpu: float
    sending: float
    receiving: float
    disk: float


def read_stat_fields(path: Path) -> list[str]:
    """Returns the fields of a stat file in proc(5), starting with the state."""
    return path.read_text().rpartition(")")[2].split()


def read_sample(node: Host) -> Sample:
    assert node.process
    directory = Path(f"/proc/{node.process.pid}")
    fields = read_stat_fields(directory / "stat")
    rows = [line.split() for line in (directory / "net/dev").read_text().splitlines()[2:]]
    rows = [row for row in rows if row[0] != "lo:"]
    thread_states = []
    for path in directory.glob("task/*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has ended.
            thread_states.append(read_stat_fields(path)[0])
    return Sample(
        time.monotonic(),
        (int(fields[11]) + int(fields[12])) / CLOCK_TICKS_PER_SECOND,
        sum(int(row[9]) for row in rows),
        sum(int(row[1]) for row in rows),
        "D" in thread_states,
    )


def compute_usage(
    node: Host, thread_count: int, samples: Sequence[Sample], begin_s: float, end_s: float
) -> Usage:
    begin_index = bisect.bisect(samples, begin_s, key=lambda sample: sample.time_s) - 1
    end_index = bisect.bisect(samples, end_s, key=lambda sample: sample.time_s)
    window = samples[begin_index : end_index + 1]
    first, last = window[0], window[-1]
    duration_s = last.time_s - first.time_s
    capacity_bytes = (node.link.rate_mbit or float("inf")) * 1e6 / 8 * duration_s
    return Usage(
        (last.cpu_time_s - first.cpu_time_s) / (duration_s * thread_count),
        (last.sent_bytes - first.sent_bytes) / capacity_bytes,
        (last.received_bytes - first.received_bytes) / capacity_bytes,
        statistics.mean(sample.is_blocked_on_disk for sample in window),
    )


def compute_quantile(values: Iterable[float], share: float) -> float:
    """Interpolates between ranks, so 90% of six values lies midway between the last two."""
    ordered = sorted(values)
    index, fraction = divmod(share * (len(ordered) - 1), 1)
    return ordered[int(index)] + fraction * (
        ordered[min(int(index) + 1, len(ordered) - 1)] - ordered[int(index)]
    )


def compute_finish_time_s(request: Request, share: float) -> float:
    """Returns the time from the assignment until `share` of the tasks had finished."""
    return compute_quantile((task["finish_ms"] / 1000 for task in request["tasks"]), share)


def format_phases(requests: Sequence[Request]) -> list[str]:
    times_s: dict[str, list[float]] = defaultdict(list)
    for request in requests:
        first_token_s, assignment_s = request["first_token_s"], request["assignment_ms"] / 1000
        last_s = compute_finish_time_s(request, 1)
        for name, time_s in {
            "first token": first_token_s,
            "client": first_token_s - request["first_token_ms"] / 1000,
            "to assignment": assignment_s,
            "half": compute_finish_time_s(request, 0.5),
            "90%": compute_finish_time_s(request, 0.9),
            "last": last_s,
            "commit": request["first_token_ms"] / 1000 - assignment_s - last_s,
        }.items():
            times_s[name].append(time_s)
    return [
        "s, median/p99: "
        + "; ".join(
            f"{name} {statistics.median(values):.2f}/{compute_quantile(values, 0.99):.2f}"
            for name, values in times_s.items()
        )
    ]


def format_nodes(
    nodes: Sequence[Host],
    thread_count: int,
    samples: dict[str, list[Sample]],
    requests: Sequence[Request],
    origin_s: float,
) -> list[str]:
    """Returns each node's means over the requests. Usage ends when 90% of the tasks have."""
    lines = ["node tokens compute_s wait_s last | % cpu send receive disk"]
    for node in nodes:
        tasks = [task for row in requests for task in row["tasks"] if task["node"] == node.name]
        usages, last_count = [], 0
        for request in requests:
            job_time_s = (request["first_token_ms"] - request["assignment_ms"]) / 1000
            begin_s = origin_s + request["start_time_s"] + request["first_token_s"] - job_time_s
            end_s = begin_s + compute_finish_time_s(request, 0.9)
            usages.append(compute_usage(node, thread_count, samples[node.name], begin_s, end_s))
            last_task = max(request["tasks"], key=lambda task: task["finish_ms"])
            last_count += last_task["node"] == node.name
        token_count = sum(task["end"] - task["begin"] for task in tasks) / len(requests)
        compute_s, wait_s = (
            sum(task[name] for task in tasks) / len(requests) / 1000
            for name in ("compute_ms", "wait_ms")
        )
        shares = " ".join(
            f"{100 * statistics.mean(vars(usage)[name] for usage in usages):.0f}"
            for name in vars(usages[0])
        )
        lines.append(
            f"{node.name} {token_count:.0f} {compute_s:.2f} {wait_s:.2f} {last_count} | {shares}"
        )
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--testbed", default="default", help="the name of a running testbed")
    parser.add_argument("loadgen_arguments", nargs="*")
    arguments = parser.parse_args()
    state = Testbed(arguments.testbed).get_state()
    nodes = state.list_nodes()
    samples = {node.name: [read_sample(node)] for node in nodes}
    summaries: dict[str, Request] = {}

    def read_summaries() -> None:
        rows = request_json(state, "/v1/cluster").get("requests", [])
        summaries.update({row["response_id"]: row for row in rows if row["kind"] == "new"})

    with tempfile.NamedTemporaryFile("r") as report_file:
        command = [str(LOADGEN_PATH), "--testbed", arguments.testbed, "--json", report_file.name]
        with subprocess.Popen(command + arguments.loadgen_arguments, stdout=sys.stderr) as process:
            os.sched_setaffinity(0, state.support_cpus or os.sched_getaffinity(0))
            status_time_s = time.monotonic()
            while process.poll() is None:
                time.sleep(SAMPLE_INTERVAL_S)
                for node in nodes:
                    samples[node.name].append(read_sample(node))
                if time.monotonic() > status_time_s + STATUS_INTERVAL_S:
                    read_summaries()
                    status_time_s = time.monotonic()
        report = json.load(report_file)
    read_summaries()
    requests = [
        summaries[row["response_id"]] | row
        for row in report["requests"]
        if row["response_id"] in summaries
    ]
    unchanged_requests = [row for row in requests if row["tasks"] and not row["resplit_count"]]
    rates = report["distributions"]["tokens_per_second"]
    print(
        f"{report['on_time_count']} of {report['offered_count']} on time, "
        f"{sum(report['refusals'].values())} refused, {sum(report['failures'].values())} failed, "
        f"{len(requests) - len(unchanged_requests)} re-split and left out; "
        f"median {rates['p50'] if rates else 0:.1f} tokens/s"
    )
    if unchanged_requests:
        print(*format_phases(unchanged_requests), sep="\n")
        origin_s = report["origin_s"]
        lines = format_nodes(nodes, state.thread_count, samples, unchanged_requests, origin_s)
        print(*lines, sep="\n")
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
