"""The README's known issues of review tables and of `ask` by sections."""

import contextlib
import select
import socket
import socketserver
import subprocess
import threading
import time
from urllib.parse import urlsplit

from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from local_cluster import BINARY_PATH, wait_until

from reviews import test_reviews as reviews

cluster = reviews.cluster


def build_ask_command(user, tmp_path, text, *flags):
    (tmp_path / "long.txt").write_text(text)
    command = [BINARY_PATH, "ask", tmp_path / "long.txt", "Summarise it.", *flags]
    return [*command, "--url", user.node.url, "--api-key", user.api_key]


@mark_known_issue("only the client deletes its review, which has no expiry")
def test_killed_ask_leaves_no_review_without_an_expiry(cluster, tmp_path):
    ana = LibraryUser(cluster, "Ana")
    with subprocess.Popen(build_ask_command(ana, tmp_path, 20 * reviews.LONG_TEXT)) as process:
        try:
            wait_until(lambda: ana.request_json("GET", "/v1/reviews")["data"], 120)
        finally:
            process.kill()
    time.sleep(2)
    items = ana.request_json("GET", "/v1/reviews")["data"]
    check_known_issue(all(item.get("expires_at") for item in items), items)


# Under load, the retry timeout can end the command too.
@mark_known_issue("a review's steps are flex requests, which have no deadline", is_strict=False)
def test_ask_by_sections_fails_with_a_deadline_of_1_ms(cluster, tmp_path):
    flags = ["--deadline-ms", "1", "--retry-timeout-s", "2"]
    command = build_ask_command(LibraryUser(cluster, "Ana"), tmp_path, reviews.LONG_TEXT, *flags)
    result = subprocess.run(command, capture_output=True, timeout=300)
    check_known_issue(result.returncode != 0, result.stderr)


@mark_known_issue("the request that creates the review goes to one node only")
def test_ask_by_sections_fails_over_while_it_creates_its_review(cluster, tmp_path):
    ana = LibraryUser(cluster, "Ana")
    address = ("127.0.0.1", urlsplit(cluster.nodes[1].url).port)

    class Relay(socketserver.BaseRequestHandler):
        """Relays a connection to the second node until the client creates a review."""

        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(address) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    chunk = source.recv(65536)
                    if not chunk or chunk.startswith(b"PUT /v1/reviews"):
                        return
                    peers[source].sendall(chunk)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_address[1]}"
        command = build_ask_command(ana, tmp_path, reviews.LONG_TEXT, "--url", url)
        result = subprocess.run(command, capture_output=True, timeout=300)
        server.shutdown()
    check_known_issue(result.returncode == 0, result.stderr)


@mark_known_issue("a failed cell is stored as final")
def test_cell_is_read_after_its_owner_is_a_member_again(cluster):
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    documents = [{"file_id": ana.upload_file(matter_id, b"The rent is 900.")["id"]}]
    ana.set_member(matter_id, ben, "read")
    path = reviews.create_review(ben, documents=documents, columns=reviews.COLUMNS)

    def run_table():
        ben.open_url("POST", f"{path}/run", {}).read()
        return ben.request_json("GET", path)["results"]

    for role in (None, "read"):
        ana.set_member(matter_id, ben, role)
        [cell] = wait_until(run_table, 120)
    check_known_issue("No file" not in str(cell.get("error")), cell)
