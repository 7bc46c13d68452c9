"""An answer at the context limit continues after all its spans are lost."""

import shutil
from pathlib import Path

import pytest
from api_support import read_events
from local_cluster import wait_until

# 34 KB of keys and values for each token, so that memory sets the context limit.
MODEL = "random:tiny,layers=8,hidden=128,feed_forward={},heads=16,kv_heads=16,head_size=128"


@pytest.mark.parametrize(
    ("feed_forward_size", "answer_token_count", "running_node_count"),
    [(256, 1500, 3), (8192, 300, 2)],
)
def test_answer_at_the_context_limit_is_rebuilt(
    start_cluster, feed_forward_size, answer_token_count, running_node_count
):
    cluster = start_cluster("--memory-budget-mb", 270, model=MODEL.format(feed_forward_size))
    node = cluster.nodes[0]
    context_limit = node.request_json("/v1/models")["data"][0]["max_model_len"]
    prompt = [32 + index * index % 95 for index in range(context_limit - answer_token_count)]
    body = {"prompt": prompt, "min_tokens": answer_token_count, "max_tokens": answer_token_count}
    with node.open_url("/v1/completions", {**body, "stream": True}) as response:
        events = read_events(response)
        response_id = [next(events) for _ in range(answer_token_count - 280)][-1]["id"]
        for stopped_node in cluster.nodes:
            stopped_node.stop()
    for stopped_node in cluster.nodes:
        shutil.rmtree(Path(stopped_node.data_dir, "spans"), ignore_errors=True)
    running_nodes = cluster.nodes[:running_node_count]
    for running_node in running_nodes:
        cluster.start_node(running_node, wait_until_ready=False)
    wait_until(lambda: all(running_node.is_ready() for running_node in running_nodes), 120)

    record_path = f"/v1/records/{response_id}"
    assert len(node.request_json(record_path)["tokens"]) < answer_token_count
    with node.open_url(f"/v1/streams/{response_id}"):
        wait_until(lambda: len(node.request_json(record_path)["tokens"]) == answer_token_count, 90)
    cluster.verify_response(response_id)
