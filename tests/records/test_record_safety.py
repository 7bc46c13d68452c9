"""Backups, drains and removals of real nodes lose no record."""

import shutil
import signal
from pathlib import Path

from api_support import CHAT_PATH, build_chat_body
from local_cluster import wait_until
from store_support import find_record_key, has_copy


def get_storage_status(node):
    return node.request_json("/v1/cluster")["storage"]


def create_records(nodes, request_count):
    """Returns the IDs of 16 records for each request."""
    body = {"model": "any", "max_tokens": 1, "n": 16}
    body["messages"] = [{"role": "user", "content": "Hello"}]
    replies = [
        nodes[index % len(nodes)].request_json("/v1/chat/completions", body)
        for index in range(request_count)
    ]
    return {choice["seqsplit"]["id"] for reply in replies for choice in reply["choices"]}


def erase_store(node):
    for path in Path(node.data_dir).glob("records.db*"):
        path.unlink()


def count_copies(nodes):
    return sum(get_storage_status(node)["record_count"] for node in nodes)


def list_record_ids(node):
    return {record["id"] for record in node.request_json("/v1/records?limit=1000")["data"]}


def wait_until_restored(nodes):
    for node in nodes:
        wait_until(lambda node=node: node.is_ready() and get_storage_status(node)["is_restored"])


def test_drained_node_keeps_and_receives_records(start_cluster):
    cluster = start_cluster()
    drained, *others = cluster.nodes
    create_records(others, 1)
    cluster.run_command("drain", drained.id)
    create_records(others, 1)
    wait_until(lambda: get_storage_status(drained)["record_count"] == 32)


def test_removed_node_has_handed_its_records_over(start_cluster):
    cluster = start_cluster(node_count=4)
    *others, removed = cluster.nodes
    record_count = len(create_records(cluster.nodes, 8))
    cluster.run_command("remove", removed.id)
    assert [get_storage_status(node)["record_count"] for node in others] == [record_count] * 3


def test_removal_that_can_lose_a_record_needs_accept_loss(start_cluster):
    cluster = start_cluster(node_count=5)
    wait_until_restored(cluster.nodes)
    for node in cluster.nodes[3:]:
        node.stop()
    wait_until(lambda: len(get_storage_status(cluster.nodes[0])["missing_nodes"]) == 2)
    cluster.run_command("remove", "node4")
    assert "--accept-loss" in cluster.run_command("remove", "node3", "--force", check=False).stderr
    cluster.nodes[0].request_json("/v1/admin/nodes/node3", method="DELETE", expected_status=409)
    cluster.run_command("remove", "node3", "--accept-loss")


def test_doctor_fails_if_a_record_has_no_copy(start_cluster):
    cluster = start_cluster(node_count=4)
    witness, *others = cluster.nodes
    create_records([witness], 4)
    witness.stop(signal.SIGTERM)
    wait_until(lambda: all(get_storage_status(node)["record_count"] == 64 for node in others))
    cluster.start_node(witness)
    wait_until(lambda: count_copies(cluster.nodes) == 3 * 64)
    released_count = 64 - get_storage_status(witness)["record_count"]
    cluster.run_command("doctor")
    for node in cluster.nodes:
        node.stop()
    for node in others:
        erase_store(node)
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until_restored(cluster.nodes)
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert f"{released_count} records that it once held have no copy" in result.stdout
    cluster.run_command("doctor", "--accept-loss")
    assert "have no copy" not in cluster.run_command("doctor").stdout


