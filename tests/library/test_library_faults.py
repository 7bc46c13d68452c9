"""Clients add, read and erase files and members while nodes fail. Their history must be consistent.

SEQSPLIT_LIBRARY_FAULT_COUNT and SEQSPLIT_LIBRARY_SEED select a longer run with random faults.
"""

import contextlib
import http.client
import json
import math
import os
import random
import signal
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
from library_support import LibraryUser, encode_form
from local_cluster import BINARY_PATH, LocalNode, wait_until
from testbed import Testbed

SEED = int(os.environ.get("SEQSPLIT_LIBRARY_SEED", "0"))
RANDOM_FAULT_COUNT = int(os.environ.get("SEQSPLIT_LIBRARY_FAULT_COUNT", "0"))
FAULTS = ["partition", "kill", "kill two", "kill all", "pause", "empty disk"]


@dataclass
class Lifetime:
    """When a file or a membership was confirmed, and when its deletion was sent and confirmed."""

    creation_time: float
    content: bytes | None = None  # Of a file.
    deletion_start_time: float = math.inf
    deletion_end_time: float = math.inf

    def allows_observation(self, start_time, end_time, is_present):
        if is_present:
            return start_time < self.deletion_end_time
        return start_time < self.creation_time or end_time > self.deletion_start_time


class Workload:
    def __init__(self, nodes):
        self.nodes, self.is_stopped = nodes, threading.Event()
        cluster = SimpleNamespace(nodes=nodes)
        self.editor, self.reader = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
        self.matter_id = self.editor.create_matter()
        self.files_path = f"/v1/vector_stores/{self.matter_id}/files"
        self.lifetimes = {}  # By the ID of a file, or of a matter that the reader is added to.
        self.observations = []  # (ID, start time, end time, is present)

    def send_request(self, user, method, path, body=None, headers=None):
        """Calls a random node. Returns the status, which is None for a failure, and the body."""
        options = {"api_key": user.api_key, "method": method, "headers": headers}
        time.sleep(0.03)
        node = random.choice(self.nodes)
        with contextlib.suppress(OSError, http.client.HTTPException):
            node.open_url("/health", timeout_s=0.5).close()
            with node.open_url(path, body, timeout_s=6, **options) as response:
                content = response.read()
            assert response.status in (200, 404, 429, 503), content
            if response.status in (200, 404):
                return response.status, content
        return None, None

    def apply_change(self, *request):
        deadline = time.monotonic() + 120
        while True:
            status, content = self.send_request(self.editor, *request)
            if status:
                assert status == 200 or request[0] == "DELETE", content
                return json.loads(content)
            assert time.monotonic() < deadline, request[:2]

    def delete_item(self, item_id, path):
        self.lifetimes[item_id].deletion_start_time = time.monotonic()
        self.apply_change("DELETE", path)
        self.lifetimes[item_id].deletion_end_time = time.monotonic()

    def change_files(self):
        file_ids = []
        while not self.is_stopped.wait(0.1):
            content = random.randbytes(random.choice([50, 20_000, 150_000])).hex(" ", 4).encode()
            form = encode_form(content, attributes=json.dumps({"path": uuid.uuid4().hex}))
            file_ids.append(self.apply_change("POST", self.files_path, *form)["id"])
            self.lifetimes[file_ids[-1]] = Lifetime(time.monotonic(), content)
            if random.random() < 0.5:
                file_id = file_ids.pop(random.randrange(len(file_ids)))
                self.delete_item(file_id, f"{self.files_path}/{file_id}")

    def change_members(self):
        while not self.is_stopped.is_set():
            matter_id = self.apply_change("POST", "/v1/vector_stores", {})["id"]
            matter_path = f"/v1/vector_stores/{matter_id}"
            member_path = f"{matter_path}/members/{self.reader.id}"
            self.apply_change("PUT", member_path, {"role": "read"})
            self.lifetimes[matter_id] = Lifetime(time.monotonic())
            time.sleep(0.3)
            self.delete_item(matter_id, random.choice([matter_path, member_path]))

    def read_items(self):
        while not self.is_stopped.wait(0.02):
            item_ids, start_time = list(self.lifetimes), time.monotonic()
            if not item_ids or random.random() < 0.3:
                status, content = self.send_request(
                    self.editor, "GET", self.files_path + "?limit=10000"
                )
                assert status != 404
                reply = json.loads(content) if status else {"data": [], "is_complete": False}
                listed_ids = {file["id"] for file in reply["data"]}
                results = {
                    item_id: item_id in listed_ids
                    for item_id in item_ids
                    if item_id.startswith("file")
                    and (reply["is_complete"] or item_id in listed_ids)
                }
            else:
                item_id = random.choice(random.choice([item_ids, item_ids[-3:]]))
                if expected := self.lifetimes[item_id].content:
                    status, content = self.send_request(
                        self.editor, "GET", f"/v1/files/{item_id}/content"
                    )
                    assert status != 200 or content == expected
                else:
                    status, _ = self.send_request(
                        self.reader, "GET", f"/v1/vector_stores/{item_id}"
                    )
                results = {item_id: status == 200} if status else {}
            for item_id, is_present in results.items():
                self.observations.append((item_id, start_time, time.monotonic(), is_present))

    def wait_for_progress(self):
        expected_count = len(self.lifetimes) + 6
        wait_until(lambda: len(self.lifetimes) >= expected_count, 120)


