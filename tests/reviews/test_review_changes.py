"""Concurrent, outdated, forged and misdirected changes of tables, checklists and files."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from library_support import LibraryUser
from review_support import COLUMNS, DOCUMENTS, MatterEditor


@pytest.fixture
def editor(cluster):
    return MatterEditor(LibraryUser(cluster, "Ana"))


def test_no_route_of_files_reaches_the_files_of_reviews(editor):
    editor.write_verdict(editor.write_table("rev_1", "Table"), 0, "fail")
    editor.write_checklist("chk_1", "Checklist")
    for purpose in ("seqsplit.review", "seqsplit.review_results", "seqsplit.checklist"):
        editor.upload_internal_file(purpose, "rev_1", b"{}", expected_status=400)
        editor.user.upload_file(None, b"{}", 400, purpose=purpose)
        assert editor.request_json("GET", f"{editor.files_path}?purpose={purpose}")["data"] == []


@pytest.mark.parametrize(("kind", "object_id"), [("reviews", "rev_1"), ("checklists", "chk_1")])
def test_only_one_edit_of_a_revision_succeeds(cluster, editor, kind, object_id):
    write_object = editor.write_table if kind == "reviews" else editor.write_checklist
    first = write_object(object_id, "First")
    query = f"?expected_revision={first['revision']}"
    body = {name: first[name] for name in ("columns", "documents") if name in first}
    if "documents" in body:
        body["documents"] = [{"id": document["id"]} for document in body["documents"]]

    def send_edit(node):
        path, edit = f"/v1/{kind}/{object_id}{query}", body | {"name": node.id}
        with editor.user.open_url("PUT", path, edit, editor.matter_id, node=node) as response:
            return response.status

    with ThreadPoolExecutor(3) as executor:
        statuses = list(executor.map(send_edit, cluster.nodes))
    assert sorted(statuses) == [200, 409, 409]
    winner = cluster.nodes[statuses.index(200)]
    assert send_edit(winner) == 200  # A repeat is no conflict.
    assert editor.list_names(kind) == {object_id: winner.id}
    editor.request_json("DELETE", f"/v1/{kind}/{object_id}")
    write_object(object_id, "Outdated", query, expected_status=409)


def test_edit_removes_no_more_verdicts_than_its_limit(editor):
    table = editor.write_table("rev_1", "Table")
    for row_index, verdict in [(0, "pass"), (1, "fail"), (2, "fail"), (2, None)]:
        editor.write_verdict(table, row_index, verdict)
    path = "/v1/reviews/rev_1?max_removed_verdict_count="
    body = {"documents": DOCUMENTS[:1], "columns": COLUMNS}
    for count, expected_status in [("x", 400), (-1, 400), (0, 409)]:
        editor.request_json("PUT", f"{path}{count}", body, expected_status)
    assert editor.read_verdicts("rev_1").keys() == {0, 1, 2}
    for count in (1, 0):  # The repeat removes nothing.
        editor.request_json("PUT", f"{path}{count}", body)
    assert editor.read_verdicts("rev_1").keys() == {0}


def test_verdict_and_a_simultaneous_removal_of_its_cell_do_not_both_succeed(cluster, editor):
    def send_request(node, path, body):
        with editor.user.open_url("PUT", path, body, editor.matter_id, node=node) as response:
            return response.status

    for index in range(4):
        table = editor.write_table(f"rev_{index}", "Table")
        path = f"/v1/reviews/{table['id']}"
        cell_id = f"{table['documents'][0]['id']}-{table['columns'][0]['id']}"
        paths = [f"{path}?max_removed_verdict_count=0", f"{path}/verdicts/{cell_id}"]
        bodies = [{"documents": DOCUMENTS[1:], "columns": COLUMNS}, {"verdict": "fail"}]
        with ThreadPoolExecutor(2) as executor:
            statuses = list(executor.map(send_request, cluster.nodes, paths, bodies))
        assert statuses != [200, 200]


def test_only_a_different_verdict_conflicts_with_an_unseen_one(cluster, editor):
    colleague = MatterEditor(LibraryUser(cluster, "Ben"), editor.matter_id)
    editor.user.set_member(editor.matter_id, colleague.user, "edit")
    cell_id = colleague.write_verdict(editor.write_table("rev_1", "Table"), 0, "pass")["cell_id"]
    path = f"/v1/reviews/rev_1/verdicts/{cell_id}?expected_verdict_revision=0"
    for verdict, expected_status in [("fail", 409), (None, 409), ("pass", 200)]:
        editor.request_json("PUT", path, {"verdict": verdict}, expected_status)


def test_simultaneous_verdicts_have_one_order(cluster, editor):
    table = editor.write_table("rev_1", "Table")

    def write_verdict(index):
        node = cluster.nodes[index % 3]
        verdict = editor.write_verdict(table, 0, ("pass", "fail")[index % 2], node=node)
        assert editor.read_verdicts("rev_1", node=node)[0]["revision"] >= verdict["revision"]
        return verdict

    with ThreadPoolExecutor(6) as executor:
        verdicts = {item["revision"]: item for item in executor.map(write_verdict, range(30))}
    assert len(verdicts) == 30
    for node in cluster.nodes:
        assert editor.read_verdicts("rev_1", node=node) == {0: verdicts[max(verdicts)]}


def test_deletion_is_confirmed_only_for_its_owner_and_spares_a_later_object(editor):
    editor.write_verdict(editor.write_table("rev_1", "Table"), 0, "fail")
    editor.write_checklist("chk_1", "Checklist")
    for path in ("/v1/reviews/rev_1", "/v1/checklists/chk_1"):
        editor.user.request_json("DELETE", path, None, 404)
        editor.request_json("DELETE", path + "0", None, 404)
        for _ in range(2):
            assert editor.request_json("DELETE", path)["deleted"]
    assert editor.list_names("reviews") == editor.list_names("checklists") == {}
    assert editor.write_table("rev_1", "Second")["results"] == []
    assert editor.list_names("reviews") == {"rev_1": "Second"}


def test_deleted_file_survives_in_no_concurrent_copy(cluster, editor):
    def attach_file(file_id):
        body = {"file_id": file_id}
        with editor.user.open_url("POST", editor.files_path, body, node=cluster.nodes[1]) as reply:
            assert reply.status in (200, 404), reply.read()

    with ThreadPoolExecutor(1) as executor:
        for _ in range(8):
            file_id = editor.user.upload_file(None, b"The rent is 900.")["id"]
            attachment = executor.submit(attach_file, file_id)
            editor.user.request_json("DELETE", f"/v1/files/{file_id}")
            attachment.result()
    assert editor.list_files() == []


def test_page_reports_an_edit_that_a_colleague_has_preceded(cluster, page, editor):
    editor.write_table("rev_1", "First")
    editor.request_json("POST", "/v1/reviews/rev_1/run", {})
    page.sign_in(cluster.nodes[0].url, editor.user.api_key)
    page.find("a[href='#reviews']").click()
    page.find(".review-list a").click()
    page.find(".edit-table")
    editor.write_table("rev_1", "Second")
    page.find(".edit-table").click()
    assert page.find(".review-name").get_property("value") == "Second"
    editor.write_table("rev_1", "Third")
    page.find(".start-review").click()
    page.wait_for_text(".review-notices", "nothing was saved")
    assert editor.list_names("reviews") == {"rev_1": "Third"}


def test_file_that_was_replaced_twice_during_a_backup_hold_stays_deleted(cluster, editor, tmp_path):
    draft_id = editor.user.upload_file(None, b"Draft")["id"]
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    successor_ids = []
    for text in ("Signed", "Amended"):
        editor.request_json("POST", editor.files_path, {"file_id": draft_id})
        successor_ids.append(editor.upload_file("lease.txt", text, draft_id))
    assert editor.user.list_file_ids(editor.matter_id) == set(successor_ids)
    for file_id in successor_ids:
        editor.user.delete_file(editor.matter_id, file_id)
    assert editor.list_files() == []
