"""The deletion of a turn names the later turns that contain it, and can delete them too."""

from concurrent.futures import ThreadPoolExecutor

import local_cluster
import pytest
from api_support import CHAT_PATH, SLOW_MODEL, create_key
from library.test_mixed_releases import RELEASED_BINARY_PATH, upgrade_node
from library_support import LibraryUser
from local_cluster import wait_until
from selenium.webdriver.support.expected_conditions import alert_is_present
from seqsplit_client import ApiError, Client


@pytest.fixture
def api_key(cluster):
    return create_key(cluster, "Ana")["api_key"]


@pytest.fixture
def client(cluster, api_key):
    return Client([node.url for node in cluster.nodes], api_key)


def create_turn(client, text, previous_id=None, **fields):
    body = {"input": text, "max_output_tokens": 16, "temperature": 0, **fields}
    body["previous_response_id"] = previous_id
    return client.request_json("POST", "/v1/responses", body)["id"]


def continue_chat(client, messages, text, seed=0):
    """Returns the response's ID, and the messages up to its answer."""
    messages = [*messages, {"role": "user", "content": text}]
    body = {"messages": messages, "max_tokens": 16, "min_tokens": 16, "temperature": 1}
    reply = client.request_json("POST", CHAT_PATH, body | {"seed": seed})
    return reply["id"], [*messages, reply["choices"][0]["message"]]


def list_ids(client):
    return {record["id"] for record in client.request_json("GET", "/v1/records")["data"]}


def test_later_turns_are_found_across_branches_and_a_deleted_turn(client):
    first_id, twin_id = (create_turn(client, "The code is 4711.") for _ in range(2))
    other_ids = {twin_id, create_turn(client, "And then?", twin_id)}
    second_id = create_turn(client, "And then?", first_id, instructions="Be brief.")
    third_id = create_turn(client, "Why?", second_id)
    branch_id = create_turn(client, "Who?", first_id)
    reply = client.delete_record(second_id)
    assert reply["later_turns"] == {"ids": [third_id], "deleted": False, "is_complete": True}
    assert third_id in list_ids(client)
    with pytest.raises(ApiError, match="keep or delete"):
        client.request_json("DELETE", f"/v1/responses/{first_id}?later_turns=true")
    turns = client.delete_record(first_id, delete_later_turns=True)["later_turns"]
    assert turns == {"ids": [branch_id, third_id], "deleted": True, "is_complete": True}
    assert list_ids(client) == other_ids


def test_turn_with_a_function_result_and_file_search_is_found(cluster):
    ana = LibraryUser(cluster, "Ana")
    search = {"type": "file_search", "vector_store_ids": [ana.create_matter()]}
    fields = {"tools": [search | {"ranking_options": {"ranker": "none"}}], "temperature": 0}
    fields |= {"min_tokens": 8, "max_output_tokens": 8}
    items = [{"role": "user", "content": "The code is 4711."}]
    first = ana.request_json("POST", "/v1/responses", fields | {"input": items})
    # The excerpts go into the last user message, which here precedes the first turn's answer.
    items.append({"role": "assistant", "content": first["output"][-1]["content"][0]["text"]})
    items.append({"role": "system", "content": "It is noon."})
    items.append({"type": "function_call", "call_id": "a", "name": "get_rent", "arguments": "{}"})
    items.append({"type": "function_call_output", "call_id": "a", "output": "5"})
    second = ana.request_json("POST", "/v1/responses", fields | {"input": items})
    reply = ana.request_json("DELETE", f"/v1/responses/{first['id']}")
    assert reply["later_turns"]["ids"] == [second["id"]]


