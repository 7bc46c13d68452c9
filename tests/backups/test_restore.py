"""A cluster serves after the manual's restore procedures, and after a store that failed to open."""

import contextlib
import os
import shutil
import signal
import sqlite3
import time
from pathlib import Path

import pytest
from local_cluster import run_seqsplit, wait_until
from operations.test_peer_trust import join_node, read_secret, remove_node
from records.test_majority import (
    create_key,
    get_storage_status,
    revoke_key,
    run_only,
    wait_for_refusal,
)

SERVICE_USER_ID = 65534


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's store")
@pytest.mark.parametrize("command", [["restore"], ["recover", "node1", "--yes"]])
def test_command_of_root_leaves_an_earlier_release_store_to_its_owner(tmp_path, command):
    shutil.unpack_archive(Path(__file__).parents[1] / "data/schema-3.tar.xz", tmp_path)
    data_directory = tmp_path / "node0"
    for path in data_directory.iterdir():
        os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    run_seqsplit(*command, "--data-dir", data_directory)
    owners = {path.name: path.stat().st_uid for path in data_directory.iterdir()}
    assert "records.db-keys" in owners
    assert owners == dict.fromkeys(owners, SERVICE_USER_ID)


def test_backup_with_one_damaged_record_is_refused_or_loses_only_that_record(start_cluster):
    cluster = start_cluster(node_count=2)
    node, other_node = cluster.nodes
    damaged_id, intact_id = (node.complete_chat()["id"] for _ in range(2))
    other_node.stop()
    node.stop(signal.SIGINT)
    path = Path(node.data_dir, "records.db")
    with contextlib.closing(sqlite3.connect(path)) as database:
        query = "SELECT value FROM record_headers WHERE key = ?"
        (value,) = database.execute(query, [damaged_id.encode()]).fetchone()
    with path.open("r+b") as file:
        file.seek(file.read().index(value[:32]))
        file.write(bytes([value[0] ^ 1]))

    result = run_seqsplit("restore", "--data-dir", node.data_dir, check=False)
    assert result.returncode == 1 and damaged_id in result.stderr
    output = run_seqsplit("restore", "--data-dir", node.data_dir, "--accept-loss").stdout
    assert damaged_id in output and intact_id not in output
    run_seqsplit("recover", other_node.id, "--yes", "--data-dir", node.data_dir)
    cluster.start_node(node, wait_until_ready=False)
    new_node = cluster.describe_new_node("new", "--model", cluster.model)
    cluster.start_node(new_node)
    wait_until(lambda: get_storage_status(new_node)["record_count"] == 1)
    new_node.request_json(f"/v1/records/{intact_id}")
    new_node.complete_chat()


