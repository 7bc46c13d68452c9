"""Checks that the tokens that clients received equal the single-process reference."""

import json
import subprocess
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from seqsplit_client import ClientError

from loadgen.runner import Result

TOKEN_FIELD_NAMES = ("plan_id", "index", "token_id", "logits_hash")


def fetch_records(results: Sequence[Result]) -> tuple[dict[str, Any], list[str]]:
    """Returns the records that equal what was received, by ID, and a problem for each other."""
    records = {}
    problems = []
    for result in results:
        response_id = result.tokens[0].response_id
        try:
            record = result.client.get_record(response_id)
        except ClientError as error:
            problems.append(f"{response_id}: cannot read the record: {error}")
            continue
        received = [[getattr(token, name) for name in TOKEN_FIELD_NAMES] for token in result.tokens]
        stored = [[token[name] for name in TOKEN_FIELD_NAMES] for token in record["tokens"]]
        if received == (stored if result.outcome == "completed" else stored[: len(received)]):
            records[response_id] = record
        else:
            problems.append(f"{response_id}: the received tokens differ from the record")
    return records, problems


def verify_records(records: Mapping[str, Any], verify_command: Sequence[str]) -> list[str]:
    """Returns a problem for each record that `seqsplit verify` does not confirm."""
    if not records:
        return []
    with tempfile.TemporaryDirectory() as directory:
        paths = {response_id: Path(directory, f"{response_id}.json") for response_id in records}
        for response_id, path in paths.items():
            path.write_text(json.dumps(records[response_id]))
        process = subprocess.run([*verify_command, *paths.values()], capture_output=True, text=True)
    problems = []
    for response_id, path in paths.items():
        lines = [line for line in process.stdout.splitlines() if str(path) in line]
        if not lines or not lines[0].startswith("OK "):
            reason = lines[0].partition(": ")[2] if lines else process.stderr.strip()
            problems.append(f"{response_id}: {reason}")
    return problems
