"""Lists, large records and erasure, on real nodes."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from api_support import CHAT_PATH, build_chat_body, create_key
from local_cluster import wait_until
from store_support import has_copy, has_stored_bytes, wait_for_record_key

LARGE_METADATA = {f"key{index}": "\N{SPIRAL NOTE PAD}" * 512 for index in range(16)}


def count_sent_bytes(cluster):
    return sum(
        node.get_metric("seqsplit_link_sent_bytes_total", lane=lane)
        for node in cluster.nodes
        for lane in ("control", "repair")
    )


def wait_for_settled_byte_count(cluster):
    """Returns the count once only heartbeats raise it. The metrics are sampled, and lag."""

    def get_settled_count():
        earlier_count = count_sent_bytes(cluster)
        time.sleep(1.5)
        count = count_sent_bytes(cluster)
        return count if count - earlier_count < 200_000 else None

    return wait_until(get_settled_count)


def list_pages(node, limit, **options):
    pages = [node.request_json(f"/v1/records?limit={limit}", **options)]
    while pages[-1]["has_more"]:
        path = f"/v1/records?limit={limit}&after={pages[-1]['last_id']}"
        pages.append(node.request_json(path, **options))
    return pages


def test_list_moves_only_its_page_between_nodes(cluster):
    node, api_key = cluster.nodes[0], create_key(cluster, "Ana")["api_key"]
    body = build_chat_body(token_count=1, n=16, metadata=LARGE_METADATA)
    for _ in range(18):
        node.request_json(CHAT_PATH, body, api_key=api_key)
    wait_until(lambda: node.request_json("/v1/records?limit=1", api_key=api_key)["is_complete"])

    start_count = wait_for_settled_byte_count(cluster)
    node.request_json("/v1/records?limit=1", api_key=api_key)
    # All 288 records have 9 MB of metadata on each node.
    assert wait_for_settled_byte_count(cluster) - start_count < 3_000_000

    pages = list_pages(node, 10000, api_key=api_key)
    items = [item for page in pages for item in page["data"]]
    assert len({item["id"] for item in items}) == len(items) == 288
    assert all(item["metadata"] == LARGE_METADATA for item in items)
    assert [page["is_complete"] for page in pages] == [True, True]  # A page ends at 8 MiB.


def test_concurrent_reads_of_a_large_record_move_one_copy_each(start_cluster):
    cluster = start_cluster()
    body = build_chat_body(token_count=2000, logprobs=True, top_logprobs=20)
    path = f"/v1/records/{cluster.nodes[0].request_json(CHAT_PATH, body)['id']}"
    record = cluster.nodes[0].request_json(path)
    start_count = wait_for_settled_byte_count(cluster)
    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(cluster.nodes[1].request_json, [path] * 8)) == [record] * 8
    # A copy has 400 KB, and the node has its own.
    assert wait_for_settled_byte_count(cluster) - start_count < 8 * 400_000


def test_list_says_whether_absent_nodes_can_hide_records(start_cluster):
    cluster = start_cluster(node_count=4)
    node = cluster.nodes[0]
    for member in cluster.nodes:
        wait_until(lambda member=member: member.request_json("/v1/records")["is_complete"])
    cluster.nodes[3].stop()
    page = node.request_json("/v1/records")
    assert (page["is_complete"], page["missing_nodes"]) == (True, [])
    cluster.nodes[2].stop()
    page = node.request_json("/v1/records")
    assert (page["is_complete"], page["missing_nodes"]) == (False, ["node2", "node3"])
    node.request_json(CHAT_PATH, build_chat_body(), headers={"Idempotency-Key": "new"})


def test_key_gets_no_second_response_while_all_its_copies_are_absent(start_cluster):
    cluster = start_cluster(node_count=7)
    founder = cluster.nodes[0]
    for index in range(120):
        headers = {"Idempotency-Key": f"key-{index}"}
        gateway = cluster.nodes[1 + index % 6]
        first_id = gateway.request_json(CHAT_PATH, build_chat_body(), headers=headers)["id"]

        def list_holders(response_id=first_id):
            holders = [node for node in cluster.nodes if has_copy(node, response_id)]
            return holders if len(holders) == 3 else None

        holders = wait_until(list_holders)
        if founder not in holders:
            break
    assert founder not in holders
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in holders:
            node.send_signal(signal_number)

    def is_serving():
        with founder.open_url(CHAT_PATH, build_chat_body()) as response:
            return response.status == 200

    wait_until(is_serving)
    founder.request_json(CHAT_PATH, build_chat_body(), 503, headers=headers)
    founder.request_json(CHAT_PATH, build_chat_body(), headers={"Idempotency-Key": "new"})


def test_deletion_erases_the_key_and_no_file_has_plain_text(cluster):
    node = cluster.nodes[0]
    body = build_chat_body("PROMPT-TEXT", metadata={"title": "METADATA-TEXT"})
    response_id = node.request_json(CHAT_PATH, body, headers={"Idempotency-Key": "KEY-TEXT"})["id"]
    for member in cluster.nodes:
        assert not has_stored_bytes(member, b"PROMPT-TEXT", b"METADATA-TEXT", b"KEY-TEXT")
    keys = [wait_for_record_key(member, response_id) for member in cluster.nodes]
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    assert not any(map(has_stored_bytes, cluster.nodes, keys))
