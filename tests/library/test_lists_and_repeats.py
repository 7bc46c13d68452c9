"""OpenAI's SDK gets every item of a list, and a repeated request creates nothing twice."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from api_support import create_openai_client
from library_support import LibraryUser, encode_form

ITEM_COUNT = 7


@pytest.fixture
def user(cluster):
    return LibraryUser(cluster, "Ana")


@pytest.fixture
def clients(cluster, user):
    return [create_openai_client(node, user.api_key) for node in cluster.nodes]


def upload_files(user, count):
    return [user.upload_file(None, f"Contract {index}".encode())["id"] for index in range(count)]


def create_list(kind, user, client):
    """Returns the IDs from the oldest, and the functions that list the items and delete one."""
    stores = client.vector_stores
    if kind == "matters":
        return [user.create_matter() for _ in range(ITEM_COUNT)], stores.list, stores.delete
    ids = upload_files(user, ITEM_COUNT)
    if kind == "files":
        # This call has no parameter `before`.
        return ids, lambda **query: client.files.list(extra_query=query), client.files.delete
    # The order of the attachments differs from that of the IDs.
    matter_id, ids = user.create_matter(), ids[1::2] + ids[::2]
    batch_id = stores.file_batches.create(matter_id, file_ids=ids).id

    def list_files(**query):
        if kind == "matter files":
            return stores.files.list(matter_id, **query)
        return stores.file_batches.list_files(batch_id, vector_store_id=matter_id, **query)

    return ids, list_files, lambda file_id: user.delete_file(matter_id, file_id)


@pytest.mark.parametrize("kind", ["matters", "files", "matter files", "batch files"])
def test_loop_yields_every_item_in_order(user, clients, kind):
    ids, list_items, delete_item = create_list(kind, user, clients[1])
    for order, has_after, has_before in itertools.product(["asc", "desc"], [0, 1], [0, 1]):
        ordered_ids = ids if order == "asc" else ids[::-1]
        query = {"after": ordered_ids[0]} if has_after else {}
        query |= {"before": ordered_ids[-1]} if has_before else {}
        if kind == "files" and has_after:
            continue  # `extra_query` would override the SDK's own cursor.
        listed_ids = [item.id for item in list_items(order=order, limit=2, **query)]
        assert listed_ids == ordered_ids[has_after : len(ids) - has_before], (order, query)
    for order in ("desc", "asc"):
        listed_ids = []
        for item in list_items(order=order, limit=2):
            listed_ids.append(item.id)
            if len(listed_ids) % 2 == 0:  # The next page's cursor.
                delete_item(item.id)
        assert listed_ids == (ids if order == "asc" else ids[::-1])
        ids = [item_id for item_id in ids if item_id not in listed_ids[1::2]]


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_loop_yields_every_input_item_in_order(clients, order):
    texts = [f"Message {index}" for index in range(ITEM_COUNT)]
    roles = itertools.cycle(["user", "assistant"])
    messages = [{"role": next(roles), "content": text} for text in texts]
    response = clients[0].responses.create(model="any", input=messages, max_output_tokens=1)
    items = clients[1].responses.input_items.list(response.id, order=order, limit=2)
    assert [item.content[0].text for item in items] == (texts if order == "asc" else texts[::-1])


def test_every_list_with_an_order_has_a_test_with_the_sdk(user):
    def has_order(operation):
        parameters = operation.get("parameters", [])
        return any((item.get("name") or item["$ref"]).endswith("order") for item in parameters)

    paths = user.openapi["paths"]
    assert {path for path in paths if has_order(paths[path].get("get", {}))} == {
        "/v1/files",
        "/v1/responses/{id}/input_items",
        "/v1/vector_stores",
        "/v1/vector_stores/{id}/files",
        "/v1/vector_stores/{id}/file_batches/{child_id}/files",
    }


def test_list_of_checklists_continues_after_changes_and_deletions(user):
    body = {"name": "Lease", "columns": [{"question": "Rent?"}]}
    ids = [user.request_json("POST", "/v1/checklists", body)["id"] for _ in range(4)]
    first_page = user.request_json("GET", "/v1/checklists?limit=2")
    user.request_json("DELETE", f"/v1/checklists/{first_page['last_id']}")
    user.request_json("PUT", f"/v1/checklists/{ids[0]}", body | {"name": "Edited"})
    second_page = user.request_json("GET", f"/v1/checklists?after={first_page['last_id']}")
    assert [item["id"] for item in first_page["data"] + second_page["data"]] == ids[::-1]


def test_later_attachments_keep_the_attributes_and_the_batches(user, clients):
    matter_id, ids = user.create_matter(), upload_files(user, 3)
    batches = [client.vector_stores.file_batches for client in clients]
    batch_ids = [batches[0].create(matter_id, file_ids=ids[:1], attributes={"client": "acme"}).id]
    with ThreadPoolExecutor() as executor:
        batch_ids += executor.map(lambda api: api.create(matter_id, file_ids=ids).id, batches)
    file = clients[0].vector_stores.files.create(matter_id, file_id=ids[0])
    assert file.attributes == {"client": "acme"}
    assert [
        batches[2].retrieve(batch_id, vector_store_id=matter_id).file_counts.total
        for batch_id in batch_ids
    ] == [1, 3, 3, 3]


def test_overlapping_uploads_to_one_path_store_one_file(cluster, user):
    matter_id = user.create_matter()

    def upload_file(node):
        return user.upload_file(matter_id, b"Rent", node=node, attributes='{"path": "a"}')["id"]

    with ThreadPoolExecutor() as executor:
        (file_id,) = set(executor.map(upload_file, cluster.nodes))
    assert user.list_file_ids(matter_id) == {file_id}


def test_repeat_with_an_idempotency_key_returns_the_first_object(user, clients):
    options = {"extra_headers": {"Idempotency-Key": "first"}}

    def create_objects(client):
        file = client.files.create(file=("a.txt", b"Rent"), purpose="assistants", **options)
        matter = client.vector_stores.create(name="Acme", file_ids=[file.id], **options)
        batch = client.vector_stores.file_batches.create(matter.id, file_ids=[file.id], **options)
        return file.id, matter.id, batch.id

    ((file_id, matter_id, _),) = set(map(create_objects, clients))
    assert (user.list_file_ids(None), user.list_matter_ids()) == ({file_id}, {matter_id})
    with pytest.raises(openai.UnprocessableEntityError):
        clients[0].files.create(file=("a.txt", b"Term"), purpose="assistants", **options)


@pytest.mark.parametrize("order", ["asc", "desc"])
@pytest.mark.parametrize("writer_index", [0, 1], ids=["same node", "other node"])
def test_loop_that_attaches_each_file_again_yields_each_once(user, clients, order, writer_index):
    matter_id, ids = user.create_matter(), upload_files(user, ITEM_COUNT)
    reader, writer = clients[0].vector_stores, clients[writer_index].vector_stores
    writer.file_batches.create(matter_id, file_ids=ids)
    for _ in range(2):
        listed_ids = []
        files = reader.files.list(matter_id, order=order, limit=3)
        for file in itertools.islice(files, 2 * ITEM_COUNT):
            listed_ids.append(file.id)
            writer.files.delete(file.id, vector_store_id=matter_id)
            writer.files.create(matter_id, file_id=file.id)
        assert listed_ids == (ids if order == "asc" else ids[::-1])


@pytest.mark.parametrize("kind", ["matter", "batch"])
def test_repeat_with_an_idempotency_key_undoes_no_change(user, clients, kind):
    ids = upload_files(user, 2)
    matter_id = user.create_matter() if kind == "batch" else None

    def create_object(client):
        options = {
            "file_ids": ids,
            "extra_body": {"attributes": {"status": "draft"}},
            "extra_headers": {"Idempotency-Key": "first"},
        }
        if kind == "matter":
            return client.vector_stores.create(name="Acme", **options).id
        return client.vector_stores.file_batches.create(matter_id, **options).id

    created_id = create_object(clients[0])
    matter_id, files = matter_id or created_id, clients[0].vector_stores.files
    files.delete(ids[0], vector_store_id=matter_id)
    files.update(ids[1], vector_store_id=matter_id, attributes={"status": "signed"})
    assert create_object(clients[1]) == created_id
    clients[0].files.delete(ids[0])
    assert create_object(clients[2]) == created_id
    assert [(file.id, file.attributes) for file in files.list(matter_id)] == [
        (ids[1], {"status": "signed"})
    ]


def test_repeated_upload_with_an_idempotency_key_keeps_updated_attributes(user):
    path = f"/v1/vector_stores/{user.create_matter()}/files"
    body, headers = encode_form(b"Rent", "a.txt", attributes='{"status": "draft"}')
    headers["Idempotency-Key"] = "first"
    file_id = user.request_json("POST", path, body, headers=headers)["id"]
    user.request_json("POST", f"{path}/{file_id}", {"attributes": {"status": "signed"}})
    file = user.request_json("POST", path, body, headers=headers)
    assert (file["id"], file["attributes"]) == (file_id, {"status": "signed"})
