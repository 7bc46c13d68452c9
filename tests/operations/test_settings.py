"""The cluster's settings: `seqsplit settings`, its route, and the options with initial values."""

import json
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key
from local_cluster import LocalCluster, run_seqsplit

BUILT_IN_TABLE_PATH = (
    Path(__file__).parents[2] / "src/plan/calibration_tables/granite-4.0-350m.json"
)
SETTINGS_PATH = "/v1/admin/settings"


def change_settings(cluster, *assignments):
    return json.loads(cluster.run_command("settings", "--json", *assignments).stdout)


def test_change_applies_on_every_node_even_one_that_was_off(start_cluster):
    cluster = start_cluster("--selection-floor", 0.85)
    assert change_settings(cluster)["selection_floor"] == 0.85
    cluster.nodes[2].stop()
    expected = {"deadline_ms": 1, "accuracy_floor": 0.99, "selection_floor": None}
    expected |= {"retention_days": 0.5, "time_zone": "Asia/Tokyo", "calibration": "built-in"}
    expected |= {"audit_retention_days": 730}
    expected["allowed_origins"] = "https://a.example,http://b.example:3000"
    assignments = [f"{key}={value or 'none'}" for key, value in expected.items()]
    assert change_settings(cluster, *assignments) == expected
    cluster.start_node(cluster.nodes[2])
    for node in cluster.nodes:
        assert node.request_json(SETTINGS_PATH) == expected
        assert expected.items() <= node.request_json("/v1/cluster").items()
        node.request_json(CHAT_PATH, build_chat_body("a" * 30000), 422)
    change_settings(cluster, "deadline-ms=60000")
    cluster.nodes[2].complete_chat()


def test_extreme_values_apply_on_every_node(start_cluster):
    cluster = start_cluster()
    response_id = cluster.nodes[0].complete_chat()["id"]
    for key, values in {
        "retention_days": [0, 0, 36500, 0],
        "accuracy_floor": [0, 1],
        "selection_floor": [0, 1],
        "deadline_ms": [1, 86_400_000],
    }.items():
        for value in values:
            change_settings(cluster, f"{key}={value}")
            assert [node.request_json(SETTINGS_PATH)[key] for node in cluster.nodes] == [value] * 3
    for node in cluster.nodes:
        node.request_json(f"/v1/records/{response_id}")
        node.request_json(f"/v1/records/{node.complete_chat()['id']}")
    assert "is dropped" not in cluster.log_path.read_text()


def test_floor_is_the_clusters_whatever_a_node_is_configured_with(start_cluster):
    cluster = start_cluster("--borrow-calibration", "--accuracy-floor", 1, node_count=2)
    joiner = cluster.describe_new_node("a-joiner", "--accuracy-floor", 0, "--borrow-calibration")
    cluster.start_node(joiner)
    for index, node in enumerate([*cluster.nodes, joiner]):
        settings = node.request_json(SETTINGS_PATH)
        assert (settings["accuracy_floor"], settings["calibration"]) == (1, "borrowed")
        response_id = node.complete_chat(f"{index} clause " * 1300, 1)["id"]
        assert node.request_json(f"/v1/records/{response_id}")["calibrated_accuracy"] == 1
    assert "accuracy_floor in this node's configuration is ignored" in cluster.log_path.read_text()


def test_invalid_change_applies_no_part(cluster):
    expected = change_settings(cluster)
    for assignment in [
        "accuracy_floor=nan",
        "selection_floor=nan",
        "retention_days=-1",
        "time_zone=Mars/Olympus",
        "calibration=missing-calibration.json",
        "allowed_origins=*",
        "allowed_origins=https://a.example/page",
        "colour=red",
        "selection_floor",
    ]:
        result = cluster.run_command("settings", "deadline_ms=5", assignment, check=False)
        assert result.returncode == 1
        assert assignment.split("=")[0] in result.stderr
    api_key = create_key(cluster, "Ana")["api_key"]
    cluster.nodes[0].request_json(SETTINGS_PATH, {"deadline_ms": 5}, 403, api_key=api_key)
    assert change_settings(cluster) == expected


@pytest.mark.parametrize("command", ["up", "init", "serve"])
@pytest.mark.parametrize("option", ["--accuracy-floor", "--selection-floor", "--retention-days"])
def test_nan_is_refused_as_an_option(command, option, tmp_path):
    result = run_seqsplit(command, "--data-dir", tmp_path / "data", option, "nan", check=False)
    assert result.returncode != 0 and option in result.stderr
    assert not (tmp_path / "data").exists()


def test_up_applies_only_the_options_that_changed_since_its_last_start(tmp_path):
    with LocalCluster(tmp_path / "cluster", "--retention-days", 7, node_count=2) as cluster:
        change_settings(cluster, "deadline_ms=9000")
    with LocalCluster(tmp_path / "cluster", "--retention-days", 8, node_count=2) as cluster:
        settings = change_settings(cluster)
    assert (settings["deadline_ms"], settings["retention_days"]) == (9000, 8)


def test_init_writes_values_that_are_no_toml_numbers_as_valid_toml(create_machine):
    machine = create_machine("first")
    options = ["--model", "random:tiny", "--selection-floor", "none", "--accuracy-floor", ".9"]
    run_seqsplit("init", *machine.flags, *options)
    run_seqsplit("join-command", *machine.config)


def test_uploaded_table_reaches_a_node_that_was_off(start_cluster, tmp_path):
    cluster = start_cluster()
    table = json.loads(BUILT_IN_TABLE_PATH.read_text())
    path = tmp_path / "table.json"
    path.write_text(json.dumps(table))
    assert (
        "another model"
        in cluster.run_command("settings", f"calibration={path}", check=False).stderr
    )
    model_hash = cluster.nodes[0].request_json("/v1/cluster")["model_hash"]
    path.write_text(json.dumps(table | {"model_hash": model_hash}))
    cluster.nodes[2].stop()
    change_settings(cluster, f"calibration={path}")
    path.unlink()
    cluster.start_node(cluster.nodes[2])
    for node in cluster.nodes:
        assert node.request_json(SETTINGS_PATH)["calibration"] == "uploaded"
    assert change_settings(cluster, "calibration=built-in")["calibration"] == "built-in"
