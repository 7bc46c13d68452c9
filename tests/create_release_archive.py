"""Writes the data of a three-node cluster and its replies, as a fixture for test_upgrade.py.

SEQSPLIT_BINARY=OLD/bin/seqsplit python tests/create_release_archive.py tests/data/NAME.tar.xz
"""

import itertools
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from api_support import CHAT_PATH, build_chat_body, create_key, read_events
from local_cluster import LocalCluster, wait_until

ADMIN_KEY = "test-key-of-an-earlier-release"


def create_items(cluster):
    node = cluster.nodes[0]
    keys = {name: create_key(cluster, name) for name in ("Ana", "Revoked")}
    options = {"api_key": keys["Ana"]["api_key"]}
    bodies = {
        "greedy": build_chat_body("Núñez", temperature=0, metadata={"title": "Lease"}),
        "sampled": build_chat_body(temperature=0.8, top_p=0.9, logprobs=True, top_logprobs=2),
        "lossy": build_chat_body("clause " * 1700, temperature=0),
        "deleted": build_chat_body("Deleted"),
    }
    ids = {}
    for name, body in bodies.items():
        headers = {"Idempotency-Key": name}
        ids[name] = node.request_json(CHAT_PATH, body, headers=headers, **options)["id"]
    for name, prompt in {"unfinished": "unfinished " * 1100, "cancelled": "cancelled"}.items():
        with node.open_url(
            CHAT_PATH, build_chat_body(prompt, 20000, stream=True), **options
        ) as stream:
            ids[name] = list(itertools.islice(read_events(stream), 3))[0]["id"]
    node.request_json(f"/v1/records/{ids['cancelled']}/cancel", {}, **options)
    node.request_json(f"/v1/records/{ids['deleted']}", method="DELETE", **options)
    node.request_json(CHAT_PATH, build_chat_body(), api_key=keys["Revoked"]["api_key"])
    node.request_json(f"/v1/admin/keys/{keys['Revoked']['id']}", method="DELETE")
    for member in cluster.nodes:
        wait_until(lambda m=member: m.request_json("/v1/cluster")["storage"]["record_count"] == 6)

    patterns = ["/v1/records/{}", "/v1/responses/{}", "/v1/responses/{}/input_items"]
    paths = [pattern.format(ids[name]) for name in ids if name != "deleted" for pattern in patterns]
    replies = {
        path: node.request_json(path, **options) for path in [*paths, "/v1/records", "/v1/me"]
    }
    for name in ("lossy", "unfinished"):
        assert replies[f"/v1/records/{ids[name]}"]["calibrated_accuracy"] < 1
    assert replies[f"/v1/records/{ids['unfinished']}"]["state"] == "in_progress"
    return {"keys": keys, "ids": ids, "bodies": bodies, "replies": replies}


def write_archive(output_path, directory):
    directory.mkdir()
    (directory / "admin.key").write_text(ADMIN_KEY)
    with LocalCluster(directory, "--borrow-calibration", "--accuracy-floor", 0) as cluster:
        expected = create_items(cluster)
    expected["peer_addresses"] = [node.get_option("--peer-listen") for node in cluster.nodes]
    (directory / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(output_path, "w:xz") as archive:
        for pattern in (
            "expected.json",
            "admin.key",
            "*/records.db*",
            "*/state",
            "*/node.key",
            "*/vocabularies",
        ):
            for path in sorted(directory.glob(pattern)):
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory) / "cluster")
