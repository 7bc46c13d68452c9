"""Tests `seqsplit calibrate` and `seqsplit evaluate` as an administrator runs them."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH

SAMPLES_DIRECTORY = Path(__file__).parents[2] / "samples"
DEFAULT_MODEL = "ibm-granite/granite-4.0-350m"
SMALL_MODEL = ["--model", "random:tiny,positions=2240"]
SMALL_GRID = ["--lengths", "1024,99999", "--slice-counts", "2,6", "--samples", 2]


def run_seqsplit(*arguments, expected_status=0):
    result = subprocess.run([BINARY_PATH, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result


def run_calibration(output_path, *arguments):
    model = [*SMALL_MODEL, "--ranking-samples", 1, "--trials", 3]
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


@pytest.mark.parametrize(
    ("changes", "expected_names"),
    [
        ({}, "rows-3"),
        ({"sample_count": 2}, "only lossless"),
        ({"accuracy_lower_bound": 0.959}, "only lossless"),
        ({"lookup_count": 99}, "only lossless"),
        ({"lookup_loss_upper_bound": 0.031}, "only lossless"),
    ],
)
def test_report_names_the_settings_that_reach_the_floor(
    table_path, tmp_path, changes, expected_names
):
    table = json.loads(table_path.read_text())
    table["ladder"] = [step for step in table["ladder"] if step["name"] == "rows-3"]
    passing = {
        "accuracy": 0.99,
        "accuracy_lower_bound": 0.96,
        "sample_count": 3,
        "lookup_count": 100,
        "lookup_loss_upper_bound": 0.03,
    }
    table["ladder"][0]["measurements"][-1] |= passing | changes
    (tmp_path / "table.json").write_text(json.dumps(table))
    report = run_seqsplit("plans", *SMALL_MODEL, "--calibration-file", tmp_path / "table.json")
    assert report.stdout.splitlines()[-1].split(maxsplit=2) == ["2048", "6", expected_names]


def test_texts_from_one_document_count_as_one_sample(table_path, tmp_path):
    shutil.copy(SAMPLES_DIRECTORY / "office-lease.txt", tmp_path)
    grid = ["--lengths", 1536, "--slice-counts", 2, "--samples", 4, "--settings", "rows-4"]
    source = ["--steps-from", table_path, "--documents", tmp_path]
    result = run_seqsplit(
        "calibrate", *SMALL_MODEL, *grid, *source, "--output", tmp_path / "t.json"
    )
    rows = [line.split() for line in result.stdout.splitlines()]
    assert ["1536", "2", "only", "lossless"] in rows
    # The earlier measurements remain. The fourth column is the sample count.
    sample_counts = {row[1]: row[3] for row in rows if row[:1] == ["rows-4"] and "to" in row}
    assert sample_counts == {"1024": "2", "1536": "1", "2048": "2"}


def test_table_of_an_earlier_release_is_refused_until_it_is_measured_again(table_path, tmp_path):
    table = json.loads(table_path.read_text())
    old_table = {key: table[key] for key in ["model_hash", "head_scores", "ladder"]}
    old_table["ladder"][0]["measurements"][0]["prompt_token_count"] = 1999
    old_path = tmp_path / "old.json"
    old_path.write_text(json.dumps(old_table | {"format_version": 1, "numerics_version": 1}))
    refusal = run_seqsplit("plans", *SMALL_MODEL, "--calibration-file", old_path, expected_status=1)
    assert "numerics version 1" in refusal.stderr
    assert f"--steps-from {old_path}" in refusal.stderr
    run_calibration(tmp_path / "new.json", "--steps-from", old_path)
    assert (tmp_path / "new.json").read_text() == table_path.read_text()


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


def test_selection_steps_are_scored_by_task_and_evaluate_reuses_the_answers(tmp_path):
    text = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:5000]
    questions = []
    for name in ["a.txt", "b.txt", "c.txt"]:
        (tmp_path / name).write_text(f"{name}\n\n{text}")
        questions += [
            {
                "contract": name,
                "question": "How much is the security deposit?",
                "answers": ["58,000"],
            },
            {"contract": name, "question": "Is there a late charge?", "kind": "clause_present"},
        ]
    (tmp_path / "more_questions.jsonl").write_text("\n".join(map(json.dumps, questions)))
    path = tmp_path / "table.json"
    inputs = ["--model", "random:tiny", "--documents", tmp_path, "--work-dir", tmp_path / "work"]
    calibrate = ["calibrate", *inputs, "--ranking-samples", 1, "--samples", 0, "--output", path]
    run_seqsplit(*calibrate, "--selection-shares", "0.5,0.4")
    table = json.loads(path.read_text())
    assert table["question_count"] == 9  # Each document also gets a request for a summary.
    assert [step["name"] for step in table["selection_steps"]] == ["passages-40", "passages-50"]
    tasks = table["selection_steps"][0]["tasks"]
    assert {task["task"]: task["question_count"] for task in tasks} == {
        "clause present": 3,
        "lookup": 3,
        "summary": 3,
    }

    evaluate = ["evaluate", *inputs, "--calibration-file", path, "--settings", "passages-40"]
    result = run_seqsplit(*evaluate)
    assert "runs" not in result.stderr
    assert result.stdout.splitlines()[-1].split()[:2] == ["summary", "3"]

    # Exact attention's scores are stored, so only the plan runs, once for each document.
    result = run_seqsplit(*evaluate[:-1], "clusters-20", "--questions-only")
    assert "3/3 runs" in result.stderr
    assert result.stdout.splitlines()[2].split()[:2] == ["all", "9"]

    (tmp_path / "c.txt").unlink()
    assert "Selection steps need 3 documents" in run_seqsplit(*calibrate).stderr
    assert json.loads(path.read_text())["selection_steps"] == []


def test_selection_steps_are_scored_on_follow_ups_and_schemas(tmp_path):
    text = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000]
    questions = []
    for name in ["a.txt", "b.txt", "c.txt"]:
        (tmp_path / name).write_text(f"{name}\n\n{text}")
        questions += [
            {"contract": name, "question": f"How much is the {amount}?", "answers": ["58,000"]}
            for amount in ["deposit", "rent", "late charge", "fee"]
        ]
    (tmp_path / "questions.jsonl").write_text("\n".join(map(json.dumps, questions)))
    path = tmp_path / "table.json"
    flags = ["--documents", tmp_path, "--ranking-samples", 1, "--samples", 0, "--output", path]
    run_seqsplit("calibrate", "--model", "random:tiny", *flags, "--selection-shares", 0.5)
    (step,) = json.loads(path.read_text())["selection_steps"]
    assert [entry["condition"] for entry in step["conditions"]] == ["follow-up", "schema"]


def test_default_floor_allows_six_slices_of_the_default_model():
    report = json.loads(run_seqsplit("plans", "--model", DEFAULT_MODEL, "--json").stdout)
    steps = {step["name"]: step for step in report["steps"]}
    # 28 layers of 4 heads; a row is 64 key and 64 value codes and two scales. A block of 64
    # positions has 16 bytes of checksums in each layer.
    assert sum(steps["lossless"]["slice_bytes"].values()) == 2000 * 28 * (4 * 136 + 16 / 64)
    assert sum(steps["retrieval-41"]["slice_bytes"].values()) < report["fp16_slice_bytes"] / 10
    points = [point for point in steps["retrieval-45"]["measurements"] if point["slice_count"] == 6]
    assert (
        min(point["accuracy_lower_bound"] for point in points[:-1]) >= 0.96
    )  # Up to 14,500 tokens.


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
