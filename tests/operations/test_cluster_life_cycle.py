"""A cluster through moves, a crash, a join and a model change, and one with all services in use.

scripts/sanitize runs this file on sanitizer builds, whose reports go to the cluster's log.
"""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_pdf
from directory_support import STAFF_DN, LocalDirectory, get_key_status, sign_in
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until
from review_support import COLUMNS, MatterEditor
from seqsplit_client import Client
from worker_support import list_usable_workers, start_worker, wait_for_worker

# Slow enough that generation is still running when each fault strikes.
MODEL = os.environ.get("LIFE_CYCLE_MODEL", "random:tiny,layers=6,hidden=512,feed_forward=4096")
TOKEN_COUNT = 30000
TIMEOUT_S = 90


class Reader:
    """Reads one long stream on a thread of `pool` until it is cancelled."""

    def __init__(self, pool, client, number):
        messages = [{"role": "user", "content": f"Clause {number} binds both parties. " * 40}]
        self.stream = client.stream_chat(
            messages, min_tokens=TOKEN_COUNT, max_tokens=TOKEN_COUNT, temperature=1
        )
        self.token_ids = []
        self.future = pool.submit(self.read_tokens)

    def read_tokens(self):
        with self.stream:
            for token in self.stream:
                self.token_ids.append(token.token_id)

    def wait_for_more_tokens(self):
        count = len(self.token_ids)
        wait_until(lambda: len(self.token_ids) > count + 20 or self.future.done(), TIMEOUT_S)


def test_streams_survive_the_life_cycle_of_a_cluster(start_cluster):
    cluster = start_cluster(node_count=4, model=MODEL, deadline_ms=1000 * TIMEOUT_S)
    nodes = {node.id: node for node in cluster.nodes}
    urls = [node.url for node in cluster.nodes]
    client = Client(urls, cluster.api_key, silence_timeout_s=10, failover_timeout_s=TIMEOUT_S)

    def find_owner(reader):
        requests = client.request_json("GET", "/v1/cluster")["requests"]
        entries = [entry for entry in requests if entry["response_id"] == reader.stream.response_id]
        return entries and entries[0]["owner"]

    with ThreadPoolExecutor(3) as pool:
        readers = [Reader(pool, client, number) for number in range(3)]
        try:
            for reader in readers:
                reader.wait_for_more_tokens()
            joiner = cluster.describe_new_node("joiner")
            processes = {"joiner": cluster.start_node(joiner)}
            nodes["joiner"] = joiner
            drained = wait_until(lambda: find_owner(readers[0]))
            client.request_json("POST", f"/v1/admin/nodes/{drained}/drain", {})
            wait_until(lambda: find_owner(readers[0]) not in ([], drained), TIMEOUT_S)
            client.request_json("DELETE", f"/v1/admin/nodes/{drained}/drain")
            crashed = nodes[wait_until(lambda: find_owner(readers[0]))]
            crashed.stop()
            assert len(readers[0].token_ids) < TOKEN_COUNT
            for reader in readers:
                reader.wait_for_more_tokens()
            processes[crashed.id] = cluster.start_node(crashed)
        finally:
            for reader in readers:
                client.cancel_response(reader.stream.response_id)
    for reader in readers:
        record = client.get_record(reader.stream.response_id)
        stored_ids = [token["token_id"] for token in record["tokens"]]
        assert len(reader.token_ids) > 40
        assert stored_ids[: len(reader.token_ids)] == reader.token_ids
        cluster.verify_response(reader.stream.response_id)
        client.delete_record(reader.stream.response_id)

    cluster.model = "random:tiny,seed=5"
    cluster.run_command("set-model", cluster.model)

    def has_switched(node):
        return node.is_ready() and node.request_json("/v1/cluster")["model"] == cluster.model

    wait_until(lambda: all(map(has_switched, [*cluster.nodes, joiner])), TIMEOUT_S)
    cluster.run_command("remove", "joiner")
    cluster.verify_response(cluster.nodes[1].complete_chat()["id"])

    for node in [joiner, *cluster.nodes]:
        node.stop(signal.SIGTERM)
    assert {process.wait() for process in processes.values()} == {0}
    assert not re.search("Sanitizer|runtime error", cluster.log_path.read_text())


def test_people_use_the_library_reviews_and_a_worker_at_once(start_cluster, tmp_path):
    flags = ("--encoder", "random:tiny", "--context-disk-mb", 50)
    cluster = start_cluster(*flags, deadline_ms=1000 * TIMEOUT_S)
    worker = start_worker(cluster, "laptop", "--memory-budget-mb", 512)
    lease = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:1500]

    def use_matter(node):
        user = LibraryUser(cluster, f"User of {node.id}")
        user.node = node
        editor = MatterEditor(user)
        file_id = editor.upload_file("lease.txt", f"{node.id} {lease}")
        file_id = editor.upload_file("lease.txt", f"Signed {node.id} {lease}", file_id)
        user.upload_file(editor.matter_id, build_pdf(["The rent is 900."]), filename="rent.pdf")
        editor.set_file_state(file_id, "signed")
        search_path = f"/v1/vector_stores/{editor.matter_id}/search"
        wait_until(lambda: user.request_json("POST", search_path, {"query": "rent"})["data"], 90)
        reply = editor.request_json("POST", CHAT_PATH, build_file_question(file_id))
        editor.request_json("GET", f"/v1/records/{reply['id']}/sources")
        review = editor.request_json("POST", "/v1/reviews", {"columns": COLUMNS})
        review = editor.request_json("POST", f"/v1/reviews/{review['id']}/run", {})
        assert review["status"] == "completed"
        editor.write_verdict(review, 0, "pass")
        user.request_json("DELETE", f"/v1/vector_stores/{editor.matter_id}")

    def use_directory(directory):
        account = directory.create_account()
        api_keys = [sign_in(node, account.username)["api_key"] for node in cluster.nodes]
        directory.modify_entry(STAFF_DN, "delete", "member", account.dn)
        for node, api_key in zip(cluster.nodes, api_keys, strict=True):
            wait_until(lambda: get_key_status(node, api_key) == 401, TIMEOUT_S)  # noqa: B023

    (tmp_path / "slapd").mkdir()
    with LocalDirectory(tmp_path / "slapd") as directory, ThreadPoolExecutor(4) as pool:
        directory.configure_cluster(cluster)
        futures = [pool.submit(use_matter, node) for node in cluster.nodes]
        for future in [*futures, pool.submit(use_directory, directory)]:
            future.result()

    # Only the worker then has the memory for this prompt.
    cluster.restart_with_memory_budget(8)
    wait_for_worker(cluster.nodes, "laptop")
    cluster.nodes[0].complete_chat("confidential " * 600, 20)
    wait_until(
        lambda: list_usable_workers(cluster.nodes[0])["laptop"]["audited_task_count"], TIMEOUT_S
    )
    for node in [worker, *cluster.nodes]:
        node.stop(signal.SIGTERM)
    assert not re.search("Sanitizer|runtime error", cluster.log_path.read_text())
