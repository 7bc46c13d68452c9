"""The README's known issues that concern stored files and large requests."""

import http.client
import random
import time

import pytest
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from local_cluster import LocalCluster

from known_bugs.test_known_memory import open_unread_request


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("library") / "cluster"
    with LocalCluster(directory, "--encoder", "random:tiny", node_count=2) as started_cluster:
        yield started_cluster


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
