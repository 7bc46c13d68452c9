"""Checks that the sample questions agree with the sample contracts."""

import json
from pathlib import Path

SAMPLES_DIRECTORY = Path(__file__).parent.parent / "samples"


def test_evidence_is_at_its_offset_and_contains_an_answer():
    lines = (SAMPLES_DIRECTORY / "questions.jsonl").read_text(encoding="utf-8").splitlines()
    assert lines
    for question in map(json.loads, lines):
        contract = (SAMPLES_DIRECTORY / question["contract"]).read_text(encoding="utf-8")
        assert contract.index(question["evidence"]) == question["evidence_offset"]
        assert any(answer in question["evidence"] for answer in question["answers"])
