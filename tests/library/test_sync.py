"""`seqsplit sync` makes a matter equal to a directory, and deletes nothing for an absent one."""

import os
import subprocess
import tempfile

import pytest
from library_support import LibraryUser
from local_cluster import wait_until
from sync_support import SyncedDirectory


@pytest.fixture
def directory(cluster, tmp_path):
    return SyncedDirectory(cluster, tmp_path / "contracts")


def test_changes_moves_and_deletions_reach_the_matter(directory):
    odd_name = 'ü "q"\\\n.txt'
    directory.write_files(
        "a.txt", "b.txt", "old/c.txt", odd_name, os.fsdecode(b"\xe4.txt"), ".git/x", "~$a.docx"
    )
    assert (
        directory.run_sync().stdout
        == "Created the matter Acme\n5 files: 5 uploaded, 0 deleted, 0 failed\n"
    )
    assert directory.run_sync().stdout == "5 files: 0 uploaded, 0 deleted, 0 failed\n"
    (matter_id,) = directory.user.list_matter_ids()
    directory.user.upload_file(matter_id, b"From the page", attributes='{"path": "page.txt"}')
    (directory.path / "a.txt").write_text("Amended")
    (directory.path / "b.txt").unlink()
    (directory.path / "old").rename(directory.path / "new")
    assert directory.run_sync().stdout == "4 files: 1 uploaded, 1 moved, 2 deleted, 0 failed\n"
    assert directory.list_paths() == ["%E4.txt", "a.txt", "new/c.txt", "page.txt", odd_name]
    (amended,) = (file for file in directory.list_files() if file["attributes"]["path"] == "a.txt")
    assert directory.user.download_file(amended["id"]) == b"Amended"


def test_missing_or_empty_directory_deletes_nothing(directory, tmp_path):
    paths = ["a.txt", "emptied/b.txt", "linked/c.txt", "missing/d.txt"]
    directory.write_files(*paths)
    directory.run_sync()
    directory.path.rename(tmp_path / "moved")
    assert "cannot list the directory" in directory.run_sync("--prune", check=False).stderr
    directory.path.mkdir()
    assert "kept 4 files" in directory.run_sync("--prune").stderr
    directory.write_files("a.txt")
    (directory.path / "emptied").mkdir()
    (directory.path / "linked").symlink_to(tmp_path / "absent")
    result = directory.run_sync(check=False)
    assert result.returncode == 1 and "linked: cannot read it" in result.stderr
    assert directory.list_paths() == paths
    directory.run_sync("--prune", check=False)
    assert directory.list_paths() == ["a.txt", "linked/c.txt"]


def test_new_subdirectory_at_the_same_path_deletes_only_with_prune(directory, tmp_path):
    directory.write_files("index.txt", "acme/lease.txt", "acme/memo.txt", "acme/signed.txt")
    directory.run_sync()
    (directory.path / "acme").rename(tmp_path / "moved")
    directory.write_files("acme/lease.txt", "acme/memo.txt", "acme/scan.txt")
    assert "acme/signed.txt" in directory.run_sync().stderr
    (directory.path / "acme/memo.txt").unlink()
    directory.run_sync()
    paths = ["acme/lease.txt", "acme/scan.txt", "index.txt"]
    assert directory.list_paths() == sorted([*paths, "acme/signed.txt"])
    directory.run_sync("--prune")
    assert directory.list_paths() == paths


