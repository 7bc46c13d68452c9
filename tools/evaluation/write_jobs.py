#!/usr/bin/env python3
"""Prints the jobs of `generate_answers` for one way of reading the documents of requests.json."""

import argparse
import hashlib
import json
from pathlib import Path
from typing import Any

from evaluation_set import Request, read_requests

WHOLE_ANSWER_TOKEN_COUNT = 400
CLAUSE_ANSWER_TOKEN_COUNT = 256
HARMLESS_SUFFIX = "\n\nThank you."


def prepare_documents(request: Request, directory: Path, is_selected: bool) -> list[Path]:
    """Returns the files of `request`, and writes those that derive from its document."""
    path = directory / request.document.name
    if hashlib.sha256(path.read_bytes()).hexdigest() != request.document.sha256:
        raise SystemExit(f"{path} does not have the SHA-256 hash {request.document.sha256}")
    text = path.read_text()
    if request.condition == "two drafts":
        for old_text, new_text in request.document.draft_edits:
            text = text.replace(old_text, new_text)
        draft_path = path.with_stem(f"{path.stem}-revised")
        draft_path.write_text(text)
        return [path, draft_path]
    if request.reference_range and not is_selected:
        begin, end = request.reference_range
        path = path.with_stem(f"{path.stem}-{begin}")
        path.write_text(text[begin:end])
    return [path]


def build_job(request: Request, options: argparse.Namespace) -> dict[str, Any]:
    paths = prepare_documents(request, options.documents, options.share > 0)
    earlier_turn = request.document.earlier_turn if request.condition == "follow-up" else []
    suffix = HARMLESS_SUFFIX if options.reading == "harmless" else ""
    return {
        "id": f"{request.request_id}|{options.reading}",
        "documents": [str(path) for path in paths],
        "turns": [*earlier_turn, request.text + suffix],
        "share": options.share,
        "is_digest": options.reading.startswith("digest"),
        "compression": options.compression,
        "max_tokens": CLAUSE_ANSWER_TOKEN_COUNT
        if request.is_about_clauses()
        else WHOLE_ANSWER_TOKEN_COUNT,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("documents", type=Path, help="the directory of the documents")
    parser.add_argument("reading", help='"whole", "harmless", or the name of a selection step')
    parser.add_argument("--share", type=float, default=0, help="of the selection step")
    parser.add_argument("--compression", default="lossless", help="a compression step's name")
    options = parser.parse_args()
    for request in read_requests():
        print(json.dumps(build_job(request, options)))


if __name__ == "__main__":
    main()
