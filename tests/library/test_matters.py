"""Who can open a matter, what its members share, and what an erasure removes."""

import json
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from library_support import LibraryUser, build_file_question, encode_form
from local_cluster import wait_until

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:1500]
MIN_SHARED_TOKEN_COUNT = 1200


def build_lease():
    return f"{uuid.uuid4()} {LEASE}".encode()


@pytest.fixture
def ana(cluster):
    return LibraryUser(cluster, "Ana")


@pytest.fixture
def ben(cluster):
    user = LibraryUser(cluster, "Ben")
    user.node = cluster.nodes[1]
    return user


def test_matter_does_not_exist_for_an_admin_a_stranger_or_a_removed_member(cluster, ana, ben):
    matter_id = ana.create_matter()
    file_id = ana.upload_file(matter_id, build_lease())["id"]
    record_id = ana.request_json("POST", CHAT_PATH, build_chat_body(), matter_id=matter_id)["id"]
    ana.set_member(matter_id, ben, "edit")
    assert ben.list_file_ids(matter_id) == {file_id}
    ana.set_member(matter_id, ben, None)
    admin = LibraryUser(cluster, "Unused")
    admin.api_key = cluster.api_key

    def list_replies(user, matter, file):
        calls = [
            ("POST", CHAT_PATH, build_file_question(file), None),
            ("POST", "/v1/vector_stores", {"file_ids": [file]}, None),
            ("GET", "/v1/records", None, matter),
            ("GET", f"/v1/records/{record_id}", None, matter),
            ("GET", f"/v1/records/{record_id}", None, None),
        ]
        for pattern, operations in user.openapi["paths"].items():
            if not pattern.startswith(("/v1/vector_stores/{id}", "/v1/files/{id}")):
                continue
            child_id = user.id if "members" in pattern else 1 if "pages" in pattern else file
            path = pattern.format(id=matter if "vector" in pattern else file, child_id=child_id)
            bodies = {"put": {"role": "edit"}, "post": {"query": "a"} if "search" in path else {}}
            calls += [(method.upper(), path, bodies.get(method), None) for method in operations]
        return [
            user.request_json(method, path, body, 404, matter_id=header)
            for method, path, body, header in calls
        ]

    for user in (admin, LibraryUser(cluster, "Eve"), ben):
        assert user.list_matter_ids() == set()
        unknown_replies = list_replies(user, "vs_" + 24 * "0", "file-" + 24 * "0")
        assert list_replies(user, matter_id, file_id) == unknown_replies
    assert ana.list_file_ids(matter_id) == {file_id}


def test_reader_changes_nothing_and_the_last_editor_stays(ana, ben):
    matter_id = ana.create_matter()
    path = f"/v1/vector_stores/{matter_id}"
    file_id = ana.upload_file(matter_id, b"Rent is 5.")["id"]
    assert {"id": ben.id, "name": "Ben"} in ana.request_json("GET", "/v1/people")["data"]
    ana.set_member(matter_id, ben, "read")
    assert ben.request_json("GET", path)["role"] == "read"
    assert ben.download_file(file_id) == b"Rent is 5."
    ben.upload_file(matter_id, b"Text", 403)
    ben.delete_file(matter_id, file_id, expected_status=403)
    ben.request_json("DELETE", f"/v1/files/{file_id}", None, 403)
    ben.request_json("POST", f"{path}/files/{file_id}", {"attributes": {}}, 403)
    ben.request_json("POST", f"{path}/file_batches", {"file_ids": [file_id]}, 403)
    ben.request_json("POST", path, {"name": "Mine"}, 403)
    ben.request_json("DELETE", path, None, 403)
    ben.request_json("POST", CHAT_PATH, build_chat_body(), 403, matter_id=matter_id)
    ben.request_json("DELETE", "/v1/records/from-programs", None, 403, matter_id=matter_id)
    ben.set_member(matter_id, ben, "edit", expected_status=403)
    ben.set_member(matter_id, ana, None, expected_status=403)
    for role in (None, "read"):
        ana.set_member(matter_id, ana, role, expected_status=409)
    ben.set_member(matter_id, ben, None)
    assert [member["name"] for member in ana.request_json("GET", path + "/members")["data"]] == [
        "Ana"
    ]


