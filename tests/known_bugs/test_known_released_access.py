"""The known issues of erasure and privacy that need the program of release 0.3.0."""

import uuid
from types import SimpleNamespace

import local_cluster
import pytest
from api_support import CHAT_PATH, build_chat_body
from backups import test_released_library
from backups.test_library_released_nodes import upgrade_nodes
from directory_support import LocalDirectory, get_key_status, sign_in
from known_issues import check_known_issue, mark_known_issue
from library.test_file_contexts import TEXT_BYTE_COUNT, generate_text
from library_support import LibraryUser
from local_cluster import LocalCluster, wait_until
from reviews.test_removed_rows import SALARIES
from sign_in.test_restored_credentials import restore_and_confirm

pytestmark = test_released_library.pytestmark


@pytest.fixture(scope="module")
def office(tmp_path_factory):
    """Release 0.3.0 has stored a review, and still runs on `old_node`."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", test_released_library.RELEASED_BINARY_PATH)
        directory = tmp_path_factory.mktemp("released") / "cluster"
        with LocalCluster(directory, node_count=2, model="random:tiny,positions=4096") as cluster:
            ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
            ana.validate_reply = ben.validate_reply = lambda *arguments: None
            matter_id = ana.create_matter()
            ana.set_member(matter_id, ben, "edit")
            # The first request of `ask` by sections.
            body = {"documents": [SALARIES], "question": "Salary?"}
            ana.request_json("PUT", f"/v1/reviews/rev_{uuid.uuid4().hex}", body)
            patch.undo()
            upgrade_nodes(cluster, cluster.nodes[:1])
            wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
            old_node = cluster.nodes[1]
            yield SimpleNamespace(ana=ana, ben=ben, matter_id=matter_id, old_node=old_node)


@mark_known_issue("its ID has the form of those that programs choose")
def test_review_of_a_killed_ask_expires(office):
    (review,) = office.ana.request_json("GET", "/v1/reviews")["data"]
    check_known_issue(review.get("expires_at"), review)


@mark_known_issue("a node of 0.3.0 has one set of keys for a matter")
def test_members_have_their_own_idempotency_keys(office):
    options = {"matter_id": office.matter_id, "node": office.old_node}
    options["headers"] = {"Idempotency-Key": "row-1"}
    ids = {
        user.request_json("POST", CHAT_PATH, build_chat_body(seed=None), **options)["id"]
        for user in (office.ana, office.ben)
    }
    check_known_issue(len(ids) == 2, ids)


@mark_known_issue("a node of 0.3.0 shares the whole prompt with the matter")
def test_private_text_is_cached_only_for_its_author(office):
    file_id = office.ana.upload_file(office.matter_id, generate_text(TEXT_BYTE_COUNT).encode())[
        "id"
    ]
    parts = [{"type": "input_text", "text": generate_text()}]
    parts.append({"type": "input_file", "file_id": file_id})
    body = {"input": [{"role": "user", "content": parts}], "max_output_tokens": 1}

    def count_cached_tokens(user):
        usage = user.request_json("POST", "/v1/responses", body, node=office.old_node)["usage"]
        return usage["input_tokens_details"]["cached_tokens"]

    wait_until(lambda: count_cached_tokens(office.ana) > TEXT_BYTE_COUNT)
    cached_count = count_cached_tokens(office.ben)
    check_known_issue(cached_count < 64, cached_count)


@mark_known_issue("0.3.0 has put the keys of both clusters into one slot")
def test_merge_keeps_a_later_program_key_of_each_cluster(start_cluster, tmp_path, monkeypatch):
    def create_key(cluster):
        token = sign_in(cluster.nodes[0], username)["api_key"]
        return cluster.nodes[0].request_json("/v1/me/keys", {"name": "Script"}, api_key=token)

    with LocalDirectory(tmp_path) as directory:
        monkeypatch.setattr(
            local_cluster, "BINARY_PATH", test_released_library.RELEASED_BINARY_PATH
        )
        old, username = start_cluster(node_count=2), directory.create_account().username
        directory.configure_cluster(old)
        sign_in(old.nodes[0], username)
        old.run_command("backup", "--output", tmp_path / "archive")
        old_key = create_key(old)
        new = restore_and_confirm(start_cluster, directory, old, tmp_path / "archive")
        create_key(new)
        monkeypatch.undo()
        upgrade_nodes(new, new.nodes)
        new.run_command("merge", old.directory)
        errors = new.run_command("keys", "confirm", old_key["id"], check=False).stderr
        check_known_issue(get_key_status(new.nodes[0], old_key["api_key"]) == 200, errors)
