"""A gateway of release 0.3.0 (SEQSPLIT_RELEASED_BINARY) and an upgraded scheduler."""

import json
import os
import signal

import local_cluster
import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from local_cluster import run_seqsplit, wait_until

MODEL = "random:tiny,positions=16384"
RELEASED_BINARY_PATH = os.environ.get("SEQSPLIT_RELEASED_BINARY")
pytestmark = pytest.mark.skipif(not RELEASED_BINARY_PATH, reason="It needs release 0.3.0")


def build_step(percentage, task_names):
    scores = {"question_count": 10, "whole_document_score": 1, "score": 1}
    step = {"name": f"passages-{percentage}", "share": percentage / 100, "score": 0.96}
    tasks = [scores | {"task": name} for name in task_names]
    return step | {"prompt_token_count": 50000, "compression_name": "lossless", "tasks": tasks}


def request_refusal(start_cluster, monkeypatch, tmp_path, larger_step_tasks):
    """Returns the released gateway's error for a deadline that no step meets."""
    table = {
        "format_version": 4,
        "numerics_version": 2,
        "model_hash": json.loads(run_seqsplit("model", "--model", MODEL).stdout)["model_hash"],
        "head_scores": [],
        "ladder": [],
        "selection_steps": [
            build_step(12, ["lookup", "drafting"]),
            build_step(25, larger_step_tasks),
        ],
    }
    (tmp_path / "table.json").write_text(json.dumps(table))
    flags = ("--calibration-file", tmp_path / "table.json", "--selection-floor", 0.9)
    with monkeypatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
        cluster = start_cluster(*flags, model=MODEL)
    scheduler, _, gateway = cluster.nodes
    scheduler.stop(signal.SIGTERM)
    scheduler.command[0] = local_cluster.BINARY_PATH
    cluster.start_node(scheduler)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    wait_until(lambda: gateway.request_json("/v1/cluster")["scheduler"] == scheduler.id)

    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    body = build_chat_body(f"{contract}\n\nQuestion: Which law governs?", scope="passages")
    assert gateway.request_json(CHAT_PATH, body)["seqsplit"]["read_share"] < 1
    body = build_chat_body(f"Copy.\n{contract}\n\nQuestion: Who pays?", scope="passages")
    with gateway.open_url(CHAT_PATH, body | {"deadline_ms": 1}) as response:
        return json.load(response)["error"]


def test_unreachable_deadline_is_reported_with_an_outdated_step(
    start_cluster, monkeypatch, tmp_path
):
    # As the 8B model's passages-25 of release 0.3.0, the larger step has no drafting task.
    error = request_refusal(start_cluster, monkeypatch, tmp_path, ["lookup"])
    assert error["code"] == "deadline_unreachable", error


def test_unreachable_deadline_is_reported_with_current_steps(start_cluster, monkeypatch, tmp_path):
    error = request_refusal(start_cluster, monkeypatch, tmp_path, ["lookup", "drafting"])
    assert error["code"] == "deadline_unreachable"
