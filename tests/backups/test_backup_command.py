"""`seqsplit backup` on a running cluster."""

import configparser
import os
import resource
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key
from local_cluster import BINARY_PATH, run_seqsplit, wait_until
from machine import parse_join_arguments

PAGES_PATH = "/v1/admin/backup/pages"


def test_backup_needs_all_storage_nodes_but_one(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    path = tmp_path / "office.backup"
    assert "warn  last backup: there is none" in cluster.run_command("doctor").stdout
    response_ids = [node.complete_chat()["id"] for node in cluster.nodes * 2]
    cluster.nodes[0].request_json(f"/v1/records/{response_ids[0]}", method="DELETE")
    cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(store=False))

    cluster.nodes[0].send_signal(signal.SIGSTOP)  # The command tries this node first.
    assert ": 9 records" in cluster.run_command("backup", "--output", path).stdout
    cluster.nodes[0].stop()
    archive = path.read_bytes()
    assert path.stat().st_mode & 0o777 == 0o600
    assert all(response_id.encode() in archive for response_id in response_ids)
    assert next(Path(cluster.nodes[1].data_dir).glob("vocabularies/*")).read_bytes() in archive
    assert (cluster.directory / "secret").read_bytes().strip() not in archive
    assert b"predecessor/" in archive
    assert "is intact: 9 records" in run_seqsplit("backup", "--verify", path).stdout
    assert "ok    last backup (0 min ago, 9 records" in cluster.run_command("doctor").stdout

    cluster.nodes[1].stop()
    result = cluster.run_command("backup", "--output", path, "--retry-timeout-s", 0, check=False)
    assert result.returncode == 1
    assert f"{cluster.nodes[0].id}, {cluster.nodes[1].id}" in result.stderr
    assert list(tmp_path.glob("office*")) == [path]
    assert path.read_bytes() == archive


def test_encrypted_archive_needs_its_passphrase_and_all_its_bytes(cluster, tmp_path):
    path, passphrase_path = tmp_path / "office.backup", tmp_path / "passphrase"
    response_id = cluster.nodes[0].complete_chat()["id"]
    passphrase_path.write_text("four random words here\n")
    flags = ["--passphrase-file", passphrase_path]
    client_flags = ["--url", cluster.nodes[1].url, "--api-key", cluster.api_key]
    run_seqsplit("backup", "--output", path, *flags, *client_flags)
    assert response_id.encode() not in path.read_bytes()
    run_seqsplit("backup", "--verify", path, *flags)

    def get_error(*verify_flags):
        result = run_seqsplit("backup", "--verify", path, *verify_flags, check=False)
        assert result.returncode == 1
        return result.stderr

    assert "needs --passphrase-file" in get_error()
    os.truncate(path, path.stat().st_size - 1)
    assert "is truncated" in get_error(*flags)
    passphrase_path.write_text("other words")
    assert "the passphrase is wrong" in get_error(*flags)


def test_archive_does_not_overwrite_its_passphrase_file(cluster, tmp_path):
    path = tmp_path / "passphrase"
    path.write_bytes(b"a passphrase of sufficient length")
    result = cluster.run_command("backup", "-o", path, "--passphrase-file", path, check=False)
    assert result.returncode == 1 and "would overwrite" in result.stderr
    assert path.read_bytes() == b"a passphrase of sufficient length"


def test_failed_write_keeps_the_earlier_archive(cluster, tmp_path):
    path = tmp_path / "office.backup"
    cluster.run_command("backup", "--output", path)
    archive = path.read_bytes()

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

    result = cluster.run_command("backup", "-o", path, check=False, preexec_fn=limit_file_size)
    assert (result.returncode, "File too large" in result.stderr) == (1, True)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == archive


