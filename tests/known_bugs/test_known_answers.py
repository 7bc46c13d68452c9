"""The known issues that concern the contents of answers."""

import random

import torch
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from engine_probe.measure_kl import compute_divergence, compute_engine_logits
from gemma_checkpoints import OUTLIER_CHANNELS, OUTLIER_FACTOR, build_config, build_gemma
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import wait_until
from tiny_checkpoints import save_checkpoint


@mark_known_issue("8-bit weights cannot represent channels that are 100 times the others")
def test_gemma_with_outliers_in_consecutive_norms_matches_transformers(tmp_path, monkeypatch):
    monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))
    model = build_gemma(build_config("gemma-4-26b-a4b"))
    for name, tensor in model.state_dict().items():
        if "post_feedforward_layernorm_" in name:
            tensor[OUTLIER_CHANNELS] *= OUTLIER_FACTOR
    token_ids = random.Random(0).choices(range(3, 256), k=400)
    directory = save_checkpoint(model, tmp_path / "model")
    logits = compute_engine_logits(directory, token_ids, len(token_ids), thread_count=2)
    mean_kl = compute_divergence(model(torch.tensor([token_ids])).logits[0], logits).mean_kl
    check_known_issue(mean_kl < 0.003, f"mean_kl is {mean_kl:.3f}")


@mark_known_issue("activations have no checksum")
def test_flipped_activation_is_detected():
    output = run_disabled_test("engine_test", "FlippedActivationChangesNoLogit")
    check_known_issue("changed the logits undetected" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("only the model that began a response can continue it")
def test_unfinished_response_resumes_after_a_model_change(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    node = cluster.nodes[0]
    with node.open_url(CHAT_PATH, build_chat_body(token_count=3000, stream=True)) as stream:
        response_id = next(read_events(stream))["id"]
    cluster.run_command("set-model", "random:tiny")
    wait_until(node.is_ready)
    with node.open_url(f"/v1/streams/{response_id}") as stream:
        text = stream.read().decode()
    assert stream.status in (200, 409), text
    check_known_issue("cannot be continued" not in text, text[-300:])
