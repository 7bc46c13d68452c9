"""Partitions and slow links in the testbed while answers stream."""

import json
import os
import subprocess
import time
import uuid
from pathlib import Path

import pytest
from api_support import SAMPLES_DIRECTORY
from fault_support import MODEL, check_workload, start_call, wait_for_progress
from local_cluster import BINARY_PATH, open_url, wait_until
from testbed import Link, Testbed

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

NODE_IDS = ["node0", "node1", "node2", "node3"]
SCRIPT_PATH = Path(__file__).parents[2] / "scripts/faults"
ROW_BYTE_COUNT = 4 * 2 * 2 * 64  # MODEL's layers, KV heads, keys and values, and head size.
MAX_MEASURED_RATE = 30e6  # In bit/s, of a 20 Mbit/s link.


@pytest.fixture(scope="module")
def testbed():
    with Testbed.start(
        f"test-{uuid.uuid4().hex}",
        profile_name="wired",
        model=MODEL,
        node_count=len(NODE_IDS),
        thread_count=1,
        pins_cpus=False,
        serve_arguments=["--deadline-ms=60000"],
        binary_directory=BINARY_PATH.parent,
    ) as running_testbed:
        yield running_testbed


@pytest.fixture
def workload(testbed, tmp_path):
    cluster = testbed.describe_cluster()
    urls = [node["url"] for node in cluster["nodes"][: len(NODE_IDS)]]
    with testbed.enter_host(), check_workload(urls, cluster["api_key"], tmp_path) as running:
        yield running


def read_view(workload):
    return workload.recorder.admin_client.request_json("GET", "/v1/cluster")


@pytest.mark.parametrize(
    ("sides", "is_one_way"),
    [
        ([NODE_IDS[:2], NODE_IDS[2:]], False),
        ([NODE_IDS[:1], NODE_IDS[1:]], True),
        ([NODE_IDS[1:], NODE_IDS[:1]], True),
        ([["node0"], ["node1"]], False),
    ],
    ids=["halves", "node0-cannot-send", "node0-cannot-receive", "one-pair"],
)
def test_streams_resume_after_a_partition(testbed, workload, sides, is_one_way):
    testbed.partition_network(*sides, is_one_way=is_one_way)
    wait_until(lambda: not all(node["is_reachable"] for node in read_view(workload)["nodes"]))
    time.sleep(1)  # Lets both sides act on the failure.
    testbed.heal_network()
    testbed.wait_until_ready()
    wait_for_progress(workload)


def test_streams_leave_a_gateway_that_is_cut_off_from_its_peers(testbed, workload):
    call = start_call(workload, "Sent before the partition", token_count=20000)
    wait_until(lambda: call.response_id, 60)
    [gateway] = wait_until(
        lambda: [
            entry["gateway"]
            for entry in read_view(workload)["requests"]
            if entry["response_id"] == call.response_id and entry["is_active"]
        ]
    )
    testbed.partition_network([gateway], [node_id for node_id in NODE_IDS if node_id != gateway])
    try:
        time.sleep(1)  # Lets the client read the tokens that were committed before.
        wait_for_progress(workload, call)
    finally:
        testbed.heal_network()
        testbed.wait_until_ready()


def test_key_from_the_other_side_of_a_partition_is_not_reported_as_unknown(testbed):
    cluster = testbed.describe_cluster()
    urls = [node["url"] + "/v1/admin/keys" for node in cluster["nodes"]]

    def send_request(url, **options):
        with open_url(url, cluster["api_key"], **options) as response:
            return response.status, json.load(response)

    testbed.partition_network(NODE_IDS[:2], NODE_IDS[2:])
    with testbed.enter_host():
        try:
            replies = wait_until(
                lambda: [r for r in [send_request(urls[0], body={"name": "A"})] if r[0] == 200]
            )
            key_url = f"{urls[2]}/{replies[0][1]['id']}"
            status, reply = send_request(key_url, method="DELETE")
        finally:
            testbed.heal_network()
            testbed.wait_until_ready()
        assert (status, reply["error"]["code"]) == (503, "unavailable")
        for expected_status in (200, 404):
            statuses = wait_until(lambda: {send_request(key_url, method="DELETE")[0]} - {503})
            assert statuses == {expected_status}


def test_no_token_is_delivered_without_a_second_machine(testbed, workload):
    def count_tokens():
        return sum(len(call.texts) for call in workload.recorder.calls)

    def is_paused():
        token_count = count_tokens()
        time.sleep(1.5)
        return count_tokens() == token_count

    testbed.partition_network(*([node_id] for node_id in NODE_IDS))
    wait_until(is_paused, 15)
    call = start_call(workload, "Sent during the partition", token_count=4)
    assert is_paused()
    testbed.heal_network()
    testbed.wait_until_ready()
    wait_for_progress(workload, call)


def test_command_line_records_checks_and_verifies_a_run(testbed, tmp_path):
    history_path = tmp_path / "history.jsonl"
    options = "--duration-s 3 --tokens 1000 --session-count 1 --rate-per-hour 10000"
    options += " --answer-token-count 8 --delete-probability 0.5"
    command = [SCRIPT_PATH, "run", history_path, "--cluster", testbed.get_cluster_path()]
    subprocess.run(testbed.build_command([*command, *options.split()]), check=True, timeout=120)
    assert '"type": "delete"' in history_path.read_text()
    command = [SCRIPT_PATH, "verify", history_path, "--binary-directory", BINARY_PATH.parent]
    subprocess.run(
        [*command, "--threads=1", "--shard-count=4", "--decode"], check=True, timeout=120
    )


def test_slow_link_never_limits_the_first_token(testbed, workload):
    """The node may get work: it is the fastest when other programs take the others' CPUs."""
    node_id = testbed.add_node(Link(rate_mbit=20))
    testbed.wait_until_ready(node_id)

    def is_link_measured(view):
        nodes = [node for node in view["nodes"] if node["id"] == node_id]
        names = ("send_bits_per_second", "receive_bits_per_second")
        return nodes and all(0 < nodes[0][name] < MAX_MEASURED_RATE for name in names)

    # Any node can be the scheduler.
    for client in workload.recorder.admin_clients.values():
        wait_until(lambda c=client: is_link_measured(c.request_json("GET", "/v1/cluster")))
    call = start_call(workload, (SAMPLES_DIRECTORY / "office-lease.txt").read_text(), 4)
    wait_until(lambda: call.outcome == "completed", 60)
    [entry] = wait_until(
        lambda: [e for e in read_view(workload)["requests"] if e["response_id"] == call.response_id]
    )
    *earlier_tasks, last_task = entry["tasks"]
    # The plan is lossless, so the last task receives the rows of every earlier one.
    row_transfer_ms = 8 * ROW_BYTE_COUNT / (MAX_MEASURED_RATE / 1000)
    if last_task["node"] == node_id:
        assert last_task["begin"] * row_transfer_ms <= last_task["predicted_compute_ms"], entry
    sent_row_count = sum(t["end"] - t["begin"] for t in earlier_tasks if t["node"] == node_id)
    assert sent_row_count * row_transfer_ms <= last_task["predicted_finish_ms"], entry
    wait_for_progress(workload)