def test_follow_up_without_a_token_gets_no_record_after_the_deletion(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node = cluster.nodes[0]
    client = Client([node.url], cluster.api_key)
    first_id = create_turn(client, "The code is 4711.")

    def has_follow_up():
        requests = node.request_json("/v1/cluster")["requests"]
        return any(request["prompt_token_count"] > 10000 for request in requests)

    with ThreadPoolExecutor() as pool:
        follow_up = pool.submit(create_turn, client, 2000 * "Why? ", first_id, service_tier="flex")
        wait_until(has_follow_up)
        assert client.delete_record(first_id, delete_later_turns=True)["later_turns"]["is_complete"]
        with pytest.raises(ApiError, match="does not exist"):
            follow_up.result()
    assert list_ids(client) == set()


def test_turns_that_a_client_sends_again_are_found_by_their_text(client):
    first_id, messages = continue_chat(client, [], "The code is 4711.")
    other_id, other_messages = continue_chat(client, [], "The code is 4711.", seed=1)
    other_ids = {other_id, continue_chat(client, other_messages, "And then?")[0]}
    system_message = {"role": "system", "content": "It is noon."}
    second_id, _ = continue_chat(client, [system_message, *messages], "And then?")
    third_id = create_turn(client, "Why?", second_id)
    reply = client.request_json("DELETE", f"{CHAT_PATH}/{first_id}?later_turns=delete")
    assert reply["later_turns"]["ids"] == [third_id, second_id]
    assert list_ids(client) == other_ids


def test_follow_ups_with_edited_or_dropped_messages_are_named_as_uncertain(client):
    first_id, first = continue_chat(client, [], "Hello")
    second_id, second = continue_chat(client, first, "The code is 4711.", seed=1)
    third_id, third = continue_chat(client, second, "Why?", seed=2)
    histories = [
        [*second[:3], {"role": "assistant", "content": "Edited"}],
        [*first, {"role": "user", "content": "Edited"}, second[3]],
        [first[0], {"role": "assistant", "content": "Edited"}, *second[2:]],
        third[2:],
        third[3:],
    ]
    uncertain_ids = [continue_chat(client, history, "And?", seed=3)[0] for history in histories]
    uncertain_ids.append(create_turn(client, "Who?", uncertain_ids[0]))
    other_ids = [
        continue_chat(client, history, "And?", seed=4)[0] for history in (first, third[4:])
    ]
    assert client.delete_record(second_id, delete_later_turns=True)["later_turns"] == {
        "ids": [third_id],
        "deleted": True,
        "is_complete": False,
        "uncertain_ids": sorted(uncertain_ids),
    }
    assert list_ids(client) == {first_id, *uncertain_ids, *other_ids}


def test_truncated_follow_up_of_a_long_conversation_is_found(client):
    roles = 50 * ["user", "assistant"]
    history = [{"role": role, "content": str(index)} for index, role in enumerate(roles)]
    turn_id, messages = continue_chat(client, history, "The code is 4711.")
    follow_up_id, _ = continue_chat(client, messages[2:], "Why?")
    assert client.delete_record(turn_id)["later_turns"]["uncertain_ids"] == [follow_up_id]


def test_follow_up_that_starts_with_a_summary_is_named_as_uncertain(client):
    turn_id, messages = continue_chat(client, [], "The code is 4711.")
    summary = [{"role": "user", "content": "Summary"}, {"role": "assistant", "content": "Noted"}]
    follow_up_id, _ = continue_chat(client, summary + messages, "Why?", seed=1)
    continue_chat(client, [*summary, messages[0], summary[1]], "Why?", seed=2)
    for index in range(20):  # The follow-up is then on the second page.
        create_turn(client, str(index), max_output_tokens=1)
    assert client.delete_record(turn_id, delete_later_turns=True)["later_turns"] == {
        "ids": [],
        "deleted": True,
        "is_complete": False,
        "uncertain_ids": [follow_up_id],
    }


@pytest.mark.skipif(not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must be set")
def test_edited_follow_up_of_release_0_3_0_is_named_as_uncertain(start_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
    cluster = start_cluster(node_count=2)
    client = Client([cluster.nodes[0].url], cluster.api_key)
    turn_id, messages = continue_chat(client, [], "The code is 4711.")
    edited_messages = [messages[0], {"role": "assistant", "content": "Edited"}]
    follow_up_id, _ = continue_chat(client, edited_messages, "Why?")
    create_turn(client, "Why?", create_turn(client, "The code is 4711."))
    upgrade_node(cluster, cluster.nodes[0])
    assert client.delete_record(turn_id)["later_turns"]["uncertain_ids"] == [follow_up_id]


def test_follow_up_that_is_kept_only_for_its_repeat_is_found(cluster):
    ana = LibraryUser(cluster, "Ana")
    body = {"input": "The code is 4711.", "max_output_tokens": 8}
    first_id = ana.request_json("POST", "/v1/responses", body)["id"]
    body |= {"input": "Why?", "previous_response_id": first_id, "store": False}
    headers = {"Idempotency-Key": "why"}
    second_id = ana.request_json("POST", "/v1/responses", body, headers=headers)["id"]
    reply = ana.request_json("DELETE", f"/v1/responses/{first_id}?later_turns=delete")
    assert reply["later_turns"] == {"ids": [second_id], "deleted": True, "is_complete": True}
    ana.request_json("GET", f"/v1/records/{second_id}", None, 404)


def test_reply_says_that_absent_nodes_can_have_later_turns(start_cluster):
    cluster = start_cluster(node_count=5)
    node = cluster.nodes[0]
    path = f"/v1/records/{create_turn(Client(node.url, cluster.api_key), 'Hi')}"
    for absent_node in cluster.nodes[3:]:
        absent_node.stop()
    wait_until(lambda: not node.request_json("/v1/records")["is_complete"])
    reply = node.request_json(path + "?later_turns=delete", method="DELETE", expected_status=503)
    assert "Nothing was deleted" in reply["error"]["message"]
    assert not node.request_json(path, method="DELETE")["later_turns"]["is_complete"]


def test_page_offers_to_delete_the_later_turns(cluster, api_key, client, page):
    create_turn(client, "And then?", create_turn(client, "The code is 4711."))
    page.sign_in(cluster.nodes[0].url + "/#records", api_key)
    page.find("#records tbody tr:last-child .delete").click()
    page.browser.switch_to.alert.accept()
    alert = wait_until(lambda: alert_is_present()(page.browser))
    assert "later answers of its conversation (1)" in alert.text
    alert.accept()
    page.wait_for_text("#records", "None are stored")
