"""The Debian package, the Python client's package, and the limits of the service."""

import os
import shutil
import socket
import subprocess
import sys
import tomllib
from contextlib import ExitStack
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH, run_seqsplit

ROOT_DIRECTORY = Path(__file__).parents[2]


def test_every_package_has_the_version_of_the_newest_changelog_entry():
    version = run_seqsplit("--version").stdout.strip()
    assert (ROOT_DIRECTORY / "CHANGELOG.md").read_text().startswith(f"# Changelog\n\n## {version}")
    assert (ROOT_DIRECTORY / "packaging/changelog").read_text().startswith(f"seqsplit ({version})")
    for path in ("pyproject.toml", "python/pyproject.toml"):
        assert tomllib.loads((ROOT_DIRECTORY / path).read_text())["project"]["version"] == version


@pytest.mark.parametrize("subdirectory", [".", "python"])
def test_pip_installs_the_client(subdirectory, tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    shutil.copytree(ROOT_DIRECTORY / "python", source / "python")
    shutil.copy(ROOT_DIRECTORY / "pyproject.toml", source)
    command = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*command, "--target", target, source / subdirectory], check=True)
    assert len(list(target.glob("seqsplit_client-*.dist-info"))) == 1
    command = [sys.executable, "-S", "-c", "from seqsplit_client import Client"]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": target}, check=True)


def test_debian_package_passes_lintian(tmp_path):
    subprocess.run(["cpack", "-G", "DEB", "-B", tmp_path], cwd=BINARY_PATH.parents[1], check=True)
    subprocess.run(["lintian", "--fail-on", "error,warning", *tmp_path.glob("*.deb")], check=True)


def test_node_accepts_more_connections_than_its_soft_descriptor_limit(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    node.stop()
    node.command = ["prlimit", "--nofile=128:", *node.command]
    cluster.start_node(node)
    host, port = node.get_option("--http-listen").split(":")
    with ExitStack() as stack:
        for _ in range(200):
            stack.enter_context(socket.create_connection((host, int(port))))
        assert node.is_ready()


def run_service_init(directory, setup_script, flags, check_script="true"):
    """Runs `init` as for the packaged service, with an empty file system at /mnt."""
    if os.geteuid() != 0:
        pytest.skip("only root sets up the service")
    (directory / "passwd").write_text("seqsplit:x:999:999::/:/bin/false\n")
    script = f"""mount --bind passwd /etc/passwd && mount -t tmpfs none /mnt &&
        {setup_script} && "$0" init {flags} && {check_script}"""
    command = ["unshare", "--mount", "sh", "-c", script, BINARY_PATH]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("flags", "is_refused"),
    [
        ("--data-dir /home/data", True),
        ("--data-dir /mnt/link/data", True),
        ("--data-dir /mnt/data --cache-dir /home/cache", True),
        ("--data-dir /mnt/data", False),
    ],
)
def test_init_refuses_a_directory_that_the_service_cannot_write(flags, is_refused, tmp_path):
    setup_script = "ln -s /home /mnt/link && mkdir /mnt/model"
    result = run_service_init(tmp_path, setup_script, f"{flags} --model /mnt/model")
    assert ("its unit protects /home/" in result.stderr) == is_refused


@pytest.mark.parametrize(("mode", "is_refused"), [("700", True), ("755", False)])
def test_init_refuses_a_model_that_the_service_cannot_read(mode, is_refused, tmp_path):
    setup_script = f"chmod {mode} /mnt && mkdir -m 755 /mnt/model"
    result = run_service_init(tmp_path, setup_script, "--data-dir /mnt/data --model /mnt/model")
    assert ("the service" in result.stderr) == is_refused


def test_init_gives_the_cache_directory_to_the_service(tmp_path):
    setup_script = "mkdir etc && cp passwd /etc/hosts etc && mount --bind etc /etc"
    flags = "--data-dir /mnt/data --cache-dir /mnt/cache --model random:tiny --threads 1"
    result = run_service_init(tmp_path, setup_script, flags, "stat -c 'owner %u' /mnt/cache")
    assert result.stdout.endswith("owner 999\n"), result.stderr


def test_init_refuses_a_cache_directory_with_other_users_files(tmp_path):
    setup_script = "mkdir /mnt/model /mnt/shared && touch /mnt/shared/file"
    flags = "--data-dir /mnt/data --cache-dir /mnt/shared --model /mnt/model"
    assert "files of another user" in run_service_init(tmp_path, setup_script, flags).stderr


def test_init_refuses_a_cache_directory_under_a_private_directory(tmp_path):
    setup_script = "mkdir /mnt/model && umask 077"
    flags = "--data-dir /mnt/data --cache-dir /mnt/private/cache --model /mnt/model"
    assert "parent directories" in run_service_init(tmp_path, setup_script, flags).stderr


@pytest.mark.parametrize(
    ("owner_id", "mode", "remedy"),
    [(0, 0o640, None), (0, 0o644, "`chown 999 "), (999, 0o640, "run `chmod go= ")],
)
def test_doctor_keeps_a_credential_readable_for_the_service(create_machine, owner_id, mode, remedy):
    if os.geteuid() != 0:
        pytest.skip("only root changes a file's owner")
    machine = create_machine("first")
    path = machine.directory / "admin.key"
    run_seqsplit("init", *machine.flags, "--model", "random:tiny")
    (machine.directory / "data/admin.key").rename(path)
    machine.config[1].write_text(machine.config[1].read_text().replace("data/admin", "admin"))
    os.chown(machine.directory / "data", 999, 999)
    os.chown(path, owner_id, 999)
    path.chmod(mode)
    output = run_seqsplit("doctor", *machine.config, check=False).stdout
    assert f"file mode of {path}" in output
    assert remedy in output if remedy else "other users have access" not in output
