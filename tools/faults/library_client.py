"""A person who creates, changes, lists and deletes library objects through every node."""

import http.client
import json
import random
import ssl
import urllib.error
import urllib.request
import uuid
from typing import Any

from seqsplit_client import ApiError, UnavailableError

from faults.history import Event
from faults.recorder import Recorder

CHANGE_INTERVAL_S = 1
REPLY_TIMEOUT_S = 30
OBJECT_COUNT = 8  # That the client of one node changes at a time.
DELETE_PROBABILITY = 0.25
MATTERS_PATH = "/v1/vector_stores"
COLUMNS = [{"question": "What is the rent?"}]
DOCUMENTS = [{"name": "lease.txt", "text": "The rent is 900."}]
# By kind. A table's or a checklist's key is also its ID.
KEY_PREFIXES = {"matter": "matter_", "file": "file_", "table": "rev_", "checklist": "chk_"}


def build_content(key: str) -> str:
    return f"The lease {key} has a rent of 900."


def encode_upload(key: str, value: str) -> tuple[bytes, str]:
    """Returns the body and the content type of a multipart form."""
    boundary = uuid.uuid4().hex
    parts = {
        'name="attributes"': json.dumps({"label": f"{key} {value}"}),
        f'name="file"; filename="{key}.txt"': build_content(key),
    }
    body = "".join(
        f"--{boundary}\r\nContent-Disposition: form-data; {names}\r\n\r\n{text}\r\n"
        for names, text in parts.items()
    )
    return f"{body}--{boundary}--\r\n".encode(), f"multipart/form-data; boundary={boundary}"


class LibraryClient:
    """Thread-safe. Each object has one writer, and a label with its key and a unique value.

    No request is repeated. An object is not changed again after an unconfirmed change.
    """

    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._tls_context = ssl.create_default_context(cafile=recorder.ca_file)
        body = {"name": "faults-library"}
        self._key = recorder.admin_client.request_json("POST", "/v1/admin/keys", body)
        self._client = recorder.create_client(self._key["api_key"])
        self._matter_id = self._client.request_json("POST", MATTERS_PATH, body)["id"]
        self._paths = {
            "matter": MATTERS_PATH,
            "file": f"{MATTERS_PATH}/{self._matter_id}/files",
            "table": "/v1/reviews",
            "checklist": "/v1/checklists",
        }

    def _send_request(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | None = None,
        content_type: str = "application/json",
    ) -> bytes:
        """Makes one attempt. Raises UnavailableError after 503 or without a reply."""
        headers = {"Authorization": f"Bearer {self._key['api_key']}", "Content-Type": content_type}
        if path.startswith(("/v1/reviews", "/v1/checklists")):
            headers["Seqsplit-Matter"] = self._matter_id
        request = urllib.request.Request(url + path, body, headers, method=method)
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self._tls_context)
        )
        try:
            try:
                with opener.open(request, timeout=REPLY_TIMEOUT_S) as response:
                    return bytes(response.read())
            except urllib.error.HTTPError as error:
                message = error.read().decode(errors="replace")
                if error.code == http.client.SERVICE_UNAVAILABLE:
                    raise UnavailableError(message) from error
                raise ApiError(error.code, "http_error", message, 0) from error
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{type(error).__name__}: {error}") from error

    def _write_object(
        self, url: str, kind: str, key: str, object_id: str | None, value: str | None
    ) -> str:
        """Returns its ID. Creates it if `object_id` is None, and deletes it if `value` is None."""
        path, label = self._paths[kind], f"{key} {value}"
        body: dict[str, Any]
        if value is None:
            reply = self._send_request(url, "DELETE", f"{path}/{object_id}")
        elif kind == "file" and object_id is None:
            reply = self._send_request(url, "POST", path, *encode_upload(key, value))
        elif kind in ("file", "matter"):
            body = {"attributes": {"label": label}} if kind == "file" else {"name": label}
            path += f"/{object_id}" if object_id else ""
            reply = self._send_request(url, "POST", path, json.dumps(body).encode())
        else:
            body = {"name": label, "columns": COLUMNS}
            body |= {"documents": DOCUMENTS} if kind == "table" else {}
            reply = self._send_request(url, "PUT", f"{path}/{key}", json.dumps(body).encode())
        return str(json.loads(reply)["id"])

    def run_changes(self, node_id: str, seed: int) -> None:
        """Alternates between a change and a list on one node, until the recorder stops."""
        generator = random.Random(f"{seed}-library-{node_id}")
        url = self._recorder.node_urls[node_id]
        objects: list[tuple[str, str, str]] = []  # The kind, the key and the ID.
        is_available = True
        while not self._recorder.is_stopping.wait(CHANGE_INTERVAL_S):
            # Each unconfirmed change leaves an object, so a node that is down only gets lists.
            if is_available:
                value: str | None = uuid.uuid4().hex
                object_id: str | None = None
                if generator.randrange(OBJECT_COUNT) < len(objects):
                    kind, key, object_id = objects.pop(generator.randrange(len(objects)))
                    value = None if generator.random() < DELETE_PROBABILITY else value
                else:
                    kind = generator.choice(list(KEY_PREFIXES))
                    key = KEY_PREFIXES[kind] + uuid.uuid4().hex
                fields = {"node_id": node_id, "kind": kind, "key": key, "value": value}
                with self._recorder.record_event("library_write", **fields):
                    object_id = self._write_object(url, kind, key, object_id, value)
                    objects += [(kind, key, object_id)] if value else []
            is_available = self.list_objects(url, generator.choice(list(KEY_PREFIXES)), node_id)

    def list_objects(
        self, url: str, kind: str, node_id: str | None = None, **extra_fields: Any
    ) -> bool:
        """Returns whether the node has replied. Also downloads one of the listed files."""
        items: list[Event] = []
        with self._recorder.record_event(
            "library_list", node_id=node_id, kind=kind, **extra_fields
        ) as fields:
            page = json.loads(self._send_request(url, "GET", f"{self._paths[kind]}?limit=10000"))
            items = [item for item in page["data"] if item["id"] != self._matter_id]
            fields["labels"] = [get_label(kind, item) for item in items]
        if kind == "file" and items:
            item = random.choice(items)
            key = get_label(kind, item).split()[0]
            with self._recorder.record_event(
                "library_download", node_id=node_id, key=key, **extra_fields
            ) as download:
                content = self._send_request(url, "GET", f"/v1/files/{item['id']}/content")
                download["is_intact"] = content == build_content(key).encode()
        return bool(fields["status"])

    def list_all_objects(self, url: str, node_id: str | None = None, **extra_fields: Any) -> None:
        for kind in KEY_PREFIXES:
            self.list_objects(url, kind, node_id, is_final=True, **extra_fields)

    def delete_person(self) -> None:
        for matter in self._client.request_json("GET", f"{MATTERS_PATH}?limit=10000")["data"]:
            self._client.request_json("DELETE", f"{MATTERS_PATH}/{matter['id']}")
        path = f"/v1/admin/people/{self._key['person_id']}"
        self._recorder.admin_client.request_json("DELETE", path)


def get_label(kind: str, item: Event) -> str:
    """Returns the key and the value. A file without its text has its status as the value."""
    if kind != "file":
        return str(item["name"])
    key, value = item["attributes"]["label"].split()
    return f"{key} {value if item['status'] == 'completed' else item['status']}"
