"""Deletions, expiries and purges erase cached contexts and embeddings on every node."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, SLOW_MODEL, build_chat_body, read_events
from local_cluster import wait_until
from prefill_support import send_unread_request, wait_for_started_prefill

PREFILL_PATH = "/v1/prefill"


def build_document(title, clause_count=60):
    return "".join(f"{title}, clause {index}: the tenant pays. " for index in range(clause_count))


def create_colleague(cluster, name):
    return cluster.nodes[0].request_json("/v1/admin/keys", {"name": name, "group": "legal"})


def purge_person(node, person):
    node.request_json(f"/v1/admin/people/{person['person_id']}", method="DELETE")


def sum_status_field(nodes, name):
    return sum(node.request_json("/v1/cluster").get(name, 0) for node in nodes)


def wait_until_zero(nodes, name, timeout_s=30):
    wait_until(lambda: all(node.is_ready() for node in nodes))
    wait_until(lambda: sum_status_field(nodes, name) == 0, timeout_s)


def pause_node(cluster, paused_node):
    """Returns another node, once that finds `paused_node` unreachable."""
    paused_node.send_signal(signal.SIGSTOP)
    node = next(node for node in cluster.nodes if node is not paused_node)
    wait_until(lambda: not node.get_members().get(paused_node.id, {}).get("is_reachable", True))
    return node


def test_deletion_erases_only_its_own_document(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    ada, ben = (create_colleague(cluster, name)["api_key"] for name in ("Ada", "Ben"))

    def ask_question(api_key, content):
        body = build_chat_body(content, 1)
        body["messages"].insert(0, {"role": "system", "content": build_document("Policy", 20)})
        reply = node.request_json(CHAT_PATH, body, api_key=api_key)
        return reply["id"], reply["usage"]["prompt_tokens_details"]["cached_tokens"]

    def delete_record(api_key, response_id):
        node.request_json(f"/v1/records/{response_id}", method="DELETE", api_key=api_key)

    lease = build_document("Lease")
    ask_question(ada, lease + "Who pays?")
    for content in (build_document("Supply") + "Who pays?", "Suggest a title."):
        delete_record(ben, ask_question(ben, content)[0])
    response_id, cached_token_count = ask_question(ada, lease + "How much?")
    assert cached_token_count > len(lease)
    delete_record(ada, response_id)
    wait_until_zero(cluster.nodes, "cache_bytes")


def build_longer_conversation(first_content, **fields):
    messages = [
        {"role": "user", "content": first_content},
        {"role": "assistant", "content": "The tenant."},
        {"role": "user", "content": build_document("Amendment", **fields)},
    ]
    return {"messages": messages}


def test_deletion_erases_a_prefill_that_extends_its_document(start_cluster):
    cluster = start_cluster()
    node, content = cluster.nodes[0], build_document("Lease") + "Who pays?"
    response_id = node.complete_chat(content)["id"]
    node.request_json(PREFILL_PATH, build_longer_conversation(content))
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    wait_until_zero(cluster.nodes, "cache_bytes")


def test_prefill_outlasts_other_deletions(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    ada, ben = (create_colleague(cluster, name)["api_key"] for name in ("Ada", "Ben"))

    def send_request(path, api_key, content, **fields):
        body = build_chat_body(content, 1, **fields)
        if path == PREFILL_PATH:
            body = {"messages": body["messages"]}
        body["messages"].insert(0, {"role": "system", "content": build_document("Policy", 20)})
        return node.request_json(path, body, api_key=api_key)

    lease = build_document("Lease")
    send_request(PREFILL_PATH, ada, lease)
    send_request(CHAT_PATH, ada, "Suggest a title.", store=False)
    for api_key, content in ((ada, build_document("Supply")), (ben, "Suggest a title.")):
        response_id = send_request(CHAT_PATH, api_key, content)["id"]
        node.request_json(f"/v1/records/{response_id}", method="DELETE", api_key=api_key)
    usage = send_request(CHAT_PATH, ada, lease + "Who pays?")["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] > len(lease)


def abandon_request(node, body):
    """Closes the connection once the prefill has progressed, so the request has no record.

    It is not streamed, so with more than the default deadline its prefill is completed.
    """
    with send_unread_request(node, CHAT_PATH, body | {"max_tokens": 1}):
        wait_for_started_prefill(node)


def test_deletion_erases_an_abandoned_follow_up(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 3072, model=SLOW_MODEL)
    node, content = cluster.nodes[0], build_document("Lease", 30) + "Who pays?"
    response_id = node.complete_chat(content, 1)["id"]
    body = build_longer_conversation(content, clause_count=300)
    abandon_request(node, body)
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    wait_until_zero(cluster.nodes, "cache_bytes", 10)


@pytest.mark.parametrize("content", ["Hi", "The code is 4711.", build_document("Lease")], ids=len)
def test_deletion_of_an_early_turn_erases_the_grown_conversation(start_cluster, content):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    response_id = node.complete_chat(content)["id"]
    node.request_json(CHAT_PATH, build_longer_conversation(content) | {"max_tokens": 8})
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    wait_until_zero(cluster.nodes, "cache_bytes", 10)


def test_deletion_of_a_short_prompt_keeps_other_documents(cluster):
    node, lease = cluster.nodes[0], build_document("Sublease")
    node.complete_chat(lease + "Who pays?")
    response_id = node.complete_chat("Suggest a title for a lease.")["id"]
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    usage = node.complete_chat(lease + "How much?")["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] > len(lease) // 2


def test_abandoned_unstored_request_keeps_no_context_or_embeddings(start_cluster, monkeypatch):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    flags = ("--memory-budget-mb", 3072, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, model=SLOW_MODEL, node_count=2)
    node = cluster.nodes[0]
    content = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:9000] + "\n\nQuestion: Rent?"
    # With more than the default deadline, the prefill is completed without its client.
    body = build_chat_body(content, 1, store=False, deadline_ms=600_000, repeat_passages=True)
    abandon_request(node, body | {"scope": "passages"})
    assert sum_status_field([node], "embedding_cache_bytes") > 0
    wait_until(
        lambda: not any(r["is_active"] for r in node.request_json("/v1/cluster")["requests"]), 120
    )
    assert sum_status_field(cluster.nodes, "cache_bytes") > 0
    wait_until_zero(cluster.nodes, "cache_bytes")
    wait_until_zero([node], "embedding_cache_bytes")


def test_purge_erases_a_prefill_on_a_node_that_was_away(start_cluster):
    cluster = start_cluster()
    person = create_colleague(cluster, "Ada")
    body = {"messages": [{"role": "user", "content": build_document("Lease")}]}
    cluster.nodes[0].request_json(PREFILL_PATH, body, api_key=person["api_key"])
    holder = next(node for node in cluster.nodes if sum_status_field([node], "cache_bytes"))
    purge_person(pause_node(cluster, holder), person)
    holder.send_signal(signal.SIGCONT)
    wait_until_zero(cluster.nodes, "cache_bytes")


def test_deletion_erases_the_prefill_and_embeddings_of_a_node_that_was_away(
    start_cluster, monkeypatch
):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    cluster = start_cluster("--encoder", "random:tiny", "--selection-floor", 0.85)
    away_node = cluster.nodes[2]
    wait_until(lambda: "embedding_cache_bytes" in away_node.request_json("/v1/cluster"))
    prefix = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:8000] + "\n\nQuestion: "
    away_node.request_json(PREFILL_PATH, {"messages": [{"role": "user", "content": prefix}]})
    assert sum_status_field([away_node], "embedding_cache_bytes") > 0
    node = pause_node(cluster, away_node)
    response_id = node.complete_chat(prefix + "What is the rent?")["id"]
    node.request_json(f"/v1/records/{response_id}", method="DELETE")
    away_node.send_signal(signal.SIGCONT)
    wait_until_zero(cluster.nodes, "embedding_cache_bytes")
    wait_until_zero(cluster.nodes, "cache_bytes")


def test_purge_ends_a_running_prefill(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 3072, model=SLOW_MODEL)
    node = cluster.nodes[0]
    person = create_colleague(cluster, "Ada")
    body = {"messages": [{"role": "user", "content": build_document("Lease", 600)}], "stream": True}
    with node.open_url(PREFILL_PATH, body, api_key=person["api_key"]) as response:
        events = read_events(response)
        next(events)
        purge_person(node, person)
        assert list(events)[-1]["error"]["code"] == "invalid_api_key"
    wait_until_zero(cluster.nodes, "cache_bytes")


def test_expiry_of_an_unstored_stream_erases_its_context_without_its_gateway(start_cluster):
    cluster = start_cluster(node_count=4)
    gateway, *other_nodes = cluster.nodes
    body = build_chat_body(build_document("Lease"), 20_000, stream=True, store=False)
    with gateway.open_url(CHAT_PATH, body) as response:
        next(read_events(response))
        wait_until(lambda: sum_status_field(other_nodes, "cache_bytes"))
        gateway.stop()
    wait_until_zero(other_nodes, "cache_bytes", 60)


def test_request_that_waits_for_the_encoder_keeps_no_embedding_of_a_deleted_record(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    text = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    documents = [
        text[:size].replace(" the ", f" the {size} ") for size in (2000, 15000, 15001, 15002)
    ]
    prompts = [f"{document}\n\nQuestion: Who pays?" for document in documents]
    first_path, *paths = [f"/v1/records/{node.complete_chat(prompt)['id']}" for prompt in prompts]
    node.request_json(f"{first_path}/sources")  # Loads the encoder.
    with ThreadPoolExecutor(len(paths)) as executor:
        # One person has two threads, so the third request waits.
        replies = [executor.submit(node.open_url, f"{path}/sources") for path in paths]
        wait(replies, timeout=0.2)
        for path in paths:
            node.request_json(path, method="DELETE")
    for reply in replies:
        reply.result().close()
    wait_until_zero([node], "embedding_cache_bytes")


def test_gateway_without_a_copy_resumes_no_stream_of_a_deleted_conversation(start_cluster):
    cluster = start_cluster()
    laptop = cluster.describe_new_node("laptop", "--model", cluster.model)
    cluster.start_node(laptop)
    for index in range(20):
        body = build_chat_body("Hello", 20_000, stream=True, metadata={"conversation": str(index)})
        with laptop.open_url(CHAT_PATH, body) as stream:
            response_id = next(read_events(stream))["id"]
            time.sleep(0.2 + index * 0.003)  # Varies the phase of the catalog's exchanges.
            cluster.nodes[0].request_json(f"/v1/records/conversations/{index}", method="DELETE")
            with laptop.open_url(f"/v1/streams/{response_id}") as resumed_stream:
                assert resumed_stream.status == 404
