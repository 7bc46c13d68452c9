"""The known issues that concern a paused stream or node."""

import contextlib
import http.client
import signal

import pytest
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from recovery.test_simulated_office import MAX_PAUSE_S, measure_longest_pause_s


@mark_known_issue("a side of a partition without the context has to recompute it")
def test_partition_pauses_a_whole_contract_briefly(tmp_path):
    commands = ["isolate owner", "isolate standby", "isolate n4", "wait 20"]
    pause_s = measure_longest_pause_s(tmp_path, *commands)
    check_known_issue(pause_s <= MAX_PAUSE_S, f"pause_s is {pause_s}")


# Not strict, because the request can also fail for the lease that its node has lost.
@mark_known_issue("only a request's first step checks its connection", is_strict=False)
def test_attachment_outlasts_an_earlier_deletion_on_a_paused_node(start_cluster):
    cluster = start_cluster(node_count=5)
    user, paused_node = LibraryUser(cluster, "Ana"), cluster.nodes[2]
    file_id = user.upload_file(None, b"The contract.")["id"]
    first_path, later_path = (f"/v1/vector_stores/{user.create_matter()}/files" for _ in range(2))
    user.request_json("POST", first_path, {"file_id": file_id})

    def get_status(method, path, body=None):
        with user.open_url(method, path, body) as response:
            return response.status

    cluster.nodes[4].stop()  # The deletion's first step then waits for that node's lease.
    connection = http.client.HTTPConnection(paused_node.url.removeprefix("http://"))
    headers = {"Authorization": f"Bearer {user.api_key}"}
    with contextlib.closing(connection):
        connection.request("DELETE", f"/v1/files/{file_id}", headers=headers)
        if not poll_until(lambda: get_status("GET", f"{first_path}/{file_id}") == 404, 10):
            pytest.skip("the deletion has not started")
        paused_node.send_signal(signal.SIGSTOP)
    try:
        body = {"file_id": file_id}
        if not poll_until(lambda: get_status("POST", later_path, body) == 200, 15):
            pytest.skip("the deletion had ended before the pause")
    finally:
        paused_node.send_signal(signal.SIGCONT)
    is_erased = poll_until(lambda: get_status("GET", f"{later_path}/{file_id}") == 404, 8)
    check_known_issue(not is_erased, "the later attachment is erased")
