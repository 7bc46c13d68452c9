"""Deletions of many records: page by page, and while machines are absent."""

import signal
from pathlib import Path

from api_support import create_key
from local_cluster import wait_until
from web.test_web_page_history import stop_all_holders_of_a_record

from records.test_majority import run_only


def read_record_status(node, response_id):
    """Returns the HTTP status, or None if it is 503."""
    with node.open_url(f"/v1/records/{response_id}") as reply:
        return None if reply.status == 503 else reply.status


def test_records_can_be_listed_and_deleted_page_by_page(cluster):
    api_key = create_key(cluster, "Pia")["api_key"]
    body = {"input": "Hi", "max_output_tokens": 16}
    node = cluster.nodes[0]
    expected_ids = [
        node.request_json("/v1/responses", body, api_key=api_key)["id"] for _ in range(6)
    ]
    listed_ids, cursor = [], ""
    for node in cluster.nodes:
        page = node.request_json(f"/v1/records?limit=2&after={cursor}", api_key=api_key)
        cursor = page["last_id"]
        listed_ids += [record["id"] for record in page["data"]]
        node.request_json(f"/v1/records/{cursor}", method="DELETE", api_key=api_key)
    assert listed_ids == expected_ids[::-1]
    assert not page["has_more"]
    # For another person, a deleted ID, an existing one and an unknown one are alike.
    replies = [
        node.request_json(f"/v1/records?after={response_id}", expected_status=400)
        for response_id in (cursor, listed_ids[0], "resp_0")
    ]
    assert replies[0] == replies[1] == replies[2]


def test_deletion_through_a_clock_that_is_behind_covers_a_record_on_absent_nodes(start_cluster):
    cluster = start_cluster(node_count=7)
    response, holders = stop_all_holders_of_a_record(cluster)
    node = next(node for node in cluster.nodes[1:] if node not in holders)
    node.stop(signal.SIGINT)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    environment = [f"LD_PRELOAD={library}", "FAKETIME=-600", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    node.command = ["env", *environment, *node.command]
    cluster.start_node(node)
    path = "/v1/records/without-conversation"
    wait_until(lambda: node.open_url(path, method="DELETE").status == 200)
    run_only(cluster, cluster.nodes)
    wait_until(lambda: all(holder.is_ready() for holder in holders))
    status = wait_until(lambda: read_record_status(holders[0], response["id"]))
    assert status == 404


def test_deletion_of_all_program_records_covers_absent_conversations(start_cluster, page):
    cluster = start_cluster(node_count=7)
    founder = cluster.nodes[0]
    _, holders = stop_all_holders_of_a_record(cluster, conversation="a1")
    page.sign_in(founder.url + "/#records", cluster.api_key)
    page.find("#records p button").click()
    page.browser.switch_to.alert.accept()
    page.wait_for_text("#records", "None are")
    page.browser.get("about:blank")
    for node in holders:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 60)
    wait_until(lambda: founder.request_json("/v1/records")["is_complete"])
    records = founder.request_json("/v1/records")["data"]
    assert records == []
