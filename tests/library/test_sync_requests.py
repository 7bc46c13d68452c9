"""The requests of `sync`, as a proxy sees them."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from local_cluster import open_url, run_seqsplit
from sync_support import SyncedDirectory


@contextlib.contextmanager
def start_proxy(directory, on_request=None, on_expect=None):
    """Yields the arguments of a sync through a proxy, which calls the hooks before it forwards."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_expect_100(self):
            on_expect()
            return super().handle_expect_100()

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
            if on_request:
                on_request(self.command, self.path)
            url, api_key = directory.user.node.url + self.path, directory.user.api_key
            headers = {"Content-Type": self.headers.get("Content-Type", "application/json")}
            with open_url(url, api_key, body, self.command, headers) as response:
                content = response.read()
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_POST = do_DELETE = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield [*directory.arguments, "--url", f"http://127.0.0.1:{server.server_port}"]
        finally:
            server.shutdown()


def test_sync_converges_if_another_client_deletes_the_replacement(cluster, tmp_path):
    directory = SyncedDirectory(cluster, tmp_path / "contracts")
    directory.write_files("a.txt")
    directory.run_sync()
    (directory.path / "a.txt").write_text("Amended")
    deleted_ids = []

    def delete_replacement(method, path):
        if method == "DELETE" and not deleted_ids:
            deleted_ids.append(path.split("replaced_by=")[1])
            directory.user.delete_file(directory.get_matter_id(), deleted_ids[0])

    with start_proxy(directory, on_request=delete_replacement) as arguments:
        run_seqsplit(*arguments)
    assert deleted_ids
    assert directory.list_texts() == ["Amended"]


@pytest.mark.parametrize("order", ["first", "second", "simultaneous"])
def test_syncs_that_move_equal_files_to_one_path_leave_one_copy(cluster, tmp_path, order):
    first = SyncedDirectory(cluster, tmp_path / "first")
    directories = [first, SyncedDirectory(cluster, tmp_path / "second", first.user)]
    for directory in directories:
        directory.write_files("common.txt")
        path = directory.path / f"{directory.path.name}.txt"
        path.write_text("Lease")
        directory.run_sync()
        path.rename(directory.path / "lease.txt")
    barrier = threading.Barrier(2, timeout=60)
    end_events = {directory.path.name: threading.Event() for directory in directories}

    def run_sync(directory):
        """Both plan before either moves. Unless `order` names one, both also see both copies."""
        step_count = 0

        def delay_request(method, _path):
            nonlocal step_count
            if (step_count, method) not in [(0, "POST"), (1, "GET")]:
                return
            step_count += 1
            if method == "POST" or order not in end_events:
                barrier.wait()
            if method == "POST" and order in end_events and order != directory.path.name:
                end_events[order].wait(60)

        with start_proxy(directory, on_request=delay_request) as arguments:
            run_seqsplit(*arguments)
        end_events[directory.path.name].set()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run_sync, directories))
    assert first.list_paths() == ["common.txt", "lease.txt"]
    assert [len(file["sync_sources"]) for file in first.list_files()] == [2, 2]
    for directory, paths in zip(directories, [["lease.txt"], []], strict=True):
        (directory.path / "lease.txt").unlink()
        directory.run_sync()
        assert first.list_paths() == ["common.txt", *paths]


def test_large_files_do_not_share_the_link(cluster, tmp_path):
    directory = SyncedDirectory(cluster, tmp_path / "contracts")
    directory.path.mkdir()
    for index in range(3):
        (directory.path / f"{index}.txt").write_text(f"Lease {index}{(1 << 21) * ' '}")
    times = []

    def delay_body():
        times.append(time.monotonic())
        time.sleep(0.2)

    with start_proxy(directory, on_expect=delay_body) as arguments:
        run_seqsplit(*arguments)
    assert len(directory.list_paths()) == len(times) == 3
    assert min(times[1] - times[0], times[2] - times[1]) >= 0.2
