"""The known issues in README.md that concern lists, deletions and absent machines."""

import json
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import BINARY_PATH, LocalNode
from testbed import Testbed


@mark_known_issue("the positions of erased records are only in memory")
def test_list_continues_after_a_deleted_record_whose_holders_have_restarted():
    output = run_disabled_test("replication_test", "DeletedRecordWhoseHoldersHaveRestarted")
    check_known_issue("kNotFound" not in output, output)
    assert "PASSED  ] 1 test" in output


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@mark_known_issue("a gateway cannot know whether its last write arrived", is_strict=False)
def test_background_request_does_not_run_after_a_503_of_a_cut_off_gateway():
    options = {"model": "random:tiny", "node_count": 3, "thread_count": 1, "pins_cpus": False}
    options |= {"profile_name": "wired", "binary_directory": BINARY_PATH.parent}
    with Testbed.start(f"test-{uuid.uuid4().hex}", **options) as testbed, testbed.enter_host():
        cluster = testbed.describe_cluster()
        *peers, gateway = [
            LocalNode(**node, api_key=cluster["api_key"]) for node in cluster["nodes"]
        ]
        testbed.set_link(gateway.id, delay_ms=40)

        def post_request(index):
            body = {"input": "Hi", "background": True, "max_output_tokens": 1}
            body["metadata"] = {"index": str(index)}
            with gateway.open_url("/v1/responses", body) as response:
                return json.load(response).get("error")

        with ThreadPoolExecutor(101) as pool:
            futures = []
            for index in range(100):
                futures.append(pool.submit(post_request, index))
                if index == 60:
                    pool.submit(testbed.partition_network, [gateway.id], [n.id for n in peers])
                time.sleep(0.02)
        messages = []
        for item in peers[0].request_json("/v1/records?limit=100")["data"]:
            error = futures[int(item["metadata"]["index"])].result()
            if error and peers[0].request_json(f"/v1/records/{item['id']}")["tokens"]:
                assert error["code"] == "unavailable", error
                assert f"{item['id']} can still run" in error["message"]
                messages.append(error["message"])
    check_known_issue(not messages, messages)


@mark_known_issue("a replay checks the key only between batches", is_strict=False)
def test_revocation_ends_a_replay_to_a_slow_reader(start_cluster):
    node = start_cluster().nodes[0]
    body = {"messages": [{"role": "user", "content": "Hello"}], "stream": True, "logprobs": True}
    # The reply has about 20 MB, which exceeds the socket buffers.
    body |= {"top_logprobs": 20, "min_tokens": 12_000, "max_tokens": 12_000}
    person = node.request_json("/v1/admin/keys", {"name": "reader"})
    options = {"api_key": person["api_key"], "headers": {"Idempotency-Key": "replay"}}
    with node.open_url("/v1/chat/completions", body, **options) as response:
        assert b"[DONE]" in response.read()[-20:]
    with node.open_url("/v1/chat/completions", body, **options) as response:
        response.read(10_000)
        node.request_json(f"/v1/admin/keys/{person['id']}", method="DELETE")
        tail = response.read()[-1000:]
    check_known_issue(b"invalid_api_key" in tail, tail)
