"""Helpers for the tests of `--restore` and `seqsplit merge`."""

import hashlib
import json
import shutil
from pathlib import Path

from api_support import CHAT_PATH, build_chat_body
from local_cluster import run_seqsplit, wait_until


def stop_nodes(cluster):
    """Kills the nodes, as a power loss does."""
    for node in cluster.nodes:
        if node.pid:
            node.stop()


def start_nodes(cluster):
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    for node in cluster.nodes:
        wait_until(node.is_ready)


def copy_directories(nodes, destination):
    for node in nodes:
        shutil.copytree(node.data_dir, destination / node.id)
    return destination


def back_up_directories(cluster, destination):
    stop_nodes(cluster)
    copy_directories(cluster.nodes, destination)
    start_nodes(cluster)
    return destination


def hash_files(directory):
    return {
        path: (
            path.stat().st_mtime_ns,
            path.is_file() and hashlib.sha256(path.read_bytes()).digest(),
        )
        for path in [directory, *directory.rglob("*")]
    }


def run_refused_restore(data_directory, *arguments):
    """Returns the error output of `up --restore`."""
    flags = ["--data-dir", data_directory, "--port", 0, "--model", "random:tiny"]
    result = run_seqsplit("up", *flags, "--restore", *arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def create_record(cluster, key=None, headers=None, **fields):
    api_key = key["api_key"] if key else cluster.api_key
    body = build_chat_body(**fields)
    return cluster.nodes[0].request_json(CHAT_PATH, body, api_key=api_key, headers=headers)["id"]


def create_records(node, request_count):
    body = build_chat_body(token_count=1, n=16)
    replies = [node.request_json(CHAT_PATH, body) for _ in range(request_count)]
    return {choice["seqsplit"]["id"] for reply in replies for choice in reply["choices"]}


def add_vocabulary_file(cluster):
    """Returns the path, relative to a data directory, of a file that no model writes again."""
    contents = b'{"format_version": 1}'
    name = f"vocabularies/{hashlib.sha256(contents).hexdigest()[:32]}.json"
    for node in cluster.nodes:
        Path(node.data_dir, name).write_bytes(contents)
    return name


def list_record_ids(cluster, key=None):
    api_key = key["api_key"] if key else cluster.api_key
    records = cluster.nodes[0].request_json("/v1/records?limit=10000", api_key=api_key)["data"]
    return {record["id"] for record in records}


def get_key_state(cluster, api_key):
    with cluster.nodes[0].open_url("/v1/me", api_key=api_key) as response:
        if response.status == 200:
            return "valid"
        assert response.status == 401
        is_disabled = json.load(response)["error"]["code"] == "key_not_confirmed"
        return "disabled" if is_disabled else "invalid"


def delete_resource(cluster, path, key=None):
    api_key = key["api_key"] if key else cluster.api_key
    cluster.nodes[0].request_json(path, method="DELETE", api_key=api_key)


def rotate_key(cluster, key):
    return cluster.nodes[0].request_json(
        f"/v1/admin/keys/{key['id']}/rotate", {"hand_over_records": True}
    )


def get_settings(cluster):
    return cluster.nodes[0].request_json("/v1/admin/settings")
