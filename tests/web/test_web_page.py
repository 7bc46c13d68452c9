"""The web page in headless Chromium, against real clusters."""

import contextlib
import http.client
import json
import signal
import string

import pytest
from api_support import (
    CHAT_PATH,
    SAMPLES_DIRECTORY,
    SLOW_MODEL,
    build_chat_body,
    build_pdf,
    create_key,
)
from browser_support import read_responses
from local_cluster import wait_until
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:2000]
MARKUP = "<img src=x onerror=alert(1)>"


def get_output_text(response):
    return response["output"][0]["content"][0]["text"]


def test_ask_follow_up_copy_reopen_and_delete(cluster, page, staff_key):
    node = cluster.nodes[1]
    page.drop_file(f"{MARKUP}.pdf", build_pdf([LEASE]))
    page.wait_for_text(".document-status", "Ready")
    page.ask_question(MARKUP)
    page.wait_for_answers(1)
    page.ask_question("And the term?")
    answers = page.wait_for_answers(2)
    responses = read_responses(node, staff_key)
    assert answers == [get_output_text(response) for response in responses]
    assert responses[1]["previous_response_id"] == responses[0]["id"]
    assert responses[0]["usage"]["input_tokens_details"]["cached_tokens"] > len(LEASE) / 2
    page.find(".copy").click()
    page.wait_for_text(".copy", "Copied")
    assert page.browser.execute_script("return navigator.clipboard.readText()") == answers[0]

    page.sign_in(node.url, staff_key)
    page.find("#conversations a").click()
    assert page.wait_for_answers(2) == answers
    assert page.get_texts(".question") == [MARKUP, "And the term?"]
    assert page.get_texts(".document-name") == [f"{MARKUP}.pdf"]
    assert page.get_texts("#app img:not(.brand img)") == []
    assert not page.browser.find_element(By.ID, "admin-links").is_displayed()

    page.find("#conversations .delete").click()
    page.browser.switch_to.alert.accept()
    wait_until(lambda: page.get_texts("#conversations li") == [])
    assert page.get_texts(".turn") == read_responses(node, staff_key) == []


def test_stop_shows_exactly_the_stored_answer_and_allows_a_follow_up(start_cluster, page):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.ask_question("Go on.", 30000)
    page.wait_for_first_text()
    page.find(".stop").click()
    answers = page.wait_for_answers(1)
    [response] = read_responses(cluster.nodes[1], cluster.api_key)
    assert (response["status"], [get_output_text(response)]) == ("cancelled", answers)
    page.ask_question("Shorter.")
    page.wait_for_answers(2)


def test_reload_continues_an_unfinished_answer(start_cluster, page):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.ask_question("Go on.", 600)
    page.wait_for_first_text()
    page.browser.refresh()
    answers = page.wait_for_answers(1)
    [response] = read_responses(cluster.nodes[1], cluster.api_key)
    assert (response["usage"]["output_tokens"], [get_output_text(response)]) == (600, answers)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_answer_continues_when_the_pages_node_fails(start_cluster, page, signal_number):
    cluster = start_cluster(model=SLOW_MODEL)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.ask_question("Go on.", 600)
    page.wait_for_first_text()
    cluster.nodes[0].send_signal(signal_number)
    try:
        assert page.get_texts(".turn.pending")
        page.wait_for_answers(1)
        page.ask_question("And then?")
        answers = page.wait_for_answers(2)
        responses = read_responses(cluster.nodes[2], cluster.api_key)
        assert answers == [get_output_text(response) for response in responses]
        assert responses[0]["usage"]["output_tokens"] == 600
    finally:
        if signal_number == signal.SIGSTOP:
            cluster.nodes[0].send_signal(signal.SIGCONT)


def test_answer_is_handed_over_when_the_pages_node_leaves(start_cluster, page):
    cluster = start_cluster(model=SLOW_MODEL)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.ask_question("Go on.", 1500)
    page.wait_for_first_text()
    cluster.nodes[0].stop(signal.SIGTERM)
    answers = page.wait_for_answers(1)
    assert any(node.get_metric("seqsplit_http_response_tokens_total") for node in cluster.nodes[1:])
    [response] = read_responses(cluster.nodes[1], cluster.api_key)
    assert (response["usage"]["output_tokens"], [get_output_text(response)]) == (1500, answers)


