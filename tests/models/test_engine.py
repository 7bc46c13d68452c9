"""Checks the engine on real models: against fp32 transformers, and through its commands."""

import json
from pathlib import Path

import pytest
from engine_probe.measure_kl import (
    compute_divergence,
    compute_engine_logits,
    compute_expected_logits,
)
from huggingface_hub import snapshot_download
from local_cluster import run_seqsplit
from transformers import PreTrainedTokenizerFast

ROOT = Path(__file__).parents[2]


@pytest.mark.parametrize(
    "model_name", ["ibm-granite/granite-4.0-350m", "HuggingFaceTB/SmolLM2-135M-Instruct"]
)
def test_exact_attention_is_close_to_fp32(model_name):
    directory = Path(
        snapshot_download(model_name, allow_patterns=["*.json", "*.jinja", "*.safetensors"])
    )
    text = (ROOT / "samples/supply-agreement.txt").read_text(encoding="utf-8")
    token_ids = PreTrainedTokenizerFast.from_pretrained(directory).encode(text)[:768]
    divergence = compute_divergence(
        compute_expected_logits(directory, token_ids, len(token_ids)),
        compute_engine_logits(directory, token_ids, len(token_ids), thread_count=2),
    )
    assert divergence.mean_kl <= 0.01


def run_command(command, *arguments):
    return run_seqsplit(command, "--model=random:tiny", "--threads=2", *arguments, check=False)


@pytest.fixture
def record():
    plan = {
        "model_hash": json.loads(run_command("model").stdout)["model_hash"],
        "numerics_version": 2,
        "slices": [{"begin": 0, "end": 192}, {"begin": 192, "end": 250}],
        "compression": {
            "row_bit_counts": [0, 5, 4, 0],
            "segment_token_counts": [16] * 4,
            "prefix_token_count": 64,
            "halo_token_count": 64,
            "window_bit_count": 8,
        },
    }
    sampling = {"temperature": 1, "top_p": 0.9, "seed": 7, "min_tokens": 6, "max_tokens": 6}
    return {"plan": plan, "prompt_tokens": list(range(250)), "sampling": sampling}


def write_json(path, value):
    path.write_text(json.dumps(value))
    return path


def test_verify_accepts_the_reference_and_reports_each_bad_record(record, tmp_path):
    reference = run_command("reference", write_json(tmp_path / "header.json", record))
    record["tokens"] = [json.loads(line) for line in reference.stdout.splitlines()]
    assert [token["index"] for token in record["tokens"]] == list(range(6))
    assert set(record["tokens"][0]) == {"plan_id", "index", "token_id", "logits_hash"}
    valid_path = write_json(tmp_path / "valid.json", record)
    assert run_command("verify", valid_path).returncode == 0

    record["tokens"][4]["token_id"] ^= 1
    changed_path = write_json(tmp_path / "changed.json", record)
    result = run_command("verify", changed_path, tmp_path / "missing.json", valid_path)
    assert result.returncode == 1
    lines = result.stdout.splitlines()
    assert [line.split()[0] for line in lines] == ["FAILED", "FAILED", "OK"]
    assert "index 4," in lines[0]


def test_reference_refuses_a_record_of_another_model(record, tmp_path):
    record["plan"]["model_hash"] = "00"
    result = run_command("reference", write_json(tmp_path / "header.json", record))
    assert result.returncode == 1
    assert "model hash 00" in result.stderr
