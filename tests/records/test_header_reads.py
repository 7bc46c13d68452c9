"""What needs only a record's header works with two of six nodes off."""

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, create_key, read_events
from local_cluster import wait_until


def test_reissued_key_lists_the_input_of_an_unfinished_response_and_deletes_it(start_cluster):
    cluster = start_cluster(node_count=6, model=SLOW_MODEL)
    node, key_id = cluster.nodes[0], create_key(cluster, "Ada")["id"]
    options = {"api_key": node.request_json(f"/v1/admin/keys/{key_id}/rotate", {})["api_key"]}
    for stopped_node in cluster.nodes[4:]:
        stopped_node.stop()
    wait_until(lambda: sum(member["is_reachable"] for member in node.get_members().values()) == 4)
    with node.open_url(CHAT_PATH, build_chat_body("Rent?", 8000, stream=True), **options) as stream:
        path = f"/v1/responses/{next(read_events(stream))['id']}"
    (item,) = node.request_json(f"{path}/input_items", **options)["data"]
    assert item["content"][0]["text"] == "Rent?"
    node.request_json(f"{path}/input_items", expected_status=404)
    assert node.request_json(path, method="DELETE", **options)["deleted"]
    node.request_json(f"{path}/input_items", expected_status=404, **options)
