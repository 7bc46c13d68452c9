"""Any four of six nodes serve the whole library. With fewer, a reply is right or a 503."""

import json

from audit_support import list_entries
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until
from review_support import COLUMNS, MatterEditor


def count_records(nodes):
    return sum(node.request_json("/v1/cluster")["storage"]["record_count"] for node in nodes)


def stop_and_await_nodes(cluster, stopped_nodes):
    """Returns the other nodes, once each has a lease without the stopped ones."""
    for node in stopped_nodes:
        node.stop()
    running_nodes = [node for node in cluster.nodes if node.pid]
    missing_ids = {node.id for node in cluster.nodes if not node.pid}

    def has_noticed_outage(node):
        with node.open_url("/v1/cluster") as response:
            storage = json.load(response).get("storage", {})
        return storage.get("has_lease") and set(storage["missing_nodes"]) == missing_ids

    wait_until(lambda: all(map(has_noticed_outage, running_nodes)))
    return running_nodes


def test_four_of_six_nodes_serve_every_route(start_cluster, tmp_path):
    cluster = start_cluster(node_count=6, model="random:tiny,positions=3072")
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    user, gateway = editor.user, cluster.nodes[1]
    # With this period of 3 minutes, audit batches move into a segment after 3 s.
    gateway.request_json("/v1/admin/settings", {"audit_retention_days": 0.002})
    wait_until(lambda: count_records(cluster.nodes) > 0)
    gateway.request_json("/v1/admin/settings", {"audit_retention_days": 0})
    user.node = gateway  # Each record has a copy on its gateway and one on the founder.
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    table = editor.write_table("rev_1", "Before")
    editor.write_verdict(table, 0, "pass")
    editor.write_checklist("chk_1", "Before")
    user.node, other_node, *_ = stop_and_await_nodes(cluster, cluster.nodes[:2])

    assert user.download_file(file_id) == b"The rent is 900."
    user.request_json("POST", "/v1/chat/completions", build_file_question(file_id))
    (tmp_path / "contracts").mkdir()
    for text in ("The deposit is 500.", "The deposit is 6000."):
        (tmp_path / "contracts/deposit.txt").write_text(text)
        flags = ["--matter", "Acme", "--api-key", user.api_key]
        cluster.run_command("sync", tmp_path / "contracts", *flags)
    hits = user.request_json("POST", "/v1/search", {"query": "deposit"})["data"]
    (hit,) = [hit for hit in hits if hit["filename"] == "deposit.txt"]
    assert "6000" in hit["content"][0]["text"]
    tool = {"type": "file_search", "vector_store_ids": [editor.matter_id]}
    body = {"model": "any", "input": "Rent?", "tools": [tool], "max_output_tokens": 16}
    user.request_json("POST", "/v1/responses", body)
    editor.set_file_state(file_id, "signed")
    editor.write_table("rev_1", "During")
    editor.write_verdict(table, 1, "fail")
    editor.write_checklist("chk_1", "During")
    editor.write_table("rev_2", "New")
    editor.request_json("DELETE", "/v1/reviews/rev_2")
    assert editor.request_json("POST", "/v1/reviews/rev_1/run", {})["status"] == "completed"
    user.node = other_node
    export_path = "/v1/reviews/rev_1/export?format=csv"
    with user.open_url("GET", export_path, matter_id=editor.matter_id) as response:
        export = response.read()
    assert response.status == 200 and b"pass (Ana)" in export and b"fail (Ana)" in export
    assert editor.list_names("reviews") == {"rev_1": "During"}
    assert editor.list_names("checklists") == {"chk_1": "During"}
    assert "Ana" in [entry["target_name"] for entry in list_entries(other_node)]


def test_three_of_six_nodes_confirm_no_change_of_a_version_that_they_can_lack(start_cluster):
    cluster = start_cluster(node_count=6)
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.user.node = cluster.nodes[5]
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    editor.write_checklist("chk_1", "Before")
    editor.user.node = stop_and_await_nodes(cluster, cluster.nodes[3:])[0]
    new_id = editor.upload_file("new.txt", "An upload depends on no list.")
    assert editor.user.download_file(new_id)
    editor.request_json("PUT", "/v1/checklists/chk_1", {"name": "During", "columns": COLUMNS}, 503)
    editor.set_file_state(file_id, "signed", expected_status=503)
    for path in ("/v1/checklists", editor.files_path, f"{editor.files_path}/{file_id}"):
        editor.request_json("GET", path, None, 503)

    # A matter is in the registry, so only the counts of its files can be incomplete.
    user, path = editor.user, f"/v1/vector_stores/{editor.matter_id}"
    assert user.request_json("POST", path, {"name": "During"})["name"] == "During"
    file_counts = user.request_json("GET", path)["file_counts"]
    assert file_counts["is_complete"] is False and file_counts["total"] in (1, 2)
    new_matter_id = user.create_matter()
    matters = user.request_json("GET", "/v1/vector_stores")["data"]
    assert {matter["id"] for matter in matters} == {editor.matter_id, new_matter_id}
