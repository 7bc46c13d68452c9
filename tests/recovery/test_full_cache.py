"""Real nodes whose context cache is full keep their memory bound and a responsive event loop."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import create_key, read_events
from local_cluster import wait_until

# 34 KB of keys and values for each token.
WIDE_MODEL = "random:tiny,layers=8,hidden=128,feed_forward=256,heads=16,kv_heads=16,head_size=128"
BUDGET_MB = 400
# The manual's bound is the resident memory at the start, plus the budget, plus this.
UNRESERVED_MB = 256
# Peers suspect a node that is silent for this long, and re-split its prefills.
SUSPICION_TIMEOUT_MS = 450


def read_memory_mb(node, field_name):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s+(\d+)", status).group(1)) >> 10


def build_body(index, prompt_token_count, answer_token_count):
    prompt = [32 + (index // 95**position + position) % 95 for position in range(3)]
    prompt += [32 + position**2 % 95 for position in range(prompt_token_count - 3)]
    return {"prompt": prompt, "min_tokens": answer_token_count, "max_tokens": answer_token_count}


def open_admitted_request(node, body):
    def open_request():
        response = node.open_url("/v1/completions", body, timeout_s=240)
        assert response.status in (200, 503), response.read()
        return response if response.status == 200 else response.close()

    return wait_until(open_request, 240)


def test_survivors_of_two_lost_machines_keep_their_memory_bound(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 5 * BUDGET_MB, node_count=5, model=WIDE_MODEL)
    survivors, lost_nodes = cluster.nodes[:3], cluster.nodes[3:]
    bounds_mb = [read_memory_mb(node, "VmRSS") + BUDGET_MB + UNRESERVED_MB for node in survivors]
    streaming_indexes = set()

    def read_finish_reason(index):
        body = {**build_body(index, 1500, 200), "stream": True}
        with open_admitted_request(survivors[index % 3], body) as response:
            for event in read_events(response):
                streaming_indexes.add(index)
                assert "error" not in event, event
                finish_reason = event["choices"][0]["finish_reason"]
        return finish_reason

    # One copy of these contexts has more bytes than the five budgets.
    with ThreadPoolExecutor(10) as executor:
        finish_reasons = executor.map(read_finish_reason, range(40))
        wait_until(lambda: len(streaming_indexes) >= 28, 240)
        for node in lost_nodes:
            node.stop()
        assert set(finish_reasons) == {"length"}
    for node, bound_mb in zip(survivors, bounds_mb, strict=True):
        assert read_memory_mb(node, "VmHWM") <= bound_mb


def test_thousands_of_cached_spans_stall_no_event_loop(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 256, model="random:tiny,layers=1")
    node = cluster.nodes[1]
    key = create_key(cluster, "Ana")

    def request_answer(index):
        body = build_body(index, 64, 1024)
        return node.request_json("/v1/completions", body, api_key=key["api_key"])["id"]

    def is_cache_full():
        status = node.request_json("/v1/cluster")
        return status["cache_bytes"] > 0.75 * status["nodes"][1]["memory_budget_bytes"]

    # Each 64 tokens are a span, so a full cache has thousands. The scheduler gives less work to a
    # node that it measures as slower.
    with ThreadPoolExecutor(8) as executor:
        response_ids = list(executor.map(request_answer, range(420)))
        while not is_cache_full():
            assert len(response_ids) < 4200
            indexes = range(len(response_ids), len(response_ids) + 140)
            response_ids += executor.map(request_answer, indexes)
    for response_id in response_ids[:5]:
        node.request_json(f"/v1/records/{response_id}", api_key=key["api_key"], method="DELETE")
    cluster.nodes[0].stop()  # Each change of the scheduler lists all spans again.
    cluster.start_node(cluster.nodes[0])
    cluster.run_command("people", "purge", key["id"])
    wait_until(lambda: node.request_json("/v1/cluster")["cache_bytes"] == 0)
    # The event loop's CPU time excludes the waits of a loaded host.
    times_ms = re.findall(r"in which it ran for (\d+) ms", cluster.log_path.read_text())
    assert max(map(int, times_ms), default=0) < SUSPICION_TIMEOUT_MS
