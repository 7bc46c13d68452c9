"""A confirmed replacement, update or attachment holds, whatever overlaps or repeats it."""

import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from api_support import CHAT_PATH, create_openai_client
from library_support import LibraryUser, build_file_question, encode_form
from local_cluster import run_seqsplit, wait_until
from records.test_record_safety import erase_store, wait_until_restored
from review_support import MatterEditor

from library.test_library_outages import count_records, stop_and_await_nodes


@pytest.fixture
def editor(cluster):
    return MatterEditor(LibraryUser(cluster, "Ana"))


def test_replacement_that_overlaps_the_deletion_of_its_successor_is_true(cluster, editor):
    def delete_file(suffix, node):
        with editor.user.open_url("DELETE", f"{editor.files_path}/{suffix}", node=node) as response:
            return response.status

    with ThreadPoolExecutor(1) as executor:
        for delay_ms in range(0, 48, 4):
            old_id, new_id = (editor.upload_file("lease.txt", f"Version {n}") for n in (1, 2))
            suffix = f"{old_id}?replaced_by={new_id}"
            replacement = executor.submit(delete_file, suffix, cluster.nodes[0])
            time.sleep(delay_ms / 1000)
            assert delete_file(new_id, cluster.nodes[1]) == 200
            status = replacement.result()
            is_listed = old_id in editor.user.list_file_ids(editor.matter_id, node=cluster.nodes[2])
            assert (status, is_listed) in [(200, False), (409, True)]


def test_two_files_that_replace_each_other_at_once_leave_one(cluster, editor):
    def replace_file(file_ids, node):
        path = "{}/{}?replaced_by={}".format(editor.files_path, *file_ids)
        with editor.user.open_url("DELETE", path, node=node) as response:
            return response.status

    ids = [editor.upload_file("lease.txt", f"Version {n}") for n in (1, 2)]
    with ThreadPoolExecutor() as executor:
        statuses = list(executor.map(replace_file, [ids, ids[::-1]], cluster.nodes))
    assert sorted(statuses) == [200, 409]
    assert editor.user.list_file_ids(editor.matter_id) == {ids[statuses.index(409)]}


def test_repeated_upload_keeps_a_simultaneous_update(cluster, editor):
    uploader, stop_event = LibraryUser(cluster, "Ben"), threading.Event()
    editor.user.set_member(editor.matter_id, uploader, "edit")
    fields = {"attributes": '{"path": "lease.txt"}'}
    file_id = editor.user.upload_file(editor.matter_id, b"Rent", **fields)["id"]
    path = f"{editor.files_path}/{file_id}"

    def repeat_upload(node):
        while not stop_event.is_set():
            uploader.upload_file(editor.matter_id, b"Rent", node=node, **fields)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(repeat_upload, node) for node in cluster.nodes]
        try:
            for version in range(40):
                attributes = {"path": "lease.txt", "version": version}
                editor.request_json("POST", path, {"attributes": attributes})
                file = editor.request_json("GET", path)
                assert (file["attributes"], file["uploaded_by"]) == (attributes, editor.user.id)
        finally:
            stop_event.set()
    for future in futures:
        future.result()


@pytest.mark.parametrize("kind", ["first attachment", "second attachment", "equal upload"])
def test_keyed_repeat_keeps_updated_attributes(cluster, editor, kind):
    user, path = editor.user, editor.files_path
    body, headers = encode_form(b"Rent", attributes='{"path": "a.txt", "state": "draft"}')
    if kind != "equal upload":
        file_id = user.upload_file(None, b"Rent")["id"]
        body, headers = {"file_id": file_id, "attributes": {"state": "draft"}}, {}
    if kind != "first attachment":
        user.request_json("POST", path, body, headers=headers)
    headers["Idempotency-Key"] = "first"
    file_id = user.request_json("POST", path, body, headers=headers)["id"]
    editor.set_file_state(file_id, "signed")
    file = user.request_json("POST", path, body, headers=headers, node=cluster.nodes[1])
    assert (file["id"], file["attributes"]) == (file_id, {"state": "signed"})
    if kind != "equal upload":
        headers["Idempotency-Key"] = "second"
        file = user.request_json("POST", path, body, headers=headers)
        assert file["attributes"] == {"state": "draft"}