def test_restored_cluster_serves_beside_a_laptop_that_knows_a_later_removal(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    storage_nodes = list(cluster.nodes)
    laptop = cluster.describe_new_node("laptop", "--model", cluster.model, "--lend-only")
    cluster.nodes.append(laptop)
    cluster.start_node(laptop)
    response_id = laptop.complete_chat()["id"]
    run_only(cluster, [laptop])
    for node in storage_nodes:
        shutil.copytree(node.data_dir, tmp_path / node.id)
    run_only(cluster, cluster.nodes)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    remove_node(cluster, storage_nodes[0], storage_nodes[2])
    wait_until(lambda: "[laptop] [info] node node2 was removed" in cluster.log_path.read_text())
    laptop.get_members()  # The event loop has then saved the removal.

    run_only(cluster, [])
    for node in storage_nodes:
        shutil.copytree(tmp_path / node.id, node.data_dir, dirs_exist_ok=True)
        run_seqsplit("restore", "--data-dir", node.data_dir)
    run_only(cluster, cluster.nodes)
    for node in storage_nodes:
        wait_until(node.is_ready)
        node.request_json(f"/v1/records/{response_id}")
        node.complete_chat()
    wait_until(lambda: laptop.get_members().get("node2", {}).get("is_reachable"))
    assert read_secret(cluster, laptop) == read_secret(cluster, storage_nodes[0])


def restore_founder_alone(cluster, tmp_path):
    """Restores the founder to before two joins. Returns the two joiners."""
    founder = cluster.nodes[0]
    remove_node(cluster, founder, cluster.nodes[1])
    run_only(cluster, [])
    shutil.copytree(founder.data_dir, tmp_path / "backup")
    cluster.start_node(founder, wait_until_ready=False)
    wait_until(founder.get_members)
    old_nodes = [join_node(cluster, name, founder) for name in ("old0", "old1")]
    run_only(cluster, [])
    shutil.rmtree(founder.data_dir)
    (tmp_path / "backup").rename(founder.data_dir)
    run_seqsplit("restore", "--data-dir", founder.data_dir)
    run_only(cluster, [founder])
    wait_until(founder.get_members)
    return old_nodes


def test_nodes_that_joined_a_restored_node_stay_when_earlier_members_return(
    start_cluster, tmp_path
):
    cluster = start_cluster(node_count=2)
    founder = cluster.nodes[0]
    key = create_key(founder)
    old_nodes = restore_founder_alone(cluster, tmp_path)
    new_nodes = [join_node(cluster, name, founder) for name in ("new0", "new1")]
    run_only(cluster, [])
    run_only(cluster, old_nodes)
    wait_until(old_nodes[0].is_ready)
    remove_node(cluster, old_nodes[0], join_node(cluster, "removed", old_nodes[0]))
    revoke_key(old_nodes[0], key)
    run_only(cluster, [])
    run_only(cluster, [founder, *old_nodes])
    wait_until(lambda: read_secret(cluster, founder) == read_secret(cluster, old_nodes[0]))
    wait_until(lambda: "old0" in get_storage_status(founder)["voters"])
    for node in new_nodes:
        cluster.start_node(node, wait_until_ready=False)
    for node in (founder, *new_nodes):
        wait_until(lambda node=node: node.open_url("/v1/me", api_key=key["api_key"]).status == 401)
    wait_until(lambda: len(get_storage_status(new_nodes[0])["voters"]) == 5)


def test_earlier_members_stop_when_a_restored_node_has_replaced_the_secret(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    founder = cluster.nodes[0]
    key = create_key(founder)
    old_nodes = restore_founder_alone(cluster, tmp_path)
    join_node(cluster, "new0", founder)
    remove_node(cluster, founder, join_node(cluster, "removed", founder))
    revoke_key(founder, key)
    for node in old_nodes:
        cluster.start_node(node, wait_until_ready=False)
    for node in old_nodes:
        wait_for_refusal(node, "node0, with a majority, does not count", api_key=key["api_key"])

    node = old_nodes[0]
    node.stop()
    Path(node.get_option("--secret-file")).write_text(read_secret(cluster, founder))
    cluster.start_node(node)
    node.request_json("/v1/me", expected_status=401, api_key=key["api_key"])


def test_recover_names_a_lost_node_that_only_a_laptop_remembers(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    storage_nodes = list(cluster.nodes)
    laptop = cluster.describe_new_node("laptop", "--model", cluster.model, "--lend-only")
    run_only(cluster, [])
    for node in storage_nodes:
        shutil.copytree(node.data_dir, tmp_path / node.id)
    run_only(cluster, storage_nodes)
    cluster.start_node(laptop)
    join_node(cluster, "lost", storage_nodes[0])
    wait_until(lambda: "lost" in get_storage_status(laptop)["voters"])
    laptop.send_signal(signal.SIGSTOP)

    run_only(cluster, [])
    for node in storage_nodes:
        shutil.copytree(tmp_path / node.id, node.data_dir, dirs_exist_ok=True)
        run_seqsplit("restore", "--data-dir", node.data_dir)
    run_seqsplit("recover", "--data-dir", storage_nodes[0].data_dir, "lost", "--yes")
    run_only(cluster, storage_nodes)
    laptop.send_signal(signal.SIGCONT)
    wait_until(lambda: laptop.get_members() and get_storage_status(laptop)["epoch"] == 1)
    for node in storage_nodes:
        wait_until(node.is_ready)
        assert get_storage_status(node)["voters"] == ["node0", "node1"]


def test_lost_node_that_joined_after_the_backup_can_be_removed(start_cluster):
    cluster = start_cluster(node_count=2)
    nodes = list(cluster.nodes)
    run_only(cluster, [])
    run_seqsplit("restore", "--data-dir", nodes[0].data_dir)
    run_seqsplit("recover", "--data-dir", nodes[0].data_dir, "lost", "--yes")
    run_only(cluster, nodes)
    wait_until(lambda: all(node.is_ready() for node in nodes))
    old_secret = read_secret(cluster, nodes[0])
    cluster.run_command("remove", "lost")
    wait_until(lambda: all(read_secret(cluster, node) != old_secret for node in nodes))
    for node_id in ("lost", "unknown"):
        nodes[0].request_json(f"/v1/admin/nodes/{node_id}", expected_status=404, method="DELETE")


def test_sleeping_laptops_do_not_expel_restored_nodes(start_cluster, tmp_path):
    cluster = start_cluster()
    storage_nodes = list(cluster.nodes)
    laptops = [
        cluster.describe_new_node(f"laptop{index}", "--model", cluster.model, "--lend-only")
        for index in range(2)
    ]
    for laptop in laptops:
        cluster.start_node(laptop)
    run_only(cluster, [])
    for node in storage_nodes:
        shutil.copytree(node.data_dir, tmp_path / node.id)
    run_only(cluster, storage_nodes)
    wait_until(lambda: all(node.is_ready() for node in (*storage_nodes, *laptops)))
    old_secret = read_secret(cluster, storage_nodes[0])
    remove_node(cluster, storage_nodes[0], storage_nodes[2])
    for laptop in laptops:
        wait_until(lambda node=laptop: read_secret(cluster, node) != old_secret)
        laptop.send_signal(signal.SIGSTOP)

    run_only(cluster, [])
    for node in storage_nodes:
        shutil.copytree(tmp_path / node.id, node.data_dir, dirs_exist_ok=True)
        run_seqsplit("restore", "--data-dir", node.data_dir)
    run_only(cluster, storage_nodes)
    wait_until(storage_nodes[0].is_ready)
    for laptop in laptops:
        laptop.send_signal(signal.SIGCONT)
        wait_until(lambda node=laptop: node.get_members().get("node2", {}).get("is_reachable"))
    for node in (*storage_nodes, *laptops):
        wait_until(node.is_ready)
        assert sorted(get_storage_status(node)["voters"]) == ["node0", "node1", "node2"]


def test_majority_serves_with_a_restored_node_that_missed_the_next_slot(start_cluster):
    cluster = start_cluster()
    first, second, third = cluster.nodes
    # With a backup of `second` too, `third` has no quorum of voters to catch up with.
    run_only(cluster, [first])
    for node in (second, third):
        run_seqsplit("restore", "--data-dir", node.data_dir)
    cluster.start_node(third, wait_until_ready=False)
    time.sleep(1)  # `third` ends its quarantine first.
    cluster.start_node(second, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    time.sleep(2)  # `third` saves that it has caught up.
    third.stop()
    key = create_key(first, admin=True)

    run_only(cluster, [first, third])
    wait_until(lambda: third.open_url("/v1/me", api_key=key["api_key"]).status == 200)
    create_key(third, name="Ben")


def test_store_that_failed_to_open_is_tried_again(start_cluster, tmp_path):
    cluster = start_cluster()
    node = cluster.nodes[2]
    node.stop()
    key_path = Path(node.data_dir, "records.db-keys")
    key_path.rename(tmp_path / "keys")
    key_path.symlink_to(tmp_path / "absent/keys")
    cluster.start_node(node)
    assert "records.db-keys" in get_storage_status(node)["storage_failure"]
    node.complete_chat()

    (tmp_path / "keys").replace(key_path)
    wait_until(lambda: node.is_ready() and get_storage_status(node)["record_count"] == 1)
    assert get_storage_status(node)["storage_duty"]
