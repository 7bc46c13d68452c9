"""Compares text contracts with their exports to PDF and DOCX, as seqsplit-convert reads them.

DIRECTORY holds NAME.txt with NAME.pdf and NAME.docx, from `soffice --headless --convert-to`. Each
line of QUESTIONS is JSON with "contract" (NAME.txt), "answers" and "evidence".
"""

import argparse
import json
import subprocess
from pathlib import Path

from tokenizers import Tokenizer

DEFAULT_CONVERTER_PATH = Path(__file__).parent.parent / "build/bin/seqsplit-convert"


def convert_file(converter_path: Path, path: Path) -> str:
    output = subprocess.check_output([converter_path], input=path.read_bytes())
    return str(json.loads(output)["text"])


def normalize_text(text: str) -> str:
    return " ".join(text.lower().split())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("questions", type=Path)
    parser.add_argument("tokenizer", help="the path of a tokenizer.json")
    parser.add_argument("--converter", type=Path, default=DEFAULT_CONVERTER_PATH)
    arguments = parser.parse_args()
    tokenizer = Tokenizer.from_file(arguments.tokenizer)
    questions = [json.loads(line) for line in arguments.questions.read_bytes().splitlines()]
    for suffix in (".txt", ".pdf", ".docx"):
        texts = {
            path.name: convert_file(arguments.converter, path.with_suffix(suffix))
            for path in arguments.directory.glob("*.txt")
        }
        token_count = sum(len(tokenizer.encode(text)) for text in texts.values())
        answer_count = evidence_count = 0
        for question in questions:
            text = normalize_text(texts[question["contract"]])
            answer_count += any(normalize_text(answer) in text for answer in question["answers"])
            evidence_count += normalize_text(question["evidence"]) in text
        print(
            f"{suffix}: {token_count} tokens; of {len(questions)} questions, "
            f"{answer_count} have their answer and {evidence_count} their evidence verbatim"
        )


if __name__ == "__main__":
    main()
