"""Weights of fewer than 8 bits state their token agreement wherever a plan states its own."""

import json

import pytest
from local_cluster import run_seqsplit


@pytest.mark.parametrize(("bit_count", "token_agreement"), [(4, 0.886), (5, 0.945)])
def test_status_answers_and_records_state_the_agreement(
    start_cluster, tmp_path, bit_count, token_agreement
):
    cluster = start_cluster("--weight-bits", bit_count, node_count=2)
    expected = {
        "weight_bits": bit_count,
        "token_agreement": token_agreement,
        "measured_model": "granite-4.0-350m",
    }
    reply = cluster.nodes[0].complete_chat()
    record = cluster.nodes[1].request_json(f"/v1/records/{reply['id']}")
    for body in (reply["seqsplit"], record, cluster.nodes[1].request_json("/v1/cluster")):
        assert body["weight_agreement"] == expected
    path = tmp_path / "record.json"
    path.write_text(json.dumps(record))
    run_seqsplit(
        "verify", "--model", cluster.model, "--weight-bits", bit_count, "--threads", 1, path
    )

    sentence = f"{bit_count}-bit weights have {token_agreement:.1%} token agreement"
    assert sentence in cluster.run_command("status").stdout
    dry_run = cluster.run_command(
        "set-model", cluster.model, "--weight-bits", bit_count, "--dry-run"
    )
    assert sentence in dry_run.stdout.split("New model")[1]


def test_init_states_the_agreement(create_machine):
    flags = [*create_machine("first").flags, "--model", "random:tiny", "--weight-bits", 5]
    assert "5-bit weights have 94.5% token agreement" in run_seqsplit("init", *flags).stdout


def test_8_bit_weights_state_no_agreement(cluster):
    assert "weight_agreement" not in cluster.nodes[0].complete_chat()["seqsplit"]
    assert "weight_agreement" not in cluster.nodes[0].request_json("/v1/cluster")
