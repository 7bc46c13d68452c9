"""Compares the records of a history with `seqsplit reference`."""

import itertools
import json
import subprocess
import tempfile
from collections.abc import Sequence

from faults.history import Event, History, get_stored_identity


def select_records(history: History, shard_index: int = 0, shard_count: int = 1) -> list[Event]:
    """Returns one shard of the records, longest first. Shards have similar costs."""
    records = history.get_longest_records().values()
    ordered = sorted(records, key=lambda record: (-len(record["tokens"]), record["id"]))
    return ordered[shard_index::shard_count]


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
