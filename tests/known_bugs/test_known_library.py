"""The README's known issues that concern stored files and large requests."""

import http.client
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from local_cluster import LocalCluster
from review_support import MatterEditor

from known_bugs.test_known_memory import open_unread_request


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library") / "cluster"
    with LocalCluster(directory, "--encoder", "random:tiny", node_count=2) as started_cluster:
        yield started_cluster


@mark_known_issue("each update leaves its predecessor's manifest, which every node lists")
def test_attribute_updates_leave_no_record_each(cluster):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "The rent is 900.")

    def count_records():
        return cluster.nodes[0].request_json("/v1/cluster")["storage"]["record_count"]

    initial_count = count_records()
    for index in range(20):
        editor.set_file_state(file_id, index)
    is_bounded = poll_until(lambda: count_records() < initial_count + 10, 3)
    check_known_issue(is_bounded, f"{count_records() - initial_count} records were added")


@mark_known_issue("the deadline of a body of over 128 KiB is read in a worker job", is_strict=False)
def test_refusal_of_a_large_request_does_not_wait_for_two_comparisons(cluster):
    node = cluster.nodes[0]
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    words = (contract * (1_900_000 // len(contract))).split(" ")
    shuffled_words = random.Random(1).sample(words, len(words))
    comparison = {"old_text": " ".join(words), "new_text": " ".join(shuffled_words)}

    def get_reply_time(path, body):
        node.open_url(path, body, timeout_s=300).close()
        return time.monotonic()

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(get_reply_time, "/v1/comparisons", comparison) for _ in range(2)]
        time.sleep(0.5)
        start_time = time.monotonic()
        body = build_chat_body("a " * 100_000, deadline_ms=100)
        reply_s = get_reply_time(CHAT_PATH, body) - start_time
        comparison_s = min(future.result() for future in futures) - start_time
    check_known_issue(reply_s < max(0.5, comparison_s / 2), f"{reply_s=}, {comparison_s=}")


@mark_known_issue("the write timeout of 30 s counts from the start of the reply")
def test_download_that_makes_progress_outlasts_30_s(cluster):
    ana = LibraryUser(cluster, "Ana")
    content = random.Random(0).randbytes(24 << 20)
    path = f"/v1/files/{ana.upload_file(None, content, filename='scan.bin')['id']}/content"
    with open_unread_request(ana, "GET", path) as connection:
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 200
        byte_count, end_time = 0, time.monotonic() + 33
        try:
            while part := response.read(32 << 10):
                byte_count += len(part)
                if time.monotonic() < end_time:
                    time.sleep(0.1)
        except (ConnectionError, http.client.IncompleteRead):
            pass
    check_known_issue(byte_count == len(content), f"{byte_count} of {len(content)} bytes arrived")
