"""The reads and the last steps of a fault run."""

import threading

import pytest
from faults import auditor
from faults.history import HistoryWriter
from faults.recorder import Call, Recorder
from faults.workload import Workload, WorkloadOptions
from seqsplit_client import ApiError


@pytest.mark.parametrize("step_name", ["revoke_keys", "purge_people"])
def test_final_deletion_accepts_only_the_404_of_a_repeat(cluster, tmp_path, monkeypatch, step_name):
    node = cluster.nodes[0]
    writer = HistoryWriter(tmp_path / "history.jsonl")
    recorder = Recorder(writer, [node.url], node.api_key, key_count=1)
    run_step = getattr(recorder, step_name)
    request_json = recorder.admin_client.request_json

    def delete_unknown_id(method, path):
        return request_json(method, path + "0" * (method == "DELETE"))

    def repeat_request(method, path):
        request_json(method, path)
        return request_json(method, path)

    monkeypatch.setattr(recorder.admin_client, "request_json", delete_unknown_id)
    with pytest.raises(ApiError):
        run_step()
    monkeypatch.setattr(recorder.admin_client, "request_json", repeat_request)
    run_step()
    with pytest.raises(ApiError):  # The item is missing before the request.
        run_step()


def test_reads_before_expiry_overlap_and_outlast_the_clients(cluster, tmp_path, monkeypatch):
    node = cluster.nodes[0]
    recorder = Recorder(HistoryWriter(tmp_path / "history.jsonl"), [node.url], node.api_key, 1)
    recorder.retention_s = 0
    workload = Workload(recorder, [], [], WorkloadOptions(session_count=3))
    barrier = threading.Barrier(5, timeout=30)
    read_ids = []

    def read_record(call):
        read_ids.append(call.request_id)
        barrier.wait()

    monkeypatch.setattr(recorder, "read_record", read_record)
    monkeypatch.setattr(auditor, "PROBE_INTERVAL_S", 0.01)
    recorder.is_stopping.set()
    run_auditor = auditor.Auditor(workload)
    run_auditor.start_threads()
    workload.stop_clients(timeout_s=30)
    # Call 0 has its response ID, and not yet the time of its first token.
    for index, outcome in enumerate([None, *["completed"] * 4]):
        call = Call("witness", 0, "", [], {}, request_id=index, response_id="resp", outcome=outcome)
        recorder.calls.append(call)
    barrier.wait()
    run_auditor.audit_final_state()
    assert sorted(read_ids) == [1, 2, 3, 4]