def test_members_read_continue_and_delete_a_matters_conversations(ana, ben):
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "edit")
    body = {"input": "Hi", "max_output_tokens": 2, "metadata": {"conversation": "c"}}
    private_id = ana.request_json("POST", "/v1/responses", body)["id"]
    first = ana.request_json("POST", "/v1/responses", body, matter_id=matter_id)
    read = ben.request_json("GET", f"/v1/responses/{first['id']}", matter_id=matter_id)
    assert read["output"] == first["output"]
    ben.request_json("GET", f"/v1/responses/{private_id}", None, 404, matter_id=matter_id)
    ben.request_json(
        "POST", "/v1/responses", body | {"previous_response_id": first["id"]}, matter_id=matter_id
    )
    records = ana.request_json("GET", "/v1/records", matter_id=matter_id)["data"]
    assert [record["author_id"] for record in records] == [ben.id, ana.id]
    assert [record["expires_unix_ms"] for record in records] == [None, None]
    ben.request_json("DELETE", "/v1/records/conversations/c", matter_id=matter_id)
    assert ana.request_json("GET", "/v1/records", matter_id=matter_id)["data"] == []
    assert [record["id"] for record in ana.request_json("GET", "/v1/records")["data"]] == [
        private_id
    ]


def test_only_members_share_a_context_and_it_is_erased_with_its_file(cluster, ana, ben):
    matter_id, lease = ana.create_matter(), build_lease()
    ana.set_member(matter_id, ben, "read")
    file_id, kept_id = (ana.upload_file(matter_id, text)["id"] for text in (lease, build_lease()))
    assert ana.count_cached_tokens(file_id, matter_id=matter_id) == 0
    assert ben.count_cached_tokens(file_id, "Term?") > MIN_SHARED_TOKEN_COUNT
    assert ben.count_cached_tokens(kept_id) == 0
    eve = LibraryUser(cluster, "Eve")
    for owner_id in (None, eve.create_matter()):
        assert eve.count_cached_tokens(eve.upload_file(owner_id, lease)["id"]) == 0

    reply = ana.request_json("POST", CHAT_PATH, build_file_question(kept_id))
    ana.request_json("DELETE", f"/v1/records/{reply['id']}")
    ana.delete_file(matter_id, file_id)
    assert ben.count_cached_tokens(ana.upload_file(matter_id, lease)["id"]) == 0
    assert ana.count_cached_tokens(kept_id, "Term?") > MIN_SHARED_TOKEN_COUNT


def test_private_follow_up_keeps_the_shared_context_only_for_a_member(ana, ben):
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "read")
    part = {"type": "input_file", "file_id": ana.upload_file(matter_id, build_lease())["id"]}
    body = {"input": [{"role": "user", "content": [part]}], "max_output_tokens": 2}
    body |= {
        "input": "Term?",
        "previous_response_id": ben.request_json("POST", "/v1/responses", body)["id"],
    }

    def count_cached_tokens():
        usage = ben.request_json("POST", "/v1/responses", body)["usage"]
        return usage["input_tokens_details"]["cached_tokens"]

    assert count_cached_tokens() > MIN_SHARED_TOKEN_COUNT
    ana.set_member(matter_id, ben, None)
    assert count_cached_tokens() == 0


def test_idempotency_key_from_before_a_rotation_stores_a_file_for_the_new_key(cluster, ana):
    def upload_file(content):
        body, headers = encode_form(content, purpose="seqsplit.data")
        headers["Idempotency-Key"] = "row-1"
        return ana.request_json("POST", "/v1/files", body, headers=headers)["id"]

    upload_file(b"Rent is 5.")
    for content in (b"Rent is 5.", b"Rent is 6."):
        rotation = cluster.nodes[0].request_json(f"/v1/admin/keys/{ana.id}/rotate", {})
        ana.api_key = rotation["api_key"]
        file_id = upload_file(content)
        assert ana.download_file(file_id) == content and upload_file(content) == file_id


