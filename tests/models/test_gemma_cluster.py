"""A model with windows and shared keys gives its reference's bits on a cluster, through faults."""

import signal

import pytest
from api_support import SAMPLES_DIRECTORY
from local_cluster import wait_until
from seqsplit_client import Client

MODEL = "random:tiny-gemma,layers=12,hidden=256,feed_forward=4096"
PROMPT = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000]


def test_split_prompt_and_follow_up_move_no_heads(start_cluster):
    cluster = start_cluster("--balancing", "heads", model=MODEL)
    first_reply = cluster.nodes[0].complete_chat(PROMPT, token_count=150)
    plan = cluster.nodes[0].request_json(f"/v1/records/{first_reply['id']}")["plan"]
    assert len(plan["slices"]) > 1
    assert plan["compression"]["halo_token_count"] == 128
    follow_up = cluster.nodes[1].complete_chat(PROMPT + " Why?")
    assert follow_up["usage"]["prompt_tokens_details"]["cached_tokens"] > 0
    for reply in (first_reply, follow_up):
        cluster.verify_response(reply["id"])
    requests = cluster.nodes[0].request_json("/v1/cluster")["requests"]
    assert not any(request["head_moves"] for request in requests)


@pytest.mark.parametrize("roles", [["owner"], ["owner", "standby"]], ids="+".join)
def test_stream_continues_after_a_kill(start_cluster, roles):
    cluster = start_cluster(model=MODEL, node_count=4)
    client = Client([node.url for node in cluster.nodes], cluster.api_key)

    def find_request_with_standby():
        requests = client.request_json("GET", "/v1/cluster")["requests"]
        return next((request for request in requests if request["is_standby_ready"]), None)

    messages = [{"role": "user", "content": PROMPT}]
    with client.stream_chat(messages, min_tokens=20000, max_tokens=20000, temperature=1) as stream:
        next(stream)
        request = wait_until(find_request_with_standby)
        victims = [node for node in cluster.nodes if node.id in {request[role] for role in roles}]
        for node in victims:
            node.send_signal(signal.SIGSTOP)
        for node in victims:
            node.stop()
            cluster.start_node(node, wait_until_ready=False)
        stored_count = len(client.get_record(stream.response_id)["tokens"])
        assert any(token.index > stored_count + 100 for token in stream)
    client.cancel_response(stream.response_id)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)
    cluster.verify_response(stream.response_id)
