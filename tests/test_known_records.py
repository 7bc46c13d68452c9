"""The known issues in README.md that concern lists, deletions and absent machines."""

import json

from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import wait_until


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


@mark_known_issue("the record is later than the marker on every wall clock")
def test_deletion_covers_an_absent_record_after_all_clocks_were_set_back():
    output = run_disabled_test("replication_test", "AbsentRecordAfterAllClocksWereSetBack")
    check_known_issue("ListHolders(id)" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("the positions of erased records are only in memory")
def test_list_continues_after_a_deleted_record_whose_holders_have_restarted():
    output = run_disabled_test("replication_test", "DeletedRecordWhoseHoldersHaveRestarted")
    check_known_issue("kNotFound" not in output, output)
    assert "PASSED  ] 1 test" in output
