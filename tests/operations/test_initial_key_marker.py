"""Copies of all data directories do not enable an initial key that was revoked after them."""

import re
import shutil
from pathlib import Path

import pytest
from api.test_stated_limits import get_key_status
from local_cluster import LocalCluster, run_seqsplit, wait_until
from records.test_majority import run_only

from operations.test_copied_stores import save_copy, switch_to_copy

UNIT_PATH = Path(__file__).parents[2] / "packaging/seqsplit.service"


def imitate_service(node, directory):
    """Gives `node` the unit's state directories in `directory`, and a read-only key file."""
    for name in re.search(r"^StateDirectory=(.*)", UNIT_PATH.read_text(), re.M)[1].split():
        (directory / "lib" / name).mkdir(parents=True)
    (directory / "etc").mkdir()
    option_index = node.command.index("--initial-api-key-file") + 1
    node.command[option_index] = shutil.copy(node.command[option_index], directory / "etc")
    script = 'mount --bind -o ro "$0/etc" "$0/etc" && mount --bind "$0/lib" /var/lib && exec "$@"'
    namespace_command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory]
    node.command = [*namespace_command, *node.command]


def roll_back_revocation_of_initial_key(cluster, is_key_in_data_directory, service_directory=None):
    """Returns the key's status after the rollback. `service_directory` is for imitate_service."""
    node = cluster.nodes[0]
    [initial_key] = node.request_json("/v1/admin/keys")["data"]
    admin_key = node.request_json("/v1/admin/keys", {"name": "Ana", "admin": True})["api_key"]
    if service_directory:
        imitate_service(node, service_directory)
    option_index = node.command.index("--initial-api-key-file") + 1
    if is_key_in_data_directory:
        node.command[option_index] = shutil.copy(node.command[option_index], node.data_dir)

    def restart_all_nodes(change_directory):
        run_only(cluster, [])
        for member in cluster.nodes:
            change_directory(member)
        run_only(cluster, cluster.nodes)
        wait_until(lambda: all(member.is_ready() for member in cluster.nodes), 120)

    restart_all_nodes(save_copy)
    path = f"/v1/admin/keys/{initial_key['id']}"
    wait_until(lambda: node.open_url(path, method="DELETE", api_key=admin_key).status != 503)
    assert get_key_status(node, {"api_key": cluster.api_key}) == 401
    if service_directory:
        wait_until(lambda: any(service_directory.rglob(initial_key["id"])))
    else:
        wait_until(Path(f"{node.command[option_index]}.revoked").exists)
    restart_all_nodes(switch_to_copy)
    wait_until(lambda: get_key_status(node, {"api_key": admin_key}) == 401, 120)
    return get_key_status(node, {"api_key": cluster.api_key})


def test_revocation_of_the_initial_key_survives_copies_of_all_nodes(start_cluster):
    cluster = start_cluster(node_count=2)
    assert roll_back_revocation_of_initial_key(cluster, is_key_in_data_directory=False) == 401


@pytest.mark.parametrize("is_key_in_data_directory", [False, True])
def test_service_keeps_the_revocation_without_a_marker_beside_the_key(
    start_cluster, tmp_path, is_key_in_data_directory
):
    cluster, directory = start_cluster(node_count=2), tmp_path / "service"
    assert roll_back_revocation_of_initial_key(cluster, is_key_in_data_directory, directory) == 401


def test_new_cluster_has_a_key_after_the_revocation_of_the_previous_one(tmp_path):
    with LocalCluster(tmp_path / "cluster", node_count=2) as cluster:
        node, revoked_key = cluster.nodes[0], cluster.api_key
        [initial_key] = node.request_json("/v1/admin/keys")["data"]
        admin_key = node.request_json("/v1/admin/keys", {"name": "Ana", "admin": True})["api_key"]
        path = f"/v1/admin/keys/{initial_key['id']}"
        wait_until(lambda: node.open_url(path, method="DELETE", api_key=admin_key).status != 503)
        wait_until((cluster.directory / "admin.key.revoked").exists)
    for node in cluster.nodes:
        shutil.rmtree(node.data_dir)
    with LocalCluster(cluster.directory, node_count=2) as cluster:
        keys = ({"api_key": cluster.api_key}, {"api_key": revoked_key})
        assert [get_key_status(cluster.nodes[0], key) for key in keys] == [200, 401]


def test_restore_refuses_a_revoked_initial_key(start_cluster, create_machine, tmp_path):
    cluster, key_path = start_cluster(node_count=2), tmp_path / "admin.key"
    cluster.run_command("backup", "--output", tmp_path / "archive")
    cluster.run_command("keys", "rotate", cluster.nodes[0].request_json("/v1/me")["id"])
    wait_until((cluster.directory / "admin.key.revoked").exists)
    for name in ("admin.key", "admin.key.revoked"):
        shutil.copy(cluster.directory / name, tmp_path)
    command = ["init", *create_machine("restored").flags, "--restore", tmp_path / "archive"]
    result = run_seqsplit(*command, "--initial-api-key-file", key_path, check=False)
    assert result.returncode != 0 and "as revoked" in result.stderr
    assert Path(f"{key_path}.revoked").exists()
    run_seqsplit(*command)
