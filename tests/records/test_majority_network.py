"""The majority of six machines across a partition, and on saturated links with busy CPUs."""

import contextlib
import json
import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from api_support import CHAT_PATH, build_chat_body
from fault_support import MODEL
from faults.scenarios import saturate_links
from local_cluster import BINARY_PATH, LocalNode, wait_until
from testbed import Testbed

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

STREAM_TOKEN_COUNT = 2000


@pytest.fixture(scope="module")
def testbed():
    options = {"model": MODEL, "node_count": 6, "thread_count": 1, "pins_cpus": False}
    options |= {"serve_arguments": ["--deadline-ms=60000"], "binary_directory": BINARY_PATH.parent}
    with Testbed.start(f"test-{uuid.uuid4().hex}", profile_name="wired", **options) as running:
        yield running


@pytest.fixture
def nodes(testbed):
    cluster = testbed.describe_cluster()
    testbed.heal_network()
    testbed.wait_until_ready()
    with testbed.enter_host():
        yield [LocalNode(**node, api_key=cluster["api_key"]) for node in cluster["nodes"]]


def test_founders_half_serves_and_streams_finish_on_both_halves(testbed, nodes):
    key = nodes[0].request_json("/v1/admin/keys", {"name": "Ann"})
    body = {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "stream": True}
    body |= {"min_tokens": STREAM_TOKEN_COUNT, "max_tokens": STREAM_TOKEN_COUNT}
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        streams = [
            stack.enter_context(nodes[index].open_url("/v1/chat/completions", body))
            for index in (1, 4)
        ]
        for stream in streams:
            next(line for line in stream if line.startswith(b"data:"))
        contents = [pool.submit(stream.read) for stream in streams]
        testbed.partition_network(*([node.id for node in side] for side in (nodes[:3], nodes[3:])))
        assert not contents[1].done()

        reply = nodes[2].request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
        assert reply["unreached_nodes"] == ["node3", "node4", "node5"]
        for node in nodes[3:]:
            reply = node.request_json("/v1/models", api_key=key["api_key"], expected_status=503)
            assert "reconnect: node0, node1, node2." in reply["error"]["message"]
        for node in nodes[:3]:
            node.complete_chat()
        for content in contents:
            *_, last_event, terminator = content.result().split(b"data: ")
            assert terminator.strip() == b"[DONE]"
            assert json.loads(last_event.splitlines()[0])["choices"][0]["finish_reason"] == "length"


def test_concurrent_requests_with_one_key_get_one_response_from_two_schedulers(testbed, nodes):
    def get_scheduler(node):
        with node.open_url("/v1/cluster") as response:
            return json.load(response).get("scheduler")

    def get_response_id(node, key):
        body = build_chat_body(temperature=1)
        return node.request_json(CHAT_PATH, body, headers={"Idempotency-Key": key})["id"]

    # The link to whichever node is the scheduler breaks for one of the two gateways.
    scheduler = get_scheduler(nodes[0])
    gateways = [node for node in nodes if node.id != scheduler][-2:]
    testbed.partition_network([scheduler], [gateways[1].id])
    wait_until(lambda: get_scheduler(gateways[1]) not in (scheduler, None))
    with ThreadPoolExecutor(2) as pool:
        for index in range(20):
            assert len(set(pool.map(get_response_id, gateways, [f"key-{index}"] * 2))) == 1


def test_leases_survive_saturated_slow_links_and_busy_cpus(testbed, nodes):
    for node in nodes:
        testbed.set_link(node.id, rate_mbit=20)
    # Every thread of every node shares one CPU with four busy loops.
    cpus = {max(os.sched_getaffinity(0))}
    for node in nodes:
        for thread_id in os.listdir(f"/proc/{node.pid}/task"):
            os.sched_setaffinity(int(thread_id), cpus)

    def check_lease(node):
        end_time_s = time.monotonic() + 10
        while time.monotonic() < end_time_s:
            assert node.is_ready()  # Unlike other requests, this one does not wait for a lease.
            node.request_json("/v1/models")
            time.sleep(0.05)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(nodes)) as pool:
        for _ in range(4):
            process = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, cpus)
        injector = SimpleNamespace(testbed=testbed, node_ids=[node.id for node in nodes])
        stack.enter_context(saturate_links(injector))
        list(pool.map(check_lease, nodes))


def test_gateway_cut_off_before_its_first_commit_delivers_the_same_response(testbed, nodes):
    gateway, retry_node = nodes[-1], nodes[1]

    def get_response_id(node, key):
        body = build_chat_body(key * 30, 1)
        with node.open_url(CHAT_PATH, body, headers={"Idempotency-Key": key}) as response:
            assert response.status in (200, 503), response.read()
            return json.load(response).get("id")

    # The delay lengthens the commit, and the requests are in different phases at the partition.
    original_delay_ms = testbed.get_state().get_node(gateway.id).link.delay_ms
    testbed.set_link(gateway.id, delay_ms=60)
    keys, attempts = [uuid.uuid4().hex for _ in range(30)], []
    with ThreadPoolExecutor(len(keys)) as pool:
        try:
            for key in keys:
                attempts.append(pool.submit(get_response_id, gateway, key))
                time.sleep(0.04)
            testbed.partition_network([gateway.id], [node.id for node in nodes[:-1]])
            retry_ids = [get_response_id(retry_node, key) for key in keys]
        finally:
            testbed.heal_network()
            testbed.set_link(gateway.id, delay_ms=original_delay_ms)
        id_pairs = [
            (each.result(), retry_id) for each, retry_id in zip(attempts, retry_ids, strict=True)
        ]
    different_pairs = [pair for pair in id_pairs if all(pair) and pair[0] != pair[1]]
    assert not different_pairs, f"two response IDs for one key: {different_pairs}"


def test_request_with_a_key_meets_its_deadline_with_two_slow_links(testbed, nodes):
    original_delay_ms = testbed.get_state().get_node(nodes[-1].id).link.delay_ms
    body, headers = build_chat_body("Hi", 1, deadline_ms=4000), {"Idempotency-Key": "slow links"}
    try:
        for node in nodes[-2:]:
            testbed.set_link(node.id, delay_ms=520)
        time.sleep(2)  # The step in the delay makes both nodes suspects at first.
        with nodes[2].open_url(CHAT_PATH, body, headers=headers) as response:
            assert response.status == 200, response.read()
    finally:
        for node in nodes[-2:]:
            testbed.set_link(node.id, delay_ms=original_delay_ms)
