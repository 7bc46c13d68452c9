"""A response with `store: false` lasts for as long as its client can come back for it."""

import time

from api_support import CHAT_PATH, build_chat_body, read_events
from local_cluster import wait_until


def test_sent_stream_and_keyed_answer_stay_available_and_then_expire(start_cluster):
    cluster = start_cluster()
    first, second, _ = cluster.nodes
    with first.open_url(CHAT_PATH, build_chat_body(store=False, stream=True)) as stream:
        events = list(read_events(stream))
    body, headers = build_chat_body(store=False), {"Idempotency-Key": "repeated"}
    response_id = first.request_json(CHAT_PATH, body, headers=headers)["id"]
    time.sleep(11)
    with second.open_url(f"/v1/streams/{events[0]['id']}") as stream:
        assert stream.status == 200
        assert [event["choices"] for event in read_events(stream)] == [
            event["choices"] for event in events
        ]
    assert second.request_json(CHAT_PATH, body, headers=headers)["id"] == response_id
    wait_until(
        lambda: (
            not any(
                node.request_json("/v1/cluster")["storage"]["record_count"]
                for node in cluster.nodes
            )
        )
    )


def test_bulk_deletion_covers_an_unstored_response(cluster):
    node = cluster.nodes[0]
    body = {"messages": [{"role": "user", "content": "Hello"}], "stream": True, "store": False}
    for selection in "from-programs", "without-conversation":
        with node.open_url("/v1/chat/completions", body | {"max_tokens": 8}) as response:
            event_ids = [line[4:].decode() for line in response if line.startswith(b"id: ")]
        path = f"/v1/records/{event_ids[0].split(':')[0]}"
        node.request_json(path)
        node.request_json(f"/v1/records/{selection}", method="DELETE")
        node.request_json(path, expected_status=404)
