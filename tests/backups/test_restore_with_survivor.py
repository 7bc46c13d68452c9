"""`seqsplit merge` adds a survivor that is found after a restore to the new cluster."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import SLOW_MODEL
from local_cluster import wait_until
from operations.test_copied_stores import save_copy, switch_to_copy
from operations.test_peer_trust import join_node, remove_node
from records.test_majority import create_key, get_storage_status, revoke_key

from backups.restore_support import (
    add_vocabulary_file,
    back_up_directories,
    create_record,
    create_records,
    delete_resource,
    get_key_state,
    get_settings,
    hash_files,
    list_record_ids,
    rotate_key,
    start_nodes,
    stop_nodes,
)


def test_survivor_adds_its_changes_and_undoes_none_of_the_new_cluster(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    ann, ben, eve = (create_key(old.nodes[0], name=name) for name in ("Ann", "Ben", "Eve"))
    kept_id, old_deleted_id, new_deleted_id = (create_record(old) for _ in range(3))
    backup = back_up_directories(old, tmp_path / "backup")
    retry_headers = {"Idempotency-Key": "retry"}

    new = start_cluster("--restore", backup, name="new")
    new.run_command("keys", "confirm", "--all")
    new_id = create_record(new, headers=retry_headers)
    delete_resource(new, f"/v1/records/{new_deleted_id}")
    revoke_key(new.nodes[0], ann)
    new_ben = rotate_key(new, ben)
    new.run_command("settings", "time_zone=Asia/Tokyo")

    # These changes are later than the new cluster's on the wall clock and in cluster time.
    survivor = join_node(old, "survivor", old.nodes[0])
    remove_node(old, old.nodes[0], old.nodes[1])
    late_id = create_record(old, headers=retry_headers)
    delete_resource(old, f"/v1/records/{old_deleted_id}")
    revoke_key(survivor, eve)
    old_ann, old_ben = rotate_key(old, ann), rotate_key(old, rotate_key(old, ben))
    revoke_key(survivor, old_ben)
    dan = create_key(survivor, name="Dan")
    old.run_command("settings", "time_zone=Europe/Paris", "accuracy_floor=0.99")
    stop_nodes(old)
    hashes = hash_files(old.directory)

    for written_count, dan_state in ((1, "disabled"), (0, "valid")):
        output = new.run_command("merge", survivor.data_dir, backup).stdout
        assert f" {written_count} are new or longer" in output
        assert list_record_ids(new) == {kept_id, new_id, late_id}
        assert create_record(new, headers=retry_headers) == new_id
        for key in (ann, old_ann, ben, old_ben, eve):
            assert get_key_state(new, key["api_key"]) == "invalid"
        assert get_key_state(new, new_ben["api_key"]) == "valid"
        assert get_key_state(new, dan["api_key"]) == dan_state
        settings = get_settings(new)
        assert (settings["time_zone"], settings["accuracy_floor"]) == ("Asia/Tokyo", 0.99)
        new.run_command("keys", "confirm", "--all")
    assert hash_files(old.directory) == hashes
    assert [get_storage_status(node)["record_count"] for node in new.nodes] == [3, 3, 3]
    revoke_key(new.nodes[1], new_ben)


def test_bulk_deletions_cover_earlier_clusters_and_no_later_one(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    people = [create_key(old.nodes[0], name=name) for name in ("Ann", "Ben", "Dan", "Eve", "Ivy")]
    ann, ben, dan, eve, ivy = people
    conversation = {"metadata": {"conversation": "lease", "turn_index": "0"}}
    for key in people:
        create_record(old, key)
        create_record(old, key, **conversation)
    backup = back_up_directories(old, tmp_path / "backup")
    new = start_cluster("--restore", backup, name="new", node_count=2)
    new.run_command("keys", "confirm", "--all")

    ann_ids = {create_record(new, ann), create_record(new, ann, **conversation)}
    create_record(old, ben)
    create_record(old, ben, **conversation)
    for cluster, key in ((old, ann), (new, ben)):
        delete_resource(cluster, "/v1/records/without-conversation", key)
        delete_resource(cluster, "/v1/records/conversations/lease", key)
    new_dan, old_eve = rotate_key(new, dan), rotate_key(old, rotate_key(old, eve))
    dan_id = create_record(new, new_dan)
    for cluster, key in ((old, dan), (new, eve), (old, ivy)):
        delete_resource(cluster, f"/v1/admin/people/{key['id']}")
    stop_nodes(old)

    def assert_outcome(cluster):
        cluster.run_command("keys", "confirm", "--all")
        assert list_record_ids(cluster, ann) == ann_ids
        assert list_record_ids(cluster, ben) == set()
        assert list_record_ids(cluster, new_dan) == {dan_id}
        for key in (dan, eve, old_eve, ivy):
            assert get_key_state(cluster, key["api_key"]) == "invalid"
        listed_people = cluster.nodes[0].request_json("/v1/admin/people")["data"]
        assert [person["name"] for person in listed_people] == [
            "Administrator",
            "Ann",
            "Ben",
            "Dan",
            "Ivy",
        ]
        wait_until(lambda: get_storage_status(cluster.nodes[0])["record_count"] == 3)

    new_backup = back_up_directories(new, tmp_path / "new-backup")
    new.run_command("merge", old.directory)
    assert_outcome(new)
    stop_nodes(new)
    assert_outcome(start_cluster("--restore", old.directory, new_backup, name="last", node_count=2))


def test_merge_extends_an_unfinished_record_and_keeps_its_cancellation(start_cluster, tmp_path):
    old = start_cluster(model=SLOW_MODEL)
    node, stale, survivor = old.nodes
    body = {"input": "Hi", "background": True, "min_tokens": 20000, "max_output_tokens": 20000}
    response_id = node.request_json("/v1/responses", body)["id"]
    path = f"/v1/records/{response_id}"
    wait_until(lambda: get_storage_status(stale)["record_count"] == 1)
    stale.stop()
    stale_count = len(node.request_json(path)["tokens"])
    wait_until(lambda: len(node.request_json(path)["tokens"]) > stale_count + 40)
    node.request_json(f"/v1/responses/{response_id}/cancel", {})
    expected_tokens = node.request_json(path)["tokens"]
    stop_nodes(old)

    def assert_outcome(cluster):
        assert cluster.nodes[1].request_json(path)["tokens"] == expected_tokens
        assert (
            cluster.nodes[1].request_json(f"/v1/responses/{response_id}")["status"] == "cancelled"
        )

    # Another model cannot continue the response before the merge.
    new = start_cluster("--restore", stale.data_dir, name="new", node_count=2)
    new.run_command("merge", survivor.data_dir)
    assert_outcome(new)
    assert_outcome(start_cluster("--restore", old.directory, name="last", node_count=2))


def test_merge_continues_after_its_node_is_killed(start_cluster, tmp_path, monkeypatch):
    old = start_cluster(node_count=2)
    old.run_command("backup", "--output", tmp_path / "archive")
    response_ids = create_records(old.nodes[0], 40)
    vocabulary_name = add_vocabulary_file(old)
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "archive", name="new")
    # An interrupted merge has left its copy of a store.
    (tmp_path / "temporary/seqsplit-merge-0123456789abcdef/0").mkdir(parents=True)
    survivor = shutil.copytree(old.directory, tmp_path / "temporary/seqsplit-merge-pc3")
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    with ThreadPoolExecutor(1) as pool:
        merge = pool.submit(new.run_command, "merge", survivor)
        wait_until(lambda: get_storage_status(new.nodes[0])["record_count"] > 0)
        new.nodes.pop(0).stop()
        merge.result()
    assert list_record_ids(new) == response_ids
    assert list((tmp_path / "temporary").iterdir()) == [survivor]
    wait_until(Path(new.nodes[1].data_dir, vocabulary_name).exists)


def test_merge_updates_a_restored_key_and_keeps_it_disabled(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    key_id = create_key(old.nodes[0])["id"]
    old.run_command("backup", "--output", tmp_path / "archive")
    old.run_command("keys", "update", key_id, "--whole-document-deadline-ms", 9000)
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    new.run_command("merge", old.directory)
    _, key = new.nodes[0].request_json("/v1/admin/keys")["data"]
    assert (key["whole_document_deadline_ms"], key["is_disabled"]) == (9000, True)


def test_merge_refuses_other_clusters_and_damaged_directories(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    backup = back_up_directories(old, tmp_path / "backup")
    later = start_cluster("--restore", backup, name="later", node_count=2)
    unrelated = start_cluster(name="unrelated", node_count=2)
    for cluster, expected_text in (
        (later, "created after this one"),
        (unrelated, "unrelated cluster"),
    ):
        create_record(cluster)
        stop_nodes(cluster)
        assert expected_text in old.run_command("merge", cluster.directory, check=False).stderr
    (backup / "node0/records.db").write_bytes(b"")
    assert "records.db is empty" in old.run_command("merge", backup, check=False).stderr
    assert list_record_ids(old) == set()
    old.nodes[0].request_json("/v1/admin/merge", b"not a batch", 400)
    old.nodes[0].request_json(
        "/v1/admin/merge", b"", 403, api_key=create_key(old.nodes[0])["api_key"]
    )


def test_bulk_deletion_covers_an_earlier_cluster_that_no_input_knew(start_cluster, tmp_path):
    archive = tmp_path / "archive"
    start_cluster(node_count=2).run_command("backup", "--output", archive)
    earlier = start_cluster("--restore", archive, name="earlier", node_count=2)
    create_record(earlier)
    create_record(earlier, metadata={"conversation": "supply"})
    page_id = create_record(earlier, metadata={"conversation": "lease", "turn_index": "0"})
    stop_nodes(earlier)
    new = start_cluster("--restore", archive, name="new", node_count=2)
    delete_resource(new, "/v1/records/from-programs")
    new_id = create_record(new)
    new.run_command("merge", earlier.directory)
    assert list_record_ids(new) == {page_id, new_id}


def rotate_without_handover(cluster, key):
    return cluster.nodes[0].request_json(f"/v1/admin/keys/{key['id']}/rotate", {})


def test_key_without_a_handover_opens_no_record_of_another_restore(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    key = create_key(old.nodes[0])
    old.run_command("backup", "--output", tmp_path / "archive")
    stop_nodes(old)
    earlier = start_cluster("--restore", tmp_path / "archive", name="earlier", node_count=2)
    metadata = {"conversation": "lease"}
    earlier_ids = {
        create_record(earlier, rotate_without_handover(earlier, key), metadata=metadata)
        for _ in range(2)
    }
    stop_nodes(earlier)
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    new_key = rotate_without_handover(new, key)
    new_id = create_record(new, new_key, metadata=metadata)
    new.run_command("merge", earlier.directory)
    assert list_record_ids(new, new_key) == {new_id}
    delete_resource(new, "/v1/records/conversations/lease", new_key)
    assert list_record_ids(new, rotate_key(new, new_key)) == earlier_ids


def test_key_without_a_handover_opens_no_merged_record(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    key = create_key(old.nodes[0])
    old.run_command("backup", "--output", tmp_path / "archive")
    old_ids = {create_record(old, rotate_without_handover(old, key)) for _ in range(2)}
    old_ids.add(create_record(old, rotate_key(old, key)))
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
    new_key = rotate_without_handover(new, key)
    new_id = create_record(new, new_key)
    new.run_command("merge", old.directory)
    assert list_record_ids(new, new_key) == {new_id}
    delete_resource(new, "/v1/records/from-programs", new_key)
    assert list_record_ids(new, rotate_key(new, new_key)) == old_ids


def test_store_of_a_later_epoch_is_merged_into_its_originals(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    key = create_key(cluster.nodes[0])
    create_record(cluster)

    def move_directories():
        stop_nodes(cluster)
        for node in cluster.nodes:
            save_copy(node)
            switch_to_copy(node)
        start_nodes(cluster)

    move_directories()
    delete_resource(cluster, "/v1/records/from-programs")
    revoke_key(cluster.nodes[0], key)
    response_ids = {create_record(cluster)}
    stop_nodes(cluster)
    for node in cluster.nodes:
        Path(node.data_dir).rename(tmp_path / node.id)
        Path(node.data_dir + ".original").rename(node.data_dir)
    start_nodes(cluster)
    response_ids.add(create_record(cluster))
    cluster.run_command("merge", tmp_path / "node0")
    assert get_key_state(cluster, key["api_key"]) == "invalid"
    move_directories()  # The cluster reaches the epoch of the merged deletion.
    response_ids.add(create_record(cluster))
    assert list_record_ids(cluster) == response_ids


def test_purge_of_a_survivor_keeps_the_records_of_the_new_cluster(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    ann, ben = (create_key(old.nodes[0], name=name) for name in ("Ann", "Ben"))
    for key in (ann, ben):
        create_record(old, key)
    old.run_command("backup", "--output", tmp_path / "old-archive")
    for key in (ann, ben):
        delete_resource(old, f"/v1/admin/people/{key['id']}")
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "old-archive", name="new", node_count=2)
    new.run_command("keys", "confirm", "Ann")
    new_id = create_record(new, ann)
    new.run_command("backup", "--output", tmp_path / "archive")
    for _ in range(2):
        new.run_command("merge", old.directory)
    last = start_cluster(
        "--restore", tmp_path / "archive", old.directory, name="last", node_count=2
    )
    for cluster in (new, last):
        assert [get_key_state(cluster, key["api_key"]) for key in (ann, ben)] == ["invalid"] * 2
        assert "Ben" not in cluster.run_command("people", "list").stdout
        body = {"hand_over_records": True, "expected_rotation_count": 0}
        new_key = cluster.nodes[0].request_json(f"/v1/admin/keys/{ann['id']}/rotate", body)
        assert list_record_ids(cluster, new_key) == {new_id}
        wait_until(lambda node=cluster.nodes[0]: get_storage_status(node)["record_count"] == 1)
