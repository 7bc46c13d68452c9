"""A restarted cluster counts the memory of a node that is still off."""

import json

from local_cluster import wait_until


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

    assert wait_until(get_refusal_code) == "busy"
