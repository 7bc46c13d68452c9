"""`sync` deletes nothing because a clone or another FUSE file system is mounted at its path."""

import shutil
import subprocess

import pytest
from sync_support import SyncedDirectory

MOUNT_FAILURE_STATUS = 77


@pytest.fixture
def directory(cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("cannot create a mount namespace")
    return SyncedDirectory(cluster, tmp_path / "contracts")


def run_mounted(directory, mount_command, script):
    """Returns the errors of `script`, which runs in the mounted directory with a sync as "$@"."""
    directory.path.mkdir(exist_ok=True)
    script = (
        f'{mount_command} "$0" || exit {MOUNT_FAILURE_STATUS}; '
        f'(set -e; cd "$0"; {script}); status=$?; umount -l "$0"; exit $status'
    )
    command = ["unshare", "--mount", "sh", "-c", script, directory.path]
    result = subprocess.run(
        [*command, *directory.build_command("--prune")], capture_output=True, text=True
    )
    if result.returncode == MOUNT_FAILURE_STATUS and not directory.user.list_matter_ids():
        pytest.skip(f"cannot mount: {result.stderr}")
    assert result.returncode == 0, result.stderr
    return result.stderr


@pytest.mark.parametrize("has_same_image_path", [False, True])
def test_cloned_drive_deletes_nothing(directory, tmp_path, has_same_image_path):
    if shutil.which("mkfs.ext4") is None:
        pytest.skip("mkfs.ext4 is missing")
    directory.write_files("a.txt", "b.txt")
    image, clone = tmp_path / "first.img", tmp_path / "clone.img"
    subprocess.run(["mkfs.ext4", "-q", "-d", directory.path, image, "2M"], check=True)
    shutil.copy(image, clone)
    run_mounted(directory, f"mount -o loop {image}", 'echo 1 >first.txt; echo 2 >draft.txt; "$@"')
    run_mounted(directory, f"mount -o loop {image}", 'rm draft.txt; echo Amended >b.txt; "$@"')
    assert directory.list_paths() == ["a.txt", "b.txt", "first.txt"]
    if has_same_image_path:
        clone = clone.replace(image)
    errors = run_mounted(directory, f"mount -o loop {clone}", 'echo 3 >clone.txt; "$@"; "$@"')
    assert directory.list_paths() == ["a.txt", "b.txt", "b.txt", "clone.txt", "first.txt"]
    assert "first.txt" in errors


def test_fuse_mount_with_the_same_source_name_deletes_nothing(directory, tmp_path):
    directory.write_files("template.txt", "draft.txt", "old.txt")
    # bindfs uses `fsname` only if the source's path has a comma.
    first = directory.path.rename(tmp_path / "drive,1")
    second = shutil.copytree(first, tmp_path / "drive,2")
    mount_command = "bindfs -o fsname=vault"
    run_mounted(directory, f"{mount_command} {first}", 'echo 1 >will.txt; "$@"')
    ids = directory.map_paths_to_ids()
    errors = run_mounted(
        directory, f"{mount_command} {second}", 'mv old.txt new.txt; "$@"; rm draft.txt; "$@"'
    )
    assert f"will.txt ({ids['will.txt']})" in errors
    # Within one mount, a deletion is certain.
    assert directory.map_paths_to_ids() == {
        "new.txt": ids["old.txt"],
        "template.txt": ids["template.txt"],
        "will.txt": ids["will.txt"],
    }


@pytest.mark.parametrize("name", ["path", "address,1"])
def test_fuse_mount_with_a_path_or_address_is_recognized_again(directory, tmp_path, name):
    directory.write_files("a.txt", "b.txt")
    mount_command = f"bindfs -o fsname=server:/share {directory.path.rename(tmp_path / name)}"
    run_mounted(directory, mount_command, '"$@"')
    run_mounted(directory, mount_command, 'rm b.txt; "$@"')
    assert directory.list_paths() == ["a.txt"]
