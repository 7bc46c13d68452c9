"""Periodic samples of each node's /metrics and /v1/cluster, and their summary."""

import http.client
import json
import ssl
import urllib.request

from faults.history import History
from faults.recorder import Recorder

SAMPLE_TIMEOUT_S = 2
RESOURCE_NAMES = (
    "process_resident_memory_bytes",
    "seqsplit_allocated_memory_bytes",
    "process_open_fds",
    "seqsplit_data_directory_bytes",
    "seqsplit_http_open_connections",
    "cache_bytes",
    "record_count",
    "under_replicated_record_count",
)
PERIOD_COUNT = 4


def sample_node(recorder: Recorder, node_id: str, interval_s: float) -> None:
    """Runs until the recorder stops. Keeps the metrics that have no labels."""
    tls_context = ssl.create_default_context(cafile=recorder.ca_file)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
    )
    opener.addheaders = [("Authorization", f"Bearer {recorder.admin_key}")]

    def fetch_text(path: str) -> str:
        with opener.open(recorder.node_urls[node_id] + path, timeout=SAMPLE_TIMEOUT_S) as response:
            return str(response.read().decode())

    wait_time_s = 0.0
    while not recorder.is_stopping.wait(wait_time_s):
        wait_time_s = interval_s
        try:
            view = json.loads(fetch_text("/v1/cluster"))
            lines = fetch_text("/metrics").splitlines()
        except (OSError, http.client.HTTPException) as error:
            recorder.writer.append_event("sample_failure", node_id=node_id, message=str(error))
            continue
        series = [line.split() for line in lines if line and line[0] != "#" and "{" not in line]
        values = {name: float(value) for name, value in series}
        recorder.writer.append_event(
            "sample",
            node_id=node_id,
            values={**values, **view["storage"], "cache_bytes": view["cache_bytes"]},
            unreachable_node_ids=[node["id"] for node in view["nodes"] if not node["is_reachable"]],
            resplit_response_ids=[
                entry["response_id"]
                for entry in view["requests"]
                if entry["gateway"] == node_id and entry["resplit_count"]
            ],
        )


def describe_resources(history: History) -> list[str]:
    """Returns a line for each resource: its maximum over all nodes in each quarter of the run."""
    samples = history.list_events("sample")
    lines = []
    for name in RESOURCE_NAMES:
        maxima: dict[int, float] = {}
        for sample in filter(lambda sample: name in sample["values"], samples):
            period = int(PERIOD_COUNT * sample["time_s"] / (samples[-1]["time_s"] + 1))
            maxima[period] = max(maxima.get(period, 0), sample["values"][name])
        values = "".join(f"{value:>16,.0f}" for _, value in sorted(maxima.items()))
        lines.append(f"{name:<32}{values or 'not reported'}")
    return lines
