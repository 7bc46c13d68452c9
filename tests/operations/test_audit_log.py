"""The audit log's entries, filters and exports, and its survival of crashes and restores."""

import csv
import io
import json
import signal
import urllib.parse
from pathlib import Path

import pytest
from api_support import CHAT_PATH, create_key
from audit_support import AUDIT_PATH, list_entries, select_fields, wait_for_entries
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until

SECRET_TEXT = "The rent is 4,217 zlotys."
SETTINGS_PATH = "/v1/admin/settings"


def count_records(node):
    return node.request_json("/v1/cluster")["storage"]["record_count"]


def get_usage(node):
    return node.request_json("/v1/cluster")["totals_by_person"]


def test_changes_of_a_person_are_on_every_node_at_once(cluster):
    node = cluster.nodes[0]
    key = create_key(cluster, "Zoë Quill")
    path = f"/v1/admin/keys/{key['id']}"
    rotated = node.request_json(f"{path}/rotate", {"hand_over_records": True})
    node.request_json(f"/v1/admin/people/{key['id']}", method="DELETE")
    for other in cluster.nodes:
        entries = list_entries(other, target="zoë quill", limit=2)
        assert select_fields(entries, "action", "outcome", "target_id", "details") == [
            ("key.create", "succeeded", key["id"], {"name": "Zoë Quill"}),
            ("key.rotate", "succeeded", key["id"], {"hand_over_records": True}),
            ("person.purge", "succeeded", key["id"], {}),
        ]
    assert set(select_fields(entries, "person_name", "client_address", "node", "status")) == {
        ("Administrator", "127.0.0.1", node.id, 200)
    }
    node.request_json(path, method="DELETE", expected_status=404)
    refusals = wait_for_entries(node, 1, target=key["id"], outcome="refused")
    assert select_fields(refusals, "action", "status") == [("key.revoke", 404)]
    log_text = json.dumps(list_entries(node))
    assert key["api_key"] not in log_text and rotated["api_key"] not in log_text


def test_use_of_a_matter_is_logged_with_names_and_without_text(cluster):
    node = cluster.nodes[1]
    ann, ben = LibraryUser(cluster, "Ann"), LibraryUser(cluster, "Ben")
    matter_id = ann.create_matter("Harlow")
    file_id = ann.upload_file(matter_id, SECRET_TEXT.encode(), filename="lease.txt")["id"]
    ben.request_json("GET", f"/v1/files/{file_id}/text", expected_status=404)
    wait_for_entries(node, 1, person=ben.id)
    ann.set_member(matter_id, ben, "read")
    question = build_file_question(file_id, SECRET_TEXT)
    response_id = ann.request_json("POST", CHAT_PATH, question, matter_id=matter_id)["id"]
    for _ in range(2):
        ben.download_file(file_id)
        ben.request_json("POST", CHAT_PATH, question)
        ben.request_json("GET", f"/v1/records/{response_id}", matter_id=matter_id)
    reads = wait_for_entries(node, 5, person=ben.id)
    assert select_fields(reads, "action", "outcome", "target_id", "matter_id") == [
        ("file.read", "refused", file_id, None),
        ("file.download", "succeeded", file_id, matter_id),
        ("file.read", "succeeded", file_id, matter_id),
        ("record.read", "succeeded", response_id, matter_id),
        ("file.download", "succeeded", file_id, matter_id),
    ]
    assert reads[1]["target_name"] == "lease.txt"

    ann.set_member(matter_id, ben, None)
    ann.delete_file(matter_id, file_id)
    ann.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    entries = list_entries(node, person="ann", target="Harlow")
    changes = [entry for entry in entries if entry["action"] != "file.read"]
    assert select_fields(changes, "action", "target_name", "details") == [
        ("matter.create", None, {"name": "Harlow"}),
        ("file.add", "lease.txt", {}),
        ("matter.share", "Ben", {"role": "read"}),
        ("matter.unshare", "Ben", {}),
        ("file.delete", "lease.txt", {}),
        ("matter.delete", None, {}),
    ]
    calibration = {"calibration": {"documents": [SECRET_TEXT]}}
    node.request_json(SETTINGS_PATH, calibration, expected_status=400)
    assert list_entries(node, action="settings")[-1]["details"] == {"calibration": {}}
    assert "zlotys" not in json.dumps(list_entries(node))


