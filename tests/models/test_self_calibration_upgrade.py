"""A table that a cluster of release 0.3.0 has measured is extended after the upgrade."""

import local_cluster
from backups import test_library_released_nodes
from backups.test_library_released_nodes import RELEASED_BINARY_PATH, upgrade_nodes
from gemma_tokenizers import SAMPLES_DIRECTORY, build_gemma_tokenizer
from tiny_checkpoints import build_model, save_checkpoint

from models.test_self_calibration import SETTINGS_PATH, TABLE_PATH, wait_until_calibrated

pytestmark = test_library_released_nodes.pytestmark


def test_upgrade_adds_the_scores_of_conditions(start_cluster, tmp_path, monkeypatch):
    model = build_model(
        "llama", num_hidden_layers=1, vocab_size=1024, max_position_embeddings=32768
    )
    directory = save_checkpoint(model, tmp_path / "model")
    build_gemma_tokenizer(4).save_pretrained(directory)
    with monkeypatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
        cluster = start_cluster(model=directory, node_count=2)
    # Short documents keep the compression's runs short.
    texts = [path.read_text()[:1100] for path in SAMPLES_DIRECTORY.glob("*.txt")]
    cluster.nodes[0].request_json(SETTINGS_PATH, {"calibration": {"documents": texts}})
    wait_until_calibrated(cluster.nodes)
    upgrade_nodes(cluster, cluster.nodes)
    wait_until_calibrated(cluster.nodes)
    steps = cluster.nodes[1].request_json(TABLE_PATH)["selection_steps"]
    assert [step["name"] for step in steps] == ["passages-12", "passages-25"]
    assert {"follow-up", "schema"} <= {entry["condition"] for entry in steps[0]["conditions"]}
