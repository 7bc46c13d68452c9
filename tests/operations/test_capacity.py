"""Tests of `seqsplit capacity` on random-weight models, which need no download."""

import json
import os
import pty
import re
import subprocess

import pytest
from local_cluster import BINARY_PATH, run_seqsplit

MACHINES = ["--peak-tops", "6", "--memory-gb-per-second", "50"]


def run_capacity(*arguments):
    command = [BINARY_PATH, "capacity", "--model", "random:granite-4.0-350m"]
    command += ["--simulated-requests", "300", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def read_report(*arguments):
    result = run_capacity("--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_stated_machine_count_is_the_smallest_that_meets_the_deadline():
    options = [*MACHINES, "--link-mbit", "900", "--deadline-ms", "2000"]
    count = read_report(*options)["machine_count_for_deadline"]
    for machine_count in (count - 1, count):
        report = read_report(*options, "--no-search", "--machines", str(machine_count))
        assert (report["idle_first_token_seconds"] <= 2) == (machine_count == count)
        assert sum(task["token_count"] for task in report["tasks"]) == 12000


def test_measured_machines_come_from_a_cluster_status(tmp_path):
    node = {
        "is_reachable": True,
        "is_draining": False,
        "can_compute": True,
        "thread_count": 8,
        "operations_per_second": 2e12,
        "memory_bytes_per_second": 4e10,
        "send_bits_per_second": 9e8,
        "receive_bits_per_second": 9e8,
        "round_trip_ms": 1,
        "memory_budget_bytes": 8 << 30,
    }
    nodes = [{**node, "id": "a"}, {**node, "id": "b"}, {**node, "id": "c", "is_reachable": False}]
    path = tmp_path / "status.json"
    path.write_text(json.dumps({"nodes": nodes}))
    report = read_report("--cluster-status", path, "--no-search")
    assert [task["prefill_tops"] for task in report["tasks"]] == [2, 2]


def test_model_and_deadline_come_from_a_cluster_status(start_cluster, tmp_path):
    cluster = start_cluster("--weight-bits", 4, node_count=2, model="random:tiny,layers=3")
    path = tmp_path / "status.json"
    path.write_text(cluster.run_command("status", "--json").stdout)
    command = ["capacity", "--cluster-status", path, "--no-search"]
    report = run_seqsplit(*command).stdout.split("Planning time")[0]
    assert report.startswith(f"{cluster.model} on 2 machines") and "deadline 60 s" in report
    options = ["--model", cluster.model, "--weight-bits", 4, "--deadline-ms", 60000]
    assert run_seqsplit(*command, *options).stdout.startswith(report)


def test_text_report_names_the_capacity_and_the_missing_calibration():
    result = run_capacity(*MACHINES)
    assert "requests an hour with 99% on time" in result.stdout
    assert "not calibrated" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--prompt-tokens", "40000"], "32768 positions"),
        (["--link-mbit", "0"], "--link-mbit"),
        (["--accuracy-floor", "nan"], "--accuracy-floor"),
        (["--cluster-status", __file__], "not a JSON object"),
        ([*MACHINES, "--memory-budget-gb", "0.01"], "memory budget"),
    ],
)
def test_invalid_input_is_named(arguments, message):
    result = run_capacity(*arguments)
    assert result.returncode != 0
    assert message in result.stderr


def test_recommends_the_best_model_that_meets_the_deadline():
    def get_recommendation(peak_tops, deadline_ms):
        flags = ["--model", "random:tiny", "--no-search", "--json", "--memory-gb-per-second", 80]
        flags += ["--peak-tops", peak_tops, "--deadline-ms", deadline_ms]
        choices = json.loads(run_seqsplit("capacity", *flags).stdout)["choices"]
        best = next((choice for choice in choices if choice["is_recommended"]), {})
        return best.get("model"), best.get("selection_floor") is not None

    large_model = "ibm-granite/granite-3.3-8b-instruct"
    assert get_recommendation(peak_tops=5, deadline_ms=4000) == (large_model, True)
    assert get_recommendation(peak_tops=20, deadline_ms=600_000) == (large_model, False)
    assert get_recommendation(peak_tops=1.5, deadline_ms=4000)[0] != large_model


def test_init_on_a_terminal_asks_for_the_model_and_the_floor(tmp_path):
    controller, terminal = pty.openpty()
    os.write(controller, b"many\n4\n1\n")
    flags = ["--config", tmp_path / "node.toml", "--data-dir", tmp_path / "data", "--threads", 1]
    # The download fails, and its error names the model that was chosen.
    environment = {**os.environ, "HF_HUB_OFFLINE": "1"}
    result = run_seqsplit("init", *flags, check=False, stdin=terminal, env=environment)
    assert "Enter a number from 2" in result.stdout
    assert "Choices for 4 machines" in result.stdout
    assert re.search(r"0\.\d\d +\w+ keeps \d+%", result.stdout)
    assert "needs a longer deadline" in result.stdout
    assert "granite-3.3-8b-instruct" in result.stderr


def test_init_proposes_deadlines_for_any_model(create_machine):
    def list_proposals(name, deadline_ms):
        flags = create_machine(name).flags
        flags[flags.index("--deadline-ms") + 1] = deadline_ms
        output = run_seqsplit("init", *flags, "--model", "random:tiny,layers=16").stdout
        return re.findall(r"^(\d) machines .* deadline_ms=\d+", output, re.MULTILINE)

    assert list_proposals("first", deadline_ms=1) == ["2", "3", "6"]
    assert list_proposals("second", deadline_ms=600_000) == []
