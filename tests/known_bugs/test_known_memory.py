"""The README's known issues in which a node exceeds its memory bound, or a limit is not applied."""

import contextlib
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from api.test_request_memory import ALLOWANCE_BYTES, read_memory_bytes
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser, encode_form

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
    """Yields a function that tells whether the node has exceeded its bound since then."""
    Path(f"/proc/{node.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    bound_bytes = read_memory_bytes(node, "VmRSS") + (BUDGET_MB << 20) + ALLOWANCE_BYTES

    def get_excess_bytes():
        return read_memory_bytes(node, "VmHWM") - bound_bytes

    yield lambda: get_excess_bytes() > 0
    check_known_issue(get_excess_bytes() <= 0, f"the excess is {get_excess_bytes() >> 20} MiB")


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


def send_concurrently(user, request_count, path, body=None):
    """Reads each reply to its end. A refusal is a correct reply."""

    def send_request(_):
        with user.node.open_url(path, body, api_key=user.api_key, timeout_s=300) as response:
            response.read()

    with ThreadPoolExecutor(request_count) as executor:
        list(executor.map(send_request, range(request_count)))


def build_text(byte_count):
    return SENTENCE * (byte_count // len(SENTENCE))


# The peaks depend on how many requests overlap, so these expected failures are not strict.
@mark_known_issue("an export does not reserve the memory of its XML", is_strict=False)
def test_docx_export_of_short_lines_stays_within_the_memory_bound(user):
    body = {"format": "docx", "blocks": [{"runs": [{"text": "a\n" * 1_390_000}]}]}
    with check_memory_bound(user.node):
        send_concurrently(user, 2, "/v1/exports", body)


@mark_known_issue("a text's bytes are reserved, but not its pages", is_strict=False)
def test_text_of_many_pages_is_stored_within_the_memory_bound(user):
    body, headers = encode_form(b"a\f" * 1_000_000)
    with check_memory_bound(user.node):
        options = {"api_key": user.api_key, "headers": headers, "timeout_s": 600}
        user.node.open_url("/v1/files", body, **options).read()


@mark_known_issue("the reply with a review's document is not reserved", is_strict=False)
def test_unread_documents_of_a_review_stay_within_the_memory_bound(user):
    body = {"documents": [{"name": "a", "text": build_text(7_000_000)}], "columns": COLUMNS}
    review = user.request_json("POST", "/v1/reviews", body)
    path = f"/v1/reviews/{review['id']}/documents/{review['documents'][0]['id']}"
    with contextlib.ExitStack() as stack, check_memory_bound(user.node) as is_exceeded:
        for _ in range(100):
            stack.enter_context(open_unread_request(user, "GET", path))
        poll_until(is_exceeded, 20)


@mark_known_issue("each open step has unreserved copies of its document", is_strict=False)
def test_running_tables_stay_within_the_memory_bound(user):
    documents = [{"name": name, "text": name + build_text(2_000_000)} for name in "abc"]
    columns = [{"question": f"Clause {index}?"} for index in range(14)]
    body = {"documents": documents, "columns": columns}
    review_ids = [user.request_json("POST", "/v1/reviews", body)["id"] for _ in range(4)]
    with contextlib.ExitStack() as stack, check_memory_bound(user.node) as is_exceeded:
        for review_id in review_ids:
            stack.enter_context(open_unread_request(user, "POST", f"/v1/reviews/{review_id}/run"))
        poll_until(is_exceeded, 20)


@mark_known_issue("the working memory of a comparison is not reserved", is_strict=False)
def test_comparisons_stay_within_the_memory_bound(user):
    body = {"old_text": "1. A\n" * 400_000, "new_text": "2. B\n" * 400_000}
    with check_memory_bound(user.node):
        send_concurrently(user, 2, "/v1/comparisons", body)


@mark_known_issue("the limit of 8 MiB counts only each document's `text`")
def test_warnings_count_towards_the_text_limit_of_a_review(user):
    references = []
    for name in "ab":
        document = {"name": name, "text": "A.", "warnings": [build_text(5_000_000)]}
        body = {"documents": [*references, document], "columns": COLUMNS}
        with user.open_url("PUT", "/v1/reviews/rev_growing", body) as response:
            references = [{"id": item["id"]} for item in json.load(response).get("documents", [])]
    check_known_issue(response.status != 200, "a review has 10 MB of warnings")