def test_time_filters_accept_offsets_and_exclude_the_end(cluster):
    node = cluster.nodes[0]
    create_key(cluster, "Timed")
    (entry,) = list_entries(node, target="Timed")
    assert list_entries(node, target="Timed", since=entry["time"]) == [entry]
    assert list_entries(node, target="Timed", since=entry["time"][:10]) == [entry]
    assert list_entries(node, target="Timed", until=entry["time"]) == []
    assert list_entries(node, target="Timed", until=entry["time"][:-1] + "-01:00") == [entry]
    assert list_entries(node, target="Timed", until=entry["time"][:-1] + "+01:00") == []


@pytest.mark.parametrize(
    "query",
    ["since=2027-02-30", "until=today", "since=2027-01-01T10:00:00", "outcome=ok", "user=Ann"],
)
def test_invalid_filter_is_refused(cluster, query):
    cluster.nodes[0].request_json(f"{AUDIT_PATH}?{query}", expected_status=400)


def test_log_needs_an_admin_key(cluster):
    api_key = create_key(cluster, "Staff")["api_key"]
    cluster.nodes[0].request_json(AUDIT_PATH, api_key=api_key, expected_status=403)


def test_command_and_csv_pages_keep_names_as_text(cluster):
    names = ['=Export("x")', "Export\n2027-01-01 key.revoke"]
    for name in names:
        create_key(cluster, name)

    def run_audit(*flags):
        return cluster.run_command("audit", "--target", "export", *flags).stdout

    assert len(run_audit().splitlines()) == 2
    lines = run_audit("--format", "jsonl", "--limit", 1).splitlines()
    assert [json.loads(line)["target_name"] for line in lines] == names[1:]
    csv_text = run_audit("--format", "csv")
    assert [row["target_name"] for row in csv.DictReader(io.StringIO(csv_text))] == [
        names[1].replace("\n", " "),
        "'" + names[0],
    ]
    path = f"{AUDIT_PATH}?target=export&format=csv&limit=1"
    first = cluster.nodes[0].request_json(path)
    second = cluster.nodes[1].request_json(f"{path}&after={urllib.parse.quote(first['last_id'])}")
    assert (first["csv"] + second["csv"]).splitlines() == csv_text.splitlines()


def test_log_and_usage_survive_crashes_and_a_restore(start_cluster, tmp_path):
    old = start_cluster()
    first, second, _ = old.nodes
    joins = wait_for_entries(first, 3, action="node.join")
    assert {entry["target_id"] for entry in joins} == {node.id for node in old.nodes}
    create_key(old, "In a segment")
    # With this period of 3 minutes, batches move into a segment after 3 s.
    first.request_json(SETTINGS_PATH, {"audit_retention_days": 0.002})
    wait_until(lambda: count_records(first) > 0)
    first.request_json(SETTINGS_PATH, {"audit_retention_days": 0})
    first.complete_chat()
    second.complete_chat()
    wait_until(lambda: [person["on_time_count"] for person in get_usage(first).values()] == [2])
    usage = get_usage(first)
    for node in (first, second):
        node.stop(signal.SIGTERM)
        old.start_node(node)
    create_key(old, "In a batch")
    for node in old.nodes:
        node.stop()
    for node in old.nodes:
        old.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in old.nodes))
    entries = list_entries(second, action="key")
    assert select_fields(entries, "target_name") == [("In a segment",), ("In a batch",)]
    assert [get_usage(node) for node in old.nodes] == [usage] * 3

    old.run_command("backup", "--output", tmp_path / "archive")
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2).nodes[1]
    assert list_entries(new, action="key.create") == entries
    assert get_usage(new) == usage
    wait_for_entries(new, 1, action="backup.restore")
    wait_for_entries(first, 1, action="backup.read")
    assert len(list_entries(first, action="backup.complete")) == 1


def test_log_has_the_entries_of_a_node_whose_clock_was_reset(start_cluster):
    cluster = start_cluster()
    node, _, late_node = cluster.nodes
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    variables = [f"LD_PRELOAD={library}", "FAKETIME=-3y", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    late_node.stop()
    late_node.command = ["env", *variables, *late_node.command]
    cluster.start_node(late_node)
    late_node.request_json("/v1/admin/keys", {"name": "Late"})
    assert select_fields(list_entries(node, action="key.create"), "target_name") == [("Late",)]
    node.request_json(SETTINGS_PATH, {"audit_retention_days": 0.0007})  # The minimum, a minute.
    wait_until(lambda: not list_entries(node, action="key.create"), timeout_s=150)
    wait_until(lambda: list_entries(node, action="settings") == [])