def test_backup_routes_refuse_a_user_and_a_proxied_admin(cluster, tmp_path):
    node, user_key = cluster.nodes[0], create_key(cluster, "Ana")["api_key"]
    result = cluster.run_command("backup", "-o", tmp_path / "a", "--api-key", user_key, check=False)
    assert "needs an admin key" in result.stderr
    assert list(tmp_path.iterdir()) == []
    for path in (PAGES_PATH, "/v1/admin/backup/files", "/v1/admin/backup/vocabularies/00"):
        node.request_json(path, api_key=user_key, expected_status=403)
        node.request_json(path, headers={"X-Forwarded-For": "127.0.0.1"}, expected_status=403)


def test_machine_outside_the_cluster_needs_to_be_a_backup_client(tmp_path):
    """The node and the client have private network namespaces, with one link between them."""
    if os.geteuid() != 0:
        pytest.skip("only root creates network namespaces")
    script = """
        mount -t tmpfs none /run && ip netns add client && ip link set lo up
        ip link add server0 type veth peer name client0 netns client
        ip address add 10.9.0.1/24 dev server0 && ip link set server0 up
        ip -n client link set client0 up
        "$0" init --config seqsplit.toml --data-dir data --model random:tiny --threads 1
        "$0" serve --config seqsplit.toml --backup-client 10.9.0.3 &
        trap "kill -KILL $!" EXIT
        for address in 10.9.0.2 10.9.0.3; do
            ip -n client address flush dev client0
            ip -n client address add $address/24 dev client0
            nsenter --net=/run/netns/client "$0" backup --output $address.backup \\
                --url https://10.9.0.1:7400 --ca-file data/ca.crt --api-key "$(cat data/admin.key)"
        done"""
    command = ["unshare", "--net", "--mount", "sh", "-c", script, BINARY_PATH]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert 'add backup_client = ["10.9.0.2"]' in result.stderr
    assert [path.name for path in tmp_path.glob("*.backup")] == ["10.9.0.3.backup"]


def test_archive_keeps_the_authority_key_while_its_machine_is_off(create_machine, tmp_path):
    first, *others = [create_machine(name) for name in ("first", "second", "third")]
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    for machine in others:
        run_seqsplit(*parse_join_arguments(output), *machine.flags)
        machine.start_node()

    def is_cluster_complete():
        report = run_seqsplit("doctor", *first.config, check=False).stdout
        return "ok    storage on 3 machines" in report and "being restored" not in report

    wait_until(is_cluster_complete, 60)
    api_key = (first.directory / "data/admin.key").read_text().strip()
    authority_key = (first.directory / "data/ca.key").read_bytes()
    command = ["backup", *others[0].config, "--api-key", api_key, "--output"]
    path = tmp_path / "office.backup"
    run_seqsplit(*command, path)
    assert authority_key in path.read_bytes()
    first.processes[0].kill()
    assert "ca.key" not in run_seqsplit(*command, path).stderr
    assert authority_key in path.read_bytes()
    assert "gets a new CA" in run_seqsplit(*command, tmp_path / "other.backup").stderr


def test_command_of_the_nightly_unit_writes_an_encrypted_archive(cluster, tmp_path):
    unit = configparser.ConfigParser(strict=False)  # It reads %% as systemd does.
    unit.read(Path(__file__).parents[2] / "packaging/seqsplit-backup.service")
    (tmp_path / "passphrase").write_text("four random words here")
    (tmp_path / "office share").mkdir()
    environment = {
        "PATH": f"{BINARY_PATH.parent}:{os.environ['PATH']}",
        "BACKUP_DIRECTORY": tmp_path / "office share",
        "PASSPHRASE_FILE": tmp_path / "passphrase",
        "SEQSPLIT_CLUSTER": cluster.cluster_file,
    }
    command = shlex.split(unit["Service"]["ExecStart"].replace("$$", "$"))
    subprocess.run(command, env=environment, check=True)
    [path] = tmp_path.glob("office share/seqsplit-???.backup")
    assert "is encrypted" in run_seqsplit("backup", "--verify", path, check=False).stderr


