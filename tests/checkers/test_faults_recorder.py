"""The last steps of a fault run accept only the errors that a client's repeated request causes."""

import pytest
from faults.history import HistoryWriter
from faults.recorder import Recorder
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
