"""A node whose ranking matches no step of the table."""

import json

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from local_cluster import run_seqsplit, wait_until

MODEL = "random:tiny,positions=16384"


@pytest.mark.parametrize(
    "draft_fields",
    [{}, {"draft_model": "example/draft"}],
    ids=["scored-without-draft-model", "scored-with-draft-model"],
)
def test_selects_passages_matches_the_node(start_cluster, tmp_path, draft_fields):
    step = {"name": "passages", "share": 0.12, "prompt_token_count": 50000, "score": 1}
    table = {
        "format_version": 4,
        "numerics_version": 2,
        "model_hash": json.loads(run_seqsplit("model", "--model", MODEL).stdout)["model_hash"],
        "head_scores": [],
        "ladder": [],
        "selection_steps": [step | {"compression_name": "lossless", "tasks": []}],
    }
    (tmp_path / "table.json").write_text(json.dumps(table | draft_fields))
    flags = ("--calibration-file", tmp_path / "table.json", "--selection-floor", 0.85)
    node = start_cluster(*flags, "--draft-model", "none", model=MODEL, node_count=2).nodes[0]
    wait_until(lambda: "embedding_cache_bytes" in node.request_json("/v1/cluster"), 300)
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    body = build_chat_body(f"{contract}\n\nQuestion: Which law governs?", scope="passages")
    with node.open_url(CHAT_PATH, body) as response:
        is_selected = response.status == 200  # The whole contract exceeds the context limit.
    model = node.request_json("/v1/models/default")
    assert model["selects_passages"] == is_selected == (not draft_fields), model
