"""What the page keeps and deletes with several tabs and failing nodes, in headless Chromium."""

import contextlib
import random
import signal
import urllib.parse
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, create_key
from browser_support import Page, read_responses
from local_cluster import wait_until
from selenium.common.exceptions import NoAlertPresentException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present

# Requests whose URL matches the pattern are sent once `window.releaseRequests()` has been called.
HOLD_REQUESTS_SCRIPT = """
const [originalFetch, pattern] = [window.fetch, new RegExp(arguments[0])];
const release = new Promise((resolve) => (window.releaseRequests = resolve));
window.fetch = async (url, options) => {
  if (pattern.test(url)) await release;
  return originalFetch(url, options);
};
"""
# The answer is stored, but the page gets no event of it.
HOLD_REPLY_SCRIPT = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  if (!url.endsWith("/v1/responses")) return originalFetch(url, options);
  await (await originalFetch(url, options)).text();
  window.isStored = true;
  return new Promise((_, reject) => (options.signal.onabort = () => reject(options.signal.reason)));
};
"""
# Makes the page's timeout of 15 s pass in 3 s.
FAST_CLOCK_SCRIPT = (
    "const now = performance.now.bind(performance); performance.now = () => 5 * now()"
)


@pytest.fixture
def second_page(page):
    new_page = Page(page.browser)
    page.activate_tab()
    yield new_page
    new_page.activate_tab()
    page.browser.close()
    page.activate_tab()


def wait_until_idle(page):
    wait_until(lambda: not page.get_texts(".chat.active, .pending"), 90)


def ask_and_wait(page, question):
    page.ask_question(question)
    page.wait_for_text(".turn:not(.pending) .question", question)
    wait_until_idle(page)


def edit_question(page, suffix):
    page.find(".edit").click()
    page.find(".editor textarea").send_keys(suffix + "\n")


def delete_first_conversation(page):
    page.find("#conversations .delete")
    page.browser.execute_script("setTimeout(() => document.querySelector('.delete').click())")
    wait_until(lambda: find_alert(page)).accept()


def find_alert(page):
    with contextlib.suppress(NoAlertPresentException):
        return page.browser.switch_to.alert
    return None


def read_listed_questions(page, url):
    """Opens each entry of the history from a new load. Returns the questions of each."""
    page.browser.get(url)
    page.find("#conversations a")
    script = "return [...document.querySelectorAll('#conversations a')].map((link) => link.href)"
    entries = []
    for href in page.browser.execute_script(script):
        page.browser.get("about:blank")
        page.browser.get(href)
        page.find(".turn")
        wait_until_idle(page)
        entries.append(page.get_texts(".question"))
    return sorted(entries)


def create_turn(node, api_key, question, previous=None, **metadata):
    body = {"input": question, "max_output_tokens": 4, "metadata": metadata}
    body["previous_response_id"] = previous and previous["id"]
    return node.request_json("/v1/responses", body, api_key=api_key)


def list_holders(cluster, response_id):
    return [
        node
        for node in cluster.nodes
        if any(
            response_id.encode() in path.read_bytes()
            for path in Path(node.data_dir).glob("records.db*")
        )
    ]


def test_follow_ups_of_two_tabs_stay_reachable(cluster, page, staff_key, second_page):
    ask_and_wait(page, "Rent?")
    url = page.browser.current_url
    second_page.activate_tab()
    second_page.sign_in(url, staff_key)
    second_page.wait_for_answers(1)
    page.activate_tab()
    page.drop_file("amendment.txt", b"The rent is $5,500.")
    ask_and_wait(page, "Amended?")
    ask_and_wait(page, "When?")
    second_page.activate_tab()
    ask_and_wait(second_page, "Roof?")
    second_page.browser.refresh()
    second_page.wait_for_text(".notices", "more than one way")
    second_page.wait_for_answers(2)
    assert read_listed_questions(second_page, cluster.nodes[0].url) == [
        ["Rent?", "Amended?", "When?"],
        ["Rent?", "Roof?"],
    ]


def test_forks_of_release_0_2_0_are_listed(cluster, page, staff_key):
    def create(question, previous, turn_index, revision):
        metadata = {"conversation": "a1", "turn_index": str(turn_index), "revision": str(revision)}
        return create_turn(cluster.nodes[0], staff_key, question, previous, **metadata)

    create("Replaced?", None, 0, 1)
    first = create("Rent?", None, 0, 2)
    create("Amended?", first, 1, 3)
    create("Roof?", first, 1, 3)
    page.find("textarea")
    expected = [["Rent?", "Amended?"], ["Rent?", "Roof?"]]
    assert read_listed_questions(page, cluster.nodes[0].url) == expected


def test_stop_before_the_first_event_keeps_the_earlier_answer(cluster, page, staff_key):
    ask_and_wait(page, "Rent?")
    page.browser.execute_script(HOLD_REPLY_SCRIPT)
    edit_question(page, " Or deposit?")
    wait_until(lambda: page.browser.execute_script("return window.isStored"))
    page.find(".stop").click()
    wait_until_idle(page)
    assert page.get_texts(".question") == ["Rent?"]
    assert read_listed_questions(page, cluster.nodes[0].url) == [["Rent?"]]


def test_replaced_answer_can_be_opened(page, staff_key):
    ask_and_wait(page, "Rent?")
    edit_question(page, " Or deposit?")
    wait_until_idle(page)
    page.browser.refresh()
    page.find(".show-replaced").click()
    wait_until(lambda: page.get_texts(".turn:not(.pending) .question") == ["Rent?"])


def test_deletion_covers_a_request_that_is_stored_after_it(cluster, page, staff_key, second_page):
    node = cluster.nodes[0]
    other_key = create_key(cluster, "Bo")["api_key"]
    page.drop_file("settlement.txt", b"The settlement is $750,000.")
    ask_and_wait(page, "Amount?")
    conversation_id = read_responses(node, staff_key)[0]["metadata"]["conversation"]
    create_turn(node, other_key, "Rent?", conversation=conversation_id)
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "/v1/responses$")
    edit_question(page, " In total?")
    second_page.activate_tab()
    second_page.sign_in(node.url, staff_key)
    delete_first_conversation(second_page)
    wait_until(lambda: second_page.get_texts("#conversations li") == [])
    page.activate_tab()
    page.browser.execute_script("window.releaseRequests()")
    wait_until_idle(page)
    assert read_responses(node, staff_key) == []
    assert "was deleted" in page.find(".notices").text
    assert len(read_responses(node, other_key)) == 1


def test_deletion_succeeds_although_single_deletions_are_rate_limited(cluster, page, staff_key):
    ask_and_wait(page, "Rent?")
    script = """
    const originalFetch = window.fetch;
    const error = { code: "rate_limit_exceeded", message: "" };
    window.fetch = async (url, options) =>
      url.includes("/v1/records/resp_")
        ? Response.json({ error }, { status: 429 })
        : originalFetch(url, options);
    """
    page.browser.execute_script(script)
    delete_first_conversation(page)
    wait_until(lambda: page.get_texts("#conversations li") == [])
    assert read_responses(cluster.nodes[0], staff_key) == []


@pytest.mark.parametrize("name", ["Smith lease", "a/b+c?", "é" * 1024], ids=range(3))
def test_deletion_decodes_the_conversation_id(cluster, name):
    node, api_key = cluster.nodes[0], create_key(cluster, "Ada")["api_key"]
    segment = urllib.parse.quote(name, safe="")
    create_turn(node, api_key, "Rent?", conversation=name)
    kept = create_turn(node, api_key, "Fee?", conversation=segment[:2048])
    path = f"/v1/records/conversations/{segment}"
    assert node.request_json(path, method="DELETE", api_key=api_key)["id"] == name
    assert [response["id"] for response in read_responses(node, api_key)] == [kept["id"]]
    node.request_json(path + "%ff", method="DELETE", api_key=api_key, expected_status=400)


def test_stale_tab_does_not_cache_a_deleted_document(cluster, page, staff_key):
    node = cluster.nodes[0]
    page.drop_file("settlement.txt", b"The settlement is $750,000.")
    ask_and_wait(page, "Amount?")
    page.browser.refresh()
    page.wait_for_answers(1)
    wait_until_idle(page)
    conversation_id = read_responses(node, staff_key)[0]["metadata"]["conversation"]
    path = f"/v1/records/conversations/{conversation_id}"
    node.request_json(path, method="DELETE", api_key=staff_key)
    script = """
    const originalFetch = window.fetch;
    window.fetch = (url, options) => {
      window.hasPrefilled ||= url.endsWith("/v1/prefill");
      return originalFetch(url, options);
    };
    """
    page.browser.execute_script(script)
    page.find("textarea").send_keys("W")
    assert not page.browser.execute_script("return window.hasPrefilled")
    page.wait_for_text(".notices", "was deleted")
    assert not page.browser.execute_script("return window.hasPrefilled")


def stop_all_holders_of_a_record(cluster, **metadata):
    """Stores records until the founder lacks one. Returns that response and its stopped holders.

    The founder of exactly six machines has every record.
    """
    founder, api_key = cluster.nodes[0], cluster.api_key
    create_turn(founder, api_key, "Rent?", **metadata)
    holders = [founder]
    for node in cluster.nodes[1:] * 20:
        response = create_turn(node, api_key, "Fee?", **metadata)
        holders = list_holders(cluster, response["id"])
        if founder not in holders and len(holders) == 3:
            break
    assert founder not in holders
    for node in holders:
        node.stop()

    def is_list_incomplete():
        reply = founder.open_url("/v1/records")
        return reply.status == 200 and b'"is_complete":false' in reply.read()

    wait_until(is_list_incomplete)
    return response, holders


def test_deletion_covers_turns_on_absent_nodes(start_cluster, page):
    cluster = start_cluster(node_count=7)
    founder, api_key = cluster.nodes[0], cluster.api_key
    response, holders = stop_all_holders_of_a_record(cluster, conversation="a1", turn_index="0")
    page.sign_in(founder.url, api_key)
    page.find("#conversations a")
    notices = page.get_texts("#history-notices")
    delete_first_conversation(page)
    page.wait_for_text(".notices", "Done")
    page.browser.get("about:blank")
    for node in holders:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 60)
    wait_until(lambda: founder.request_json("/v1/records")["is_complete"])
    for node in cluster.nodes:
        assert node.request_json("/v1/records")["data"] == []
        assert node.open_url(f"/v1/records/{response['id']}").status == 404
    assert "may lack" in notices[0]


def test_deletion_of_all_program_records_covers_absent_nodes(start_cluster, page):
    cluster = start_cluster(node_count=7)
    founder, api_key = cluster.nodes[0], cluster.api_key
    kept_ids = [create_turn(founder, api_key, "Rent?", conversation="a1", turn_index="0")["id"]]
    # An empty ID names no conversation.
    _, holders = stop_all_holders_of_a_record(cluster, conversation="")
    page.sign_in(founder.url + "/#records", api_key)
    page.find("#records p button").click()
    page.browser.switch_to.alert.accept()
    page.wait_for_text("#records", "None are")
    page.browser.get("about:blank")
    for node in holders:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 60)
    kept_ids.insert(0, create_turn(holders[0], api_key, "Fee?")["id"])
    wait_until(lambda: founder.request_json("/v1/records")["is_complete"])
    assert [record["id"] for record in founder.request_json("/v1/records")["data"]] == kept_ids


def test_random_use_of_two_tabs_while_nodes_fail(start_cluster, page, second_page):
    cluster = start_cluster(node_count=4)
    generator = random.Random(1)
    url, tabs = cluster.nodes[0].url, [page, second_page]
    expected_questions = set()
    for tab in tabs:
        tab.activate_tab()
        tab.sign_in(url, cluster.api_key)
    for round_index, is_deleted in enumerate([True, False]):
        page.activate_tab()
        page.find("#new-conversation").click()
        ask_and_wait(page, f"Start {round_index}?")
        conversation_url = page.browser.current_url
        second_page.activate_tab()
        second_page.browser.get(conversation_url)
        second_page.wait_for_text(".turn:not(.pending) .question", f"Start {round_index}?")
        questions = {f"Start {round_index}?"}
        stopped_node = generator.choice(cluster.nodes[1:])
        for step_index in range(8):
            if step_index == 3:
                stopped_node.stop()
            tab = generator.choice(tabs)
            tab.activate_tab()
            if generator.random() < 0.3:
                tab.browser.refresh()
                tab.find(".turn")
            wait_until_idle(tab)
            ask_and_wait(tab, question := f"Question {round_index}.{step_index}?")
            questions.add(question)
        if is_deleted:
            delete_first_conversation(tab)
            wait_until(lambda tab=tab: tab.get_texts("#conversations li") == [], 60)
        else:
            expected_questions |= questions
        cluster.start_node(stopped_node)
    entries = read_listed_questions(tab, url)
    assert {question for entry in entries for question in entry} == expected_questions


def test_ending_outlasts_the_record_of_its_turn(cluster, page, staff_key):
    ask_and_wait(page, "Rent?")
    ask_and_wait(page, "Term?")
    endings = page.get_texts(".ending")
    assert "length limit" in endings[0]
    node = cluster.nodes[0]
    first_id = read_responses(node, staff_key)[0]["id"]
    node.request_json(f"/v1/records/{first_id}", method="DELETE", api_key=staff_key)
    page.browser.refresh()
    page.wait_for_answers(2)
    assert page.get_texts(".ending") == endings


def test_export_waits_for_the_checks(page, staff_key, tmp_path):
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    page.drop_file("lease.txt", (SAMPLES_DIRECTORY / "office-lease.txt").read_bytes()[:3000])
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "/sources")
    ask_and_wait(page, "What is the rent?")
    page.find(".export").click()
    page.browser.execute_script("window.releaseRequests()")
    export_path = tmp_path / "lease answers.html"
    wait_until(lambda: export_path.exists() and "</body>" in export_path.read_text())
    assert "Passages that match" in export_path.read_text()


def test_leaving_an_unstored_question_needs_a_confirmation(page, staff_key):
    page.drop_file("lease.txt", b"The rent is $4,000 a month.")
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "/v1/responses$")
    page.ask_question("Rent?")
    page.find("#new-conversation").click()
    page.browser.switch_to.alert.dismiss()
    page.browser.execute_script("window.releaseRequests()")
    page.wait_for_answers(1)
    assert page.get_texts(".document-name") == ["lease.txt"]


def test_leaving_an_edited_question_needs_a_confirmation(page, staff_key):
    ask_and_wait(page, "Rent?")
    page.find(".edit").click()
    page.find(".editor textarea").send_keys(" When?")
    page.find("#new-conversation").click()
    page.browser.switch_to.alert.dismiss()
    page.find(".editor textarea").send_keys("\n")
    page.wait_for_text(".question", "Rent? When?")
    wait_until_idle(page)
    page.find("#new-conversation").click()
    wait_until(lambda: not page.get_texts(".turn"))


def test_search_repeats_a_failed_read(cluster, page, staff_key):
    page.find("textarea")
    create_turn(cluster.nodes[0], staff_key, "Parking?", conversation="a1", turn_index="0")
    script = """
    const originalFetch = window.fetch;
    const error = { code: "internal_error", message: "" };
    window.failsReads = true;
    window.fetch = async (url, options) =>
      window.failsReads && url.includes("input_items")
        ? Response.json({ error }, { status: 500 })
        : originalFetch(url, options);
    """
    page.browser.execute_script(script)
    page.find("#new-conversation").click()
    page.find("#conversations a")
    page.find("#search").send_keys("parking")
    page.wait_for_text("#search-status", "1 could not be read")
    page.browser.execute_script("window.failsReads = false")
    page.wait_for_text("#search-status", "1 found")


def click_new_key(page, name):
    page.wait_for_text("#keys td", name)
    path = f"//*[@id='keys']//tr[td[1]='{name}']//button[text()='New key']"
    page.browser.find_element(By.XPATH, path).click()
    wait_until(lambda: alert_is_present()(page.browser))


def test_admin_stays_signed_in_with_the_own_new_key(cluster, page):
    node = cluster.nodes[0]
    old_key = node.request_json("/v1/admin/keys", {"name": "Cy", "admin": True})
    page.sign_in(node.url + "/#keys", old_key["api_key"])
    click_new_key(page, "Cy")
    page.browser.switch_to.alert.accept()
    new_key = node.request_json("/v1/me", api_key=page.find("#key-notices code").text)
    page.wait_for_text("#keys td", new_key["id"])
    page.find("#key-notices code")
    page.browser.refresh()
    page.wait_for_text("#keys td", new_key["id"])


def test_key_change_is_sent_once_although_its_node_stalls(start_cluster, page):
    cluster = start_cluster()
    node = cluster.nodes[1]
    create_key(cluster, "Ada")
    page.sign_in(node.url + "/#keys", cluster.api_key)
    page.find("#keys table")
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "/rotate$")
    script = """
    const originalFetch = window.fetch;
    window.rotationCount = 0;
    window.fetch = (url, options) => {
      if (url.endsWith("/rotate")) window.rotationCount++;
      return originalFetch(url, options);
    };
    """
    page.browser.execute_script(script)
    click_new_key(page, "Ada")
    page.browser.switch_to.alert.accept()
    wait_until(lambda: page.browser.execute_script("return window.rotationCount"))
    node.send_signal(signal.SIGSTOP)
    try:
        page.browser.execute_script(
            "releaseRequests(); await new Promise((resolve) => setTimeout(resolve, 2000))"
        )
    finally:
        node.send_signal(signal.SIGCONT)
    page.find("#key-notices .notice")
    assert page.browser.execute_script("return window.rotationCount") == 1
    for api_key in page.get_texts("#key-notices code"):
        assert cluster.nodes[0].request_json("/v1/me", api_key=api_key)["name"] == "Ada"


def test_page_of_a_removed_node_links_to_another(start_cluster, page):
    cluster = start_cluster(node_count=4)
    node = cluster.nodes[3]
    page.sign_in(node.url, cluster.api_key)
    page.find("textarea")
    node.stop()
    wait_until(lambda: cluster.run_command("remove", node.id, check=False).returncode == 0, 60)
    page.browser.execute_script(FAST_CLOCK_SCRIPT)
    page.ask_question("Rent?")
    url = page.find(".notices a").get_property("href").rstrip("/")
    assert url in [other.url for other in cluster.nodes[:3]]
    assert page.find("textarea").get_property("value") == "Rent?"
    assert any("CORS" in entry["message"] for entry in page.browser.get_log("browser"))


def test_deletion_of_all_program_records_needs_one_request(start_cluster, page):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    for _ in range(3):
        node.request_json(CHAT_PATH, build_chat_body())
    page.sign_in(node.url + "/#records", cluster.api_key)
    button = page.find("#records p button")
    # As if the page were closed after its first deletion.
    page.browser.execute_script("""
        const sendRequest = fetch;
        let deletionCount = 0;
        window.fetch = (url, options) =>
            options?.method === "DELETE" && deletionCount++ > 0
                ? new Promise(() => {})
                : sendRequest(url, options);""")
    button.click()
    page.browser.switch_to.alert.accept()
    wait_until(lambda: node.request_json("/v1/records")["data"] == [])