def inject_fault(testbed, fault, node_ids, workload):
    """Injects the fault into the first of `node_ids`, and ends it once changes were confirmed."""
    target_ids = node_ids[: {"partition": 2, "kill two": 2, "kill all": 5}.get(fault, 1)]
    if fault == "partition":
        testbed.partition_network(target_ids, node_ids[2:])
        workload.wait_for_progress()
        testbed.heal_network()
    elif fault == "pause":
        testbed.signal_node(node_ids[0], signal.SIGSTOP)
        workload.wait_for_progress()
        testbed.signal_node(node_ids[0], signal.SIGCONT)
    else:
        testbed.kill_nodes(*target_ids)
        if fault != "kill all":
            workload.wait_for_progress()
        testbed.restart_nodes(*target_ids, empties_disk=fault == "empty disk")
    testbed.wait_until_ready()


def sum_storage_field(nodes, name):
    """Returns infinity while a node is not ready."""
    replies = [json.load(node.open_url("/v1/cluster")) for node in nodes]
    return sum(reply.get("storage", {}).get(name, math.inf) for reply in replies)


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_confirmed_changes_hold_on_every_node_under_faults():
    options = {"model": "random:tiny", "node_count": 5, "thread_count": 1, "pins_cpus": False}
    options |= {"profile_name": "wired", "binary_directory": BINARY_PATH.parent}
    generator = random.Random(SEED)
    with Testbed.start(f"test-{uuid.uuid4().hex}", **options) as testbed, testbed.enter_host():
        cluster = testbed.describe_cluster()
        nodes = [LocalNode(**node, api_key=cluster["api_key"]) for node in cluster["nodes"]]
        workload = Workload(nodes)
        clients = [workload.change_members] + 2 * [workload.change_files, workload.read_items]
        with ThreadPoolExecutor(len(clients)) as executor:
            futures = [executor.submit(client) for client in clients]
            try:
                workload.wait_for_progress()
                for fault in FAULTS[:2] + generator.choices(FAULTS, k=RANDOM_FAULT_COUNT):
                    node_ids = generator.sample([node.id for node in nodes], len(nodes))
                    print(time.monotonic(), fault, node_ids)
                    inject_fault(testbed, fault, node_ids, workload)
                wait_until(
                    lambda: len({(item[0][:2], item[3]) for item in workload.observations}) == 4,
                    120,
                )
            finally:
                workload.is_stopped.set()
                for future in futures:
                    future.result()

        print(len(workload.lifetimes), "items;", Counter(item[3] for item in workload.observations))
        assert [
            (item_id, observation)
            for item_id, *observation in workload.observations
            if not workload.lifetimes[item_id].allows_observation(*observation)
        ] == []
        wait_until(lambda: sum_storage_field(nodes, "under_replicated_record_count") == 0, 120)
        for file_id, lifetime in workload.lifetimes.items():
            if lifetime.content and lifetime.deletion_start_time == math.inf:
                path = f"/v1/files/{file_id}/content"
                content = wait_until(
                    lambda path=path: workload.send_request(workload.editor, "GET", path)[1]
                )
                assert content == lifetime.content

        def delete_listed_files():
            """Returns whether no record remains. An interrupted upload can be listed late."""
            for file in workload.apply_change("GET", workload.files_path + "?limit=10000")["data"]:
                workload.apply_change("DELETE", f"{workload.files_path}/{file['id']}")
            return sum_storage_field(nodes, "record_count") == 0

        wait_until(delete_listed_files, 120)
        assert sum_storage_field(nodes, "lost_record_count") == 0