def run_backups_in_mount_namespace(cluster, directory, script):
    """In `script`, `backup` writes to $NAS, and `doctor` counts the warnings of its location."""
    (directory / "office nas/nightly").mkdir(parents=True)
    functions = """
        backup() { "$0" backup --output "$NAS/nightly/archive" "$@" >&2; echo "status $?"; }
        doctor() { "$0" doctor | grep -c "backup location"; }
        mount_nas() { mount -t tmpfs nas "$NAS" && mkdir "$NAS/nightly"; }
    """
    environment = os.environ | {
        "NAS": directory / "office nas",
        "SEQSPLIT_CLUSTER": cluster.cluster_file,
    }
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", functions + script, BINARY_PATH]
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


def test_backup_fails_if_the_mount_of_an_earlier_backup_is_absent(cluster, tmp_path):
    script = """
        mount_nas; backup; doctor; umount "$NAS"
        "$0" backup --output "$NAS/../manual" >&2
        backup; ls "$NAS/nightly"
        backup --allow-unmounted; backup; doctor
    """
    result = run_backups_in_mount_namespace(cluster, tmp_path, script)
    expected_lines = ["status 0", "0", "status 1", "status 0", "status 0", "1"]
    assert result.stdout.splitlines() == expected_lines, result.stderr
    assert "was a mount point at an earlier backup" in result.stderr


def test_first_backup_fails_if_a_mount_of_fstab_is_absent(cluster, tmp_path):
    mount_point = str(tmp_path / "office nas").replace(" ", "\\040")
    (tmp_path / "fstab").write_text(f"nas:/backups {mount_point}/ nfs nofail 0 0\n")
    script = """mount --bind "$NAS/../fstab" /etc/fstab; backup; mount_nas; backup"""
    result = run_backups_in_mount_namespace(cluster, tmp_path, script)
    assert result.stdout.splitlines() == ["status 1", "status 0"], result.stderr
    assert "/etc/fstab lists" in result.stderr


def test_first_backup_fails_if_fstab_names_an_absent_mount_by_a_symlink(cluster, tmp_path):
    (tmp_path / "link").symlink_to("office nas")
    (tmp_path / "loop").symlink_to("loop")
    entries = [f"nas:/{name} {tmp_path / name} nfs nofail 0 0\n" for name in ("link", "loop")]
    (tmp_path / "fstab").write_text("".join(entries))
    script = """mount --bind "$NAS/../fstab" /etc/fstab; backup; mount_nas; backup"""
    result = run_backups_in_mount_namespace(cluster, tmp_path, script)
    assert result.stdout.splitlines() == ["status 1", "status 0"], result.stderr


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="it mounts FUSE")
def test_backup_accesses_no_unrelated_mount_of_fstab(cluster, tmp_path):
    (tmp_path / "scans").mkdir()
    (tmp_path / "link").symlink_to("scans")
    names = ("scans", "scans/nested", "link")
    entries = [f"scanner:/{name} {tmp_path / name} nfs defaults 0 0\n" for name in names]
    (tmp_path / "fstab").write_text("".join(entries))
    # A FUSE mount without a server blocks every access, like a hard NFS mount whose server is off.
    script = """
        set -e
        exec 9<>/dev/fuse
        mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 scans "$NAS/../scans"
        mount --bind "$NAS/../fstab" /etc/fstab
        timeout --signal KILL 60 "$0" backup --output "$NAS/nightly/archive" 9<&-
    """
    result = run_backups_in_mount_namespace(cluster, tmp_path, script)
    assert result.returncode == 0, result.stderr


def test_backup_through_a_node_whose_clock_is_ahead_ages(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    ahead, other = cluster.nodes
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    ahead.stop(signal.SIGTERM)
    variables = [f"LD_PRELOAD={library}", "FAKETIME=+10d", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    ahead.command = ["env", *variables, *ahead.command]
    cluster.start_node(ahead)
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    wait_until(lambda: other.request_json("/v1/admin/backup")["last_backup"]["age_s"] >= 1, 10)
    assert "the backup can be older" in cluster.run_command("doctor", check=False).stdout
