"""A plan with clusters and coarse summaries gives its reference's bits on a cluster."""

import json

import pytest
from api_support import SAMPLES_DIRECTORY
from local_cluster import run_seqsplit, wait_until

MODEL_OPTIONS = "layers=12,hidden=256,feed_forward=4096,positions=8192"
LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()
# At the default floor, an idle cluster can prefer an exact plan.
FASTEST_PLAN_FLAGS = ("--accuracy-floor", 0.95)


def describe_heads(head_count, segment_token_counts, cluster_bit_counts):
    return {
        "row_bit_counts": [0] * head_count,
        "segment_token_counts": (segment_token_counts * head_count)[:head_count],
        "cluster_bit_counts": (cluster_bit_counts * head_count)[:head_count],
    }


def write_table(path, model):
    shape = json.loads(run_seqsplit("model", "--model", model).stdout)
    head_count = (shape["layer_count"] - shape["shared_kv_layer_count"]) * shape["kv_head_count"]
    measurement = {
        **dict.fromkeys(("accuracy", "accuracy_lower_bound", "accuracy_upper_bound"), 1),
        **dict.fromkeys(("kl_divergence", "lookup_loss_upper_bound"), 0),
        **dict.fromkeys(("slice_count", "sample_count", "lookup_count"), 100),
    }
    step = {
        "name": "clusters",
        "prefix_token_count": 64,
        "halo_token_count": 128,
        "window_bit_count": 4,
        **describe_heads(head_count, [1, 4, 64], [3, 4, 0]),
        "coarse_heads": describe_heads(head_count, [8, 64, 16], [2, 0, 3]),
        "measurements": [{**measurement, "prompt_token_count": count} for count in (512, 8192)],
    }
    table = {"format_version": 3, "numerics_version": 2, "model_hash": shape["model_hash"]}
    path.write_text(json.dumps({**table, "head_scores": [1] * head_count, "ladder": [step]}))
    return path


def has_measured_links(node):
    members = node.get_members().values()
    names = ("send_bits_per_second", "receive_bits_per_second")
    return members and all(member[name] for member in members for name in names)


@pytest.mark.parametrize("family", ["tiny", "tiny-gemma"])
def test_new_extended_and_shortened_prompts_equal_the_reference(start_cluster, tmp_path, family):
    model = f"random:{family},{MODEL_OPTIONS}"
    table_path = write_table(tmp_path / "table.json", model)
    flags = ("--calibration-file", table_path, *FASTEST_PLAN_FLAGS)
    cluster = start_cluster(*flags, model=model, node_count=4)
    # The planner assumes 100 Mbit/s for an unmeasured link, and can then prefer two slices.
    wait_until(lambda: all(map(has_measured_links, cluster.nodes)))
    replies = [
        cluster.nodes[0].complete_chat(prompt)
        for prompt in (LEASE[:4000], LEASE[:4000] + " Why?", LEASE[:7000], LEASE[:3000])
    ]
    plan = cluster.nodes[0].request_json(f"/v1/records/{replies[0]['id']}")["plan"]
    assert len(plan["slices"]) > 2
    [step] = json.loads(table_path.read_text())["ladder"]
    assert plan["compression"]["coarse_heads"] == step["coarse_heads"]
    assert replies[1]["usage"]["prompt_tokens_details"]["cached_tokens"] > 0
    for reply in replies:
        cluster.verify_response(reply["id"])
