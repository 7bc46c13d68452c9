"""Compares Gemma 3 and Gemma 4 with transformers on small random checkpoints."""

import json
import random

import pytest
import torch
from engine_probe.measure_kl import compute_divergence, compute_engine_logits
from gemma_checkpoints import VARIANTS, WINDOW, build_config, build_gemma, write_gemma_gguf
from safetensors.torch import load_file, save_file
from tiny_checkpoints import VOCABULARY_SIZE, build_tokenizer, save_checkpoint
from transformers import AutoConfig

TOKEN_IDS = random.Random(0).choices(range(3, 256), k=5 * WINDOW)


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))


def compute_logits(model_path):
    return compute_engine_logits(model_path, TOKEN_IDS, len(TOKEN_IDS), thread_count=2)


@pytest.mark.parametrize("variant", VARIANTS)
def test_safetensors_match_transformers_and_gguf_gives_the_same_bits(variant, tmp_path):
    model = build_gemma(build_config(variant))
    logits = compute_logits(save_checkpoint(model, tmp_path / "model"))
    divergence = compute_divergence(model(torch.tensor([TOKEN_IDS])).logits[0], logits)
    # Int8 rounding gives 0.001, or 0.002 with experts. One more position in the window gives 0.008.
    assert divergence.mean_kl < 0.003
    assert torch.equal(compute_logits(write_gemma_gguf(tmp_path / "model.gguf", model)), logits)


@pytest.mark.parametrize("variant", ["gemma-3-4b", "gemma-4-e2b"])
def test_multimodal_checkpoint_equals_its_text_model(variant, tmp_path):
    text_config = build_config(variant)
    text_model = build_gemma(text_config)
    tower = {"hidden_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = AutoConfig.for_model(
        text_config.model_type.removesuffix("_text"),
        text_config=text_config,
        vision_config=tower,
        audio_config=tower,
    )
    model = build_gemma(config)
    model.model.language_model.load_state_dict(text_model.model.state_dict())
    assert torch.equal(
        compute_logits(save_checkpoint(model, tmp_path / "multimodal")),
        compute_logits(save_checkpoint(text_model, tmp_path / "text")),
    )


def test_text_only_gemma3_ignores_the_image_token_past_its_embedding(tmp_path):
    directory = save_checkpoint(build_gemma(build_config("gemma-3-4b")), tmp_path / "model")
    expected = compute_logits(directory)
    tokenizer = build_tokenizer()
    texts = [f"<unused{index}>" for index in range(len(tokenizer), VOCABULARY_SIZE)]
    tokenizer.add_tokens([*texts, "<image_soft_token>"], special_tokens=True)
    tokenizer.save_pretrained(directory)
    assert torch.equal(compute_logits(directory), expected)


@pytest.mark.parametrize(
    ("variant", "newer_keys"),
    [
        ("gemma-3-4b", {"rope_parameters", "layer_types", "head_dim", "tie_word_embeddings"}),
        ("gemma-4-e2b", {"per_layer_config"}),
        ("gemma-4-26b-a4b", {"per_layer_config", "rope_parameters"}),
    ],
)
def test_checkpoint_of_an_older_transformers_gives_the_same_bits(variant, newer_keys, tmp_path):
    directory = save_checkpoint(build_gemma(build_config(variant)), tmp_path / "model")
    expected = compute_logits(directory)
    config = json.loads((directory / "config.json").read_text()) | VARIANTS[variant]
    (directory / "config.json").write_text(
        json.dumps({key: config[key] for key in config.keys() - newer_keys})
    )
    # Such checkpoints also have unused key weights in the layers that share keys and values.
    tensors = load_file(directory / "model.safetensors")
    tensors.setdefault("model.layers.5.self_attn.k_proj.weight", torch.ones(4, 4))
    save_file(tensors, tmp_path / "model.safetensors")
    (tmp_path / "model.safetensors").replace(directory / "model.safetensors")
    assert torch.equal(compute_logits(directory), expected)
