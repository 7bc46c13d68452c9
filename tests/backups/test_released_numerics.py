"""Records of release 0.2.4 keep their plan IDs and bits: they verify and resume.

create_release_archive.py wrote the archive with the build of da87c7f.
"""

import itertools

import pytest
from api_support import read_events
from local_cluster import wait_until

from backups.test_upgrade import unpack_cluster


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    with unpack_cluster(tmp_path_factory.mktemp("release"), "release-0.2.4") as (cluster, expected):
        for node in cluster.nodes:
            cluster.start_node(node, wait_until_ready=False)
        for node in cluster.nodes:
            wait_until(node.is_ready)
            node.api_key = expected["keys"]["Ana"]["api_key"]
        cluster.run_command("keys", "confirm", "--all")
        yield cluster, expected


@pytest.mark.parametrize("name", ["greedy", "sampled", "lossy", "cancelled"])
def test_record_keeps_its_plan_id_and_verifies(upgraded, name):
    cluster, expected = upgraded
    path = f"/v1/records/{expected['ids'][name]}"
    record = cluster.nodes[0].request_json(path)
    for key in ("plan", "plan_id", "tokens"):
        assert record[key] == expected["replies"][path][key]
    cluster.verify_response(record["id"])


def test_unfinished_response_of_a_compressed_plan_resumes_and_verifies(upgraded):
    cluster, expected = upgraded
    node, response_id = cluster.nodes[1], expected["ids"]["unfinished"]
    path = f"/v1/records/{response_id}"
    stored = node.request_json(path)
    assert len(stored["plan"]["slices"]) > 1 and stored["calibrated_accuracy"] < 1
    stored_count = len(stored["tokens"])
    with node.open_url(f"/v1/streams/{response_id}") as stream:
        list(itertools.islice(read_events(stream), stored_count + 8))
    tokens = node.request_json(path)["tokens"]
    assert len(tokens) > stored_count > 0 and tokens[:stored_count] == stored["tokens"]
    cluster.verify_response(response_id, node)
