"""The real sentence encoder: against transformers, and its way to a node without internet."""

import json
import signal
import subprocess
from pathlib import Path

import torch
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from huggingface_hub import snapshot_download
from local_cluster import BINARY_PATH, reserve_port, wait_until
from transformers import AutoModel, AutoTokenizer

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()


def test_tokens_and_embeddings_match_transformers():
    directory = snapshot_download(
        "intfloat/e5-small-v2", allow_patterns=["*.json", "model.safetensors"]
    )
    texts = [
        *LEASE.split("\n\n")[:20],
        LEASE,
        "",
        "Café İstanbul ΣΟΦΟΣ 東京 한국어 “x”—y €5 $5+3^2 ½ ﬁ 😀",
        "no\u00a0break zero\u200bwidth form\ffeed nul\0byte " + "a" * 101,
    ]
    command = [BINARY_PATH.with_name("dump_embeddings"), directory]
    results = json.loads(subprocess.check_output(command, input=json.dumps(texts).encode()))
    tokenizer = AutoTokenizer.from_pretrained(directory, model_max_length=512)
    model = AutoModel.from_pretrained(directory)
    for text, result in zip(texts, results, strict=True):
        assert result["token_ids"] == tokenizer.encode(text, truncation=True)
        inputs = tokenizer("passage: " + text, truncation=True, return_tensors="pt")
        expected = model(**inputs).last_hidden_state[0].mean(dim=0)
        assert torch.cosine_similarity(torch.tensor(result["embedding"]), expected, dim=0) > 0.999


def test_encoder_is_copied_to_a_joining_node_and_repaired(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(node_count=2)
    body = build_chat_body(f"{LEASE[:3000]}\n\nQuestion: Who is the tenant?")
    path = f"/v1/records/{cluster.nodes[0].request_json(CHAT_PATH, body)['id']}/sources"
    expected_sources = cluster.nodes[0].request_json(path)
    assert expected_sources["data"]

    monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{reserve_port()}")
    joiner = cluster.describe_new_node("joiner", "--cache-dir", tmp_path / "empty-cache")
    cluster.start_node(joiner)
    assert joiner.request_json(path) == expected_sources

    joiner.stop(signal.SIGINT)
    weights_path = Path(joiner.data_dir) / "encoder/model.safetensors"
    weights = weights_path.read_bytes()
    weights_path.write_bytes(weights[:-7] + b"bit rot")
    cluster.start_node(joiner)
    assert joiner.request_json(path) == expected_sources
    assert weights_path.read_bytes()[-7:] == weights[-7:]


def test_doctor_reports_an_encoder_that_does_not_load(start_cluster, tmp_path):
    cluster = start_cluster("--encoder", tmp_path / "missing", "--selection-floor", 0.85)
    wait_until(lambda: "encoder_failure" in cluster.nodes[0].request_json("/v1/cluster"))
    assert "it selects no passages" in cluster.run_command("doctor").stdout
    assert cluster.nodes[0].complete_chat()["choices"]
