"""file_search distinguishes two files of one name in different directories."""

import json

from library_support import LibraryUser


def ask_about_second_file(cluster, paths):
    """Returns the prompt, the cited IDs and the files' IDs, for an answer that names paths[1]."""
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    file_ids = [
        user.upload_file(
            matter_id,
            f"The rent is ${rent}.".encode(),
            filename=path.rpartition("/")[2],
            attributes=json.dumps({"path": path}),
        )["id"]
        for path, rent in zip(paths, [500, 900], strict=True)
    ]
    schema = {"const": f" It is $900, see {paths[1]} "}
    body = {
        "input": "What is the rent of the second unit?",
        "tools": [{"type": "file_search", "vector_store_ids": [matter_id]}],
        "text": {"format": {"type": "json_schema", "name": "answer", "schema": schema}},
        "max_output_tokens": 100,
    }
    response = user.request_json("POST", "/v1/responses", body)
    tokens = user.request_json("GET", f"/v1/records/{response['id']}")["prompt_tokens"]
    prompt = bytes(token for token in tokens if token < 256).decode()
    annotations = response["output"][-1]["content"][0]["annotations"]
    return prompt, [annotation["file_id"] for annotation in annotations], file_ids


def test_prompt_and_citations_distinguish_files_of_one_name(cluster):
    paths = ["Unit 1/lease.txt", "Unit 2/lease.txt"]
    prompt, cited_ids, file_ids = ask_about_second_file(cluster, paths)
    assert all(path in prompt for path in paths)
    assert cited_ids == file_ids[1:]


def test_search_finds_a_file_by_its_current_path(cluster):
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    attributes = json.dumps({"path": "Harlow/lease.txt"})
    file = user.upload_file(matter_id, b"Rent", filename="lease.txt", attributes=attributes)
    path = f"/v1/vector_stores/{matter_id}"

    def count_hits(query):
        body = {"query": query, "ranking_options": {"ranker": "none"}}
        return len(user.request_json("POST", f"{path}/search", body)["data"])

    assert (count_hits("Harlow"), count_hits("Acme")) == (1, 0)
    body = {"attributes": {"path": "Acme/lease.txt"}}
    user.request_json("POST", f"{path}/files/{file['id']}", body)
    assert (count_hits("Harlow"), count_hits("Acme")) == (0, 1)
