"""The known issues of a set-aside store and a backup's age."""

import signal
from pathlib import Path

from clock_support import restart_with_clock_offset
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from local_cluster import wait_until
from store_support import has_stored_bytes


@mark_known_issue("a row that fails its checksum has no reliable owner, and is not overwritten")
def test_deletion_of_a_matter_erases_its_name_in_a_corrupt_row_of_a_set_aside_store(start_cluster):
    cluster = start_cluster()
    ana, node = LibraryUser(cluster, "Ana"), cluster.nodes[2]
    matter_id = ana.create_matter("Zenith merger")
    wait_until(lambda: has_stored_bytes(node, b"Zenith merger"))
    node.stop(signal.SIGINT)  # Moves the write-ahead log's rows into the database.
    database = Path(node.data_dir, "records.db")
    database.write_bytes(database.read_bytes().replace(b"Zenith merger", b"Zenith murger"))
    cluster.start_node(node, wait_until_ready=False)
    (path,) = wait_until(lambda: list(Path(node.data_dir).glob("set-aside/2*/records.db")), 120)
    matter_path = f"/v1/vector_stores/{matter_id}"
    wait_until(lambda: ana.open_url("DELETE", matter_path).status in (200, 404), 120)
    is_erased = poll_until(lambda: b"Zenith" not in path.read_bytes(), 3)
    check_known_issue(is_erased, "the set-aside store has the matter's name")


@mark_known_issue("cluster time stops while all nodes are off, and the wall clock was wrong")
def test_doctor_warns_of_a_backup_that_is_dated_in_the_future(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    cluster.run_command("backup", "--output", tmp_path / "archive")
    restart_with_clock_offset(cluster, tmp_path / "offset")
    (tmp_path / "offset").write_text("-10d")
    has_warning = poll_until(
        lambda: "warn  last backup" in cluster.run_command("doctor", check=False).stdout, 3
    )
    check_known_issue(has_warning, "doctor calls a backup of unknown age recent")
