"""The limits on a grammar's time and memory neither change nor end an answer."""

import contextlib
import json

from api_support import CHAT_PATH, SLOW_MODEL
from local_cluster import wait_until


def build_schema_body(schema, **fields):
    response_format = {"type": "json_schema", "json_schema": {"name": "s", "schema": schema}}
    messages = [{"role": "user", "content": "Hi"}]
    return {"messages": messages, "response_format": response_format, **fields}


def read_first_event(response):
    assert response.status == 200, response.read()
    return next(json.loads(line[6:]) for line in response if line.startswith(b"data: "))


def test_redraw_among_many_alternatives_equals_a_full_search(start_cluster):
    model = "random:tiny,tokenizer=ibm-granite/granite-4.0-350m"
    node = start_cluster(node_count=2, model=model).nodes[0]
    alternatives = [
        {"properties": {"id": {"type": "number"}, f"key{index}": {"type": "boolean"}}}
        for index in range(400)
    ]
    body = build_schema_body({"anyOf": alternatives}, temperature=1, seed=2, max_tokens=4)
    tokens = node.request_json(CHAT_PATH, body)["seqsplit"]["tokens"]
    expected_token_ids = [517, 24144, 97778, 55160]  # From release 0.2.4.
    assert [token["token_id"] for token in tokens] == expected_token_ids


def test_resume_waits_for_room_for_its_compiled_schema(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node = cluster.nodes[0]
    paths = []
    # A node has room for two of these schemas of one person.
    for letter in "abcde":
        text = " ".join(f"{letter}{index}" for index in range(600))
        schema = {"type": "object", "required": [str(index) for index in range(140)]}
        schema["additionalProperties"] = {"const": text}
        body = build_schema_body(schema, stream=True, max_tokens=20000)
        with node.open_url(CHAT_PATH, body) as response:
            response_id = read_first_event(response)["id"]
        wait_until(
            lambda: (
                not any(each["generating_session_count"] for each in node.get_members().values())
            )
        )
        token_count = len(node.request_json(f"/v1/records/{response_id}")["tokens"])
        paths.append(f"/v1/streams/{response_id}?starting_after={token_count}")
    with contextlib.ExitStack() as stack:
        streams = []
        for path in paths[:-1]:
            streams.append(stack.enter_context(node.open_url(path)))
            assert "error" not in read_first_event(streams[-1])
        log_size = len(cluster.log_path.read_text())
        waiting_stream = stack.enter_context(node.open_url(paths[-1]))
        wait_until(
            lambda: cluster.log_path.read_text()[log_size:].count("compiled schemas") >= 2, 120
        )
        streams[0].close()
        assert "error" not in read_first_event(waiting_stream)
