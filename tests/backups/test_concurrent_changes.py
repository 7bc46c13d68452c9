"""Changes of the cluster between two pages of a backup."""

import contextlib
import sqlite3
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from library_support import LibraryUser
from local_cluster import run_seqsplit, wait_until

from backups.restore_support import start_nodes, stop_nodes
from backups.test_library_merges import restore_cluster


@contextlib.contextmanager
def forward_requests(node, rewrite_path):
    """Yields the URL of a server that sends each request to `node`, with the rewritten path."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            with node.open_url(rewrite_path(self.path), body) as response:
                content = response.read()
            self.send_response(response.status)
            self.send_header("Content-Length", len(content))
            self.end_headers()
            self.wfile.write(content)

        def do_POST(self):
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def run_backup(cluster, archive_path, rewrite_path, **options):
    with forward_requests(cluster.nodes[0], rewrite_path) as url:
        flags = ["--url", url, "--api-key", cluster.api_key]
        return run_seqsplit("backup", "--output", archive_path, *flags, **options)


def test_archive_has_a_file_that_moves_after_its_records_were_read(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    ana = LibraryUser(cluster, "Ana")
    source_id = ana.create_matter("Inbox")
    file_id = ana.upload_file(source_id, b"The rent is 900.")["id"]
    target_ids = []

    def move_file(path):
        if "cursor=registry" in path and not target_ids:
            target_ids.append(ana.create_matter())
            ana.request_json(
                "POST", f"/v1/vector_stores/{target_ids[0]}/files", {"file_id": file_id}
            )
            ana.delete_file(source_id, file_id)
        return path

    run_backup(cluster, tmp_path / "archive", move_file)
    restore_cluster(start_cluster, "restored", tmp_path / "archive", ana)
    assert (ana.list_file_ids(source_id), ana.list_file_ids(target_ids[0])) == (set(), {file_id})
    assert ana.download_file(file_id) == b"The rent is 900."


def test_archive_has_a_file_that_moves_during_its_last_pages(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    ana = LibraryUser(cluster, "Ana")
    matter_ids = [ana.create_matter("Inbox")]
    file_id = ana.upload_file(matter_ids[0], b"The rent is 900.")["id"]
    # Each move, to a new matter, precedes the next page with that cursor.
    moves = [("registry", "file"), ("blobs", "file"), ("blobs", "matter"), ("blobs", "file")]
    moves.append(("markers", "file"))

    def move_file(path):
        if moves and f"cursor={moves[0][0]}" in path:
            source_id = matter_ids[-1]
            matter_ids.append(ana.create_matter())
            ana.request_json(
                "POST", f"/v1/vector_stores/{matter_ids[-1]}/files", {"file_id": file_id}
            )
            if moves.pop(0)[1] == "file":
                ana.delete_file(source_id, file_id)
            else:
                ana.request_json("DELETE", f"/v1/vector_stores/{source_id}")
        return path

    assert "Warning" not in run_backup(cluster, tmp_path / "archive", move_file).stderr
    restore_cluster(start_cluster, "restored", tmp_path / "archive", ana)

    def has_complete_list(matter_id):
        with ana.open_url("GET", f"/v1/vector_stores/{matter_id}/files") as response:
            return response.status == 200

    restored_ids = ana.list_matter_ids()
    wait_until(lambda: all(map(has_complete_list, restored_ids)), 120)
    assert list(filter(ana.list_file_ids, restored_ids)) == matter_ids[-1:]
    assert ana.download_file(file_id) == b"The rent is 900." and not moves


def test_backup_ends_with_a_warning_if_each_pass_misses_a_deleted_file(cluster, tmp_path):
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()

    def add_and_delete_file(path):
        if "cursor=registry" in path:
            file = ana.upload_file(matter_id, b"A draft.", purpose="seqsplit.data")
            ana.delete_file(matter_id, file["id"])
        return path

    result = run_backup(cluster, tmp_path / "archive", add_and_delete_file)
    assert "can lack a file that was moved twice" in result.stderr
    assert "is intact" in run_seqsplit("backup", "--verify", tmp_path / "archive").stdout


def test_backup_fails_if_the_hold_started_long_after_its_first_page(cluster, tmp_path):
    """That is the state after the backup's hold has expired, and another backup has started."""

    def antedate_first_page(path):
        prefix, separator, time_ms = path.partition("&first_page_time_ms=")
        return f"{prefix}{separator}{int(time_ms) - 15 * 60_000}" if separator else path

    result = run_backup(cluster, tmp_path / "archive", antedate_first_page, check=False)
    assert result.returncode == 1 and "read no page for over" in result.stderr
    assert not (tmp_path / "archive").exists()


def test_verification_names_a_file_with_a_lost_part_and_no_deleted_one(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    ana = LibraryUser(cluster, "Ana")
    kept_id, deleted_id = ana.create_matter(), ana.create_matter("Closed")
    ana.upload_file(kept_id, b"The rent is 900.", filename="damaged.txt")
    stop_nodes(cluster)
    for node in cluster.nodes:
        with contextlib.closing(sqlite3.connect(Path(node.data_dir, "records.db"))) as database:
            for table in ("record_headers", "record_summaries"):  # Only parts have such IDs.
                database.execute(f"DELETE FROM {table} WHERE key >= ?", [b"resp_1"])
            database.commit()
    start_nodes(cluster)
    ana.upload_file(kept_id, b"The rent is 950.", filename="whole.txt")
    file_ids = [
        ana.upload_file(matter_id, bytes(4 << 20), purpose="seqsplit.data")["id"]
        for matter_id in (kept_id, deleted_id)
    ]

    def delete_files(path):
        if "cursor=record" in path and file_ids:
            ana.delete_file(kept_id, file_ids[0])
            ana.request_json("DELETE", f"/v1/vector_stores/{deleted_id}")
            file_ids.clear()
        return path

    run_backup(cluster, tmp_path / "archive", delete_files)
    assert not file_ids
    (warning,) = run_seqsplit("backup", "--verify", tmp_path / "archive").stderr.splitlines()
    assert f'lacks a part of the file "damaged.txt" of {kept_id}' in warning