def test_busy_refusal_shows_the_wait_and_retries(start_cluster, page):
    cluster = start_cluster("--memory-budget-mb", 256, node_count=2, model=SLOW_MODEL)
    page.sign_in(cluster.nodes[0].url, create_key(cluster, "Ada")["api_key"])
    body = build_chat_body(token_count=32000, stream=True)
    with contextlib.ExitStack() as streams:
        # A node's memory budget holds one session of this length.
        for node in cluster.nodes:
            wait_until(
                lambda n=node: streams.enter_context(n.open_url(CHAT_PATH, body)).status == 200
            )
        page.ask_question("Go on.", 32000)
        page.wait_for_text(".turn .status", "busy. Trying again in")
    page.wait_for_first_text()


def test_unreachable_deadline_is_extended(start_cluster, page):
    cluster = start_cluster(node_count=2, deadline_ms=100)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.browser.execute_script("arguments[0].value = 'a'.repeat(30000)", page.find("textarea"))
    page.ask_question("?")
    assert page.wait_for_answers(1) != [""]
    assert (
        cluster.nodes[0].get_metric("seqsplit_http_errors_total", code="deadline_unreachable") == 1
    )


def test_question_overtakes_a_starved_prefill(start_cluster, page):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node = cluster.nodes[0]
    page.sign_in(node.url, create_key(cluster, "Ada")["api_key"])

    def list_active_requests():
        return [r for r in node.request_json("/v1/cluster")["requests"] if r["is_active"]]

    # A long deadline ranks above a prefill, and below the page's question.
    with contextlib.ExitStack() as stack:
        # The queue outlasts the test, but the page's prefill of at most 10 minutes is admitted.
        for count, letter in enumerate(string.ascii_lowercase, start=1):
            connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
            stack.callback(connection.close)
            body = json.dumps(build_chat_body(letter * 32000, deadline_ms=3600000))
            connection.request("POST", CHAT_PATH, body, {"Authorization": f"Bearer {node.api_key}"})
            wait_until(lambda count=count: len(list_active_requests()) == count)
            if max(r["predicted_first_token_ms"] for r in list_active_requests()) > 60000:
                break
        page.drop_file("lease.txt", LEASE.encode())
        page.wait_for_text(".document-status", "Reading")
        page.ask_question("Rent?")
        page.wait_for_answers(1)
        wait_until(lambda: {r["kind"] for r in list_active_requests()} == {"new"})


def test_typing_in_a_reopened_conversation_caches_its_document(start_cluster, page):
    cluster = start_cluster(node_count=2)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.drop_file("lease.txt", LEASE.encode())
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    page.browser.refresh()
    page.wait_for_answers(1)
    page.find("textarea").send_keys("And ")
    wait_until(
        lambda: any(
            request["kind"] == "prefill" and not request["is_active"]
            for request in cluster.nodes[0].request_json("/v1/cluster")["requests"]
        )
    )
    page.ask_question("the term?")
    page.wait_for_answers(2)
    usage = read_responses(cluster.nodes[0], cluster.api_key)[1]["usage"]
    assert usage["input_tokens_details"]["cached_tokens"] > len(LEASE) / 2


def test_refused_files_name_their_cause(page, staff_key):
    for name, file_bytes, cause in [
        ("scan.pdf", build_pdf([""]), "The PDF is a scan"),
        ("long.txt", b"a" * 40000, "at most 32,768 tokens"),
        ("ansi.txt", "§ 1".encode("windows-1252"), "not valid UTF-8"),
    ]:
        page.drop_file(name, file_bytes)
        page.wait_for_text(".attachments, .length-notices", cause)
    assert "Ready" not in page.get_texts(".document-status")
    page.find(".attachments .notice button").click()
    page.wait_for_text(".document-text", "§ 1")


def test_wrong_key_is_refused_and_a_revoked_key_signs_out(cluster, page):
    page.sign_in(cluster.nodes[0].url, "sk-wrong")
    page.wait_for_text("#sign-in-notices", "unknown or was revoked")
    key = create_key(cluster, "Leaver")
    page.sign_in(cluster.nodes[0].url, key["api_key"])
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    cluster.nodes[0].request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
    # A pending refresh of the history can have started the sign-out, which removes the button.
    page.browser.execute_script("document.getElementById('new-conversation')?.click()")
    page.wait_for_text("#sign-in-notices", "was revoked")
    assert page.browser.execute_script("return sessionStorage.length + localStorage.length") == 0


