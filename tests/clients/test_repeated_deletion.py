"""A deletion whose first reply is lost must not hide that later turns can keep its text."""

import pytest
from local_cluster import wait_until
from mock_node import format_error, run_mock_nodes
from seqsplit_client import ApiError, Client
from web.test_web_page_history import create_turn

NOT_FOUND = [404, format_error("not_found")]


def test_client_reports_unknown_later_turns_after_a_failover():
    with run_mock_nodes() as start_node:
        client = Client([start_node([], NOT_FOUND, NOT_FOUND).url], "key")
        reply = client.delete_record("resp_1")
        assert reply["deleted"] and not reply["later_turns"]["is_complete"]
        with pytest.raises(ApiError):
            client.delete_record("resp_1")


def test_page_reports_unknown_later_turns_of_a_record_that_is_gone(cluster, page):
    node = cluster.nodes[0]
    record = create_turn(node, cluster.api_key, "The price is secret.")
    page.sign_in(node.url + "/#records", cluster.api_key)
    page.wait_for_text("#records", "1 of 1")
    node.request_json(f"/v1/records/{record['id']}", method="DELETE")
    page.browser.execute_script("confirm = () => true; alert = (text) => (window.message = text)")
    page.find("#records .delete").click()
    assert "later answers" in wait_until(
        lambda: page.browser.execute_script("return window.message")
    )
