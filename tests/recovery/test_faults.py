"""Faults on a loopback cluster while answers stream. The checker judges each test's history."""

import contextlib
import copy
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, read_events
from fault_support import MODEL, check_workload, start_call, wait_for_progress
from faults.reference import find_differences
from local_cluster import BINARY_PATH, LocalCluster, wait_until
from seqsplit_client import Client

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each test restores the nodes that it stops."""
    directory = tmp_path_factory.mktemp("faults") / "cluster"
    with LocalCluster(directory, node_count=4, model=MODEL) as running_cluster:
        yield running_cluster


@pytest.fixture
def workload(cluster, tmp_path):
    with check_workload([node.url for node in cluster.nodes], cluster.api_key, tmp_path) as running:
        yield running


def restart_nodes(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)


def kill_nodes(*nodes):
    """Freezes all first, so that none can react to the loss of another."""
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        node.stop()


def get_node(cluster, node_id):
    return next(node for node in cluster.nodes if node.id == node_id)


def wait_for_request(node, condition):
    def find_request():
        requests = node.request_json("/v1/cluster")["requests"]
        return next((entry for entry in requests if entry["is_active"] and condition(entry)), None)

    return wait_until(find_request)


def wait_for_standby(cluster, workload):
    """Returns a long answer's call, and its entry of /v1/cluster."""
    call = start_call(workload, LEASE[:1500], token_count=20000)
    wait_until(lambda: call.response_id, 60)
    return call, wait_for_request(
        cluster.nodes[0], lambda e: e["response_id"] == call.response_id and e["is_standby_ready"]
    )


@pytest.mark.parametrize("roles", [["owner"], ["gateway"], ["owner", "standby"]], ids="+".join)
def test_streams_continue_after_a_kill_during_decode(cluster, workload, roles):
    call, entry = wait_for_standby(cluster, workload)
    nodes = [get_node(cluster, entry[role]) for role in roles]
    kill_nodes(*nodes)
    if len(nodes) == 1:  # With two of three replicas down, a resume may have to wait for one.
        wait_for_progress(workload, call)
    restart_nodes(cluster, *nodes)
    wait_for_progress(workload, call)


@pytest.mark.parametrize(
    ("task_index", "signal_number"),
    [(0, signal.SIGKILL), (-1, signal.SIGSTOP)],
    ids=["kill-first-slice", "freeze-last-slice"],
)
def test_request_in_prefill_completes_without_its_node(
    cluster, workload, task_index, signal_number
):
    call = start_call(workload, LEASE * 2, token_count=8)
    entry = wait_for_request(cluster.nodes[0], lambda e: e["prompt_token_count"] > len(LEASE))
    node = get_node(cluster, entry["tasks"][task_index]["node"])
    node.send_signal(signal_number)
    was_in_prefill = not call.texts
    wait_until(lambda: call.outcome, 120)
    wait_for_progress(workload)
    if signal_number == signal.SIGKILL:
        restart_nodes(cluster, node)
    else:
        node.send_signal(signal.SIGCONT)
    assert (was_in_prefill, call.outcome) == (True, "completed")


@pytest.mark.parametrize("emptied_index", [None, 0])
def test_delivered_tokens_survive_the_loss_of_all_nodes_and_one_disk(
    cluster, workload, emptied_index
):
    kill_nodes(*cluster.nodes)
    if emptied_index is not None:
        shutil.rmtree(cluster.nodes[emptied_index].data_dir)
    restart_nodes(cluster, *cluster.nodes)
    wait_for_progress(workload)


def test_records_survive_an_empty_disk_on_each_node_in_turn(cluster, workload):
    call = start_call(workload, "Completed before the faults", token_count=8)
    wait_until(lambda: call.outcome == "completed")
    for node in cluster.nodes:
        node.stop()
        shutil.rmtree(node.data_dir)
        restart_nodes(cluster, node)
        wait_until_replicated(cluster)
        wait_for_progress(workload)


def wait_until_replicated(cluster):
    def is_replicated(node):
        storage = node.request_json("/v1/cluster")["storage"]
        return storage["is_restored"] and not storage["under_replicated_record_count"]

    wait_until(lambda: all(map(is_replicated, cluster.nodes)), 60)


def test_deletion_holds_on_a_node_that_was_off(cluster, workload):
    calls = [start_call(workload, f"Delete {index}", token_count=4) for index in range(6)]
    wait_until(lambda: all(call.outcome == "completed" for call in calls))
    node = cluster.nodes[1]
    node.stop()
    for call in calls:
        workload.recorder.delete_record(call)
    cluster.start_node(node, wait_until_ready=False)

    def get_status(call):
        api_key = workload.recorder.keys[call.key_index]["api_key"]
        with node.open_url(f"/v1/records/{call.response_id}", api_key=api_key) as response:
            assert response.status in (404, 503)
            return response.status

    wait_until(lambda: [get_status(call) for call in calls] == [404] * len(calls))


def test_node_joins_and_leaves_while_answers_stream(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, model=MODEL)
    with check_workload(
        [node.url for node in cluster.nodes], cluster.api_key, tmp_path
    ) as workload:
        joiner = cluster.describe_new_node("joiner", "--model", MODEL)
        cluster.start_node(joiner)
        wait_for_progress(workload)
        joiner.stop(signal.SIGTERM)
        wait_for_progress(workload)


