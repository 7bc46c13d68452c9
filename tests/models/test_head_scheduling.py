"""Heads move to another node and back, and the response stays equal to the reference.

`--balancing heads` moves them whatever the cost. The scalar kernels make a tiny model slow enough
for a move to happen within one prefill or one answer.
"""

import itertools
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import CHAT_PATH, build_chat_body
from local_cluster import wait_until

MODEL = "random:tiny,layers=24,hidden=256,feed_forward=512"
PROMPT = "The tenant shall pay the rent. " * 15  # Too short to be split.
# Below the 15 s after which a gateway replaces a stalled owner, which would hide the stall.
TOKEN_TIMEOUT_S = 12
FIRST_TOKEN_TIMEOUT_S = 60  # The cluster's deadline. A scalar prefill depends on the host's speed.


@pytest.fixture
def slow_cluster(start_cluster, monkeypatch):
    with monkeypatch.context() as environment:
        environment.setenv("SEQSPLIT_KERNELS", "scalar")
        return start_cluster("--balancing", "heads", model=MODEL, node_count=4)


def list_head_moves(node, **fields):
    requests = node.request_json("/v1/cluster")["requests"]
    moves = [move for request in requests for move in request["head_moves"]]
    return [move for move in moves if fields.items() <= move.items()]


def stream_answer(node, content, token_count):
    """Returns the response ID. Times each token, because comments reset the HTTP timeout."""
    events = []
    with node.open_url(CHAT_PATH, build_chat_body(content, token_count, stream=True)) as response:
        assert response.status == 200, response.read()
        deadline_s = time.monotonic() + FIRST_TOKEN_TIMEOUT_S
        for line in response:
            assert time.monotonic() < deadline_s, f"the stream stalled after {len(events)} tokens"
            if line.startswith(b"data: {"):
                events.append(json.loads(line.removeprefix(b"data: ")))
                deadline_s = time.monotonic() + TOKEN_TIMEOUT_S
    assert [event["seqsplit"]["index"] for event in events] == list(range(token_count))
    return events[0]["id"]


def test_heads_move_in_prefill_and_in_decode(slow_cluster):
    gateway = slow_cluster.nodes[0]
    slow_cluster.verify_response(stream_answer(gateway, PROMPT, token_count=400))
    assert wait_until(lambda: list_head_moves(gateway, phase="prefill", is_active=False))
    assert wait_until(lambda: list_head_moves(gateway, phase="decode", is_active=False))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_response_survives_the_loss_of_its_head_server(slow_cluster, signal_number):
    observer = slow_cluster.nodes[0]
    with ThreadPoolExecutor() as executor:
        # The gateway has to survive, so a request whose head server is its gateway is repeated.
        for gateway in itertools.cycle(slow_cluster.nodes):
            pending = executor.submit(stream_answer, gateway, "Hello", token_count=600)
            move = wait_until(lambda: list_head_moves(observer, phase="decode", is_active=True))[0]
            if move["target"] != gateway.id:
                break
            pending.result()
            wait_until(lambda: not list_head_moves(observer, is_active=True))
        server = next(node for node in slow_cluster.nodes if node.id == move["target"])
        server.send_signal(signal_number)
        response_id = pending.result()
    slow_cluster.verify_response(response_id, gateway)
    moves = list_head_moves(gateway, target=server.id)
    assert {"late reply", "server unreachable"} & {move["end_reason"] for move in moves}
