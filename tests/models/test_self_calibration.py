"""The calibration that a cluster runs by itself, and the check of a model's perplexity."""

import json
import re
from pathlib import Path

import pytest
import torch
from gemma_tokenizers import SAMPLES_DIRECTORY, build_gemma_tokenizer
from huggingface_hub import snapshot_download
from local_cluster import run_seqsplit, wait_until
from tiny_checkpoints import build_model, save_checkpoint
from transformers import AutoModelForCausalLM, PreTrainedTokenizerFast

from models.test_model_change import save_chat_model

SETTINGS_PATH = "/v1/admin/settings"
TABLE_PATH = "/v1/admin/calibration"
SHORT_CONTEXT_MODEL = "random:tiny,positions=3072"
SMOLLM = "HuggingFaceTB/SmolLM2-135M-Instruct"


def get_progress(node):
    with node.open_url("/v1/cluster") as response:
        return json.load(response).get("self_calibration") or {}


def wait_until_calibrated(nodes):
    wait_until(lambda: all(get_progress(node).get("state") == "completed" for node in nodes), 300)


def list_computed_runs(cluster):
    """Returns the node and the key of each run, in order."""
    return re.findall(r"\[(node\d)\].*: run (\w+) of", cluster.log_path.read_text())


def test_nodes_share_the_work_across_restarts_and_all_get_the_table(start_cluster, tmp_path):
    cluster = start_cluster("--log-level", "debug", model=SHORT_CONTEXT_MODEL)
    first, second, third = cluster.nodes
    assert get_progress(first) == {}
    first.request_json(TABLE_PATH, expected_status=404)
    cluster.run_command("settings", "calibration=measured")
    wait_until(lambda: "of idle time left" in cluster.run_command("status").stdout, 120)
    response_id = first.complete_chat()["id"]
    wait_until(lambda: cluster.run_command("settings", "--table", check=False).stdout, 300)

    for node in cluster.nodes:
        node.stop()
    earlier_runs = list_computed_runs(cluster)
    for node in [first, second]:
        cluster.start_node(node, wait_until_ready=False)
    wait_until_calibrated([first, second])
    cluster.start_node(third)
    wait_until_calibrated([third])
    later_keys = {key for _, key in list_computed_runs(cluster)[len(earlier_runs) :]}
    assert {node_id for node_id, _ in earlier_runs} == {node.id for node in cluster.nodes}
    assert later_keys and later_keys.isdisjoint(key for _, key in earlier_runs[:12])
    cluster.verify_response(response_id)

    table = third.request_json(TABLE_PATH)
    assert table == first.request_json(TABLE_PATH) == second.request_json(TABLE_PATH)
    step_names = [step["name"] for step in table["ladder"] if step["measurements"]]
    flags = ["--samples", 18, "--slice-counts", 6, "--settings", step_names[-1], "--no-questions"]
    path = tmp_path / "table.json"
    run_seqsplit("calibrate", "--model", cluster.model, "--threads", 2, "--output", path, *flags)
    [expected] = [step for step in json.loads(path.read_text())["ladder"] if step["measurements"]]
    assert expected in table["ladder"]

    cluster.run_command("settings", "calibration=none")
    third.request_json(TABLE_PATH, expected_status=404)


def test_named_documents_are_checked_and_measured(start_cluster, page, tmp_path):
    cluster = start_cluster(model=SHORT_CONTEXT_MODEL, node_count=2)
    node = cluster.nodes[0]
    for documents in [["a" * 2000] * 2, ["a", "b", "c"], [1, 2, 3], "text"]:
        reply = node.request_json(SETTINGS_PATH, {"calibration": {"documents": documents}}, 400)
        assert "at least 3 documents" in reply["error"]["message"]

    directory = tmp_path / "contracts"
    directory.mkdir()
    (directory / "00-note.txt").write_text("Too short.")
    for index in range(25):
        (directory / f"{index}.txt").write_text(f"Clause {index}: “é” applies.\n" * 3000)
    result = cluster.run_command("settings", f"calibration={directory}")
    assert "18 of 26 documents" in result.stderr and "calibration=measured" in result.stdout
    wait_until(lambda: cluster.log_path.read_text().count("on 18 documents") == 2)
    assert "Clause" not in json.dumps(node.request_json("/v1/cluster"))
    page.sign_in(node.url + "/#dashboard", cluster.api_key)
    page.wait_for_text("#calibration", "Calibrating the model")
    cluster.run_command("settings", "calibration=built-in")
    wait_until(lambda: get_progress(node) == {})


def test_table_gets_selection_steps(start_cluster, tmp_path):
    model = build_model(
        "llama", num_hidden_layers=1, vocab_size=1024, max_position_embeddings=32768
    )
    directory = save_checkpoint(model, tmp_path / "model")
    build_gemma_tokenizer(4).save_pretrained(directory)
    cluster = start_cluster(model=directory, node_count=2)
    # Short documents keep the compression's runs short.
    texts = [path.read_text()[:1100] for path in SAMPLES_DIRECTORY.glob("*.txt")]
    cluster.nodes[0].request_json(SETTINGS_PATH, {"calibration": {"documents": texts}})
    wait_until_calibrated(cluster.nodes)
    steps = cluster.nodes[1].request_json(TABLE_PATH)["selection_steps"]
    assert [step["name"] for step in steps] == ["passages-12", "passages-25"]


def test_implausible_perplexity_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    assert cluster.nodes[0].request_json("/v1/cluster")["model_perplexity"] is None
    result = cluster.run_command("set-model", save_chat_model(tmp_path / "model"))
    assert "implausible" in result.stderr
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1 and "implausible" in result.stdout


def test_plausible_model_without_a_table_is_calibrated_by_default(start_cluster, tmp_path):
    directory = tmp_path / "model"
    directory.mkdir()
    source = Path(snapshot_download(SMOLLM, allow_patterns=["*.json", "model.safetensors"]))
    for name in ["model.safetensors", "tokenizer.json", "tokenizer_config.json"]:
        (directory / name).symlink_to(source / name)
    # Another context limit gives another model hash, for which no table ships.
    config = json.loads((source / "config.json").read_text()) | {"max_position_embeddings": 2048}
    (directory / "config.json").write_text(json.dumps(config))
    cluster = start_cluster("--encoder", "random:tiny", model=directory, node_count=2)
    node = cluster.nodes[0]
    wait_until(lambda: get_progress(node).get("state") == "running", 120)
    assert "(perplexity " in cluster.run_command("doctor").stdout

    tokenizer = PreTrainedTokenizerFast.from_pretrained(directory)
    request = [{"role": "user", "content": "Write a supply agreement."}]
    prompt = tokenizer.apply_chat_template(request, add_generation_prompt=True, return_dict=False)
    answer = tokenizer.encode((SAMPLES_DIRECTORY / "supply-agreement.txt").read_text())[:512]
    model = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    torch.set_num_threads(1)
    with torch.no_grad():
        labels = torch.tensor([[-100] * len(prompt) + answer])
        expected = model(torch.tensor([prompt + answer]), labels=labels).loss.exp().item()
    check = node.request_json("/v1/cluster")["model_perplexity"]
    assert check["perplexity"] == pytest.approx(expected, rel=0.03)
