#!/usr/bin/env python3
"""Compares the answers of one reading with those from whole documents, by the labelled facts."""

import argparse
import json
import random
import statistics
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from evaluation_set import Request, read_requests

BOOTSTRAP_SAMPLE_COUNT = 10_000


@dataclass(frozen=True)
class AnswerPair:
    request: Request
    required_task: str  # These two name the scores that a node requires for the request.
    required_conditions: str
    whole_score: float  # The share of the request's facts that the answer states.
    score: float


def read_pairs(answers_path: Path, reading: str) -> list[AnswerPair]:
    """Leaves out each request that lacks one of its answers, as one that was not selected does."""
    rows = {row["id"]: row for row in map(json.loads, answers_path.read_text().splitlines())}
    pairs = []
    for request in read_requests():
        whole, row = (rows.get(f"{request.request_id}|{name}", {}) for name in ("whole", reading))
        if "answer" in whole and "answer" in row:
            pairs.append(
                AnswerPair(
                    request,
                    row.get("task", request.task),
                    row.get("conditions", ""),
                    request.count_facts(whole["answer"]) / len(request.patterns),
                    request.count_facts(row["answer"]) / len(request.patterns),
                )
            )
    return pairs


def compute_ratio(pairs: list[AnswerPair]) -> float:
    whole_sum = sum(pair.whole_score for pair in pairs)
    return sum(pair.score for pair in pairs) / whole_sum if whole_sum > 0 else 1


def format_group(name: str, pairs: list[AnswerPair]) -> str:
    generator = random.Random(0)
    ratios = [
        compute_ratio(generator.choices(pairs, k=len(pairs))) for _ in range(BOOTSTRAP_SAMPLE_COUNT)
    ]
    lower, *_, upper = statistics.quantiles(ratios, n=40)
    return (
        f"{name:<32}{len(pairs):>9}{statistics.fmean(pair.whole_score for pair in pairs):>9.5f}"
        f"{statistics.fmean(pair.score for pair in pairs):>9.5f}{compute_ratio(pairs):>9.5f}"
        f"  {lower:.2f} to {upper:.2f}"
    )


def print_groups(title: str, pairs: list[AnswerPair], get_key: Callable[[AnswerPair], str]) -> None:
    groups = defaultdict(list)
    for pair in pairs:
        if key := get_key(pair):
            groups[key].append(pair)
    print(f"\n{title:<32} requests    whole  reading    ratio  95% interval")
    for name, group in sorted(groups.items()):
        print(format_group(name, group))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("answers", type=Path, help="the output of generate_answers")
    parser.add_argument("reading", help="as passed to write_jobs.py")
    options = parser.parse_args()
    pairs = read_pairs(options.answers, options.reading)
    contract_pairs = [pair for pair in pairs if "non-contract" not in pair.required_conditions]
    print_groups("Requests", contract_pairs, lambda _: "all")
    print_groups("Task", contract_pairs, lambda pair: pair.required_task)
    print_groups("Conditions", pairs, lambda pair: pair.required_conditions)
    print_groups("Kind of document", pairs, lambda pair: pair.request.document.kind)


if __name__ == "__main__":
    main()
