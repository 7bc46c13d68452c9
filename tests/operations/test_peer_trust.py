"""Which nodes accept each other after joins, removals and copies of data directories.

src/node/peers/peer_trust_test.cc has the random sequences.
"""

import resource
import shutil
import time
from pathlib import Path

import pytest
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments
from records.test_majority import (
    create_key,
    get_storage_status,
    revoke_key,
    run_only,
    wait_for_refusal,
)


def run_join_command(cluster, node, **options):
    config_path = cluster.directory / f"{node.id}.toml"
    config_path.write_text(
        f'data_dir = "{node.data_dir}"\nsecret_file = "{node.get_option("--secret-file")}"\n'
        f'peer_address = "{node.get_option("--peer-listen")}"\n'
    )
    return run_seqsplit("join-command", "--config", config_path, **options)


def read_secret(cluster, node):
    """Returns the secret that `seqsplit join-command` prints on `node`."""
    return run_join_command(cluster, node).stdout.split()[-1]


def describe_joiner(cluster, node_id, seed, secret):
    secret_file = cluster.directory / f"{node_id}.secret"
    secret_file.write_text(secret)
    node = cluster.describe_new_node(node_id, "--model", cluster.model, secret_file=secret_file)
    node.command[node.command.index("--seed") + 1] = seed.get_option("--peer-listen")
    cluster.nodes.append(node)
    return node


def join_node(cluster, node_id, seed):
    node = describe_joiner(cluster, node_id, seed, read_secret(cluster, seed))
    cluster.start_node(node)
    wait_until(lambda: node_id in get_storage_status(seed)["voters"])
    return node


def remove_node(cluster, handler, node):
    secret = read_secret(cluster, handler)
    handler.request_json(f"/v1/admin/nodes/{node.id}?accept_loss=true", method="DELETE")
    wait_until(lambda: read_secret(cluster, handler) != secret)


