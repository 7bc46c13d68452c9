"""A request is refused at its deadline, whatever it waits for before it reaches the gateway."""

import base64
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, build_pdf
from document_support import encode_image, scan_first_page
from local_cluster import wait_until

from answers.test_passages import build_question, create_cluster

SENTENCE = "The Buyer shall pay the invoice for order {} within thirty days of its receipt.\n\n"
LONG_DOCUMENT = "".join(map(SENTENCE.format, range(10_000)))


def test_document_that_no_step_covers_is_rejected_without_embeddings(tmp_path):
    with create_cluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        error = node.request_json(CHAT_PATH, build_question(LONG_DOCUMENT), 400)["error"]
        assert error["code"] == "context_length_exceeded"
        assert node.request_json("/v1/cluster").get("embedding_cache_bytes", 0) == 0


def test_refusal_does_not_wait_for_the_embeddings(tmp_path):
    with create_cluster(tmp_path, scored_token_count=len(LONG_DOCUMENT)) as cluster:
        node = cluster.nodes[0]
        wait_until(lambda: "embedding_cache_bytes" in node.request_json("/v1/cluster"), 300)
        body = build_question(LONG_DOCUMENT, deadline_ms=1000)
        error = node.request_json(CHAT_PATH, body, expected_status=503)["error"]
        assert error["code"] == "busy"
        # The whole document's embeddings would fill the cache's 128 MB.
        assert node.request_json("/v1/cluster")["embedding_cache_bytes"] < 64 << 20


def test_refusal_does_not_wait_for_a_conversion(cluster):
    node = cluster.nodes[0]

    def stop_converter():
        for path in Path(f"/proc/{node.pid}/task").glob("*/children"):
            try:
                for pid in path.read_text().split():
                    os.kill(int(pid), signal.SIGSTOP)
                    return int(pid)
            except (FileNotFoundError, ProcessLookupError):
                continue
        return False

    # LibreOffice converts RTF, which takes long enough for the signal.
    data = base64.b64encode(rb"{\rtf1 The rent is 900.}").decode()
    body = build_chat_body([{"type": "file", "file": {"file_data": data}}], deadline_ms=3000)
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(node.request_json, CHAT_PATH, body, expected_status=503)
        pid = wait_until(stop_converter)
        assert "not ready in time" in reply.result()["error"]["message"]
        os.kill(pid, signal.SIGCONT)


def repeat_request(cluster, idempotency_key, repeat_deadline_ms):
    """Returns the stored answer's ID, and the ID or error code of a repeat on each node."""
    scan = scan_first_page(build_pdf(["The tenant pays the rent of 900 each month. " * 40]))
    data = encode_image(scan, "PDF", save_all=True, append_images=[scan] * 2, resolution=200)
    body = build_chat_body(
        [{"type": "file", "file": {"file_data": base64.b64encode(data).decode()}}]
    )
    headers = {"Idempotency-Key": idempotency_key}
    answer = cluster.nodes[0].request_json(CHAT_PATH, body, headers=headers)
    results = []
    for node in cluster.nodes:
        repeat = {**body, "deadline_ms": repeat_deadline_ms}
        with node.open_url(CHAT_PATH, repeat, headers=headers) as response:
            reply = json.load(response)
        results.append(reply.get("id") or reply["error"]["code"])
    return answer["id"], results


def test_repeat_with_a_shorter_deadline_gets_the_stored_answer(cluster):
    response_id, results = repeat_request(cluster, "short", 1000)
    assert set(results) == {response_id}, results


def test_refusal_does_not_wait_for_the_lookup_of_its_key(start_cluster):
    """The lookup needs a reply from one of the two paused nodes."""
    cluster = start_cluster()
    scan = scan_first_page(build_pdf(["The tenant pays the rent of 900 each month. " * 40]))
    scan = scan.convert("1")
    data = encode_image(scan, "PDF", save_all=True, append_images=[scan] * 30, resolution=200)
    part = {"type": "file", "file": {"file_data": base64.b64encode(data).decode()}}
    body = build_chat_body([part], deadline_ms=1000)
    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        options = {"headers": {"Idempotency-Key": "row-1"}}
        reply = executor.submit(cluster.nodes[0].request_json, CHAT_PATH, body, 503, **options)
        time.sleep(0.3)
        for node in cluster.nodes[1:]:
            node.send_signal(signal.SIGSTOP)
        reply.result()
        elapsed_s = time.monotonic() - start_time
    for node in cluster.nodes[1:]:
        node.send_signal(signal.SIGCONT)
    assert elapsed_s < 1.5


def test_refusal_of_a_large_body_does_not_wait_for_a_thread(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    words = (contract * (1_900_000 // len(contract))).split(" ")
    shuffled_words = random.Random(1).sample(words, len(words))
    comparison = {"old_text": " ".join(words), "new_text": " ".join(shuffled_words)}
    # The comparisons occupy all threads that one person can have.
    with ThreadPoolExecutor() as executor:
        for _ in range(6):
            executor.submit(node.open_url, "/v1/comparisons", comparison)
        time.sleep(0.5)
        start_time = time.monotonic()
        body = build_chat_body("a " * 100_000, deadline_ms=500)
        error = node.request_json(CHAT_PATH, body, 503)["error"]
        elapsed_s = time.monotonic() - start_time
        node.stop()
    assert "not ready in time" in error["message"] and elapsed_s < 1.25