def test_leaving_node_hands_its_stream_over(start_cluster):
    cluster = start_cluster(model=MODEL)
    client = Client([node.url for node in cluster.nodes], cluster.api_key, silence_timeout_s=30)
    messages = [{"role": "user", "content": "Go on."}]
    with client.stream_chat(messages, min_tokens=30000, max_tokens=30000, temperature=1) as stream:
        next(stream)
        cluster.nodes[0].send_signal(signal.SIGTERM)
        assert any(token.node_url != cluster.nodes[0].url for token in stream)
    assert [failover.reason for failover in stream.failovers] == ["the node is draining"]


def test_corrupt_disk_is_reported_and_loses_nothing(start_cluster, tmp_path):
    first_offset = 8192  # The file's header stays valid.
    cluster = start_cluster(model=MODEL)
    node = cluster.nodes[1]
    with check_workload(
        [node.url for node in cluster.nodes], cluster.api_key, tmp_path
    ) as workload:
        node.stop(signal.SIGINT)
        for path in Path(node.data_dir).glob("records.db*"):
            data = path.read_bytes()
            noise = random.Random(0).randbytes(max(0, len(data) - first_offset))
            path.write_bytes(data[:first_offset] + noise)
        restart_nodes(cluster, node)
        wait_until(lambda: "corrupt" in cluster.log_path.read_text())
        wait_for_progress(workload)


@contextlib.contextmanager
def mount_small_disk(directory):
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", directory]
    if subprocess.run(command).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def test_full_disk_ends_storage_duty_and_loses_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, model=MODEL)
    node = cluster.describe_new_node("small", "--model", MODEL)
    with mount_small_disk(Path(node.data_dir)):
        cluster.start_node(node)
        urls = [member.url for member in [*cluster.nodes, node]]
        with check_workload(urls, cluster.api_key, tmp_path) as workload:
            with pytest.raises(OSError, match="No space"):
                Path(node.data_dir, "other-file").write_bytes(bytes(16 << 20))
            wait_until(lambda: not node.request_json("/v1/cluster")["storage"]["storage_duty"], 60)
            assert "full" in node.request_json("/v1/cluster")["storage"]["storage_failure"]
            wait_for_progress(workload)
            os.unlink(Path(node.data_dir, "other-file"))
            wait_for_progress(workload)


def test_work_stops_when_clients_leave_in_prefill_or_in_the_queue(cluster):
    node = cluster.nodes[0]

    def list_requests():
        requests = node.request_json("/v1/cluster")["requests"]
        return [entry for entry in requests if entry["prompt_token_count"] > 25000]

    with contextlib.ExitStack() as stack:
        for index in range(3):
            connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
            stack.callback(connection.close)
            body = build_chat_body(f"{index} {LEASE * 4}"[:31000], stream=True, deadline_ms=600000)
            headers = {"Authorization": f"Bearer {node.api_key}"}
            connection.request("POST", CHAT_PATH, json.dumps(body), headers)
        wait_until(lambda: len(list_requests()) == 3)
    wait_until(lambda: not any(entry["is_active"] for entry in list_requests()))
    wait_until(lambda: not any(m["memory_reserved_bytes"] for m in node.get_members().values()))
    assert not any(entry["first_token_ms"] for entry in list_requests())


def test_resume_inside_a_character_delivers_the_whole_text(cluster):
    body = build_chat_body(token_count=300, stream=True, temperature=2)
    with cluster.nodes[0].open_url(CHAT_PATH, body) as response:
        events = list(read_events(response))
    texts = [event["choices"][0]["delta"]["content"] for event in events]
    last_byte_indices = [i for i, text in enumerate(texts) if not text.replace("�", "").isascii()]
    assert last_byte_indices
    for index in last_byte_indices:
        path = f"/v1/streams/{events[0]['id']}?starting_after={index - 1}"
        with cluster.nodes[1].open_url(path) as response:
            lines = response.read().decode().splitlines()
        assert [line for line in lines if line.startswith("id: ")] == [
            f"id: {events[0]['id']}:{later_index}" for later_index in range(index, len(events))
        ]
        chunks = [json.loads(line[6:]) for line in lines if line.startswith("data: {")]
        assert [chunk["choices"][0]["delta"]["content"] for chunk in chunks] == texts[index:]


def test_verification_rejects_a_changed_token_in_a_real_record(cluster):
    node = cluster.nodes[0]
    record = node.request_json(f"/v1/records/{node.complete_chat()['id']}")
    options = ["--model", MODEL, "--threads", "1"]
    for decodes in (False, True):
        assert find_differences([record], BINARY_PATH, options, decodes) == []
        for name, value in [
            ("token_id", record["tokens"][-1]["token_id"] ^ 1),
            ("logits_hash", "0" * 16),
        ]:
            changed_record = copy.deepcopy(record)
            changed_record["tokens"][-1][name] = value
            assert len(find_differences([changed_record], BINARY_PATH, options, decodes)) == 1