def test_join_command_prints_no_replaced_secret_on_a_full_disk(start_cluster):
    cluster = start_cluster()
    first, full_node, removed = cluster.nodes
    full_node.stop()
    full_node.command = ["sh", "-c", 'trap "" XFSZ && exec "$@"', "sh", *full_node.command]
    cluster.start_node(full_node)
    join_node(cluster, "spare", first)
    resource.prlimit(full_node.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    remove_node(cluster, first, removed)
    wait_until(lambda: removed.id not in full_node.get_members())
    time.sleep(0.5)  # The transport follows the catalog within 0.2 s.
    result = run_join_command(cluster, full_node, check=False)
    assert result.returncode == 1 and "newer cluster secret" in result.stderr, result.stdout
    resource.prlimit(full_node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    assert read_secret(cluster, full_node) == read_secret(cluster, first)


def test_stale_member_admits_no_removed_machine_under_a_new_name(start_cluster):
    cluster = start_cluster()
    first, second, stale = cluster.nodes
    old_secret = read_secret(cluster, first)
    stale.stop()
    remove_node(cluster, first, join_node(cluster, "removed", first))
    renamed = describe_joiner(cluster, "renamed", stale, old_secret)
    run_only(cluster, [stale, renamed])
    wait_for_refusal(renamed, "has not reached a member")
    time.sleep(1)  # A member that admits a node reaches it within 0.2 s.
    assert "node renamed is reachable" not in cluster.log_path.read_text()

    run_only(cluster, [first, second, stale, renamed])
    wait_until(lambda: stale.is_ready() and read_secret(cluster, stale) != old_secret)
    assert sorted(stale.get_members()) == ["node0", "node1", "node2"]
    assert read_secret(cluster, renamed) == old_secret


def test_members_connect_whichever_removals_and_joins_they_missed(start_cluster):
    cluster = start_cluster(node_count=4)
    first, second, stale, removed = cluster.nodes
    stale.stop()
    remove_node(cluster, first, removed)
    absent, handler, last = [join_node(cluster, name, first) for name in ("a", "b", "c")]
    absent.stop()
    remove_node(cluster, handler, second)
    wait_until(lambda: read_secret(cluster, last) == read_secret(cluster, handler))

    # Three of five machines, which have three different secrets.
    run_only(cluster, [])
    run_only(cluster, [stale, absent, last])
    for node in (stale, absent, last):
        wait_until(node.is_ready)
        wait_until(lambda node=node: read_secret(cluster, node) == read_secret(cluster, handler))


def test_replacement_that_joins_before_the_removal_of_a_dead_node_stays(start_cluster):
    cluster = start_cluster(node_count=2)
    founder, dead = cluster.nodes
    dead.stop()
    replacement = describe_joiner(cluster, "replacement", founder, read_secret(cluster, founder))
    cluster.start_node(replacement, wait_until_ready=False)
    wait_until(lambda: "replacement" in replacement.get_members())
    wait_until(lambda: b"replacement" in Path(founder.data_dir, "state").read_bytes())
    remove_node(cluster, founder, dead)
    wait_until(replacement.is_ready)
    replacement.complete_chat()


def test_removed_node_answers_no_list_without_its_records(start_cluster):
    cluster = start_cluster(node_count=5)
    first, removed = cluster.nodes[0], cluster.nodes[-1]
    response_ids = {first.complete_chat(str(index), 1)["id"] for index in range(8)}
    options = ["--url", first.url, "--api-key", cluster.api_key]
    removal = cluster.start_process([first.command[0], "remove", removed.id, *options])
    while removal.poll() is None:
        with removed.open_url("/v1/records") as response:
            text = response.read().decode()
        if response.status != 503:
            assert all(response_id in text for response_id in response_ids)
    assert removal.returncode == 0
    wait_for_refusal(removed, "was removed from its cluster", "/v1/records")


@pytest.mark.parametrize("erases_directory", [False, True])
def test_copied_data_directory_catches_up(start_cluster, tmp_path, erases_directory):
    cluster = start_cluster()
    restored, informed, stale = cluster.nodes
    key = create_key(restored)
    run_only(cluster, [informed])
    shutil.copytree(restored.data_dir, tmp_path / "backup")
    cluster.start_node(restored)
    revoke_key(restored, key)

    run_only(cluster, [])
    if erases_directory:
        shutil.rmtree(restored.data_dir)
    shutil.copytree(tmp_path / "backup", restored.data_dir, dirs_exist_ok=True)
    run_only(cluster, [restored, stale])
    for node in (restored, stale):
        wait_for_refusal(node, "catch up: node0.", api_key=key["api_key"])
    cluster.start_node(informed)
    wait_until(restored.is_ready)
    restored.request_json("/v1/me", expected_status=401, api_key=key["api_key"])


def test_upgrade_makes_the_node_without_a_seed_the_founder(start_cluster, tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "data/schema-2.tar.xz", tmp_path / "release")
    cluster = start_cluster()
    run_only(cluster, [])
    for node in cluster.nodes:
        shutil.rmtree(node.data_dir)
        (tmp_path / "release" / node.id).rename(node.data_dir)
        node.api_key = (tmp_path / "release/admin.key").read_text().strip()
    founder = cluster.nodes[2]
    while "--seed" in founder.command:
        index = founder.command.index("--seed")
        del founder.command[index : index + 2]
    for node, seed in zip(cluster.nodes[:2], cluster.nodes[1::-1], strict=True):
        node.command += ["--seed", founder.get_option("--peer-listen")]
        node.command += ["--seed", seed.get_option("--peer-listen")]
    run_only(cluster, cluster.nodes)
    wait_until(founder.is_ready)
    assert get_storage_status(founder)["founder"] == founder.id


def test_join_refuses_the_data_directory_of_a_mistaken_init(create_machine):
    first, second = create_machine("first"), create_machine("second")
    join_arguments = parse_join_arguments(
        run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    )
    first.start_node()
    run_seqsplit("init", *second.flags, "--model", "random:tiny")
    result = run_seqsplit(*join_arguments, *second.flags, check=False)
    assert result.returncode != 0 and "`seqsplit init` created here" in result.stderr
    shutil.rmtree(second.directory)
    run_seqsplit(*join_arguments, *second.flags)
