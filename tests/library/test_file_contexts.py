"""Members share only the context of a matter's files, and a deleted file leaves none."""

import base64
import uuid

import pytest
from api_support import CHAT_PATH, build_chat_body
from library_support import LibraryUser, build_file_question
from local_cluster import LocalCluster, wait_until
from store_support import find_record_key, has_stored_bytes

# The model has one token for each byte.
TEXT_BYTE_COUNT = 1536
SECRET_BYTE_COUNT = 256
SEARCH_TOOL = {"type": "file_search", "ranking_options": {"ranker": "none"}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("contexts") / "cluster"
    with LocalCluster(directory, node_count=2, model="random:tiny,positions=4096") as cluster:
        yield cluster


def generate_text(byte_count=SECRET_BYTE_COUNT):
    return " ".join(uuid.uuid4().hex[:7] for _ in range(byte_count // 8))


class SharedFile:
    def __init__(self, cluster):
        self.ana, self.ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
        self.matter_id = self.ana.create_matter()
        self.ana.set_member(self.matter_id, self.ben, "edit")
        self.text = generate_text(TEXT_BYTE_COUNT)
        self.id = self.upload_copy()
        self.part = {"type": "input_file", "file_id": self.id}

    def upload_copy(self):
        return self.ana.upload_file(self.matter_id, self.text.encode())["id"]

    def count_cached_tokens(self):
        """Asks about another file with the same name and text."""
        return self.ana.count_cached_tokens(self.upload_copy())


@pytest.fixture
def file(cluster):
    return SharedFile(cluster)


@pytest.fixture(scope="module")
def unsplit_cluster(tmp_path_factory):
    """Only node0 computes, so the planner cannot prefer a new split to a partly cached prompt."""
    directory = tmp_path_factory.mktemp("unsplit") / "cluster"
    with LocalCluster(directory, node_count=2, model="random:tiny,positions=4096") as cluster:
        cluster.run_command("drain", "node1")
        wait_until(lambda: cluster.nodes[0].get_members()["node1"]["is_draining"])
        wait_until(cluster.nodes[0].is_ready)
        yield cluster


def create_response(user, parts, matter_id=None, **fields):
    body = {"input": [{"role": "user", "content": parts}], "max_output_tokens": 1, "temperature": 0}
    return user.request_json("POST", "/v1/responses", body | fields, matter_id=matter_id)


def get_cached_count(response):
    return response["usage"]["input_tokens_details"]["cached_tokens"]


def build_text_part(text, **fields):
    return {"type": "input_text", "text": text, **fields}


@pytest.mark.parametrize(
    "position",
    ["after", "before", "as a file", "instructions", "attached to a follow-up", "search"],
)
def test_private_text_is_cached_only_for_its_author(unsplit_cluster, position):
    file = SharedFile(unsplit_cluster)
    secret = generate_text()

    def ask(user):
        parts, fields = [file.part, build_text_part(secret, is_file=position == "as a file")], {}
        if position == "before":
            parts.reverse()
        elif position == "instructions":
            parts, fields = parts[:1], {"instructions": secret}
        elif position == "attached to a follow-up":
            fields = {"previous_response_id": create_response(user, parts[:1])["id"]}
            parts = [
                {"type": "input_file", "file_data": base64.b64encode(secret.encode()).decode()}
            ]
        elif position == "search":
            parts = [build_text_part(f"{file.text[:7]} {secret}")]
            fields = {"tools": [SEARCH_TOOL | {"vector_store_ids": [file.matter_id]}]}
        return create_response(user, parts, **fields)

    token_count = ask(file.ana)["usage"]["input_tokens"]
    wait_until(lambda: get_cached_count(ask(file.ana)) > token_count - SECRET_BYTE_COUNT / 2)
    cached_count = get_cached_count(ask(file.ben))
    if position in ("after", "as a file"):
        assert TEXT_BYTE_COUNT - 64 <= cached_count <= TEXT_BYTE_COUNT + 64
    else:
        assert cached_count == 0


def test_private_follow_up_has_the_context_of_its_earlier_turn(unsplit_cluster):
    file = SharedFile(unsplit_cluster)
    first = create_response(file.ana, [file.part, build_text_part(generate_text())])
    fields = {"previous_response_id": first["id"]}
    follow_up = create_response(file.ana, [build_text_part("Term?")], **fields)
    assert get_cached_count(follow_up) >= TEXT_BYTE_COUNT + SECRET_BYTE_COUNT - 64


@pytest.mark.parametrize("is_private", [False, True])
def test_job_after_the_deletion_does_not_cache_the_file(file, is_private):
    matter_id = None if is_private else file.matter_id
    first_id = create_response(file.ben, [file.part], matter_id)["id"]
    file.ana.delete_file(file.matter_id, file.id)
    create_response(file.ben, [build_text_part("Term?")], matter_id, previous_response_id=first_id)
    assert file.count_cached_tokens() == 0


def test_file_that_is_attached_again_is_cached_again(file):
    file.ana.create_matter(file_ids=[file.id])
    file.ana.delete_file(file.matter_id, file.id)
    file.ana.request_json("POST", f"/v1/vector_stores/{file.matter_id}/files", {"file_id": file.id})
    wait_until(lambda: file.ben.count_cached_tokens(file.id) >= TEXT_BYTE_COUNT - 64)


def test_deletion_erases_the_context_of_a_file_that_a_newer_matter_has_too(file):
    file.ana.create_matter(file_ids=[file.id])
    file.ana.request_json("POST", CHAT_PATH, build_file_question(file.id), matter_id=file.matter_id)
    file.ana.delete_file(file.matter_id, file.id)
    assert file.count_cached_tokens() == 0


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize("task", [{"columns": [{"question": "Rent?"}]}, {"question": "Rent?"}])
def test_deletion_erases_the_records_of_the_steps_that_read_the_file(file, task, is_private):
    options = {"matter_id": None if is_private else file.matter_id}
    other_id = file.ana.upload_file(file.matter_id, b"The term is 5 years.")["id"]
    body = {"documents": [{"file_id": file.id}, {"file_id": other_id}]} | task
    path = f"/v1/reviews/{file.ben.request_json('POST', '/v1/reviews', body, **options)['id']}"
    results = file.ben.request_json("POST", f"{path}/run", {}, **options)["results"]

    def list_prompts():
        records = file.ben.request_json("GET", "/v1/records", **options)["data"]
        prompts = {}
        for record in records:
            input_path = f"/v1/responses/{record['id']}/input_items"
            with file.ben.open_url("GET", input_path, **options) as response:
                prompts[record["id"]] = response.read().decode()
        return prompts

    prompts = list_prompts()
    erased_ids = {id for id, prompt in prompts.items() if file.text in prompt}
    kept_ids = {id for id, prompt in prompts.items() if "The term is 5 years." in prompt}
    assert erased_ids and kept_ids
    file.ana.delete_file(file.matter_id, file.id)
    for id in erased_ids:
        file.ben.request_json("GET", f"/v1/records/{id}", None, 404, **options)
    wait_until(lambda: erased_ids.isdisjoint(list_prompts()))
    assert kept_ids <= set(list_prompts())
    assert file.ben.request_json("GET", path, **options)["results"] == results


def test_deletion_of_a_matter_erases_the_steps_of_a_private_review(cluster, file):
    body = {"documents": [{"file_id": file.id}], "columns": [{"question": "Rent?"}]}
    path = f"/v1/reviews/{file.ben.request_json('POST', '/v1/reviews', body)['id']}/run"
    file.ben.request_json("POST", path, {})
    records = file.ben.request_json("GET", "/v1/records")["data"]
    own_id = file.ben.request_json("POST", CHAT_PATH, build_chat_body())["id"]
    nodes = cluster.nodes
    keys = [key for item in records for node in nodes if (key := find_record_key(node, item["id"]))]
    file.ana.request_json("DELETE", f"/v1/vector_stores/{file.matter_id}")
    assert keys
    assert [item["id"] for item in file.ben.request_json("GET", "/v1/records")["data"]] == [own_id]
    wait_until(lambda: not any(has_stored_bytes(node, *keys) for node in nodes))
    for record in records:
        file.ben.request_json("GET", f"/v1/records/{record['id']}", None, 404)
        file.ben.request_json("POST", f"/v1/records/{record['id']}/cancel", {}, 404)
    file.ben.request_json("GET", f"/v1/records/{own_id}")
