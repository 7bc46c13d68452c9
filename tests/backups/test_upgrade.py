"""The data directories of earlier releases open whole.

create_release_archive.py wrote the archives with the builds of a6120b4 (records.db schema 1),
331a16c (schema 2), 5648026 (schema 3) and e62d11d (schema 4).
"""

import contextlib
import hashlib
import json
import shutil
from pathlib import Path

import pytest
from api_support import CHAT_PATH, read_events, remove_new_fields
from local_cluster import LocalCluster, wait_until
from store_support import has_stored_bytes

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
CONFIGURED_VALUES = [(0.5, 7), (0.98, 30), (0.9, 8)]  # Each node's floor and retention in days.


# These have numerics version 1, and settings in each node's configuration.
for_release_0_1 = pytest.mark.parametrize(
    "upgraded", ["schema-1", "schema-2"], indirect=True, scope="module"
)


def replace_address(state_file, old_address, new_address):
    """A state file of format version 2 ends with the SHA-256 of its other bytes."""
    contents = state_file.read_bytes()
    has_checksum = contents.endswith(hashlib.sha256(contents[:-32]).digest())
    contents = contents.replace(old_address.encode(), new_address.encode())
    if has_checksum:
        contents = contents[:-32] + hashlib.sha256(contents[:-32]).digest()
    state_file.write_bytes(contents)


@contextlib.contextmanager
def unpack_cluster(directory, archive_name):
    """Returns a cluster of stopped nodes, and what the earlier release answered."""
    shutil.unpack_archive(DATA_DIRECTORY / f"{archive_name}.tar.xz", directory)
    expected = json.loads((directory / "expected.json").read_text())
    (directory / "cluster").mkdir()
    shutil.copy(directory / "admin.key", directory / "cluster")
    with LocalCluster(directory / "cluster") as cluster:
        for node in cluster.nodes:
            node.stop()
        for node, (floor, days) in zip(cluster.nodes, CONFIGURED_VALUES, strict=True):
            shutil.rmtree(node.data_dir)
            state_file = (directory / node.id).rename(node.data_dir) / "state"
            for address, peer in zip(expected["peer_addresses"], cluster.nodes, strict=True):
                replace_address(state_file, address, peer.get_option("--peer-listen"))
            # Without seeds, only the state file names the peers.
            while "--seed" in node.command:
                index = node.command.index("--seed")
                del node.command[index : index + 2]
            node.command += ["--accuracy-floor", floor, "--retention-days", days]
        yield cluster, expected


@pytest.fixture(scope="module", params=["schema-1", "schema-2", "schema-3", "schema-4"])
def upgraded(request, tmp_path_factory):
    """Returns the running cluster, and what the earlier release answered."""
    with unpack_cluster(tmp_path_factory.mktemp(request.param), request.param) as (
        cluster,
        expected,
    ):
        for node in cluster.nodes:
            cluster.start_node(node, wait_until_ready=False)
        for node in cluster.nodes:
            wait_until(node.is_ready)
            node.api_key = expected["keys"]["Ana"]["api_key"]
        if request.param == "schema-4":  # Its unpacked directories are recognized as copies.
            cluster.run_command("keys", "confirm", "--all")
        expected["is_resumable"] = request.param in ("schema-3", "schema-4")
        yield cluster, expected


def test_node_that_starts_last_keeps_its_floor_and_retention(tmp_path):
    with unpack_cluster(tmp_path, "schema-2") as (cluster, expected):
        early, late, other = cluster.nodes
        for node in (early, other):
            cluster.start_node(node, wait_until_ready=False)
        wait_until(early.is_ready)
        early.request_json(
            CHAT_PATH,
            {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1},
            api_key=expected["keys"]["Ana"]["api_key"],
        )
        assert early.request_json("/v1/admin/settings")["retention_days"] == 8
        cluster.start_node(late)
        wait_until(lambda: early.request_json("/v1/admin/settings")["retention_days"] == 30)
        assert early.request_json("/v1/admin/settings")["accuracy_floor"] == 0.98
        cluster.run_command("settings", "retention_days=60")
        records = early.request_json("/v1/records", api_key=expected["keys"]["Ana"]["api_key"])[
            "data"
        ]
        assert len(records) > 1
        for record in records:
            assert record["expires_unix_ms"] - record["created_unix_ms"] == 30 * 86_400_000


