"""Times the requests that the web page makes for a dropped file and its first question.

Usage: python3 tools/time_document.py --cluster DIRECTORY/cluster.json FILE
Run it on the cluster's host, because it compares its clock with a node's.
"""

import argparse
import json
import statistics
import time
import urllib.request
import uuid
from http.client import HTTPResponse
from pathlib import Path
from typing import Any


class Node:
    def __init__(self, cluster_path: Path) -> None:
        cluster = json.loads(cluster_path.read_text())
        self._url: str = cluster["nodes"][0]["url"]
        self._headers = {"Authorization": f"Bearer {cluster['api_key']}"}
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def open_path(self, path: str, body: object = None) -> HTTPResponse:
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        response: HTTPResponse = self._opener.open(
            urllib.request.Request(self._url + path, data, self._headers)
        )
        return response

    def request_json(self, path: str, body: object = None) -> Any:
        with self.open_path(path, body) as response:
            return json.load(response)


def time_conversation(node: Node, file_bytes: bytes, question: str) -> dict[str, float]:
    drop_time_s = time.time()
    document = node.request_json("/v1/documents", file_bytes)
    converted_time_s = time.time()
    # The unique first line prevents a cache hit from an earlier run.
    prefix = f"{uuid.uuid4().hex}\n{document['text']}\n\nQuestion:"
    node.request_json("/v1/prefill", {"messages": [{"role": "user", "content": prefix}]})

    enter_time_s = time.time()
    body = {"input": f"{prefix} {question}", "stream": True, "max_output_tokens": 1}
    with node.open_path("/v1/responses", body) as response:
        next(line for line in response if line.startswith(b"event: response.output_text.delta"))
        first_token_time_s = time.time()
        response.read()

    requests = node.request_json("/v1/cluster")["requests"]
    prefill = next(request for request in requests if request["kind"] == "prefill")
    start_time_ms = prefill["created_unix_ms"] + prefill["assignment_ms"]
    return {
        "drop to text, ms": 1000 * (converted_time_s - drop_time_s),
        "drop to prefill start, ms": start_time_ms - 1000 * drop_time_s,
        "drop to prefill end, ms": 1000 * (enter_time_s - drop_time_s),
        "Enter to first token, ms": 1000 * (first_token_time_s - enter_time_s),
        "prompt tokens": requests[0]["prompt_token_count"],
        "cached tokens": requests[0]["cached_token_count"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--question", default="Which law governs this agreement?")
    parser.add_argument("--run-count", type=int, default=5)
    arguments = parser.parse_args()
    node, file_bytes = Node(arguments.cluster), arguments.file.read_bytes()
    runs = [
        time_conversation(node, file_bytes, arguments.question) for _ in range(arguments.run_count)
    ]
    print(f"{'':28}{'minimum':>9}{'median':>9}{'maximum':>9}")
    for name in runs[0]:
        values = [run[name] for run in runs]
        print(f"{name:28}{min(values):9.0f}{statistics.median(values):9.0f}{max(values):9.0f}")


if __name__ == "__main__":
    main()
