"""`sync` deletes nothing because a clone or another FUSE file system is mounted at its path."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
import sync_support
from sync_support import SyncedDirectory

from library.test_mixed_releases import RELEASED_BINARY_PATH

MOUNT_FAILURE_STATUS = 77


@pytest.fixture
def directory(cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        pytest.skip("cannot create a mount namespace")
    return SyncedDirectory(cluster, tmp_path / "contracts")


def run_mounted(directory, mount_command, script, flags=("--prune",)):
    """Returns the errors of `script`, which runs in the mounted directory with a sync as "$@"."""
    directory.path.mkdir(exist_ok=True)
    script = (
        f'{mount_command} "$0" || exit {MOUNT_FAILURE_STATUS}; '
        f'(set -e; cd "$0"; {script}); status=$?; umount -l "$0"; exit $status'
    )
    command = ["unshare", "--mount", "sh", "-c", script, directory.path]
    result = subprocess.run(
        [*command, *directory.build_command(*flags)], capture_output=True, text=True
    )
    if result.returncode == MOUNT_FAILURE_STATUS and not directory.user.list_matter_ids():
        pytest.skip(f"cannot mount: {result.stderr}")
    assert result.returncode == 0, result.stderr
    return result.stderr


def create_cloned_images(directory, *file_names):
    if shutil.which("mkfs.ext4") is None:
        pytest.skip("mkfs.ext4 is missing")
    directory.write_files(*file_names)
    image = directory.path.with_name("first.img")
    subprocess.run(["mkfs.ext4", "-q", "-d", directory.path, image, "2M"], check=True)
    return image, shutil.copy(image, image.with_name("clone.img"))


def run_on_mock_drive(directory, image, attributes, script):
    """As run_mounted, with a drive that has a fixed serial number and `attributes` in sysfs."""
    sysfs_path = Path(tempfile.mkdtemp(dir=image.parent))
    for name, value in {"serial": "0001", **attributes}.items():
        (sysfs_path / name).parent.mkdir(parents=True, exist_ok=True)
        (sysfs_path / name).write_text(f"{value}\n")
    device = "part" if "part/partition" in attributes else ""
    setup = (
        "mount -t tmpfs none /sys/dev/block; "
        f'ln -s {sysfs_path / device} "/sys/dev/block/$(mountpoint -d .)"'
    )
    return run_mounted(directory, f"mount -o loop {image}", f"{setup}; {script}")


@pytest.mark.parametrize(
    ("first_attributes", "clone_attributes"),
    [
        ({"removable": 1, "diskseq": 1}, {"removable": 1, "diskseq": 2}),
        ({"part/partition": 1}, {"part/partition": 2}),
        ({"dm/uuid": "LVM-origin"}, {"dm/uuid": "LVM-snapshot"}),
    ],
    ids=["card", "partition", "snapshot"],
)
def test_clone_with_the_same_serial_number_deletes_nothing(
    directory, first_attributes, clone_attributes
):
    image, clone = create_cloned_images(directory, "a.txt", "b.txt")
    run_on_mock_drive(directory, image, first_attributes, 'echo 1 >first.txt; "$@"')
    errors = run_on_mock_drive(directory, clone, clone_attributes, '"$@"; rm b.txt; "$@"')
    assert directory.list_paths() == ["a.txt", "first.txt"]
    assert "first.txt" in errors


def test_deletion_between_two_attachments_of_a_fixed_drive_is_synced(directory):
    image, _ = create_cloned_images(directory, "a.txt", "b.txt")
    attributes = {"removable": 0, "part/partition": 1}
    run_on_mock_drive(directory, image, attributes | {"diskseq": 1}, '"$@"')
    run_on_mock_drive(directory, image, attributes | {"diskseq": 2}, 'rm b.txt; "$@"')
    assert directory.list_paths() == ["a.txt"]


@pytest.mark.skipif(not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must be set")
def test_clone_deletes_no_file_that_release_0_3_0_synced(directory, monkeypatch):
    image, clone = create_cloned_images(directory, "a.txt")
    with monkeypatch.context() as patch:
        patch.setattr(sync_support, "BINARY_PATH", RELEASED_BINARY_PATH)
        run_mounted(directory, f"mount -o loop {image}", 'echo 1 >first.txt; "$@"')
    ids = directory.map_paths_to_ids()
    assert "first.txt" in run_mounted(directory, f"mount -o loop {clone}", '"$@"')
    run_mounted(directory, f"mount -o loop {image}", '"$@"')
    assert directory.map_paths_to_ids() == ids
    run_mounted(directory, f"mount -o loop {image}", 'rm first.txt; "$@"')
    assert directory.list_paths() == ["a.txt"]


@pytest.mark.parametrize("has_same_image_path", [False, True])
def test_cloned_drive_deletes_nothing(directory, has_same_image_path):
    image, clone = create_cloned_images(directory, "a.txt", "b.txt")
    run_mounted(directory, f"mount -o loop {image}", 'echo 1 >first.txt; echo 2 >draft.txt; "$@"')
    run_mounted(directory, f"mount -o loop {image}", 'rm draft.txt; echo Amended >b.txt; "$@"')
    assert directory.list_paths() == ["a.txt", "b.txt", "first.txt"]
    if has_same_image_path:
        clone = clone.replace(image)
    errors = run_mounted(directory, f"mount -o loop {clone}", 'echo 3 >clone.txt; "$@"; "$@"')
    assert directory.list_paths() == ["a.txt", "b.txt", "b.txt", "clone.txt", "first.txt"]
    assert "first.txt" in errors


def test_prune_keeps_the_files_of_a_drive_whose_mount_point_is_removed(directory):
    script = (
        "echo 1 >a.txt; mkdir usb; mount -t tmpfs drive usb; echo 2 >usb/will.txt; "
        'mkdir ../target; echo 3 >../target/deed.txt; ln -s ../../target usb/link; "$@"; '
        'umount usb; rmdir usb; "$@"'
    )
    assert "usb/will.txt" in run_mounted(directory, "mount -t tmpfs share", script)
    assert directory.list_paths() == ["a.txt", "usb/link/deed.txt", "usb/will.txt"]


@pytest.mark.parametrize("new_path", ["2026/new.txt", "2026/may/new.txt"])
def test_new_subdirectory_of_a_fuse_mount_deletes_nothing(directory, tmp_path, new_path):
    directory.write_files("a.txt", "2026/lease.txt", "kept/b.txt", "kept/c.txt")
    share = directory.path.rename(tmp_path / "share")
    script = (
        f'"$@"; mv 2026 ../archive; mkdir -p {Path(new_path).parent}; echo 1 >{new_path}; '
        'rm kept/c.txt; "$@"; "$@"'
    )
    assert "2026/lease.txt" in run_mounted(directory, f"bindfs {share}", script, flags=())
    assert directory.list_paths() == ["2026/lease.txt", new_path, "a.txt", "kept/b.txt"]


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
