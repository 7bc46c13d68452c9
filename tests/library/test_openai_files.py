"""Files, vector stores and file batches through OpenAI's unmodified SDK."""

import base64
import hashlib
import json
import random

import openai
import pytest
from api_support import CHAT_PATH, build_chat_body, build_pdf, create_openai_client, read_prompt
from document_support import build_annotated_docx
from library_support import LibraryUser, build_file_question, encode_form


@pytest.fixture
def user(cluster):
    return LibraryUser(cluster, "Ana")


@pytest.fixture
def clients(cluster, user):
    return [create_openai_client(node, user.api_key) for node in cluster.nodes]


def test_uploaded_file_is_on_every_node_until_it_is_deleted(clients, user):
    content = build_pdf(["Rent is 5.", "Term is 3 years."])
    assert list(clients[1].files.list()) == []
    file = clients[0].files.create(file=('Miete "ü" 50%.pdf', content), purpose="user_data")
    assert (file.filename, file.bytes) == ('Miete "ü" 50%.pdf', len(content))
    assert (file.sha256, file.page_count) == (hashlib.sha256(content).hexdigest(), 2)
    assert user.request_json("GET", f"/v1/files/{file.id}")["uploaded_by"] == user.id
    for client in clients:
        assert list(client.files.list()) == [client.files.wait_for_processing(file.id)] == [file]
        assert list(client.files.list(purpose="batch")) == []
        assert client.files.content(file.id).read() == content
    assert clients[2].files.delete(file.id).deleted
    for client in clients:
        assert list(client.files.list()) == []
        for call in (client.files.retrieve, client.files.content, client.files.delete):
            with pytest.raises(openai.NotFoundError):
                call(file.id)


def test_file_id_part_gives_the_prompt_of_the_same_bytes(cluster):
    client, content = create_openai_client(cluster.nodes[1]), build_pdf(["Rent is 5.", ""])
    file = client.files.create(file=("lease.pdf", content), purpose="user_data")
    inline = {"filename": "lease.pdf", "file_data": base64.b64encode(content).decode()}
    question = {"type": "input_text", "text": "Rent?"}
    replies = [
        client.responses.with_raw_response.create(
            model="any",
            input=[{"role": "user", "content": [{"type": "input_file", **fields}, question]}],
            max_output_tokens=2,
        )
        for fields in ({"file_id": file.id}, inline)
    ]
    ids = [reply.parse().id for reply in replies]
    ids.append(cluster.nodes[2].request_json(CHAT_PATH, build_file_question(file.id))["id"])
    (prompt,) = {read_prompt(cluster, response_id) for response_id in ids}
    assert "Document: lease.pdf\n\nRent is 5." in prompt
    assert "pages have no text: 2" in replies[0].headers["Seqsplit-Warning"]
    cluster.verify_response(ids[0])


def test_text_has_typed_ranges(user):
    text = "Prix: 5 € [deleted: net] [inserted: gross]\fTerm [comment by Bo: Long.]"
    file = user.upload_file(None, build_annotated_docx(text))
    reply = user.request_json("GET", f"/v1/files/{file['id']}/text")
    encoded = reply["text"].encode()
    assert [
        (item["type"], encoded[item["begin"] : item["end"]].decode()) for item in reply["ranges"]
    ] == [
        *(("page", page) for page in reply["text"].split("\f")),
        ("comment", "[comment by Bo: Long.]"),
        ("deletion", "[deleted: net]"),
        ("insertion", "[inserted: gross]"),
    ]
    assert file["page_count"] == 2


def test_vector_store_life_cycle(clients):
    first, second, third = (client.vector_stores for client in clients)
    file = clients[0].files.create(file=("a.txt", b"Rent is 5."), purpose="assistants")
    store = first.create(name="Acme", file_ids=[file.id], metadata={"client": "7"})
    assert (store.file_counts.completed, store.expires_after) == (1, None)
    assert list(second.list()) == [third.retrieve(store.id)] == [store]
    policy = {"anchor": "last_active_at", "days": 7}
    store = second.update(store.id, name="Acme Ltd", expires_after=policy)
    assert (store.name, store.metadata) == ("Acme Ltd", {"client": "7"})
    assert store.expires_at == store.last_active_at + 7 * 86400
    assert third.update(store.id, expires_after=None).expires_at is None

    scope = {"vector_store_id": store.id}
    second.files.update(file.id, attributes={"year": 2024, "signed": True}, **scope)
    assert third.files.retrieve(file.id, **scope).attributes == {"year": 2024, "signed": True}
    assert [part.text.strip() for part in third.files.content(file.id, **scope)] == ["Rent is 5."]
    assert first.files.delete(file.id, **scope).deleted
    assert list(third.files.list(store.id)) == []
    assert second.files.create_and_poll(file.id, **scope).status == "completed"
    clients[0].files.delete(file.id)
    assert third.retrieve(store.id).file_counts.total == 0

    kept = first.files.upload_and_poll(file=("b.txt", b"Term is 3."), **scope)
    assert second.delete(store.id).deleted
    assert list(third.list()) == []
    assert clients[2].files.content(kept.id).read() == b"Term is 3."