def test_every_node_gives_the_replies_of_the_earlier_release(upgraded):
    cluster, expected = upgraded
    for node in cluster.nodes:
        for path, reply in expected["replies"].items():
            if reply.get("status") == "in_progress" and not expected["is_resumable"]:
                output = [item | {"status": "incomplete"} for item in reply["output"]]
                reply = reply | {
                    "status": "failed",
                    "error": {"code": "server_error"},
                    "output": output,
                }
            assert remove_new_fields(node.request_json(path), reply) == reply, path


def test_no_text_remains_outside_the_encrypted_rows(upgraded):
    cluster, _ = upgraded
    for node in cluster.nodes:
        assert not has_stored_bytes(node, b"clause clause", b"Lease", b"Deleted")


def test_deletion_and_revocation_stay_in_force(upgraded):
    cluster, expected = upgraded
    for node in cluster.nodes:
        node.request_json(f"/v1/records/{expected['ids']['deleted']}", expected_status=404)
        node.request_json("/v1/me", None, 401, api_key=expected["keys"]["Revoked"]["api_key"])


@for_release_0_1
def test_unfinished_response_ends_with_its_reason(upgraded):
    cluster, expected = upgraded
    node, response_id = cluster.nodes[1], expected["ids"]["unfinished"]
    response = node.request_json(f"/v1/responses/{response_id}")
    assert response["status"] == "failed" and "numerics version 1" in response["error"]["message"]
    with node.open_url(f"/v1/streams/{response_id}") as stream:
        assert b"numerics version 1" in stream.read()


def test_completed_response_is_streamed_without_a_failure(upgraded):
    cluster, expected = upgraded
    path = f"/v1/responses/{expected['ids']['sampled']}?stream=true"
    with cluster.nodes[0].open_url(path) as stream:
        responses = [event["response"] for event in read_events(stream) if "response" in event]
    assert [response["status"] for response in responses[:-1]] == ["in_progress"] * 2
    assert [response["error"] for response in responses] == [None] * 3


def test_idempotency_key_finds_the_stored_response(upgraded):
    cluster, expected = upgraded
    body, headers = expected["bodies"]["sampled"], {"Idempotency-Key": "sampled"}
    reply = cluster.nodes[2].request_json(CHAT_PATH, body, headers=headers)
    assert reply["id"] == expected["ids"]["sampled"]


@pytest.mark.parametrize("fields", [{"seed": 2}, {"store": False}, {"metadata": {"a": "b"}}])
def test_idempotency_key_of_a_stored_response_refuses_other_parameters(upgraded, fields):
    cluster, expected = upgraded
    body, headers = expected["bodies"]["sampled"] | fields, {"Idempotency-Key": "sampled"}
    cluster.nodes[2].request_json(CHAT_PATH, body, 422, headers=headers)


def test_stored_response_can_be_continued(upgraded):
    cluster, expected = upgraded
    node, response_id = cluster.nodes[0], expected["ids"]["greedy"]
    body = {"input": "Why?", "previous_response_id": response_id, "max_output_tokens": 1}
    record = node.request_json(f"/v1/records/{node.request_json('/v1/responses', body)['id']}")
    node.request_json(f"/v1/records/{record['id']}", method="DELETE")
    messages = [
        *expected["bodies"]["greedy"]["messages"],
        {"role": "assistant", "content": expected["replies"][f"/v1/records/{response_id}"]["text"]},
        {"role": "user", "content": "Why?"},
    ]
    tokens = node.request_json("/v1/tokenize", {"messages": messages})["tokens"]
    assert record["prompt_tokens"] == tokens


@for_release_0_1
def test_highest_floor_and_longest_retention_apply(upgraded):
    cluster, _ = upgraded

    def read_values(node):
        settings = node.request_json("/v1/admin/settings", api_key=cluster.api_key)
        return settings["accuracy_floor"], settings["retention_days"]

    wait_until(lambda: set(map(read_values, cluster.nodes)) == {(0.98, 30)})


def test_holder_of_a_revoked_key_is_a_person_with_records(upgraded):
    cluster, expected = upgraded
    key_id = expected["keys"]["Revoked"]["id"]
    assert key_id in cluster.run_command("people", "list").stdout
    api_key = cluster.run_command("keys", "rotate", key_id, "--hand-over-records").stdout.strip()
    assert len(cluster.nodes[1].request_json("/v1/records", api_key=api_key)["data"]) == 1
    cluster.run_command("people", "purge", key_id)
    assert key_id not in cluster.run_command("people", "list").stdout