def test_longer_retention_does_not_extend_a_shortened_record(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    old_id = node.complete_chat()["id"]
    cluster.run_command("settings", "retention_days=1")
    cluster.run_command("settings", "retention_days=30")
    new_id = cluster.nodes[1].complete_chat()["id"]
    day_counts = {
        record["id"]: (record["expires_unix_ms"] - record["created_unix_ms"]) / 86_400_000
        for record in node.request_json("/v1/records")["data"]
    }
    assert day_counts == {old_id: 1, new_id: 30}


def test_doctor_fails_while_a_replacement_cannot_be_admitted(start_cluster):
    cluster = start_cluster(node_count=2)
    founder, dead = cluster.nodes
    dead.stop()
    replacement = cluster.describe_new_node("replacement")
    cluster.start_node(replacement, wait_until_ready=False)
    wait_until(
        lambda: replacement.get_members() and founder.get_members()["replacement"]["is_reachable"]
    )
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert "every question is refused" in result.stdout


def test_doctor_fails_if_every_node_that_held_a_record_is_emptied(start_cluster):
    cluster = start_cluster(node_count=4)
    *holders, witness = cluster.nodes
    wait_until_restored(cluster.nodes)
    witness.stop()
    create_records(holders, 1)
    for node in holders:
        node.stop()
        erase_store(node)
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until_restored(cluster.nodes)
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert "emptied at once" in result.stdout
    cluster.run_command("doctor", "--accept-loss")
    assert "emptied at once" not in cluster.run_command("doctor").stdout


def replace_stores(cluster, backup_directory, emptied_count, backup_count):
    """Replaces the first nodes' stores after records were written without the last of four."""
    restored_nodes = cluster.nodes[emptied_count : emptied_count + backup_count]
    wait_until_restored(cluster.nodes)
    for node in restored_nodes:
        node.stop()
        shutil.copytree(node.data_dir, backup_directory / node.id)
        cluster.start_node(node)
    wait_until_restored(cluster.nodes)
    *holders, witness = cluster.nodes
    witness.stop(signal.SIGTERM)
    wait_until(lambda: all(node.is_ready() for node in holders))
    create_records(holders, 1)
    for node in holders:
        node.stop()
    for node in cluster.nodes[:emptied_count]:
        erase_store(node)
    for node in restored_nodes:
        shutil.copytree(backup_directory / node.id, node.data_dir, dirs_exist_ok=True)
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until_restored(cluster.nodes)


def test_doctor_fails_if_backups_replace_stores_of_a_record(start_cluster, tmp_path):
    cluster = start_cluster(node_count=4)
    replace_stores(cluster, tmp_path, emptied_count=2, backup_count=1)
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert "replaced by backups" in result.stdout
    cluster.run_command("doctor", "--accept-loss")
    assert "replaced by backups" not in cluster.run_command("doctor").stdout


def test_key_of_a_lost_record_gets_503_until_the_loss_is_accepted(start_cluster):
    cluster = start_cluster(node_count=4)
    wait_until_restored(cluster.nodes)
    headers = {"Idempotency-Key": "lost"}
    lost_id = cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(), headers=headers)["id"]
    wait_until(lambda: all(find_record_key(node, lost_id) for node in cluster.nodes))
    # The retry tells every store the decision, unless one has it already.
    cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(), headers=headers)

    def find_single_witness():
        witnesses = [node for node in cluster.nodes if not has_copy(node, lost_id)]
        return witnesses[0] if len(witnesses) == 1 else None

    # The witness stops first, or it could get a copy in place of a holder that has stopped.
    witness = wait_until(find_single_witness)
    witness.stop(signal.SIGTERM)
    assert not has_copy(witness, lost_id)
    for node in cluster.nodes:
        if node is not witness:
            node.stop(signal.SIGTERM)
            erase_store(node)
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until_restored(cluster.nodes)
    cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(), 503, headers=headers)
    cluster.run_command("doctor", "--accept-loss")
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(), headers=headers)
    assert reply["id"] != lost_id


