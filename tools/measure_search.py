"""Measures the recall and the latency of search on a cluster. See docs/internals/search.md."""

import argparse
import collections
import json
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import openai

HIT_COUNTS = (1, 8)
LATENCY_QUERY_COUNT = 300
UPLOAD_THREAD_COUNT = 8


@dataclass
class Question:
    kind: str
    contract: str
    text: str
    party: str  # Empty if no question of the contract names one.
    evidence_ranges: list[range]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["recall", "latency"])
    parser.add_argument("--url", required=True)
    parser.add_argument("--api-key-file", type=Path, required=True)
    parser.add_argument("--documents", type=Path, required=True, help="*.txt, *questions.jsonl")
    parser.add_argument("--file-count", type=int, help="repeats the documents; default: each once")
    parser.add_argument("--matter", help="the ID that an earlier run printed")
    return parser.parse_args()


def read_questions(directory: Path) -> list[Question]:
    paths = sorted(directory.glob("*questions.jsonl"))
    rows = [json.loads(line) for path in paths for line in path.read_bytes().splitlines()]
    parties = {
        row["contract"]: row["answers"][0] for row in rows if row.get("category") == "parties"
    }
    questions = []
    for row in rows:
        text = (directory / row["contract"]).read_bytes()
        quotes = [row["evidence"]] if isinstance(row["evidence"], str) else row["evidence"]
        ranges = [
            range(begin, begin + len(quote.encode()))
            for quote in quotes
            if (begin := text.find(quote.encode())) >= 0
        ]
        kind, party = row.get("kind", "lookup"), parties.get(row["contract"], "")
        if ranges and kind in ("lookup", "clause_present", "paraphrase"):
            questions.append(Question(kind, row["contract"], row["question"], party, ranges))
    return questions


def upload_documents(client: openai.OpenAI, paths: list[Path], file_count: int) -> str:
    matter_id = client.vector_stores.create(name="Search measurement").id

    def upload_document(index: int) -> None:
        path = paths[index % len(paths)]
        client.post(
            f"/vector_stores/{matter_id}/files",
            cast_to=object,
            files=[("file", (path.name, path.read_bytes()))],
            options={"headers": {"Content-Type": "multipart/form-data"}},
        )

    with ThreadPoolExecutor(UPLOAD_THREAD_COUNT) as pool:
        list(pool.map(upload_document, range(file_count)))
    return matter_id


def has_evidence(hit: Any, question: Question) -> bool:
    """True if the hit and an evidence span overlap in half of the shorter one."""
    return hit.filename == question.contract and any(
        2 * (min(hit.end, span.stop) - max(hit.begin, span.start))
        >= min(len(span), hit.end - hit.begin)
        for span in question.evidence_ranges
    )


def measure_recall(client: openai.OpenAI, matter_id: str, questions: list[Question]) -> None:
    files: list[Any] = list(client.vector_stores.files.list(matter_id))
    file_ids = {file.filename: file.id for file in files}
    outcomes = collections.defaultdict(list)
    for question in questions:
        searches = [("one contract", question.text, {"file_ids": [file_ids[question.contract]]})]
        if question.party:
            searches.append(("whole matter", f"{question.party}: {question.text}", {}))
        for scope, query, fields in searches:
            for ranker in ("none", "auto"):
                body = {**fields, "ranking_options": {"ranker": ranker}}
                hits = client.vector_stores.search(matter_id, query=query, extra_body=body).data
                for count in HIT_COUNTS:
                    is_found = any(has_evidence(hit, question) for hit in hits[:count])
                    outcomes[scope, question.kind, count, ranker].append(is_found)
    for (scope, kind, count, ranker), values in sorted(outcomes.items()):
        print(f"{scope}, {kind}, first {count}, ranker {ranker}: {sum(values)} of {len(values)}")


def measure_latency(client: openai.OpenAI, matter_id: str, questions: list[Question]) -> None:
    times_ms = collections.defaultdict(list)
    for question in random.Random(0).choices(questions, k=LATENCY_QUERY_COUNT):
        for ranker in ("none", "auto"):
            start_time = time.monotonic()
            client.vector_stores.search(
                matter_id,
                query=f"{question.party} {question.text}",
                extra_body={"ranking_options": {"ranker": ranker}},
            )
            times_ms[ranker].append(1000 * (time.monotonic() - start_time))
    for ranker, values in times_ms.items():
        median, p95 = statistics.median(values), statistics.quantiles(values, n=20)[-1]
        print(
            f"ranker {ranker}: median {median:.0f} ms, p95 {p95:.0f} ms, max {max(values):.0f} ms"
        )


def main() -> None:
    arguments = parse_arguments()
    api_key = arguments.api_key_file.read_text().strip()
    client = openai.OpenAI(base_url=f"{arguments.url}/v1", api_key=api_key, max_retries=20)
    paths = sorted(arguments.documents.glob("*.txt"))
    matter_id = arguments.matter or upload_documents(
        client, paths, arguments.file_count or len(paths)
    )
    print(f"matter {matter_id}", flush=True)
    # The other half of the contracts was used to fit the ranking.
    held_out_names = {path.name for path in paths[1::2]}
    questions = [
        row for row in read_questions(arguments.documents) if row.contract in held_out_names
    ]
    measure = measure_recall if arguments.measurement == "recall" else measure_latency
    measure(client, matter_id, questions)


if __name__ == "__main__":
    main()
