"""Checks the labels of tools/evaluation, and how answers are matched against them."""

import hashlib
from pathlib import Path

import pytest
from evaluation.evaluation_set import matches_pattern, normalize_text, read_requests

SAMPLE_PATH = Path(__file__).parents[2] / "samples/supply-agreement.txt"


@pytest.mark.parametrize(
    ("answer", "pattern", "is_match"),
    [
        ("within **Thirty (30) business days**", "30 days", True),
        ("a twenty-four-month period", "24 months?", True),
        ("up to $6.75 million", "6750000", True),
        ("$1,811,746.89", "1811746", True),
        ("five percent (5%)", r"\b5%", True),
        ("interest of 15%", r"\b5%", False),
        ("Rent is due in ten days.", "10 days ~ rent", True),
        ("Rent is monthly." + 40 * " More." + " Liens go in ten days.", "10 days ~ rent", False),
    ],
)
def test_pattern_matches_the_normalized_answer(answer, pattern, is_match):
    assert matches_pattern(pattern, normalize_text(answer)) == is_match


def test_requests_have_unique_ids_and_state_none_of_their_own_facts():
    requests = read_requests()
    assert len({request.request_id for request in requests}) == len(requests)
    assert all(request.patterns and request.count_facts(request.text) == 0 for request in requests)


def test_labels_are_of_the_current_sample_contract():
    hashes = {request.document.name: request.document.sha256 for request in read_requests()}
    assert hashes[SAMPLE_PATH.name] == hashlib.sha256(SAMPLE_PATH.read_bytes()).hexdigest()