def test_upload_that_the_sdk_repeats_after_a_lost_reply_is_stored_once(cluster, editor):
    # The refusal below affects this node's later requests.
    files = create_openai_client(cluster.nodes[2], editor.user.api_key).files

    def upload_file(content, retry_count):
        headers = {"x-stainless-retry-count": retry_count}
        return files.create(file=("a.txt", content), purpose="assistants", extra_headers=headers).id

    ids = [upload_file(b"Rent", "0"), upload_file(b"Rent", "0"), upload_file(b"Term", "1")]
    with pytest.raises(openai.ConflictError, match=ids[1]) as error:
        upload_file(b"Rent", "1")
    assert error.value.response.headers["x-should-retry"] == "false"
    assert editor.user.list_file_ids(None) == set(ids)

    def send_invalid_upload(_):
        options = {"headers": {"x-stainless-retry-count": "0"}, "node": cluster.nodes[2]}
        with editor.user.open_url("POST", "/v1/files", {}, **options) as response:
            return response.status

    with ThreadPoolExecutor(16) as executor:
        wait_until(lambda: 429 in set(executor.map(send_invalid_upload, range(200))), 60)
    time.sleep(1)  # The rate limit admits requests again.
    assert upload_file(b"Rent", "1") not in ids


def test_matter_that_the_sdk_repeats_after_a_lost_reply_is_created_once(cluster, editor):
    matters = create_openai_client(cluster.nodes[0], editor.user.api_key).vector_stores
    headers = {"x-stainless-retry-count": "1"}
    with pytest.raises(openai.ConflictError, match=editor.matter_id) as error:
        matters.create(name="Acme", extra_headers=headers)
    assert error.value.response.headers["x-should-retry"] == "false"
    other_id = matters.create(name="Other", extra_headers=headers).id
    assert editor.user.list_matter_ids() == {editor.matter_id, other_id}


@pytest.mark.parametrize("kind", ["chat", "stream", "response"])
def test_keyed_repeat_gets_its_response_after_the_deletion_of_its_file(cluster, editor, kind):
    file_id = editor.upload_file("lease.txt", "The rent is 100.")
    path, body = CHAT_PATH, build_file_question(file_id, n=2, stream=kind == "stream")
    if kind == "response":
        content = [{"type": "input_file", "file_id": file_id}]
        path, body = "/v1/responses", {"model": "any", "max_output_tokens": 16}
        body["input"] = [{"role": "user", "content": content}]

    def send_request(body, expected_status=200):
        options = {"headers": {"Idempotency-Key": "first"}, "node": cluster.nodes[1]}
        with editor.user.open_url("POST", path, body, **options) as response:
            lines = response.read().decode().splitlines()
        assert response.status == expected_status, lines
        lines = [line.removeprefix("data: ") for line in lines]
        replies = [json.loads(line) for line in lines if line.startswith("{")]
        choices = [choice for reply in replies for choice in reply.get("choices", [])]
        texts = [
            (choice["index"], choice.get("message"), choice.get("delta")) for choice in choices
        ]
        return [(reply.get("id"), reply.get("output")) for reply in replies], texts

    first_reply = send_request(body)
    editor.user.delete_file(editor.matter_id, file_id)
    assert send_request(body) == first_reply
    send_request(body | {"temperature": 0.25}, 404)


@pytest.mark.parametrize("loss", ["matter", "membership"])
def test_keyed_repeat_of_a_search_gets_its_response_without_its_matter(cluster, editor, loss):
    editor.upload_file("lease.txt", "The rent is 100.")
    ben, options = LibraryUser(cluster, "Ben"), {"headers": {"Idempotency-Key": "first"}}
    editor.user.set_member(editor.matter_id, ben, "read")
    tool = {"type": "file_search", "vector_store_ids": [editor.matter_id]}
    body = {"input": "What is the rent?", "tools": [tool], "max_output_tokens": 16}
    response = ben.request_json("POST", "/v1/responses", body, **options)
    if loss == "matter":
        editor.user.request_json("DELETE", f"/v1/vector_stores/{editor.matter_id}")
    else:
        editor.user.set_member(editor.matter_id, ben, None)
    repeat = ben.request_json("POST", "/v1/responses", body, **options)
    assert (repeat["id"], repeat["output"]) == (response["id"], response["output"])
    with ben.open_url("POST", "/v1/responses", body | {"stream": True}, **options) as stream:
        events = [json.loads(line[6:]) for line in stream if line.startswith(b"data: {")]
    assert events[-1]["response"]["output"] == response["output"]
    ben.request_json("POST", "/v1/responses", body | {"input": "Term?"}, 404, **options)
    ben.request_json("POST", "/v1/responses", body, 404, headers={"Idempotency-Key": "second"})


