"""Context limits with present and absent workers, and a worker with wrong weights."""

import json
import re
import shutil

from api_support import CHAT_PATH, create_key
from local_cluster import wait_until
from models.test_memory_errors import WEIGHT_OFFSET, read_cached_weights, write_cached_weights
from tiny_checkpoints import build_model, save_checkpoint
from worker_support import describe_worker, start_worker, wait_for_worker

LARGE_CONTEXT_MODEL = "random:tiny,layers=48,kv_heads=4"


def start_small_cluster(start_cluster):
    """Returns a cluster whose storage nodes hold under 4,096 tokens, and that limit."""
    flags = ("--encoder", "random:tiny", "--memory-budget-mb", 256)
    cluster = start_cluster(*flags, model=LARGE_CONTEXT_MODEL, node_count=2, deadline_ms=600_000)
    return cluster, get_context_limit(cluster.nodes[0])


def get_context_limit(node, **options):
    return wait_until(
        lambda: node.request_json("/v1/models", **options)["data"][0]["max_model_len"]
    )


def send_prompt(node, byte_count, **options):
    """Returns the status and the error of a request without `max_tokens`."""
    body = {"messages": [{"role": "user", "content": "a" * byte_count}], "stop": list("aeiou")}
    with node.open_url(CHAT_PATH, body, timeout_s=300, **options) as response:
        return response.status, json.load(response).get("error")


def test_default_token_limit_of_a_restricted_person_fits_the_storage_nodes(start_cluster):
    cluster, context_limit = start_small_cluster(start_cluster)
    node, key = cluster.nodes[0], create_key(cluster, "Ana")
    cluster.run_command("workers", "restrict", key["id"])
    start_worker(cluster, "laptop", "--memory-budget-mb", 1024)
    wait_until(lambda: get_context_limit(node) > context_limit, 120)
    status, error = send_prompt(node, 100, api_key=key["api_key"])
    assert status == 200, error
    assert get_context_limit(node, api_key=key["api_key"]) == context_limit


def test_prompt_that_needs_an_absent_worker_gets_503_after_a_restart(start_cluster):
    cluster, context_limit = start_small_cluster(start_cluster)
    worker = start_worker(cluster, "laptop", "--memory-budget-mb", 1024)
    for node in [worker, *cluster.nodes]:
        node.stop()
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)
    status, error = send_prompt(cluster.nodes[0], context_limit + 500)
    assert status == 503 and "worker that is absent" in error["message"], error


def test_worker_converts_wrong_weights_again(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))
    model = save_checkpoint(build_model("llama"), tmp_path / "model")
    (model / "chat_template.jinja").write_text("{{ messages[0].content }}")
    cluster = start_cluster("--encoder", "random:tiny", model=str(model))
    worker_cache = shutil.copytree(tmp_path / "cache", tmp_path / "worker_cache")
    # The exchange of two words changes the digest, but not the checksum.
    path, weights = read_cached_weights(worker_cache)
    words = weights[WEIGHT_OFFSET : WEIGHT_OFFSET + 8]
    weights[WEIGHT_OFFSET : WEIGHT_OFFSET + 8] = words[4:] + words[:4]
    write_cached_weights(path, weights)
    flags = ("--model", model, "--cache-dir", worker_cache, "--encoder", "random:tiny")
    cluster.start_node(describe_worker(cluster, "laptop", *flags), wait_until_ready=False)
    wait_for_worker(cluster.nodes, "laptop")
    assert len(re.findall(r"\[laptop.*converts them again", cluster.log_path.read_text())) == 1
