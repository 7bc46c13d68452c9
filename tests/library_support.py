"""A client of the library's routes, which checks each reply against the node's openapi.json."""

import functools
import json
import re

import jsonschema
from api_support import CHAT_PATH, build_chat_body

BOUNDARY = "b0undary"


def encode_form(content, filename="a.txt", **fields):
    """Returns the body and the headers of a multipart upload."""
    parts = [(f'name="{name}"', value.encode()) for name, value in fields.items()]
    parts.append((f'name="file"; filename="{filename}"', content))
    body = b"".join(
        f"--{BOUNDARY}\r\nContent-Disposition: form-data; {names}\r\n\r\n".encode()
        + value
        + b"\r\n"
        for names, value in parts
    )
    headers = {"Content-Type": f"multipart/form-data; boundary={BOUNDARY}"}
    return body + f"--{BOUNDARY}--\r\n".encode(), headers


def build_file_question(file_id, question="Rent?", **fields):
    parts = [{"type": "file", "file": {"file_id": file_id}}, {"type": "text", "text": question}]
    return build_chat_body(parts, **fields)


class LibraryUser:
    """A new person. `node` is the node that they call."""

    def __init__(self, cluster, name, **fields):
        key = cluster.nodes[0].request_json("/v1/admin/keys", {"name": name, **fields})
        self.id, self.api_key, self.node = key["id"], key["api_key"], cluster.nodes[0]

    @functools.cached_property
    def openapi(self):
        return self.node.request_json("/openapi.json")

    def validate_reply(self, method, path, reply):
        path = path.partition("?")[0]
        if not re.match(
            "/v1/(checklists|files|reviews|vector_stores|search|embeddings|people|admin/orphaned)",
            path,
        ):
            return
        (success,) = [
            operations[method.lower()]["responses"]["200"]
            for pattern, operations in self.openapi["paths"].items()
            if re.fullmatch(re.sub(r"{\w+}", "[^/]+", pattern), path)
        ]
        components = self.openapi["components"]
        if "$ref" in success:
            success = components["responses"][success["$ref"].rsplit("/")[-1]]
        schema = success["content"]["application/json"]["schema"]
        jsonschema.Draft202012Validator({**schema, "components": components}).validate(reply)

    def open_url(self, method, path, body=None, matter_id=None, headers=None, node=None):
        headers = (headers or {}) | ({"Seqsplit-Matter": matter_id} if matter_id else {})
        return (node or self.node).open_url(
            path, body, method=method, api_key=self.api_key, headers=headers
        )

    def request_json(self, method, path, body=None, expected_status=200, **options):
        with self.open_url(method, path, body, **options) as response:
            reply = json.load(response)
        assert response.status == expected_status, reply
        if expected_status == 200:
            self.validate_reply(method, path, reply)
        return reply

    def create_matter(self, name="Acme", **fields):
        return self.request_json("POST", "/v1/vector_stores", {"name": name, **fields})["id"]

    def set_member(self, matter_id, person, role, **options):
        """Removes `person` if `role` is None."""
        path = f"/v1/vector_stores/{matter_id}/members/{person.id}"
        if role is None:
            return self.request_json("DELETE", path, **options)
        return self.request_json("PUT", path, {"role": role}, **options)

    def upload_file(self, matter_id, content, expected_status=200, node=None, **fields):
        """Stores the file outside any matter if `matter_id` is None."""
        path = f"/v1/vector_stores/{matter_id}/files" if matter_id else "/v1/files"
        body, headers = encode_form(content, **fields)
        return self.request_json("POST", path, body, expected_status, headers=headers, node=node)

    def delete_file(self, matter_id, file_id, **options):
        path = f"/v1/vector_stores/{matter_id}/files/{file_id}"
        return self.request_json("DELETE", path, **options)

    def list_file_ids(self, matter_id, **options):
        path = f"/v1/vector_stores/{matter_id}/files" if matter_id else "/v1/files"
        reply = self.request_json("GET", path + "?limit=10000", **options)
        return {file["id"] for file in reply["data"]}

    def list_matter_ids(self, **options):
        reply = self.request_json("GET", "/v1/vector_stores?limit=10000", **options)
        return {matter["id"] for matter in reply["data"]}

    def download_file(self, file_id, **options):
        with self.open_url("GET", f"/v1/files/{file_id}/content", **options) as response:
            content = response.read()
        assert response.status == 200, content
        return content

    def count_cached_tokens(self, file_id, question="Rent?", **options):
        """Asks about the file, and returns how many tokens of the prompt were cached."""
        reply = self.request_json(
            "POST", CHAT_PATH, build_file_question(file_id, question), **options
        )
        return reply["usage"]["prompt_tokens_details"]["cached_tokens"]
