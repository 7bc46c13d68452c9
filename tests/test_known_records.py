"""The known issues in README.md that concern idempotency keys, lists and absent machines."""

import json
from pathlib import Path

from api_support import CHAT_PATH, build_chat_body
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import wait_until
from store_support import has_copy

KEY_HEADERS = {"Idempotency-Key": "key"}


def get_storage_status(node):
    """Returns an empty object while the node has no lease."""
    with node.open_url("/v1/cluster") as response:
        return json.load(response).get("storage", {})


def post_chat(node):
    """Returns the ID of the key's response, or None after a 503."""
    with node.open_url(CHAT_PATH, build_chat_body(), headers=KEY_HEADERS) as response:
        assert response.status in (200, 503), response.read()
        return json.load(response).get("id")


@mark_known_issue("an emptied store counts in majorities before it has its votes again")
def test_key_gets_no_second_response_after_the_loss_of_a_disk(start_cluster):
    cluster = start_cluster(node_count=6)
    absent_nodes, voters = cluster.nodes[:2], cluster.nodes[2:]
    wait_until(lambda: all(get_storage_status(node).get("is_restored") for node in cluster.nodes))
    for node in absent_nodes:
        node.stop()
    first_id = wait_until(lambda: post_chat(voters[0]))
    for node in voters:
        node.stop()
    # A node without a copy does not send its vote to the emptied one.
    voters.sort(key=lambda node: has_copy(node, first_id))
    witness, emptied_node = voters[:2]
    assert not has_copy(witness, first_id)
    for path in Path(emptied_node.data_dir).glob("records.db*"):
        path.unlink()
    for node in [*absent_nodes, witness, emptied_node]:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: get_storage_status(emptied_node).get("is_voting"))
    witness.stop()
    founder = absent_nodes[0]
    wait_until(lambda: not founder.get_members().get(witness.id, {}).get("is_reachable", True))
    second_id = post_chat(founder)
    check_known_issue(second_id in (None, first_id), f"{first_id} and {second_id}")


@mark_known_issue("the previous response is read before the key is looked up")
def test_retry_finds_its_response_after_the_previous_one_is_deleted(cluster):
    node = cluster.nodes[0]
    body = {"input": "Hi", "max_output_tokens": 16}
    previous_id = node.request_json("/v1/responses", body)["id"]
    body["previous_response_id"] = previous_id
    expected_id = node.request_json("/v1/responses", body, headers=KEY_HEADERS)["id"]
    node.request_json(f"/v1/records/{previous_id}", method="DELETE")
    with node.open_url("/v1/responses", body, headers=KEY_HEADERS) as response:
        assert response.status in (200, 404)
        reply = json.load(response)
    check_known_issue(reply.get("id") == expected_id, reply)


@mark_known_issue("only the record itself has the time at which the list continues")
def test_list_continues_after_a_deleted_record(cluster):
    node = cluster.nodes[0]
    for _ in range(2):
        node.complete_chat()
    last_id = node.request_json("/v1/records?limit=1")["last_id"]
    node.request_json(f"/v1/records/{last_id}", method="DELETE")
    with node.open_url(f"/v1/records?after={last_id}") as response:
        assert response.status in (200, 400)
        check_known_issue(response.status == 200, response.read())


@mark_known_issue("a restarted scheduler does not know the memory of an absent node")
def test_prompt_that_needs_an_absent_node_gets_503_after_a_restart(start_cluster):
    model = "random:tiny,layers=8,heads=8,kv_heads=8,head_size=128,positions=16384"
    cluster = start_cluster("--memory-budget-mb", 256, model=model)
    *running_nodes, absent_node = cluster.nodes
    gateway = running_nodes[0]
    context_limit = gateway.request_json("/v1/models")["data"][0]["max_model_len"]
    body = {"input": "b" * (context_limit - 140), "max_output_tokens": 100}
    absent_node.stop()
    for node in running_nodes:
        node.stop()
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in running_nodes))

    def get_refusal_code():
        with gateway.open_url("/v1/responses", body) as response:
            code = json.load(response)["error"]["code"]
        return code if code != "unavailable" else None

    check_known_issue(wait_until(get_refusal_code) == "busy", "the refusal is final")


@mark_known_issue("a holder cannot tell whether a client has read a record that lost its key")
def test_record_that_lost_its_key_is_deleted():
    output = run_disabled_test("replication_test", "LosingRecordIsDeletedAfterItsGateway*")
    check_known_issue("ListHolders(first_id)" not in output, output)
    assert "PASSED  ] 1 test" in output
