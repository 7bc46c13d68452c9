"""Real nodes continue long answers from span files, and erase the files with their records."""

import signal
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, read_events
from local_cluster import wait_until

# Few bytes of keys and values for much computation, so that a long answer is worth saving.
MODEL = "random:tiny,layers=2,hidden=512,feed_forward=16384,heads=1,kv_heads=1"
PROMPT = "The tenant pays the rent on the first day of each month. " * 20
LONG_TOKEN_COUNT = 20_000


def list_span_files(nodes):
    return [path for node in nodes for path in Path(node.data_dir).glob("spans/*")]


def count_written_bytes(node):
    return node.request_json("/v1/cluster")["span_file_written_bytes"]


def skip_events(events, event_count):
    """Returns the response ID."""
    return [next(events) for _ in range(event_count)][-1]["id"]


def kill_all_nodes_during_an_answer(cluster):
    """Returns the ID of an answer that its owner and its standby have saved."""
    with cluster.nodes[0].open_url(
        CHAT_PATH, build_chat_body(PROMPT, LONG_TOKEN_COUNT, stream=True)
    ) as stream:
        events = read_events(stream)
        response_id = skip_events(events, 200)
        wait_until(
            lambda: sum(len(list_span_files([node])) > 4 for node in cluster.nodes) >= 2, 120
        )
        for node in cluster.nodes:
            node.send_signal(signal.SIGSTOP)
        for node in cluster.nodes:
            node.stop()
    return response_id


@pytest.mark.parametrize("is_damaged", [False, True])
def test_answer_continues_after_a_restart_of_all_nodes(start_cluster, is_damaged):
    cluster = start_cluster(model=MODEL)
    response_id = kill_all_nodes_during_an_answer(cluster)
    for path in list_span_files(cluster.nodes) if is_damaged else []:
        path.write_bytes(bytes(8) + path.read_bytes()[8:])
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)

    gateway = cluster.nodes[0]
    token_count = len(gateway.request_json(f"/v1/records/{response_id}")["tokens"])
    with gateway.open_url(f"/v1/streams/{response_id}") as stream:
        skip_events(read_events(stream), token_count + 100)
    gateway.request_json(f"/v1/responses/{response_id}/cancel", {})
    cluster.verify_response(response_id)
    first_positions = [
        int(line.split("from position ")[1].split(",")[0])
        for line in cluster.log_path.read_text().splitlines()
        if f"{response_id} continues" in line
    ]
    assert min(first_positions) == 0 if is_damaged else min(first_positions) > len(PROMPT) - 64


def test_deletion_of_an_early_turn_erases_the_files_of_a_later_one(start_cluster):
    cluster = start_cluster(model=MODEL)
    response_id = cluster.nodes[0].complete_chat(PROMPT[: len(PROMPT) // 2])["id"]
    kill_all_nodes_during_an_answer(cluster)
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)
    assert list_span_files(cluster.nodes)
    cluster.nodes[0].request_json(f"/v1/records/{response_id}", method="DELETE")
    wait_until(lambda: not list_span_files(cluster.nodes), 10)


def test_returning_nodes_erase_the_files_of_a_deleted_record(start_cluster):
    cluster = start_cluster(model=MODEL)
    response_id = kill_all_nodes_during_an_answer(cluster)
    absent_node = next(node for node in cluster.nodes if list_span_files([node]))
    other_nodes = [node for node in cluster.nodes if node is not absent_node]
    for node in other_nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in other_nodes), 120)
    other_nodes[0].request_json(f"/v1/responses/{response_id}", method="DELETE")
    wait_until(lambda: not list_span_files(other_nodes))

    cluster.start_node(absent_node)
    usage = absent_node.complete_chat(PROMPT)["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == 0
    wait_until(lambda: not list_span_files(cluster.nodes))


def test_short_and_temporary_answers_write_nothing(start_cluster):
    cluster = start_cluster(model=MODEL)
    cluster.nodes[0].complete_chat(PROMPT)
    body = build_chat_body(PROMPT, LONG_TOKEN_COUNT, stream=True, store=False)
    with cluster.nodes[0].open_url(CHAT_PATH, body) as stream:
        skip_events(read_events(stream), 200)
        assert [count_written_bytes(node) for node in cluster.nodes] == [0, 0, 0]
    assert list_span_files(cluster.nodes) == []
