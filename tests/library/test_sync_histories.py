"""Random edits, moves, mounts, outages and interruptions of two synced directories lose no file.

SEQSPLIT_SYNC_SEED_COUNT sets the number of histories.
"""

import hashlib
import json
import os
import random
import tempfile
import time
from pathlib import Path

import pytest
from library_support import LibraryUser
from sync_support import SyncedDirectory

SEED_COUNT = int(os.environ.get("SEQSPLIT_SYNC_SEED_COUNT", "3"))
STEP_COUNT = 70


def hash_file(path):
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.is_file() else None


def list_local_files(directory):
    return sorted(
        Path(parent, name)
        for parent, _, names in os.walk(directory.path, followlinks=True)
        for name in names
    )


class History:
    """The first directory's `scans` is a link to one of `drives`, or an empty mount point."""

    def __init__(self, cluster, root, drives, seed):
        self.random, self.drives = random.Random(seed), drives
        first = SyncedDirectory(cluster, root / "drafts")
        self.directories = [first, SyncedDirectory(cluster, root / "signed", first.user)]
        self.matter_id = first.user.create_matter()
        self.colleague = LibraryUser(cluster, "Ben")
        first.user.set_member(self.matter_id, self.colleague, "edit")
        self.colleague_file_ids = set()
        self.synced_hashes = {}  # By the real path of a file that is unchanged since its sync.
        for directory in self.directories:
            directory.write_files("index.txt")
        self.mount_point = first.path / "scans"
        self.mount_point.symlink_to(drives[0])

    def choose_directory(self):
        return self.random.choice(self.directories)

    def choose_new_path(self):
        parent = self.choose_directory().path / self.random.choice(["", "a", "a/b", "scans"])
        if parent == self.mount_point and not parent.is_symlink():
            parent = parent.parent
        parent.mkdir(parents=True, exist_ok=True)
        return parent / f"{self.random.randrange(4)}.txt"

    def choose_file(self):
        return self.random.choice(list_local_files(self.choose_directory()) or [None])

    def generate_text(self):
        return f"Contract {self.random.getrandbits(64)}"

    def write_file(self):
        self.choose_new_path().write_text(self.generate_text())

    def delete_file(self):
        if path := self.choose_file():
            path.unlink()

    def copy_file(self, keeps_source=True):
        source, target = self.choose_file(), self.choose_new_path()
        if source and source != target:
            target.write_bytes(source.read_bytes())
            if not keeps_source:
                source.unlink()

    def move_file(self):
        self.copy_file(keeps_source=False)

    def rename_directory(self):
        path = self.choose_directory().path
        if (path / "a").exists():
            (path / "a").rename(path / f"closed{self.random.getrandbits(32)}")

    def change_drive(self):
        (self.mount_point.unlink if self.mount_point.is_symlink() else self.mount_point.rmdir)()
        if drive := self.random.choice([*self.drives, None]):
            self.mount_point.symlink_to(drive)
        else:
            self.mount_point.mkdir()

    def sync_during_outage(self):
        directory = self.choose_directory()
        absent_path = directory.path.rename(directory.path.with_suffix(".absent"))
        directory.path.mkdir()
        directory.run_sync("--prune")
        directory.path.rmdir()
        absent_path.rename(directory.path)

    def interrupt_sync(self):
        process = self.choose_directory().start_sync()
        time.sleep(self.random.uniform(0.02, 0.2))
        process.kill()
        process.wait()
        # Each node has ended the requests of that process once it has stored a later upload.
        for node in self.directories[0].cluster.nodes:
            self.colleague.upload_file(None, b"Later", node=node)

    def upload_as_colleague(self):
        attributes = json.dumps({"path": "0.txt"})
        content = self.generate_text().encode()
        file = self.colleague.upload_file(
            self.matter_id, content, filename="0.txt", attributes=attributes
        )
        self.colleague_file_ids.add(file["id"])

    def tag_file(self):
        ids = [file["id"] for file in self.directories[0].list_files()]
        index = self.random.getrandbits(32)
        if ids:
            path = f"/v1/vector_stores/{self.matter_id}/files/{ids[index % len(ids)]}"
            self.colleague.open_url("POST", path, {"attributes": {"tag": 1}}).close()

    def finish_sync(self):
        directory = self.choose_directory()
        prunes = self.random.random() < 0.3 and self.mount_point.is_symlink()
        errors = directory.run_sync(*["--prune"] * prunes).stderr
        local_files = set()
        for path in list_local_files(directory):
            self.synced_hashes[path.resolve()] = hash_file(path)
            local_files.add((str(path.relative_to(directory.path)), hash_file(path)))
        current_files = []
        for file in directory.list_files():
            sources = file["sync_sources"]
            if not any(source["directory"] == str(directory.path) for source in sources):
                continue
            if (version := (sources[0]["path"], file["sha256"])) in local_files:
                assert file["filename"] == Path(version[0]).name
                current_files.append(version)
            else:
                assert file["id"] in errors, f"the obsolete {version} is not named"
                # Only a missing subdirectory, another drive or an emptied root leaves a doubt.
                assert not prunes or "scans" in version[0] or "no synced file left" in errors
        assert set(current_files) == local_files

    def check_no_file_is_lost(self):
        self.synced_hashes = {
            path: sha256 for path, sha256 in self.synced_hashes.items() if hash_file(path) == sha256
        }
        files = self.directories[0].list_files()
        assert {file["id"] for file in files} >= self.colleague_file_ids
        assert {file["sha256"] for file in files} >= set(self.synced_hashes.values())

    def run_step(self):
        weights = {
            self.write_file: 6,
            self.delete_file: 2,
            self.copy_file: 2,
            self.move_file: 3,
            self.rename_directory: 1,
            self.change_drive: 2,
            self.sync_during_outage: 0.5,
            self.interrupt_sync: 1,
            self.upload_as_colleague: 0.5,
            self.tag_file: 1,
            self.finish_sync: 6,
        }
        (step,) = self.random.choices(list(weights), list(weights.values()))
        print(step.__name__)
        step()
        self.check_no_file_is_lost()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_file_is_lost_and_each_obsolete_file_is_named(cluster, tmp_path, seed):
    (tmp_path / "drive").mkdir()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other_drive:
        if os.stat(other_drive).st_dev == tmp_path.stat().st_dev:
            pytest.skip("the temporary directory is on /dev/shm")
        history = History(cluster, tmp_path, [Path(other_drive), tmp_path / "drive"], seed)
        for _ in range(STEP_COUNT):
            history.run_step()
