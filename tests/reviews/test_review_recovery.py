"""Tables and `ask` by sections continue after a failure, and keep their deadline."""

import contextlib
import select
import signal
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from library_support import LibraryUser
from local_cluster import BINARY_PATH, wait_until

from reviews import test_reviews as reviews

cluster = reviews.cluster

# Three streams of a review end early, 20 s apart. Each lasts `durationMs` and sends `line`, in
# which "ID" is the stream's number. The fourth is complete.
INTERRUPTED_REVIEW_SCRIPT = """
const { ClusterClient } = await import("/assets/client.js");
const [line, durationMs] = arguments;
const [originalFetch, getTime] = [window.fetch, performance.now.bind(performance)];
let [offsetMs, streamCount] = [0, 0];
performance.now = () => getTime() + offsetMs;
window.fetch = async (url, options) => {
  if (!url.endsWith("/run")) return originalFetch(url, options);
  offsetMs += durationMs;
  if (++streamCount > 3) return new Response('data: {"review": {"status": "completed"}}\\n');
  const error = 'data: {"error": {"code": "unavailable", "message": "leaving"}}';
  return new Response(`${line.replace("ID", streamCount)}\\n${error}\\n`);
};
const onResult = () => (offsetMs += 20000);
const review = new ClusterClient("key").streamReview({ path: "/run", onResult });
return review.then(({ status }) => status, (error) => error.message);
"""


def build_ask_command(user, tmp_path, text, *flags):
    (tmp_path / "long.txt").write_text(text)
    command = [BINARY_PATH, "ask", tmp_path / "long.txt", "Summarise it.", *flags]
    return [*command, "--url", user.node.url, "--api-key", user.api_key]


def test_step_whose_record_cannot_be_finished_is_made_again(start_cluster):
    cluster = start_cluster(node_count=2, model="random:tiny,layers=16,positions=2048")
    ana, path = LibraryUser(cluster, "Ana"), "/v1/reviews/rev_lease"
    body = {"documents": [{"name": "a.txt", "text": "The rent is 5."}], "question": "Rent?"}
    ana.request_json("PUT", path, body)
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(ana.request_json, "POST", f"{path}/run", {})
        step_id = wait_until(lambda: ana.request_json("GET", "/v1/records")["data"])[0]["id"]
        ana.request_json("POST", f"/v1/records/{step_id}/cancel", {})
    assert run.result()["status"] == "completed"
    for result in run.result()["results"]:
        (response_id,) = result["response_ids"]
        assert ana.request_json("GET", f"/v1/records/{response_id}")["state"] == "completed"


def test_ask_by_sections_keeps_its_deadline(cluster, tmp_path):
    ana = LibraryUser(cluster, "Ana")

    def run_ask(deadline_ms):
        command = build_ask_command(ana, tmp_path, reviews.LONG_TEXT, "--deadline-ms", deadline_ms)
        return subprocess.run(command, capture_output=True, timeout=300)

    result = run_ask("1")
    assert result.returncode == 1 and b"--deadline-ms" in result.stderr and not result.stdout
    assert ana.request_json("GET", "/v1/reviews")["data"] == []
    result = run_ask("300000")
    assert result.returncode == 0 and result.stdout, result.stderr


def test_ask_by_sections_reports_its_deadline_before_it_waits_for_a_paused_node(
    start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2, model=reviews.MODEL)
    text, flags = 20 * reviews.LONG_TEXT, ("--deadline-ms", "3000")
    command = build_ask_command(LibraryUser(cluster, "Ana"), tmp_path, text, *flags)
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert "sections" in process.stderr.readline()
        cluster.nodes[1].send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        next(line for line in process.stderr if line.startswith("seqsplit") and "deadline" in line)
        elapsed_s = time.monotonic() - start_time
        cluster.nodes[1].send_signal(signal.SIGCONT)
        assert process.wait() == 1
    assert elapsed_s < 5


@contextlib.contextmanager
def start_relay(node, should_forward):
    """Yields the URL of a relay to `node`. A false `should_forward(chunk)` ends a connection."""
    address = ("127.0.0.1", urlsplit(node.url).port)

    class Relay(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError), socket.create_connection(address) as upstream:
                peers = {self.request: upstream, upstream: self.request}
                while True:
                    source = select.select(list(peers), [], [])[0][0]
                    chunk = source.recv(65536)
                    if not chunk or not should_forward(chunk):
                        return
                    peers[source].sendall(chunk)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@pytest.mark.parametrize("method", [b"PUT", b"DELETE"])
def test_ask_by_sections_fails_over_while_it_changes_its_review(cluster, tmp_path, method):
    ana = LibraryUser(cluster, "Ana")
    prefix = method + b" /v1/reviews"
    with start_relay(cluster.nodes[1], lambda chunk: not chunk.startswith(prefix)) as url:
        command = build_ask_command(ana, tmp_path, reviews.LONG_TEXT, "--url", url)
        result = subprocess.run(command, capture_output=True, timeout=300)
    assert result.returncode == 0, result.stderr
    assert ana.request_json("GET", "/v1/reviews")["data"] == []


def test_ask_without_retries_waits_for_the_creation_of_its_review(cluster, tmp_path):
    def delay_creation(chunk):
        time.sleep(5 if chunk.startswith(b"PUT /v1/reviews") else 0)
        return True

    ana = LibraryUser(cluster, "Ana")
    command = build_ask_command(ana, tmp_path, reviews.LONG_TEXT, "--retry-timeout-s", "0")
    with start_relay(ana.node, delay_creation) as url:
        command[command.index(ana.node.url)] = url
        result = subprocess.run(command, capture_output=True, timeout=300)
    assert b"reading it in" in result.stderr


def test_cell_is_read_after_its_owner_is_a_member_again(cluster):
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    documents = [{"file_id": ana.upload_file(matter_id, b"The rent is 900.")["id"]}]
    ana.set_member(matter_id, ben, "read")
    path = reviews.create_review(ben, documents=documents, columns=reviews.COLUMNS)
    ana.set_member(matter_id, ben, None)
    [cell] = ben.request_json("POST", f"{path}/run", {})["results"]
    assert "No file" in cell["error"] and ben.request_json("GET", path)["results"] == [cell]

    ana.set_member(matter_id, ben, "read")
    assert ben.request_json("GET", path)["status"] == "incomplete"
    [cell] = ben.request_json("POST", f"{path}/run", {})["results"]
    assert "No file" not in cell.get("error", "")
    for node in cluster.nodes:
        wait_until(lambda node=node: ben.request_json("GET", path, node=node)["results"] == [cell])


@pytest.mark.parametrize(
    "line, duration_ms, expected",
    [
        ('data: {"result": {"id": "ID"}}', 0, "completed"),
        (": keep-alive", 20000, "completed"),
        ('data: {"result": {"id": "stored"}}', 0, "leaving"),
    ],
)
def test_table_continues_after_lost_streams_while_it_progresses(
    cluster, page, line, duration_ms, expected
):
    page.browser.get(cluster.nodes[0].url)
    assert page.browser.execute_script(INTERRUPTED_REVIEW_SCRIPT, line, duration_ms) == expected
