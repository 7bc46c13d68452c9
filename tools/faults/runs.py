"""The two kinds of run: under faults from outside, and under the table of faults on a testbed."""

import contextlib
import os
import subprocess
import sys
import time
import traceback
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from loadgen.documents import Document, resize_documents
from testbed import Testbed, TestbedError

from faults.audit_log import record_audit_log
from faults.auditor import Auditor
from faults.injection import Injector, wait_for_reply
from faults.library_client import LibraryClient
from faults.recorder import FAILOVER_TIMEOUT_S, Recorder
from faults.resources import MIN_JUDGED_DURATION_S
from faults.sampling import fetch_sample, sample_idle_node, sample_node
from faults.scenarios import ROWS
from faults.workload import Workload, WorkloadOptions

SAMPLE_INTERVAL_S = 5
# Longer than the leases of tasks and standby copies, which are 3 s.
IDLE_DELAY_S = 5
CALIBRATION_REQUEST_COUNT = 3


def write_idle_samples(recorder: Recorder) -> None:
    with ThreadPoolExecutor(len(recorder.node_urls)) as executor:
        list(executor.map(lambda node_id: sample_idle_node(recorder, node_id), recorder.node_urls))


def write_purged_samples(recorder: Recorder) -> None:
    recorder.purge_people()
    time.sleep(IDLE_DELAY_S)
    for node_id in recorder.node_urls:
        recorder.writer.append_event("purged_sample", **fetch_sample(recorder, node_id))


def run_backup(recorder: Recorder, command: str, delay_s: float, window: list[float]) -> None:
    """Appends the start and the end time of a successful backup to `window`."""
    recorder.is_stopping.wait(delay_s)
    start_time_s = recorder.writer.get_time()
    subprocess.run(command, shell=True, check=True, stdout=sys.stderr)
    window += [start_time_s, recorder.writer.get_time()]


def audit_library(
    recorder: Recorder, library: LibraryClient, restore_command: str, backup_window: list[float]
) -> None:
    for node_id, url in recorder.node_urls.items():
        library.list_all_objects(url, node_id)
    if backup_window:
        output = subprocess.check_output(restore_command, shell=True, text=True)
        url = output.strip().rpartition("\n")[2].rstrip("/")
        library.list_all_objects(url, backup_window=backup_window)
    library.delete_person()


@contextlib.contextmanager
def run_workload(
    recorder: Recorder,
    documents: list[Document],
    token_count: int | None,
    options: WorkloadOptions,
    has_auditor: bool = False,
    backup_command: str = "",
    restore_command: str = "",
) -> Iterator[Workload]:
    """Samples the nodes during the block. After it, stops the clients and reads every record."""

    def count_tokens(text: str) -> int:
        reply = recorder.admin_client.request_json("POST", "/v1/tokenize", {"text": text})
        return int(reply["count"])

    whole_documents = []
    if options.whole_session_count:
        whole_documents = resize_documents(documents, options.whole_token_count, count_tokens)
    if token_count:
        documents = resize_documents(documents, token_count, count_tokens)
    workload = Workload(recorder, documents, whole_documents, options)
    measures_leaks = has_auditor and options.duration_s >= MIN_JUDGED_DURATION_S
    if measures_leaks:
        write_idle_samples(recorder)
    for node_id in recorder.node_urls:
        workload.start_thread(sample_node, recorder, node_id, SAMPLE_INTERVAL_S)
    auditor = Auditor(workload)
    library = LibraryClient(recorder) if has_auditor else None
    backup_window: list[float] = []
    if library:
        auditor.start_threads()
        for node_id in recorder.node_urls:
            workload.start_thread(library.run_changes, node_id, options.seed)
        if backup_command:
            delay_s = options.duration_s / 2
            workload.start_thread(run_backup, recorder, backup_command, delay_s, backup_window)
    yield workload
    workload.stop_clients(FAILOVER_TIMEOUT_S)
    workload.audit_records()
    if library:
        auditor.audit_final_state()
        audit_library(recorder, library, restore_command, backup_window)
    if measures_leaks:
        time.sleep(IDLE_DELAY_S)
        write_idle_samples(recorder)
    record_audit_log(recorder)
    recorder.revoke_keys()
    if has_auditor:
        write_purged_samples(recorder)


def measure_first_token_time(workload: Workload, kind: str) -> float:
    """Sends unseen contracts one at a time, and returns the shortest time to a reply."""
    times_s = []
    for _ in range(CALIBRATION_REQUEST_COUNT):
        start_time_s = time.monotonic()
        wait_for_reply(workload.start_probe(kind, token_count=1))
        times_s.append(time.monotonic() - start_time_s)
        time.sleep(0.5)
    return min(times_s)


def run_table(injector: Injector, row_names: Sequence[str], node_ids: Sequence[str]) -> None:
    """Stops at the first trial from which the cluster does not recover."""
    workload = injector.workload
    measure_first_token_time(workload, "warm_up")
    injector.idle_first_token_s = measure_first_token_time(workload, "idle")
    workload.start_sessions()
    try:
        injector.wait_for_recovery()
        measure_first_token_time(workload, "loaded")
        workload.restart_arrivals(workload.options.seed)
        for row_name in row_names:
            injector.row_name = row_name
            run_trial, max_trial_count = ROWS[row_name]
            for node_id in node_ids[:max_trial_count]:
                time_s = injector.writer.get_time()
                print(f"{time_s:4.0f} s: {row_name} {node_id}", file=sys.stderr)
                injector.trial_index += 1
                run_trial(injector, node_id)
                injector.wait_for_recovery()
                injector.writer.append_event("recovery")
    except TestbedError:
        injector.writer.append_event("exception", message=traceback.format_exc())


def pin_to_support_cpus(testbed: Testbed) -> None:
    """Keeps the calling thread, and the threads that it starts, off the nodes' CPUs."""
    if cpus := testbed.get_state().support_cpus:
        os.sched_setaffinity(0, cpus)
