"""Checks that the sample questions agree with the sample contracts."""

import json
import re
from pathlib import Path

SAMPLES_DIRECTORY = Path(__file__).parents[2] / "samples"


def test_evidence_is_at_its_offset_and_contains_an_answer():
    lines = (SAMPLES_DIRECTORY / "questions.jsonl").read_text(encoding="utf-8").splitlines()
    assert lines
    for question in map(json.loads, lines):
        contract = (SAMPLES_DIRECTORY / question["contract"]).read_text(encoding="utf-8")
        assert contract.index(question["evidence"]) == question["evidence_offset"]
        assert any(answer in question["evidence"] for answer in question["answers"])


def test_hard_questions_quote_their_contract_and_have_their_answers_in_the_evidence():
    lines = (SAMPLES_DIRECTORY / "hard_questions.jsonl").read_text(encoding="utf-8").splitlines()
    assert lines
    for question in map(json.loads, lines):
        contract = (SAMPLES_DIRECTORY / question["contract"]).read_text(encoding="utf-8")
        for passage in [*question["evidence"], question.get("insert_after", "")]:
            assert passage in contract
        evidence = " ".join([*question["evidence"], question.get("insert_text", "")])
        if question.get("kind") == "drafting":
            # These requests halve or double a number of the evidence.
            numbers = [int(text.replace(",", "")) for text in re.findall(r"\d[\d,]*", evidence)]
            evidence += "".join(f" {number // 2:,} {number * 2:,}" for number in numbers)
        for answers in question.get("answer_groups", []):
            assert any(answer in evidence for answer in answers), question["id"]
