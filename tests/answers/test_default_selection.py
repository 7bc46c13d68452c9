"""A new cluster's selection floor, the remedy of one without it, and the README's example."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from local_cluster import LocalCluster, wait_until

README = (Path(__file__).parents[2] / "README.md").read_text()
LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()
# It borrows the table of the 8B model, whose hidden size is the nearest.
MODEL = "random:tiny,positions=16384,hidden=4096,layers=1"
BORROWED_FLAGS = ("--borrow-calibration", "--encoder", "random:tiny", "--draft-model", "none")
SETTINGS_PATH = "/v1/admin/settings"


def list_floors(cluster):
    return [node.request_json(SETTINGS_PATH)["selection_floor"] for node in cluster.nodes]


def test_new_cluster_selects_passages(start_cluster):
    cluster = start_cluster(*BORROWED_FLAGS, model=MODEL, node_count=2)
    assert list_floors(cluster) == [0.95, 0.95]
    assert cluster.nodes[1].request_json("/v1/models/default")["selects_passages"]


@pytest.mark.parametrize(("option", "expected_floor"), [("none", None), ("0.85", 0.85)])
def test_existing_cluster_keeps_its_floor_when_a_node_joins(tmp_path, option, expected_floor):
    directory = tmp_path / "cluster"
    with LocalCluster(directory, *BORROWED_FLAGS, "--selection-floor", option, node_count=2):
        pass
    with LocalCluster(directory, *BORROWED_FLAGS, node_count=3) as cluster:
        assert list_floors(cluster) == [expected_floor] * 3


def test_refusal_and_doctor_name_the_floor_to_set(start_cluster):
    flags = (*BORROWED_FLAGS, "--selection-floor", "none")
    cluster = start_cluster(*flags, model=MODEL, node_count=2, deadline_ms=1)
    remedy = "`seqsplit settings selection_floor=0.95`"
    body = build_chat_body(f"{LEASE}\n\nQuestion: Who is the tenant?")
    assert remedy in cluster.nodes[0].request_json(CHAT_PATH, body, 422)["error"]["message"]
    wait_until(lambda: remedy in cluster.run_command("doctor", check=False).stdout, 120)


def test_readme_example_answers_a_long_contract_with_the_defaults(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", model="ibm-granite/granite-4.0-350m", node_count=2)
    option_index = cluster.command.index("--deadline-ms")
    del cluster.command[option_index : option_index + 2]
    (tmp_path / "samples").symlink_to(SAMPLES_DIRECTORY)
    example = re.search(r"```python\n(.*?)```", README, re.DOTALL)[1]
    with cluster:
        settings = cluster.nodes[0].request_json(SETTINGS_PATH)
        assert (settings["deadline_ms"], settings["selection_floor"]) == (4000, 0.95)
        command = [sys.executable, "-c", example]
        result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=600)
        assert result.returncode == 0 and result.stdout.strip(), result.stderr
        response_id = cluster.nodes[0].request_json("/v1/records")["data"][0]["id"]
        record = cluster.nodes[0].request_json(f"/v1/records/{response_id}")
        assert len(record["prompt_tokens"]) > 11_500
