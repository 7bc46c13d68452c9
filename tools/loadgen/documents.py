"""The contracts and the questions about them."""

import itertools
import json
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

GENERIC_QUESTIONS = (
    "Who are the parties to this contract?",
    "Which law governs this contract?",
    "How can this contract be terminated?",
    "Summarize the main obligations of each party.",
)
TOKEN_COUNT_TOLERANCE = 0.002
MAX_RESIZE_ATTEMPTS = 8


@dataclass(frozen=True)
class Document:
    name: str
    text: str
    questions: tuple[str, ...] = GENERIC_QUESTIONS


def read_documents(directory: Path) -> list[Document]:
    """Reads *.txt and, if present, questions.jsonl with the fields "contract" and "question"."""
    questions: dict[str, tuple[str, ...]] = {}
    if (questions_path := directory / "questions.jsonl").exists():
        for line in filter(str.strip, questions_path.read_text("utf-8-sig").splitlines()):
            entry = json.loads(line)
            questions[entry["contract"]] = (
                *questions.get(entry["contract"], ()),
                entry["question"],
            )
    documents = []
    for path in sorted(directory.glob("*.txt")):
        try:
            text = path.read_text("utf-8-sig")
        except UnicodeDecodeError as error:
            raise ValueError(f"{path} is not UTF-8: {error}") from error
        if not text.strip():
            raise ValueError(f"{path} is empty")
        documents.append(Document(path.name, text, questions.get(path.name, GENERIC_QUESTIONS)))
    if not documents:
        raise ValueError(f"{directory} has no *.txt file")
    return documents


def resize_documents(
    documents: list[Document], token_count: int, count_tokens: Callable[[str], int]
) -> list[Document]:
    """Cuts each document to about `token_count` tokens, or extends it with the following ones."""

    def build_text(first_index: int, character_count: int) -> str:
        text = ""
        sources = itertools.islice(itertools.cycle(documents), first_index, None)
        while len(text) < character_count:
            text += next(sources).text + "\n\n"
        return text[:character_count]

    resized_documents = []
    for index, document in enumerate(documents):
        text = build_text(index, 4 * token_count)
        for _ in range(MAX_RESIZE_ATTEMPTS):
            ratio = token_count / count_tokens(text)
            if abs(ratio - 1) <= TOKEN_COUNT_TOLERANCE:
                break
            text = build_text(index, max(1, round(len(text) * ratio)))
        resized_documents.append(replace(document, text=text))
    return resized_documents
