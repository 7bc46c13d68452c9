"""The page keeps a file's prefill exactly while a question can use it."""

import pytest
from local_cluster import wait_until
from prefill_support import list_requests, wait_for_started_prefill

LAYER_COUNT = 64
MODEL = f"random:tiny,layers={LAYER_COUNT},hidden=256,feed_forward=4096"


@pytest.fixture
def node(start_cluster, page):
    """Its page has a file whose prefill has started."""
    cluster = start_cluster("--memory-budget-mb", 4096, node_count=2, model=MODEL)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.drop_file("lease.txt", b"The tenant pays the rent. " * 400)
    wait_for_started_prefill(cluster.nodes[0])
    return cluster.nodes[0]


def test_removal_of_a_file_stops_its_prefill(node, page):
    page.find(".attachments button").click()
    wait_until(lambda: not list_requests(node)[0]["is_active"], 300)
    [request] = list_requests(node)
    assert min(task["completed_layer_count"] for task in request["tasks"]) < LAYER_COUNT * 3 // 4


def test_second_file_keeps_the_prefill_of_the_first(node, page):
    page.drop_file("annex.txt", b"The deposit is 500. " * 20)
    wait_until(lambda: page.get_texts(".document-status") == ["Ready"] * 2, 300)
    second, first = list_requests(node)
    assert second["cached_token_count"] > first["prompt_token_count"] * 0.9
