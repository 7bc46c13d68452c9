"""Replies, exports, comparisons, stored texts and running tables stay within the memory bound."""

import contextlib
import http.client
import json
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from library_support import LibraryUser

from api.test_request_memory import ALLOWANCE_BYTES, read_memory_bytes

BUDGET_MB = 256
COLUMNS = [{"question": "Rent?"}]
SENTENCE = "The tenant pays the rent on the first day of each month.\n\n"


@pytest.fixture
def user(start_cluster):
    flags = ("--memory-budget-mb", 2 * BUDGET_MB, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, node_count=2)
    return LibraryUser(cluster, "Ana")


@contextlib.contextmanager
def check_memory_bound(node):
    Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    bound_bytes = read_memory_bytes(node, "VmRSS") + (BUDGET_MB << 20) + ALLOWANCE_BYTES
    yield
    assert read_memory_bytes(node, "VmHWM") <= bound_bytes


def open_unread_request(user, method, path):
    """Returns the socket of a request without a body. Its receive buffer has 64 KiB."""
    url = urlsplit(user.node.url)
    connection = socket.socket()
    connection.settimeout(120)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.connect((url.hostname, url.port))
    headers = f"Host: {url.netloc}\r\nAuthorization: Bearer {user.api_key}\r\nContent-Length: 0"
    connection.sendall(f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())
    return connection


