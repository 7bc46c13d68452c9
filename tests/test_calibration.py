"""Tests `seqsplit calibrate` and `seqsplit evaluate` as an administrator runs them."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH

SAMPLES_DIRECTORY = Path(__file__).parent.parent / "samples"
DEFAULT_MODEL = "ibm-granite/granite-4.0-350m"
SMALL_GRID = ["--lengths", "1024,99999", "--slice-counts", "2,6", "--samples", 2]


def run_seqsplit(*arguments, expected_status=0):
    result = subprocess.run([BINARY_PATH, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result


def run_calibration(output_path, *arguments):
    model = ["--model", "random:tiny,positions=2240", "--ranking-samples", 1, "--trials", 3]
    return run_seqsplit("calibrate", *model, *SMALL_GRID, "--output", output_path, *arguments)


@pytest.fixture(scope="module")
def table_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("calibration") / "table.json"
    run_calibration(path, "--threads", 2)
    return path


def test_table_has_intervals_and_stops_at_the_context_limit(table_path):
    steps = {step["name"]: step for step in json.loads(table_path.read_text())["ladder"]}
    assert set(steps["means-only"]["row_bit_counts"]) == {0}
    points = steps["retrieval-41"]["measurements"]
    # Six slices of 1,024 tokens would be shorter than the halo.
    sizes = [(point["prompt_token_count"], point["slice_count"]) for point in points]
    assert sizes == [(1024, 2), (2048, 2), (2048, 6)]
    for point in points:
        assert point["accuracy_lower_bound"] <= point["accuracy"] <= point["accuracy_upper_bound"]
        assert point["kl_divergence"] > 0


def test_report_names_the_settings_that_reach_the_floor(table_path):
    model = ["--model", "random:tiny,positions=2240", "--calibration-file", table_path]
    last_line = run_seqsplit("plans", *model).stdout.splitlines()[-1]
    names = [
        step["name"]
        for step in json.loads(table_path.read_text())["ladder"]
        if step["measurements"] and step["measurements"][-1]["slice_count"] == 6
        if step["measurements"][-1]["accuracy"] >= 0.96
    ]
    assert last_line.split(maxsplit=2) == ["2048", "6", ", ".join(names) or "only lossless"]


def test_shards_and_a_damaged_log_give_the_same_table(table_path, tmp_path):
    output_path = tmp_path / "table.json"
    work = ["--work-dir", tmp_path / "work", "--threads", 1]
    for index in [0, 1, 0, 1]:
        result = run_calibration(output_path, *work, "--shard-count", 2, "--shard-index", index)
    assert output_path.read_text() == table_path.read_text()
    assert "runs" not in run_calibration(output_path, *work).stderr

    for path in (tmp_path / "work").iterdir():
        path.write_text(path.read_text().replace('"same_token_count":', '"same_token_count":1', 1))
    assert "runs" in run_calibration(output_path, *work).stderr
    assert output_path.read_text() == table_path.read_text()
    assert "retrieval-41" in result.stdout


def test_bad_input_is_named_before_any_measurement(table_path, tmp_path):
    def read_error(*arguments):
        return run_seqsplit(*arguments, "--model", "random:tiny", expected_status=1).stderr

    calibrate_documents = ["calibrate", "--output", tmp_path / "t.json", "--documents", tmp_path]
    assert "no .txt, .pdf or .docx" in read_error(*calibrate_documents)
    (tmp_path / "short.TXT").write_text("Too short.")
    assert "needs prompts of 512 tokens" in read_error(*calibrate_documents)
    (tmp_path / "empty.txt").touch()
    assert "empty.txt" in read_error(*calibrate_documents)
    assert "does not exist" in read_error("calibrate", "--output", tmp_path / "absent/t.json")
    assert "no built-in table" in read_error("evaluate")
    assert "another model" in read_error("evaluate", "--calibration-file", table_path)


def test_default_floor_allows_six_slices_of_the_default_model():
    report = json.loads(run_seqsplit("plans", "--model", DEFAULT_MODEL, "--json").stdout)
    steps = {step["name"]: step for step in report["steps"]}
    # 28 layers of 4 heads; a row is 64 key and 64 value codes and two scales.
    assert sum(steps["lossless"]["slice_bytes"].values()) == 2000 * 112 * 136
    assert sum(steps["retrieval-41"]["slice_bytes"].values()) < report["fp16_slice_bytes"] / 10
    points = [point for point in steps["retrieval-45"]["measurements"] if point["slice_count"] == 6]
    assert min(point["accuracy"] for point in points) >= 0.96


def test_shipped_table_answers_where_means_alone_fail(tmp_path):
    words = (SAMPLES_DIRECTORY / "office-lease.txt").read_text().split(" ")
    words.insert(len(words) // 4, "The door code of the premises is 73914.")
    (tmp_path / "lease.txt").write_text(" ".join(words))
    question = {
        "contract": "lease.txt",
        "question": "What is the door code of the premises?",
        "answers": ["73914"],
        "evidence_offset": 2500,
    }
    (tmp_path / "questions.jsonl").write_text(json.dumps(question))
    arguments = ["--documents", tmp_path, "--settings", "means-only,retrieval-41"]
    output = run_seqsplit("evaluate", "--model", DEFAULT_MODEL, *arguments).stdout
    # Each row has the answer count and the correct counts of exact attention and of the plan.
    lookup_rows = [line.split()[1:4] for line in output.splitlines() if line.startswith("lookup ")]
    assert lookup_rows == [["1", "1", "0"], ["1", "1", "1"]]