def test_batch_reports_each_file_and_a_list_survives_deletions(clients):
    stores = clients[0].vector_stores
    store = stores.create(name="Batch")
    files = [(f"{index}.txt", f"Contract {index}".encode()) for index in range(11)]
    batch = stores.file_batches.upload_and_poll(store.id, files=[*files, ("a.bin", b"\0\1\2")])
    assert (batch.status, batch.file_counts.completed, batch.file_counts.failed) == (
        "completed",
        11,
        1,
    )
    batches = clients[1].vector_stores.file_batches
    assert batches.cancel(batch.id, vector_store_id=store.id) == batch
    (failed,) = batches.list_files(batch.id, vector_store_id=store.id, filter="failed")
    assert "zero bytes" in failed.last_error.message
    assert clients[2].files.content(failed.id).read() == b"\0\1\2"
    with pytest.raises(openai.UnprocessableEntityError, match="zero bytes"):
        clients[2].chat.completions.create(
            model="any", messages=build_file_question(failed.id)["messages"]
        )

    ids = [file.id for file in stores.files.list(store.id, limit=5)]
    assert [file.id for file in stores.files.list(store.id, limit=5, order="asc")] == ids[::-1]
    assert [file.id for file in stores.files.list(store.id, limit=2, before=ids[5])] == ids[:5]
    deleted_ids = [
        stores.files.delete(file.id, vector_store_id=store.id).id
        for file in stores.files.list(store.id, limit=5)
    ]
    assert deleted_ids == ids and len(set(ids)) == 12


def test_upload_to_the_same_path_is_idempotent(cluster, user):
    matter_id = user.create_matter()

    def upload_to_path(path, content, node):
        return user.upload_file(
            matter_id, content, node=node, attributes=json.dumps({"path": path})
        )["id"]

    (file_id,) = {upload_to_path("x/a.txt", b"Rent is 5.", node) for node in cluster.nodes}
    other_ids = {
        upload_to_path("y/a.txt", b"Rent is 5.", None),
        upload_to_path("x/a.txt", b"Rent is 6.", None),
    }
    assert user.list_file_ids(matter_id) - other_ids == {file_id} and len(other_ids) == 2
    assert user.list_file_ids(None) == set()


def test_upload_with_an_encoding_replaces_its_failed_attempt(user):
    matter_id = user.create_matter()
    path = f"/v1/vector_stores/{matter_id}/files"
    body, headers = encode_form(
        "Die Miete beträgt 5 €.".encode("cp1252"), attributes='{"path": "a"}'
    )
    failed, repeated, converted = (
        user.request_json("POST", path + query, body, headers=headers)
        for query in ("", "", "?encoding=windows-1252")
    )
    assert (failed["status"], repeated["id"], converted["status"]) == (
        "failed",
        failed["id"],
        "completed",
    )
    assert user.list_file_ids(matter_id) == {converted["id"]}


def test_largest_file_returns_whole_and_a_larger_one_is_refused(cluster, user):
    content = random.Random(1).randbytes(32 << 20)
    file = user.upload_file(None, content, purpose="seqsplit.data")
    assert user.download_file(file["id"], node=cluster.nodes[2]) == content
    assert user.list_file_ids(None) == set()
    user.request_json("DELETE", f"/v1/files/{file['id']}")
    assert "limit" in user.upload_file(None, content + b"x", 413)["error"]["message"]


def test_bad_input_names_its_cause_and_stores_nothing(user):
    matter_id = user.create_matter()
    matter_path = f"/v1/vector_stores/{matter_id}"
    own_id = user.upload_file(None, b"Text")["id"]
    form, form_headers = encode_form(b"Text")
    for suffix, body, status, cause in [
        ("/files", form[:-12], 400, "last boundary"),
        ("/files", form.replace(b'name="file"', b'name="data"'), 400, "no field 'file'"),
        ("/files", form.replace(b"\r\n\r\n", b"\r\n"), 400, "header has no end"),
        ("/files", encode_form(b"Text", attributes="[1]")[0], 400, "'attributes'"),
        ("/files", encode_form(b"Text", colour="red")[0], 400, "'colour'"),
        ("/files", encode_form(b"Text", filename="a" * 2000)[0], 400, "'filename'"),
        ("/files", {}, 400, "'file_id'"),
        ("/files", {"file_id": own_id, "attributes": {"a": {}}}, 400, "'attributes'"),
        ("/file_batches", {"file_ids": []}, 400, "'file_ids'"),
        ("/file_batches", {"file_ids": [own_id, "file-1"]}, 404, "No file"),
        ("", {"expires_after": {"anchor": "last_active_at", "days": 0}}, 400, "days"),
        ("", {"expires_after": {"anchor": "created_at", "days": 1}}, 400, "anchor"),
        ("", {"name": 5}, 400, "'name'"),
    ]:
        headers = form_headers if isinstance(body, bytes) else None
        reply = user.request_json("POST", matter_path + suffix, body, status, headers=headers)
        assert cause in reply["error"]["message"]
    assert user.list_file_ids(matter_id) == set()
    part = {"type": "file", "file": {"file_id": own_id, "file_data": "UmVudA=="}}
    user.request_json("POST", CHAT_PATH, build_chat_body([part]), 400)