def test_backups_taken_in_turn_survive_outages_of_all_three_holders(start_cluster):
    cluster = start_cluster(node_count=6)
    holders, others = cluster.nodes[:3], cluster.nodes[3:]
    wait_until_restored(cluster.nodes)
    for node in others:
        node.stop()
    response_ids = create_records(holders, 10)
    for node in others:
        shutil.copytree(node.data_dir, node.data_dir + ".backup")
        cluster.start_node(node, wait_until_ready=False)
    wait_until_restored(cluster.nodes)
    for node in holders:
        node.stop()
        running = [other for other in cluster.nodes if other is not node]
        wait_until(lambda running=running: count_copies(running) == 3 * len(response_ids))
        cluster.start_node(node)
        wait_until(lambda: count_copies(cluster.nodes) == 3 * len(response_ids))
    for node in cluster.nodes:
        node.stop()
    for node in others:
        shutil.rmtree(node.data_dir)
        shutil.move(node.data_dir + ".backup", node.data_dir)
    restored = start_cluster("--restore", cluster.directory, name="restored", node_count=2)
    assert list_record_ids(restored.nodes[0]) == response_ids


def test_three_lost_machines_fail_remove_and_doctor(start_cluster):
    cluster = start_cluster(node_count=7)
    wait_until_restored(cluster.nodes)
    witness, (*emptied_nodes, absent_node) = cluster.nodes[0], cluster.nodes[4:]
    for node in cluster.nodes[4:]:
        node.stop()
    wait_until(lambda: len(get_storage_status(witness)["missing_nodes"]) == 3)
    witness.request_json(f"/v1/admin/nodes/{absent_node.id}", method="DELETE", expected_status=409)
    for node in emptied_nodes:
        erase_store(node)
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in emptied_nodes))
    wait_until(lambda: get_storage_status(witness)["missing_nodes"] == [absent_node.id])
    assert "FAIL  record copies: 3 storage" in cluster.run_command("doctor", check=False).stdout
    cluster.run_command("remove", absent_node.id, "--accept-loss")
    wait_until_restored(cluster.nodes[:-1])
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1
    assert "removed without a handover" in result.stdout


def test_removal_while_one_node_is_off_leaves_lookups_and_backups_complete(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    wait_until_restored(cluster.nodes)
    *running_nodes, absent_node, removed_node = cluster.nodes
    response_ids = create_records(cluster.nodes, 2)
    absent_node.stop()
    wait_until(lambda: get_storage_status(removed_node)["missing_nodes"] == [absent_node.id])
    cluster.run_command("remove", removed_node.id)
    removed_node.stop()
    wait_until_restored(running_nodes)
    assert list_record_ids(running_nodes[0]) == response_ids
    cluster.run_command("backup", "--output", tmp_path / "archive")


def test_last_copy_stays_after_the_removal_of_emptied_nodes(start_cluster):
    cluster = start_cluster(node_count=7)
    wait_until_restored(cluster.nodes)
    witness, *others = cluster.nodes
    response_ids = create_records(others, 2)
    wait_until(lambda: count_copies(cluster.nodes) == 3 * len(response_ids))
    response_id = next(item for item in response_ids if not has_copy(witness, item))
    holders = [node for node in others if has_copy(node, response_id)]
    *emptied_nodes, last_holder = holders
    for node in holders:
        node.send_signal(signal.SIGSTOP)  # No holder starts a repair while another one exits.
    for node in holders:
        node.stop()
    wait_until(lambda: len(get_storage_status(witness)["missing_nodes"]) == 3)
    for node in emptied_nodes:
        erase_store(node)
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in emptied_nodes))
    wait_until(lambda: get_storage_status(witness)["missing_nodes"] == [last_holder.id])
    for node in emptied_nodes:
        cluster.run_command("remove", node.id)
        node.stop()
    assert "FAIL  record copies: 3 storage" in cluster.run_command("doctor", check=False).stdout
    witness.request_json(f"/v1/admin/nodes/{last_holder.id}", method="DELETE", expected_status=409)
    witness.request_json(f"/v1/records/{response_id}", expected_status=503)
    cluster.start_node(last_holder, wait_until_ready=False)
    wait_until_restored([node for node in cluster.nodes if node not in emptied_nodes])
    witness.request_json(f"/v1/records/{response_id}")
