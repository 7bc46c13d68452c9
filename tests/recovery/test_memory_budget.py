"""Real nodes whose memory budget is far below what the model's context would need."""

import pytest
from local_cluster import LocalCluster, wait_until

POSITION_COUNT = 16384
MODEL = f"random:tiny,layers=8,heads=8,kv_heads=8,head_size=128,positions={POSITION_COUNT}"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("small_budget") / "cluster"
    with LocalCluster(directory, "--memory-budget-mb", 256, model=MODEL) as small_cluster:
        yield small_cluster


def get_context_limit(node):
    return node.request_json("/v1/models")["data"][0]["max_model_len"]


def test_published_limit_is_answered_exactly_and_stays_cached(cluster):
    """At this length no node holds both the cache and the spans of the context."""
    node = cluster.nodes[0]
    empty = node.request_json("/v1/tokenize", {"messages": [{"role": "user", "content": ""}]})
    limit = get_context_limit(node)
    content = "a" * (limit - empty["count"] - 70)
    reply = node.complete_chat(content, token_count=70)
    assert reply["usage"]["total_tokens"] == limit
    cluster.verify_response(reply["id"])
    follow_up = node.complete_chat(content + "?")
    assert follow_up["usage"]["prompt_tokens_details"]["cached_tokens"] > 0.9 * limit
    cluster.verify_response(follow_up["id"])


def test_default_token_limit_is_what_the_published_limit_leaves(cluster):
    node = cluster.nodes[1]
    limit = get_context_limit(node)
    body = {"input": "b" * (limit - 80), "temperature": 0}
    node.request_json("/v1/responses", body | {"max_output_tokens": 4096}, expected_status=413)
    reply = node.request_json("/v1/responses", body)
    assert reply["usage"]["input_tokens"] + reply["max_output_tokens"] == limit
    cluster.verify_response(reply["id"])


def test_default_token_limit_admits_a_fitting_prompt_above_the_published_limit(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 256, model=MODEL)
    node = cluster.nodes[1]
    full_limit = get_context_limit(node)
    cluster.nodes[2].stop()
    wait_until(lambda: get_context_limit(node) < full_limit)
    reply = node.request_json("/v1/responses", {"input": "c" * get_context_limit(node)})
    assert reply["max_output_tokens"] >= 64


def test_every_node_publishes_the_limit_that_the_refusal_names(cluster):
    (limit,) = {get_context_limit(node) for node in cluster.nodes}
    assert limit < POSITION_COUNT / 2
    body = {"messages": [{"role": "user", "content": "a" * (limit * 3 // 2)}]}
    reply = cluster.nodes[1].request_json("/v1/chat/completions", body, expected_status=413)
    assert f"the {limit} tokens" in reply["error"]["message"]