def read_header(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


def send_concurrently(user, request_count, path, body=None):
    """Reads each reply to its end, and returns the set of their statuses."""

    def send_request(_):
        with user.node.open_url(path, body, api_key=user.api_key, timeout_s=300) as response:
            response.read()
            return response.status

    with ThreadPoolExecutor(request_count) as executor:
        return set(executor.map(send_request, range(request_count)))


def build_text(byte_count):
    return SENTENCE * (byte_count // len(SENTENCE))


def build_export(text):
    return {"format": "docx", "blocks": [{"runs": [{"text": text}]}]}


@pytest.mark.parametrize(
    "path, build_body",
    [
        ("/v1/exports", lambda size: build_export("a\n" * (2 * size // 3))),
        ("/v1/exports", lambda size: {"format": "docx", "rows": [[0] * 63] + [[]] * (size // 128)}),
        (
            "/v1/comparisons",
            lambda size: {"old_text": "a " * (size // 2), "new_text": "b " * (size // 2)},
        ),
        ("/v1/checks", lambda size: {"text": "a " * (size // 2)}),
    ],
    ids=["lines", "empty_cells", "comparison", "check"],
)
def test_working_memory_beyond_the_budget_is_refused(user, path, build_body):
    with check_memory_bound(user.node):
        assert send_concurrently(user, 1, path, build_body(200_000)) == {200}
        assert send_concurrently(user, 2, path, build_body(2_000_000)) == {503}


def test_largest_comparison_and_export_succeed_with_an_ordinary_budget(start_cluster):
    user = LibraryUser(start_cluster("--memory-budget-mb", 4000, node_count=2), "Ana")
    text = build_text(2_000_000)
    body = {"old_text": text, "new_text": text + "It ends.", "format": "docx"}
    assert send_concurrently(user, 1, "/v1/comparisons", body) == {200}
    assert send_concurrently(user, 1, "/v1/exports", build_export("a\n" * 1_390_000)) == {200}


def test_text_of_many_pages_is_stored_and_read_within_the_memory_bound(user):
    content = b"a" + b"\fa" * 999_999
    with check_memory_bound(user.node):
        path = f"/v1/files/{user.upload_file(None, content)['id']}/text"
        assert {200} <= send_concurrently(user, 6, path) <= {200, 503}
        ranges = user.request_json("GET", path)["ranges"]
    assert len(ranges) == 1_000_000
    assert ranges[-1] == {"type": "page", "begin": 1_999_998, "end": 1_999_999}


def test_unread_documents_of_a_review_stay_within_the_memory_bound(user):
    text = build_text(7_000_000)
    body = {"documents": [{"name": "a", "text": text}], "columns": COLUMNS}
    review = user.request_json("POST", "/v1/reviews", body)
    path = f"/v1/reviews/{review['id']}/documents/{review['documents'][0]['id']}"
    with contextlib.ExitStack() as stack, check_memory_bound(user.node):
        responses = [
            read_header(stack.enter_context(open_unread_request(user, "GET", path)))
            for _ in range(20)
        ]
        assert {response.status for response in responses} == {200, 503}
        connections = [
            stack.enter_context(open_unread_request(user, "GET", path)) for _ in range(80)
        ]
        assert {read_header(connection).status for connection in connections} == {503}
        assert json.load(responses[0])["text"] == text


def test_running_tables_stay_within_the_memory_bound(user):
    documents = [{"name": name, "text": name + build_text(2_000_000)} for name in "abc"]
    columns = [{"question": f"Clause {index}?"} for index in range(14)]
    body = {"documents": documents, "columns": columns}
    review_ids = [user.request_json("POST", "/v1/reviews", body)["id"] for _ in range(4)]
    with contextlib.ExitStack() as stack, check_memory_bound(user.node):
        responses = [
            stack.enter_context(user.open_url("POST", f"/v1/reviews/{id_}/run", {"stream": True}))
            for id_ in review_ids
        ]
        assert [response.status for response in responses] == [200] * 4
        time.sleep(20)  # The steps open at once, and each takes seconds.


def test_warnings_count_towards_the_text_limit_of_a_review(user):
    references, statuses = [], []
    for name in "ab":
        document = {"name": name, "text": "A.", "warnings": [build_text(5_000_000)]}
        body = {"documents": [*references, document], "columns": COLUMNS}
        with user.open_url("PUT", "/v1/reviews/rev_growing", body) as response:
            references = [{"id": item["id"]} for item in json.load(response).get("documents", [])]
        statuses.append(response.status)
    assert statuses == [200, 413]


def test_only_a_download_without_progress_is_cut_after_30_s(user):
    content = random.Random(0).randbytes(24 << 20)
    path = f"/v1/files/{user.upload_file(None, content, filename='scan.bin')['id']}/content"
    with (
        open_unread_request(user, "GET", path) as stalled_connection,
        open_unread_request(user, "GET", path) as connection,
    ):
        stalled_response, response = read_header(stalled_connection), read_header(connection)
        received, end_time = b"", time.monotonic() + 36
        while time.monotonic() < end_time:
            received += response.read(4 << 10)
            time.sleep(0.1)
        assert received + response.read() == content
        with pytest.raises((ConnectionError, http.client.IncompleteRead)):
            stalled_response.read()


def test_slow_downloads_block_no_large_request_body(start_cluster):
    flags = ("--memory-budget-mb", 2048, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, node_count=2)
    content = random.Random(0).randbytes(24 << 20)
    with contextlib.ExitStack() as stack:
        for name in ("Ana", "Ben"):
            user = LibraryUser(cluster, name)
            path = f"/v1/files/{user.upload_file(None, content, filename='a.bin')['id']}/content"
            for _ in range(2):
                connection = stack.enter_context(open_unread_request(user, "GET", path))
                assert read_header(connection).status == 200
        LibraryUser(cluster, "Cy").upload_file(None, content, filename="b.bin")
        assert send_concurrently(user, 1, "/v1/checks", {"text": build_text(200_000)}) == {200}


def test_sixteen_tables_of_one_cell_start(start_cluster):
    flags = ("--memory-budget-mb", 1024, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, node_count=2, model="random:tiny,positions=200000")
    with contextlib.ExitStack() as stack:
        for index, user in enumerate(4 * [LibraryUser(cluster, name) for name in "ABCD"]):
            documents = [{"name": "a", "text": f"{index} {build_text(150_000)}"}]
            body = {"documents": documents, "columns": COLUMNS}
            path = f"/v1/reviews/{user.request_json('POST', '/v1/reviews', body)['id']}/run"
            assert stack.enter_context(user.open_url("POST", path, {"stream": True})).status == 200