def test_file_that_is_saved_into_an_unmounted_directory_deletes_nothing(directory, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_file_system:
        if os.stat(other_file_system).st_dev == tmp_path.stat().st_dev:
            pytest.skip("the temporary directory is on /dev/shm")
        directory.path.symlink_to(other_file_system)
        directory.write_files("a.txt", "b.txt")
        directory.run_sync()
    directory.path.unlink()
    directory.write_files("stray.txt")
    for _ in range(2):
        directory.run_sync()
    assert directory.list_paths() == ["a.txt", "b.txt", "stray.txt"]


@pytest.mark.parametrize("flags", [[], ["--prune"]])
def test_new_directory_at_the_same_path_deletes_nothing(directory, tmp_path, flags):
    directory.write_files("a.txt", "old/b.txt")
    directory.run_sync()
    directory.path.rename(tmp_path / "moved")
    directory.write_files("stray.txt")
    for _ in range(2):
        directory.run_sync(*flags)
    assert directory.list_paths() == ["a.txt", "old/b.txt", "stray.txt"]


@pytest.mark.parametrize("flags", [[], ["--prune"]])
def test_other_file_system_at_the_same_path_deletes_nothing(directory, tmp_path, flags):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as first_file_system:
        if os.stat(first_file_system).st_dev == tmp_path.stat().st_dev:
            pytest.skip("the temporary directory is on /dev/shm")
        directory.path.symlink_to(first_file_system)
        directory.write_files("a.txt", "notes.txt", "template.txt")
        directory.run_sync()
        directory.path.unlink()
        directory.write_files("template.txt")
        (directory.path / "notes.txt").write_text("Notes on the second file system")
        errors = [directory.run_sync(*flags).stderr for _ in range(2)]
        assert directory.list_paths() == ["a.txt", "notes.txt", "notes.txt", "template.txt"]
        assert "kept 2 files that were synced from another" in errors[-1]

        directory.path.rename(tmp_path / "second")
        directory.path.symlink_to(first_file_system)
        (directory.path / "a.txt").unlink()
        directory.run_sync(*flags)
        assert directory.list_paths() == ["notes.txt", "notes.txt", "template.txt"]


def test_colleague_with_the_same_path_deletes_and_replaces_nothing(cluster, directory):
    directory.write_files("a.txt", "notes.txt", "template.txt")
    directory.run_sync()
    colleague = SyncedDirectory(cluster, directory.path)
    directory.user.set_member(*directory.user.list_matter_ids(), colleague.user, "edit")
    (directory.path / "a.txt").unlink()
    (directory.path / "notes.txt").write_text("The colleague's notes")
    colleague.run_sync()
    assert directory.list_paths() == ["a.txt", "notes.txt", "notes.txt", "template.txt"]


def test_version_without_text_does_not_replace_one_with_text(directory):
    directory.write_files("a.txt", "large.pdf")
    directory.run_sync()
    (directory.path / "a.txt").write_bytes("Die Miete beträgt 5 €.".encode("cp1252"))
    os.truncate(directory.path / "large.pdf", 33 << 20)
    errors = directory.run_sync(check=False).stderr
    assert "a.txt is stored without text" in errors and "large.pdf: it exceeds" in errors
    assert directory.list_paths() == ["a.txt", "a.txt", "large.pdf"]
    directory.run_sync("--encoding", "windows-1252", check=False)
    assert [file["status"] for file in directory.list_files()] == ["completed", "completed"]


def test_ambiguous_or_read_only_matter_is_refused(cluster, directory):
    directory.write_files("a.txt")
    owner = LibraryUser(cluster, "Ben")
    owner.set_member(owner.create_matter("Acme"), directory.user, "read")
    assert "can only read" in directory.run_sync(check=False).stderr
    assert directory.user.create_matter("Acme") in directory.run_sync(check=False).stderr


def test_watch_resumes_an_interrupted_run_and_outlasts_a_node(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = SyncedDirectory(cluster, tmp_path / "contracts")
    paths = [f"{index:02}.txt" for index in range(40)]
    directory.write_files(*paths)
    interrupted = directory.start_sync()
    wait_until(directory.list_paths)
    interrupted.kill()
    watcher = directory.start_sync("--watch")
    cluster.nodes[2].stop()
    wait_until(lambda: set(directory.list_paths()) == set(paths), 60)
    (directory.path / paths[0]).unlink()
    directory.write_files("new.txt")
    wait_until(lambda: directory.list_paths() == [*paths[1:], "new.txt"], 60)
    watcher.terminate()  # It ignores SIGINT if the tests run as a background job.


def test_matter_name_with_a_control_character_selects_one_matter(directory):
    directory.path.mkdir(exist_ok=True)
    directory.arguments[directory.arguments.index("Acme")] = "Acme\r"
    for _ in range(2):
        directory.run_sync(check=False)
    assert len(directory.user.list_matter_ids()) == 1


def test_two_directories_with_one_encoded_path_stop_no_other_file(directory):
    directory.write_files(os.fsdecode(b"M\xfcller/a.txt"))
    directory.run_sync()
    for name in ("M%FCller/b.txt", "new.txt"):
        directory.write_files(name)
        assert "rename one of them" in directory.run_sync(check=False).stderr
    assert directory.list_paths() == ["M%FCller/a.txt", "M%FCller/b.txt", "new.txt"]


def test_two_names_with_one_encoded_path_fail_and_replace_nothing(directory):
    directory.write_files("a.txt", "M%FCller.txt")
    directory.run_sync()
    texts = directory.list_texts()
    directory.write_files(os.fsdecode(b"M\xfcller.txt"))
    result = directory.run_sync("--prune", check=False)
    assert result.returncode == 1 and "M%FCller.txt: a file whose name" in result.stderr
    assert directory.list_texts() == texts


def test_file_that_vanishes_beside_an_unreadable_directory_is_kept_until_prune(directory):
    directory.write_files("a.txt", "b.txt", "c.txt")
    directory.run_sync()
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    for source_name, name, flags, expected_paths in [
        ("c.txt", "lost+found", [], ["a.txt", "b.txt"]),
        ("b.txt", "private", [], ["a.txt", "b.txt"]),
        (None, "private", ["--prune"], ["a.txt"]),
    ]:
        if source_name:
            (directory.path / source_name).unlink()
        (directory.path / name).mkdir(exist_ok=True)
        (directory.path / name).chmod(0)
        subprocess.run([*prefix, *directory.build_command(*flags)])
        (directory.path / name).chmod(0o755)
        assert directory.list_paths() == expected_paths


def test_file_that_moves_into_a_directory_without_the_search_permission_is_kept(directory):
    directory.write_files("a.txt", "b.txt")
    directory.run_sync()
    (directory.path / "private").mkdir()
    (directory.path / "b.txt").rename(directory.path / "private/b.txt")
    (directory.path / "private").chmod(0o644)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    subprocess.run([*prefix, *directory.build_command()])
    (directory.path / "private").chmod(0o755)
    assert directory.list_paths() == ["a.txt", "b.txt"]


@pytest.mark.parametrize(("name", "expected_status"), [("lost+found", 0), ("private", 1)])
def test_only_an_unreadable_lost_and_found_is_no_failure(directory, name, expected_status):
    directory.write_files("a.txt")
    (directory.path / name).mkdir(mode=0)
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    status = subprocess.run([*prefix, *directory.build_command()]).returncode
    (directory.path / name).rmdir()
    assert (status, directory.list_paths()) == (expected_status, ["a.txt"])
