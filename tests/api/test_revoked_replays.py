"""A revocation ends a reply that a slow reader has begun to receive."""

import http.client
import time

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key

KEYS_PATH = "/v1/admin/keys"
# Each reply has over 8 MB, which exceeds the socket buffers.
BODY = build_chat_body("Hello", 10_000, logprobs=True, top_logprobs=20)
HEADERS = {"Idempotency-Key": "replay"}


@pytest.fixture(scope="module")
def stored_answer(cluster):
    """Returns the IDs of a person and of their response."""
    key = create_key(cluster, "Reader")
    reply = cluster.nodes[0].request_json(CHAT_PATH, BODY, api_key=key["api_key"], headers=HEADERS)
    return key["id"], reply["id"]


@pytest.mark.parametrize("kind", ["stream", "repeat", "record"])
def test_revocation_ends_a_replay_to_a_slow_reader(cluster, stored_answer, kind):
    node, (person_id, response_id) = cluster.nodes[0], stored_answer
    api_key = cluster.run_command("keys", "rotate", person_id, "--hand-over-records").stdout.strip()
    key_id = node.request_json("/v1/me", api_key=api_key)["id"]
    request = CHAT_PATH, BODY | {"stream": kind == "stream"}
    if kind == "record":
        request = f"/v1/records/{response_id}", None
    with node.open_url(*request, api_key=api_key, headers=HEADERS) as response:
        assert response.status == 200
        response.read(10_000)
        node.request_json(f"{KEYS_PATH}/{key_id}", method="DELETE")
        time.sleep(1)  # Twice the documented delay.
        if kind == "stream":
            assert b"invalid_api_key" in response.read()[-1000:]
        else:
            with pytest.raises((http.client.IncompleteRead, ConnectionResetError)):
                response.read()
