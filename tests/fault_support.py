"""A small fault workload whose history must keep every promise."""

import contextlib
import uuid
from itertools import chain

from api_support import SAMPLES_DIRECTORY
from faults.history import HistoryWriter, read_history
from faults.recorder import Call, Recorder
from faults.reference import find_differences, group_records
from faults.runs import run_workload
from faults.safety import find_violations
from faults.workload import WorkloadOptions, build_messages
from loadgen.documents import read_documents
from local_cluster import BINARY_PATH, wait_until

# Slow enough for a test to act during a prefill, and small enough to start in a moment.
MODEL = "random:tiny,layers=4,hidden=256,feed_forward=4096"
OPTIONS = WorkloadOptions(session_count=2, session_token_count=10000, rate_per_hour=0)
PROGRESS_TOKEN_COUNT = 10


@contextlib.contextmanager
def check_workload(urls, api_key, output_directory):
    """Yields a generating workload. Afterwards, checks its history and every record."""
    history_path = output_directory / "history.jsonl"
    recorder = Recorder(HistoryWriter(history_path), urls, api_key, key_count=2)
    with run_workload(recorder, read_documents(SAMPLES_DIRECTORY), 300, OPTIONS) as workload:
        workload.start_sessions()
        wait_until(
            lambda: (
                sum(bool(call.texts) for call in recorder.calls)
                >= OPTIONS.session_count + len(urls)
            )
        )
        yield workload
    history = read_history(history_path)
    assert find_violations(history) == []
    records = list(chain(*group_records(history)))
    assert find_differences(records, BINARY_PATH, ["--model", MODEL, "--threads", "2"]) == []


def start_call(workload, text, token_count):
    prompt_name = uuid.uuid4().hex
    parameters = {"min_tokens": token_count, "max_tokens": token_count, "temperature": 1}
    call = Call("probe", 0, prompt_name, build_messages(prompt_name, text, "Why?"), parameters)
    workload.start_thread(workload.recorder.run_call, call)
    return call


def wait_for_progress(workload, *other_calls):
    """Waits until every long session, and each of `other_calls`, has continued or completed."""
    calls = [*workload.session_calls.values(), *other_calls]
    expected_counts = [len(call.texts) + PROGRESS_TOKEN_COUNT for call in calls]
    for call, count in zip(calls, expected_counts, strict=True):
        wait_until(lambda c=call, n=count: len(c.texts) >= n or c.outcome, 120)
