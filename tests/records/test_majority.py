"""The majority for keys, deletions and membership, on running clusters."""

import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import wait_until
from store_support import read_store_version, wait_for_later_position

LEASE_DURATION_S = 4


def get_storage_status(node):
    return node.request_json("/v1/cluster")["storage"]


def run_only(cluster, nodes):
    """Kills every other node, and then starts those of `nodes` that are off."""
    for node in cluster.nodes:
        if node.pid and node not in nodes:
            node.stop()
    for node in nodes:
        if not node.pid:
            cluster.start_node(node, wait_until_ready=False)


def wait_for_refusal(node, expected_text, path="/v1/models", **options):
    """Every reply until the one with `expected_text` must be a 503."""

    def has_expected_text():
        reply = node.request_json(path, expected_status=503, **options)
        return expected_text in reply["error"]["message"]

    wait_until(has_expected_text)


def create_key(node, **fields):
    return node.request_json("/v1/admin/keys", {"name": "Ann", **fields})


def revoke_key(node, key):
    return node.request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")


def test_any_four_of_six_serve_and_two_name_the_missing_machines(start_cluster):
    """catalog_test covers all 63 subsets. Here each four share only two nodes with the last."""
    cluster = start_cluster(node_count=6)
    revoked_keys = []
    for off_indexes in ([0, 1], [2, 3], [4, 5], [0, 3]):
        running = [node for index, node in enumerate(cluster.nodes) if index not in off_indexes]
        random.Random(len(revoked_keys)).shuffle(running)
        run_only(cluster, [])
        run_only(cluster, running)
        for node in running:
            wait_until(node.is_ready, 120)
            node.complete_chat()
            for key in revoked_keys:
                node.request_json("/v1/models", api_key=key["api_key"], expected_status=401)
        revoked_keys.append(create_key(running[0], name=str(off_indexes), admin=True))
        unreached_nodes = revoke_key(running[1], revoked_keys[-1])["unreached_nodes"]
        assert unreached_nodes == [f"node{index}" for index in off_indexes]

    run_only(cluster, cluster.nodes[1:3])
    time.sleep(LEASE_DURATION_S)
    for node in cluster.nodes[1:3]:
        for path in ("/v1/models", "/health"):
            wait_for_refusal(node, "Switch on or reconnect: node0, node3, node4, node5.", path)


def test_no_request_is_refused_when_the_founder_crashes(start_cluster):
    cluster = start_cluster(node_count=6)
    cluster.nodes[5].stop()
    has_ended = threading.Event()

    def send_requests(node):
        while not has_ended.wait(0.02):
            assert get_storage_status(node)["has_lease"]
            node.complete_chat(token_count=1)

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(send_requests, cluster.nodes[1:5])
        time.sleep(1)
        cluster.nodes[0].stop()
        time.sleep(LEASE_DURATION_S + 1)
        has_ended.set()
        list(results)


def test_stale_nodes_accept_no_revoked_key_and_serve_no_deleted_record(start_cluster):
    cluster = start_cluster(node_count=4)
    first = cluster.nodes[0]
    key = create_key(first, admin=True)
    path = f"/v1/records/{cluster.nodes[2].complete_chat()['id']}"
    run_only(cluster, cluster.nodes[:2])
    revoke_key(first, key)
    first.request_json(path, method="DELETE")

    run_only(cluster, cluster.nodes[2:])
    for node in cluster.nodes[2:]:
        wait_for_refusal(node, "reconnect: node0, node1.", path)
        node.request_json("/v1/admin/keys", {"name": "x"}, 503, api_key=key["api_key"])
    run_only(cluster, cluster.nodes[1:])
    for node in cluster.nodes[1:]:
        wait_until(node.is_ready)
        node.request_json(path, expected_status=404)
        node.request_json("/v1/models", api_key=key["api_key"], expected_status=401)


@pytest.mark.parametrize("is_peer_stopped_first", [False, True])
def test_backup_catches_up_although_every_node_restarts(
    start_cluster, tmp_path, is_peer_stopped_first
):
    cluster = start_cluster()
    restored, informed, stale = cluster.nodes
    key = create_key(restored)
    run_only(cluster, [informed] if is_peer_stopped_first else [informed, stale])
    shutil.copytree(restored.data_dir, tmp_path / "backup")
    backup_version = read_store_version(restored)
    cluster.start_node(restored)
    if not is_peer_stopped_first:
        wait_for_later_position([stale], restored, backup_version)
        stale.stop()
    path = f"/v1/records/{restored.complete_chat()['id']}"
    revoke_key(restored, key)

    run_only(cluster, [])
    shutil.rmtree(restored.data_dir)
    shutil.copytree(tmp_path / "backup", restored.data_dir)
    run_only(cluster, [restored, stale])
    for node in (restored, stale):
        wait_for_refusal(node, "catch up: node0.", api_key=key["api_key"])
        node.request_json(path, expected_status=503)
    cluster.start_node(informed)
    wait_until(lambda: restored.is_ready() and get_storage_status(restored)["is_restored"])
    assert get_storage_status(restored)["record_count"] == 1
    informed.stop()
    restored.request_json(path)
    stale.request_json("/v1/models", api_key=key["api_key"], expected_status=401)


def test_emptied_node_without_a_seed_forms_no_cluster(start_cluster):
    cluster = start_cluster(node_count=2)
    founder, member = cluster.nodes
    cluster_id = get_storage_status(member)["cluster_id"]
    run_only(cluster, [])
    shutil.rmtree(founder.data_dir)
    seed_index = founder.command.index("--seed")
    del founder.command[seed_index : seed_index + 2]
    run_only(cluster, [founder])
    wait_for_refusal(founder, "Only `seqsplit init` and `seqsplit up` create a cluster.")
    run_only(cluster, cluster.nodes)
    wait_until(founder.is_ready)
    assert get_storage_status(founder)["cluster_id"] == cluster_id


def test_unstored_stream_resumes_after_a_disconnect_or_else_expires(start_cluster):
    cluster = start_cluster()
    body = {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "stream": True}
    body |= {"store": False, "min_tokens": 8000, "max_tokens": 8000, "temperature": 1}

    def start_and_disconnect():
        with cluster.nodes[0].open_url("/v1/chat/completions", body) as response:
            return json.loads(next(line for line in response if line.startswith(b"data:"))[5:])[
                "id"
            ]

    start_and_disconnect()
    response_id = start_and_disconnect()
    time.sleep(1)  # The gateway notices the disconnect within 250 ms.
    with cluster.nodes[1].open_url(f"/v1/streams/{response_id}") as response:
        assert sum(b'"token_id"' in line for line in response) == 8000
    wait_until(lambda: not any(get_storage_status(node)["record_count"] for node in cluster.nodes))


def test_replicas_expire_an_unstored_record_whose_gateway_is_killed(start_cluster):
    cluster = start_cluster(node_count=4)
    gateway, *others = cluster.nodes
    body = {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "stream": True}
    body |= {"store": False, "min_tokens": 4000, "max_tokens": 4000}
    with gateway.open_url("/v1/chat/completions", body) as response:
        line = next(line for line in response if line.startswith(b"data:"))
        gateway.stop()
    assert any(get_storage_status(node)["record_count"] for node in others)
    assert others[0].request_json("/v1/records")["data"] == []
    wait_until(lambda: not any(get_storage_status(node)["record_count"] for node in others))
    others[0].request_json(f"/v1/records/{json.loads(line[5:])['id']}", expected_status=404)
