"""`extract` omits only its own progress directories."""

import json

SCHEMA = {"properties": {"landlord": {"enum": ["Acme GmbH"]}}, "required": ["landlord"]}


def list_extracted_files(cluster, directory, subdirectory_name):
    for name in ("signed", subdirectory_name):
        (directory / "documents" / name).mkdir(parents=True)
        (directory / "documents" / name / "lease.txt").write_text(f"Acme GmbH lets it: {name}.")
    (directory / "schema.json").write_text(json.dumps(SCHEMA))
    arguments = ["extract", "documents", "--schema", "schema.json", "--output", "rows.jsonl"]
    cluster.run_command(*arguments, cwd=directory)
    lines = (directory / "rows.jsonl").read_text().splitlines()
    return [json.loads(line)["file"] for line in lines]


def test_directory_that_ends_in_progress_is_read(cluster, tmp_path):
    names = list_extracted_files(cluster, tmp_path, "work.in.progress")
    assert names == ["signed/lease.txt", "work.in.progress/lease.txt"], names


def test_directory_with_another_name_is_read(cluster, tmp_path):
    names = list_extracted_files(cluster, tmp_path, "work-in-progress")
    assert names == ["signed/lease.txt", "work-in-progress/lease.txt"]