def test_own_file_is_read_while_a_matters_copy_is_deleted(ana):
    matter_id, content = ana.create_matter(), bytes(2 << 20)
    file_id = ana.upload_file(None, content, purpose="seqsplit.data")["id"]

    def delete_copy():
        path = f"/v1/vector_stores/{matter_id}/files/{file_id}"
        with ana.open_url("DELETE", path) as response:
            assert response.status in (200, 404, 503)
            return response.status != 503

    with ThreadPoolExecutor(1) as executor:
        for _ in range(3):
            ana.request_json("POST", f"/v1/vector_stores/{matter_id}/files", {"file_id": file_id})
            deletion = executor.submit(wait_until, delete_copy, 120)
            assert len(ana.download_file(file_id)) == len(content)
            deletion.result()


def test_admin_gets_no_access_by_a_rotation_and_reassigns_only_an_orphan(cluster, ana, ben):
    admin_node, matter_id = cluster.nodes[2], ana.create_matter("Project Falcon")
    file_id = ana.upload_file(matter_id, b"Rent is 5.")["id"]
    own_id = ana.upload_file(None, b"Private")["id"]
    ana.set_member(matter_id, ben, "read")
    reassign_path = f"/v1/admin/orphaned_matters/{matter_id}/reassign"
    admin_node.request_json(reassign_path, {"person_id": ben.id}, 404)

    ana.api_key = admin_node.request_json(f"/v1/admin/keys/{ana.id}/rotate", {})["api_key"]
    assert ana.list_matter_ids() == ana.list_file_ids(None) == set()
    for method in ("GET", "DELETE"):
        for hidden_id in (file_id, own_id):
            ana.request_json(method, f"/v1/files/{hidden_id}", None, 404)
    orphans = admin_node.request_json("/v1/admin/orphaned_matters")["data"]
    assert [(orphan["id"], orphan["former_editors"]) for orphan in orphans] == [
        (matter_id, ["Ana"])
    ]
    assert "Falcon" not in json.dumps(orphans)

    ben.request_json("POST", reassign_path, {"person_id": ben.id}, 403)
    admin_node.request_json(reassign_path, {"person_id": ben.id})
    ben.set_member(matter_id, ana, "edit")
    (notice,) = ana.request_json("GET", f"/v1/vector_stores/{matter_id}")["reassignments"]
    assert (notice["admin_name"], notice["person_name"]) == ("Administrator", "Ben")
    record_id = ana.request_json("POST", CHAT_PATH, build_chat_body(), matter_id=matter_id)["id"]

    admin_node.request_json(f"/v1/admin/people/{ana.id}", method="DELETE")
    assert ben.download_file(file_id) == b"Rent is 5."
    ben.request_json("GET", f"/v1/records/{record_id}", matter_id=matter_id)


def test_matter_is_erased_when_its_own_retention_period_ends(ana):
    kept_id, expiring_id = ana.create_matter(), ana.create_matter()
    file_id = ana.upload_file(expiring_id, b"Rent is 5.")["id"]
    for matter_id, days in ((kept_id, 1), (expiring_id, 3 / 86400)):
        policy = {"anchor": "last_active_at", "days": days}
        ana.request_json("POST", f"/v1/vector_stores/{matter_id}", {"expires_after": policy})
    wait_until(lambda: ana.list_matter_ids() == {kept_id})
    ana.request_json("GET", f"/v1/files/{file_id}", None, 404)


def test_reader_searches_and_compares_with_the_header_but_stores_nothing(ana, ben):
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "read")
    file_id = ana.upload_file(matter_id, b"The rent is 100.")["id"]
    for path, body, status in [
        (f"/v1/vector_stores/{matter_id}/search", {"query": "rent"}, 200),
        ("/v1/comparisons", {"old_file_id": file_id, "new_text": "The rent is 200."}, 200),
        ("/v1/responses", {"input": "Rent?"}, 403),
    ]:
        ben.request_json("POST", path, body, status, matter_id=matter_id)