def test_search_that_outlasts_a_sign_out_raises_no_error(page, staff_key):
    page.wait_for_text("#account-name", "Ada")
    page.browser.execute_script(
        """const search = document.getElementById("search");
        document.getElementById("app").remove();
        search.oninput();"""
    )


def test_dashboard_counts_a_retried_question_once_from_its_first_attempt(start_cluster, page):
    cluster = start_cluster(node_count=2, deadline_ms=100)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.browser.execute_script("arguments[0].value = 'a'.repeat(30000)", page.find("textarea"))
    page.ask_question("?")
    page.wait_for_answers(1)
    page.browser.get(f"{cluster.nodes[0].url}/#dashboard")
    page.wait_for_text("#tiles", "On time0%Questions1Late1Refused0")
    assert "Retried" in page.find("#requests").text
    retry, *_, first_attempt = cluster.nodes[1].request_json("/v1/cluster")["requests"]
    assert retry["retry_delay_ms"] > first_attempt["retry_delay_ms"] == 0


def test_dashboard_follows_the_cluster_and_keys_can_be_issued(start_cluster, page):
    cluster = start_cluster()
    page.sign_in(cluster.nodes[0].url + "/#dashboard", cluster.api_key)
    page.wait_for_text("#tiles", "3 of 3")
    cluster.nodes[1].request_json(CHAT_PATH, build_chat_body(LEASE))
    cluster.nodes[1].request_json(CHAT_PATH, build_chat_body("a" * 30000, deadline_ms=1), 422)
    page.wait_for_text("#tiles", "On time50%")
    page.wait_for_text("#requests", "Refused")
    page.browser.execute_script("document.querySelector('#requests tr:last-child button').click()")
    page.find(".timeline .compute")
    cluster.nodes[2].stop()
    page.wait_for_text("#nodes", "Down")
    page.wait_for_text("#dashboard-notices", "1 of 3 voting machines missing: node2")
    assert "accuracy" not in page.find("#dashboard-view").text
    assert not {"undefined", "NaN"} & set(page.find("#dashboard-view").text.split())

    page.find("a[href='#keys']").click()
    page.find("#key-name").send_keys(MARKUP, Keys.ENTER)
    api_key = page.find("#key-notices code").text
    assert cluster.nodes[1].request_json("/v1/me", api_key=api_key)["name"] == MARKUP
    page.wait_for_text("#keys td", MARKUP)

    cluster.nodes[1].request_json(CHAT_PATH, build_chat_body(), api_key=api_key)
    page.find("a[href='#dashboard']").click()
    page.wait_for_text("#person-totals td", MARKUP)
    cells = page.get_texts("#person-totals td")
    assert (cells[1:4], cells[5:9]) == (["2", "0", "1"], [MARKUP, "1", "0", "0"])


def test_page_of_another_origin_can_call_the_api_only_while_it_is_allowed(cluster, browser):
    node = cluster.nodes[0]
    origin = node.url.replace("127.0.0.1", "alias.test")
    browser.get(origin + "/health")
    script = """
    const headers = { Authorization: `Bearer ${arguments[1]}`, "X-Stainless-Lang": "js" };
    return await fetch(arguments[0], { headers }).then((reply) => reply.status, () => "blocked");
    """
    for origins, expected in [(f"https://a.example, {origin}", 200), (None, "blocked")]:
        node.request_json("/v1/admin/settings", {"allowed_origins": origins})
        assert (
            browser.execute_script(script, cluster.nodes[1].url + "/v1/me", node.api_key)
            == expected
        )
    assert any("CORS" in entry["message"] for entry in browser.get_log("browser"))


def test_refused_question_returns_to_the_input(cluster, page, staff_key):
    question = "a" * 40000
    page.browser.execute_script(
        "arguments[0].value = arguments[1]", page.find("textarea"), question
    )
    page.ask_question("?")
    page.wait_for_text(".notices", "32768 tokens")
    assert page.find("textarea").get_property("value") == question + "?"
    assert page.get_texts(".turn") == read_responses(cluster.nodes[0], staff_key) == []
    page.find("textarea").clear()
    page.ask_question("Rent?")
    page.wait_for_answers(1)
