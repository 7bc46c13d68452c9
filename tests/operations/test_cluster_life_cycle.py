"""One cluster through moves, a crash, a restart, a join and a model change.

scripts/sanitize runs this file on sanitizer builds, whose reports go to the cluster's log.
"""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor

from local_cluster import wait_until
from seqsplit_client import Client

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
