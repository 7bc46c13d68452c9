"""The README's known issues that concern repeated requests about files."""

import json

from api_support import CHAT_PATH, create_openai_client
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until


@mark_known_issue("the file is read before the key is looked up")
def test_keyed_repeat_gets_its_response_after_the_deletion_of_its_file(cluster):
    user = LibraryUser(cluster, "Ana")
    file_id = user.upload_file(None, b"The rent is 100.")["id"]
    body, headers = build_file_question(file_id), {"Idempotency-Key": "first"}
    response_id = user.request_json("POST", CHAT_PATH, body, headers=headers)["id"]
    user.request_json("DELETE", f"/v1/files/{file_id}")
    with user.open_url("POST", CHAT_PATH, body, headers=headers) as response:
        reply = json.load(response)
    check_known_issue(reply.get("id") == response_id, reply)


@mark_known_issue("an upload without a key or a path cannot be told from a new one")
def test_upload_that_the_sdk_repeats_after_a_lost_reply_is_stored_once(cluster):
    user = LibraryUser(cluster, "Ana")
    files = create_openai_client(cluster.nodes[0], user.api_key).files
    for retry_count in "01":
        headers = {"x-stainless-retry-count": retry_count}
        files.create(file=("a.txt", b"Rent"), purpose="assistants", extra_headers=headers)
    file_ids = user.list_file_ids(None)
    check_known_issue(len(file_ids) == 1, file_ids)


@mark_known_issue("the earlier position of a file that is attached again is only in memory")
def test_list_continues_after_a_reattached_cursor_and_a_restart(start_cluster):
    cluster = start_cluster(node_count=2)
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    path = f"/v1/vector_stores/{matter_id}/files"
    file_ids = [user.upload_file(None, text)["id"] for text in (b"A", b"B")]
    for file_id in file_ids:
        user.request_json("POST", path, {"file_id": file_id})
    cursor_id = user.request_json("GET", f"{path}?order=asc&limit=1")["last_id"]
    user.delete_file(matter_id, cursor_id)
    user.request_json("POST", path, {"file_id": cursor_id})
    user.node.stop()
    cluster.start_node(user.node)

    def read_next_page():
        with user.open_url("GET", f"{path}?order=asc&after={cursor_id}") as response:
            return response.status != 503 and json.load(response)

    listed_ids = {file["id"] for file in wait_until(read_next_page, 120)["data"]}
    check_known_issue(listed_ids | {cursor_id} == set(file_ids), listed_ids)