def test_attribute_updates_leave_no_record_each(start_cluster):
    cluster = start_cluster(node_count=2)
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    for index in range(20):
        editor.set_file_state(file_id, index)
    wait_until(lambda: count_records(cluster.nodes[:1]) < 10, 10)
    assert editor.list_files(node=cluster.nodes[1])[0]["attributes"] == {"state": 19}
    assert editor.user.download_file(file_id) == b"The rent is 900."


def test_nodes_order_a_reattached_file_alike_after_restarts(start_cluster):
    cluster = start_cluster(node_count=2)
    editor, restarted = MatterEditor(LibraryUser(cluster, "Ana")), cluster.nodes[1]
    ids = [editor.user.upload_file(None, b"Text %d" % index)["id"] for index in range(4)]
    for file_id in ids:
        editor.request_json("POST", editor.files_path, {"file_id": file_id})
    for file_id in ids[1:3]:
        editor.user.delete_file(editor.matter_id, file_id)
    editor.request_json("POST", editor.files_path, {"file_id": ids[1]})
    restarted.stop(signal.SIGTERM)
    cluster.start_node(restarted)
    editor.request_json("POST", editor.files_path, {"file_id": ids[2]}, node=restarted)
    for node in cluster.nodes:
        assert [file["id"] for file in editor.list_files(node=node)] == ids[::-1]
        page = editor.request_json("GET", f"{editor.files_path}?after={ids[2]}", node=node)
        assert [file["id"] for file in page["data"]] == [ids[1], ids[0]]


def test_library_works_after_the_removal_of_an_emptied_node_with_another_off(
    start_cluster, tmp_path
):
    cluster = start_cluster(node_count=6)
    wait_until_restored(cluster.nodes)
    editor, (other, removed, absent) = MatterEditor(LibraryUser(cluster, "Ana")), cluster.nodes[3:]
    file_id = editor.upload_file("lease.txt", "Text", node=removed)
    stop_and_await_nodes(cluster, [absent, removed])
    erase_store(removed)
    cluster.start_node(removed, wait_until_ready=False)
    wait_until(removed.is_ready)
    cluster.run_command("remove", removed.id)
    assert not cluster.nodes[0].request_json("/v1/cluster")["storage"]["is_restored"]
    editor.set_file_state(file_id, "signed")
    assert [file["attributes"] for file in editor.list_files(node=other)] == [{"state": "signed"}]
    config_path, founder = tmp_path / "member.toml", cluster.nodes[0]
    config_path.write_text(
        f'data_dir = "{founder.data_dir}"\nsecret_file = "{cluster.directory}/secret"\n'
        f'peer_address = "{founder.get_option("--peer-listen")}"\n'
    )
    join_command = run_seqsplit("join-command", "--config", config_path).stdout
    (tmp_path / "secret").write_text(join_command.split()[-1])
    joined = cluster.describe_new_node("spare", secret_file=tmp_path / "secret")
    cluster.start_node(joined, wait_until_ready=False)
    wait_until(lambda: "spare" in other.request_json("/v1/cluster")["storage"]["voters"])
    wait_until(joined.is_ready)
    # The joined store counts once it is verified, which takes a lease's duration with a node off.
    request = ("POST", f"{editor.files_path}/{file_id}", {"attributes": {"state": "final"}})
    wait_until(lambda: joined.request_json("/v1/cluster")["storage"]["is_voting"], 10)
    editor.request_json(*request)
    # The three machines that are missing now can have every copy of a manifest.
    other.stop()
    with editor.user.open_url(
        "POST", f"{editor.files_path}/{file_id}", {"attributes": {}}
    ) as reply:
        assert reply.status == 503
