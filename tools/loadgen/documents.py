"""The contracts and the questions about them."""

import itertools
import json
from collections.abc import Callable
from dataclasses import dataclass, field, replace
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
    scopes: dict[str, str] = field(default_factory=dict, compare=False)  # By question.


def read_documents(directory: Path, custom_questions_path: Path | None = None) -> list[Document]:
    """Reads *.txt, and JSON lines with the fields "contract", "question" and optionally "scope".

    They are in questions.jsonl, if present. `custom_questions_path` omits documents without any.
    """
    questions: dict[str, tuple[str, ...]] = {}
    scopes: dict[str, str] = {}
    questions_path = custom_questions_path or directory / "questions.jsonl"
    if custom_questions_path or questions_path.exists():
        for line in filter(str.strip, questions_path.read_text("utf-8-sig").splitlines()):
            entry = json.loads(line)
            questions[entry["contract"]] = (
                *questions.get(entry["contract"], ()),
                entry["question"],
            )
            if "scope" in entry:
                scopes[entry["question"]] = entry["scope"]
    documents = []
    for path in sorted(directory.glob("*.txt")):
        if custom_questions_path and path.name not in questions:
            continue
        try:
            text = path.read_text("utf-8-sig")
        except UnicodeDecodeError as error:
            raise ValueError(f"{path} is not UTF-8: {error}") from error
        if not text.strip():
            raise ValueError(f"{path} is empty")
        documents.append(
            Document(path.name, text, questions.get(path.name, GENERIC_QUESTIONS), scopes)
        )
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
