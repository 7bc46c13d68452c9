"""A rotated key opens earlier records only after a handover, which the person sees."""

import time

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key
from local_cluster import run_seqsplit
from seqsplit_client import Client

KEYS_PATH = "/v1/admin/keys"
BODY = {"input": "Hi", "max_output_tokens": 16}


def rotate_key(node, key, caller_key=None, **fields):
    path = f"{KEYS_PATH}/{key['person_id']}/rotate"
    return node.request_json(path, fields, api_key=caller_key or node.api_key)["api_key"]


def list_ids(node, api_key, limit=10):
    page = node.request_json(f"/v1/records?limit={limit}", api_key=api_key)
    assert not page["has_more"]
    return [record["id"] for record in page["data"]]


def test_rotated_key_opens_earlier_records_only_after_a_handover(cluster):
    node, key = cluster.nodes[0], create_key(cluster, "Ana")
    repeat = {"headers": {"Idempotency-Key": "first"}}
    old_id = node.request_json("/v1/responses", BODY, api_key=key["api_key"], **repeat)["id"]
    api_key = rotate_key(node, key)
    for method, path, body in [
        ("GET", "/v1/records/{}", None),
        ("GET", "/v1/records/{}/sources", None),
        ("GET", "/v1/responses/{}", None),
        ("GET", "/v1/responses/{}?stream=true", None),
        ("GET", "/v1/responses/{}/input_items", None),
        ("GET", "/v1/chat/completions/{}", None),
        ("GET", "/v1/streams/{}", None),
        ("POST", "/v1/records/{}/cancel", {}),
        ("POST", "/v1/responses/{}/cancel", {}),
        ("POST", "/v1/responses", BODY | {"previous_response_id": old_id}),
        ("DELETE", "/v1/records/{}", None),
    ]:
        reply = node.request_json(path.format(old_id), body, 404, method=method, api_key=api_key)
        assert reply["error"]["code"] == "not_found"
    node.request_json("/v1/responses", BODY, 422, api_key=api_key, **repeat)
    new_id = node.request_json("/v1/responses", BODY, api_key=api_key)["id"]
    assert list_ids(node, api_key, limit=1) == [new_id]
    assert Client(node.url, api_key).get_account()["handover_count"] == 0

    assert list_ids(node, rotate_key(node, key, hand_over_records=True)) == [new_id, old_id]
    # Neither a revocation nor a later rotation hides the handover.
    (person,) = (p for p in node.request_json("/v1/admin/people")["data"] if p["id"] == key["id"])
    node.request_json(f"{KEYS_PATH}/{person['key_id']}", method="DELETE")
    account = Client(node.url, rotate_key(node, key, expected_rotation_count=3)).get_account()
    assert account["handover_count"] == 1
    assert account["last_handover_admin_id"] == node.request_json("/v1/me")["person_id"]
    assert abs(account["last_handover_unix_ms"] / 1000 - time.time()) < 600


@pytest.mark.parametrize(
    ("path", "metadata"),
    [
        ("without-conversation", {}),
        ("without-conversation", {"conversation": ""}),
        ("from-programs", {"conversation": "lease"}),
        ("conversations/lease", {"conversation": "lease"}),
        ("conversations/lease", {"conversation": "lease", "turn_index": "0"}),
    ],
)
def test_bulk_deletion_covers_exactly_the_records_that_its_key_opens(cluster, path, metadata):
    node, key = cluster.nodes[0], create_key(cluster, "Eve")

    def create_record(api_key):
        body = BODY | {"metadata": metadata}
        return node.request_json("/v1/responses", body, api_key=api_key)["id"]

    def delete_records(api_key):
        cluster.nodes[1].request_json(f"/v1/records/{path}", method="DELETE", api_key=api_key)
        assert list_ids(node, api_key) == []

    first_id = create_record(key["api_key"])
    second_id = create_record(rotate_key(node, key))
    api_key = rotate_key(node, key)
    create_record(api_key)
    delete_records(api_key)
    api_key = rotate_key(node, key, hand_over_records=True)
    assert list_ids(node, api_key) == [second_id, first_id]
    delete_records(api_key)


def test_rotated_key_shares_earlier_cached_context_only_after_a_handover(cluster):
    node, key = cluster.nodes[0], create_key(cluster, "Flo")
    body = build_chat_body("The monthly rent is $100. " * 40)

    def count_cached_tokens(api_key):
        usage = node.request_json(CHAT_PATH, body, api_key=api_key)["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    assert count_cached_tokens(key["api_key"]) == 0
    api_key = rotate_key(node, key)
    assert count_cached_tokens(api_key) == 0
    assert count_cached_tokens(api_key) > 0
    assert count_cached_tokens(rotate_key(node, key, hand_over_records=True)) > 0


def test_own_rotation_keeps_exactly_the_records_of_the_old_key(cluster):
    node = cluster.nodes[0]
    key = node.request_json(KEYS_PATH, {"name": "Bo", "admin": True})
    node.request_json(CHAT_PATH, build_chat_body(), api_key=key["api_key"])
    api_key = rotate_key(node, key)
    response_id = node.request_json(CHAT_PATH, build_chat_body(), api_key=api_key)["id"]
    assert list_ids(node, rotate_key(node, key, caller_key=api_key)) == [response_id]


def test_rotation_of_a_revoked_key_requires_the_expected_count(cluster):
    node, key = cluster.nodes[0], create_key(cluster, "Cy")
    node.request_json(f"{KEYS_PATH}/{key['id']}", method="DELETE")
    with node.open_url(f"{KEYS_PATH}/{key['id']}/rotate", {}) as response:
        assert (response.status, response.headers["x-should-retry"]) == (409, "false")
        assert b"expected_rotation_count" in response.read()
    assert '"Cy"' not in cluster.run_command("keys", "list").stdout


def test_page_and_ask_show_the_pages_handover(cluster, page, tmp_path):
    node = cluster.nodes[0]
    create_key(cluster, "Di")
    page.sign_in(node.url + "/#keys", cluster.api_key)
    page.find("#keys table")
    assert page.get_texts("#handover-notices .notice") == []
    path = "//*[@id='keys']//tr[td[1]='Di']//button[text()='New key with records']"
    page.browser.find_element("xpath", path).click()
    page.browser.switch_to.alert.accept()
    api_key = page.find("#key-notices code").text
    page.browser.execute_script("sessionStorage.clear(); localStorage.clear()")
    page.browser.get("about:blank")
    page.sign_in(node.url, api_key)
    page.wait_for_text("#handover-notices", "opens your earlier conversations")
    page.find("#handover-notices button").click()
    page.browser.refresh()
    page.wait_for_text("#account-name", "Di")
    assert page.get_texts("#handover-notices .notice") == []

    (tmp_path / "lease.txt").write_text("The rent is $100.")
    arguments = ["ask", tmp_path / "lease.txt", "What is the rent?", "--max-tokens", "1"]
    result = run_seqsplit(*arguments, "--url", node.url, "--api-key", api_key)
    assert "opens your earlier records" in result.stderr
