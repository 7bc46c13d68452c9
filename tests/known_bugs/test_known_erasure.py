"""The known issues that concern the text which a deletion leaves."""

from concurrent.futures import ThreadPoolExecutor

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, create_key
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from records.test_later_turns import continue_chat, create_turn
from seqsplit_client import Client


@mark_known_issue("the request has no record yet, and names no response that could be checked")
def test_deletion_of_a_turn_reaches_a_follow_up_without_a_token(start_cluster):
    node = start_cluster(node_count=2, model=SLOW_MODEL).nodes[0]
    body = build_chat_body("The code is 4711.")
    first = node.request_json(CHAT_PATH, body)
    body["messages"] += [
        first["choices"][0]["message"],
        {"role": "user", "content": 2000 * "Why? "},
    ]

    def has_follow_up():
        requests = node.request_json("/v1/cluster")["requests"]
        return any(request["prompt_token_count"] > 10000 for request in requests)

    with ThreadPoolExecutor() as pool:
        follow_up = pool.submit(node.open_url, CHAT_PATH, body | {"service_tier": "flex"})
        wait_until(has_follow_up)
        path = f"/v1/records/{first['id']}?later_turns=delete"
        later_turns = node.request_json(path, method="DELETE")["later_turns"]
        follow_up.result().close()
    records = node.request_json("/v1/records")["data"]
    check_known_issue(not records or not later_turns["is_complete"], later_turns)


@mark_known_issue("no index has it, and a deletion lists only the latest 500 records")
def test_deletion_of_a_turn_names_an_old_follow_up_with_a_summary(cluster):
    client = Client([cluster.nodes[0].url], create_key(cluster, "Ana")["api_key"])
    turn_id, messages = continue_chat(client, [], "The code is 4711.")
    continue_chat(client, [{"role": "user", "content": "Summary"}, *messages], "Why?")
    with ThreadPoolExecutor(16) as pool:
        list(
            pool.map(lambda index: create_turn(client, str(index), max_output_tokens=1), range(500))
        )
    later_turns = client.delete_record(turn_id)["later_turns"]
    check_known_issue(not later_turns["is_complete"], later_turns)
