"""Reads requests.json, and matches answers against its facts. README.md describes the format."""

import json
import re
import unicodedata
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

REQUESTS_PATH = Path(__file__).with_name("requests.json")
CLAUSE_TASKS = ("lookup", "scenario", "letter")
MAX_PATTERN_DISTANCE = 150

ENGLISH_UNITS = (
    "zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen "
    "sixteen seventeen eighteen nineteen"
)
ENGLISH_TENS = "twenty thirty forty fifty sixty seventy eighty ninety"
FOREIGN_NUMBERS = {
    2: "deux dos zwei",
    3: "trois tres drei",
    5: "cinq cinco fünf",
    6: "seis sechs",
    7: "siete sieben",
    10: "dix diez zehn",
    13: "treize",
    15: "quinze quince",
    20: "vingt",
    30: "trente treinta dreißig",
}
NUMBER_WORDS = (
    {word: value for value, word in enumerate(ENGLISH_UNITS.split())}
    | {word: 20 + 10 * index for index, word in enumerate(ENGLISH_TENS.split())}
    | {word: value for value, words in FOREIGN_NUMBERS.items() for word in words.split()}
)
CHARACTER_REPLACEMENTS = str.maketrans("\u2018\u2019\u2010\u2011\u2013", "''---", "*`")


@dataclass(frozen=True)
class Document:
    name: str
    kind: str
    sha256: str
    earlier_turn: list[str]
    draft_edits: list[list[str]]


@dataclass(frozen=True)
class Request:
    request_id: str
    document: Document
    task: str
    text: str
    condition: str
    reference_range: list[int]
    patterns: list[str]

    def is_about_clauses(self) -> bool:
        return self.task in CLAUSE_TASKS

    def count_facts(self, answer: str) -> int:
        text = normalize_text(answer)
        return sum(matches_pattern(pattern, text) for pattern in self.patterns)


def normalize_text(text: str) -> str:
    """Returns lower-case text with plain numbers: "Thirty (30) business days" becomes "30 days"."""
    text = unicodedata.normalize("NFKC", text).translate(CHARACTER_REPLACEMENTS)
    text = " ".join(text.lower().split())
    text = re.sub(
        rf"\b({'|'.join(ENGLISH_TENS.split())})[ -]({'|'.join(ENGLISH_UNITS.split()[1:10])})\b",
        lambda match: str(NUMBER_WORDS[match[1]] + NUMBER_WORDS[match[2]]),
        text,
    )
    text = re.sub(r"\w+", lambda match: str(NUMBER_WORDS.get(match[0], match[0])), text)
    text = re.sub(r"(?<=\d)[, ](?=\d{3}\b)", "", text)
    text = re.sub(r"(?<=\d) ?(%|percent|per cent)", "%", text)
    text = re.sub(r"\(([\d.]+(?:%|th|st)?)\)", r"\1", text)
    text = re.sub(
        r"(\d+(?:\.\d+)?) ?(?:million|millones|millions|m)\b",
        lambda match: f"{match[0]} {int(Decimal(match[1]) * 1_000_000)}",
        text,
    )
    return re.sub(
        r"(?<=\d)[ -](?:(?:calendar|business|working|consecutive)[ -])?"
        r"(?=hour|day|week|month|year|mile)",
        " ",
        text,
    )


def matches_pattern(pattern: str, text: str) -> bool:
    """Returns whether the expressions around each " ~ " of `pattern` match near the first one."""
    first, *others = pattern.split(" ~ ")
    windows = (
        text[max(match.start() - MAX_PATTERN_DISTANCE, 0) : match.end() + MAX_PATTERN_DISTANCE]
        for match in re.finditer(first, text)
    )
    return any(all(re.search(other, window) for other in others) for window in windows)


def read_requests() -> list[Request]:
    requests = []
    for entry in json.loads(REQUESTS_PATH.read_text()):
        document = Document(
            entry["document"],
            entry["kind"],
            entry["sha256"],
            entry.get("earlier_turn", []),
            entry.get("draft_edits", []),
        )
        requests += [
            Request(
                row["id"],
                document,
                row["task"],
                row["request"],
                row.get("condition", ""),
                row.get("reference_range", []),
                [entry["facts"][name] for name in row["facts"]],
            )
            for row in entry["requests"]
        ]
    return requests
