"""Compares the records of a history with a single-process run of their plans."""

import itertools
import json
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from loadgen.verification import verify_records

from faults.history import Event, History, get_stored_identity

PREFIX_TOKEN_COUNT = 64


def group_records(history: History) -> list[list[Event]]:
    """Groups the records whose prompts start alike, so that they share a prefill.

    The longest group is first, so every Nth group makes a shard of similar cost.
    """
    records = sorted(history.get_longest_records().values(), key=lambda r: r["prompt_tokens"])
    groups = itertools.groupby(records, lambda record: record["prompt_tokens"][:PREFIX_TOKEN_COUNT])
    return sorted((list(group) for _, group in groups), key=count_tokens, reverse=True)


def count_tokens(records: Sequence[Event]) -> int:
    return sum(len(record["tokens"]) for record in records)


def find_differences(
    records: Sequence[Event], binary_path: Path, options: Sequence[str], decodes: bool = False
) -> list[str]:
    """Runs `seqsplit verify`, or with `decodes` the slower `seqsplit reference` on each record."""
    if not decodes:
        records_by_id = {record["id"]: record for record in records}
        return verify_records(records_by_id, [str(binary_path), "verify", *options])
    command = [str(binary_path), "reference", *options]
    return list(filter(None, (compare_with_reference(record, command) for record in records)))


def compare_with_reference(record: Event, reference_command: Sequence[str]) -> str | None:
    """Returns the first difference. The reference run gets the header, and no stored token."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump({**record, "tokens": [], "text": ""}, file)
        file.flush()
        command = [*reference_command, file.name]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout
            lines = list(itertools.islice(process.stdout, len(record["tokens"])))
            process.kill()  # An abandoned response is shorter than its reference run.
    for stored_token, line in itertools.zip_longest(record["tokens"], lines):
        if line is None or get_stored_identity(stored_token) != get_stored_identity(
            json.loads(line)
        ):
            return f"{record['id']}: stored {stored_token}, reference {line and line.strip()}"
    return None
