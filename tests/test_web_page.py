"""The web page in headless Chromium, against real clusters."""

import base64
import shutil
import signal

import pytest
from api_support import (
    CHAT_PATH,
    SAMPLES_DIRECTORY,
    SLOW_MODEL,
    build_chat_body,
    build_pdf,
    create_key,
)
from local_cluster import wait_until
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:2000]
MARKUP = "<img src=x onerror=alert(1)>"

# Adds fields to the page's requests, so that the random model's answer has a set length.
# While `window.refusal` is set, it stands in for the reply to one request.
FETCH_WRAPPER = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  if (!url.endsWith("/v1/responses")) return originalFetch(url, options);
  const { refusal } = window;
  window.refusal = null;
  if (refusal) return new Response(JSON.stringify({ error: refusal }), refusal);
  const limits = { min_tokens: window.tokenCount, max_output_tokens: window.tokenCount };
  const body = JSON.stringify({ ...JSON.parse(options.body), ...limits });
  return originalFetch(url, { ...options, body });
};
"""
DROP_SCRIPT = """
const dataTransfer = new DataTransfer();
const bytes = Uint8Array.from(atob(arguments[1]), (character) => character.charCodeAt(0));
dataTransfer.items.add(new File([bytes], arguments[0]));
document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true }));
"""


def start_browser(*flags):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium's sandbox does not start as root, which is the user in a container.
    for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", *flags):
        options.add_argument(flag)
    options.add_argument("--window-size=1360,900")
    options.add_argument("--no-proxy-server")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver")))


class Page:
    def __init__(self, browser):
        self.browser = browser

    def find(self, selector):
        def find_displayed():
            script = "return [...document.querySelectorAll(arguments[0])]"
            script += ".filter((element) => element.checkVisibility())"
            return self.browser.execute_script(script, selector)

        return wait_until(find_displayed)[0]

    def get_texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.browser.execute_script(script, selector)

    def wait_for_text(self, selector, expected):
        wait_until(lambda: any(expected in text for text in self.get_texts(selector)))

    def sign_in(self, url, api_key):
        self.browser.get(url)
        self.find("#api-key").send_keys(api_key, Keys.ENTER)

    def drop_file(self, name, file_bytes):
        self.find("textarea")
        self.browser.execute_script(DROP_SCRIPT, name, base64.b64encode(file_bytes).decode())

    def ask_question(self, question, token_count=30):
        self.browser.execute_script("window.tokenCount = arguments[0]", token_count)
        self.find("textarea").send_keys(question, Keys.ENTER)

    def wait_for_answers(self, answer_count):
        wait_until(lambda: len(self.get_texts(".turn:not(.pending)")) == answer_count, 90)
        return self.get_texts(".answer")

    def wait_for_first_text(self):
        wait_until(lambda: any(self.get_texts(".pending .answer")))


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        permissions = ["clipboardReadWrite", "clipboardSanitizedWrite"]
        driver.execute_cdp_cmd("Browser.grantPermissions", {"permissions": permissions})
        yield driver


@pytest.fixture
def page(browser):
    """A new tab. A script error or a policy violation in it fails the test."""
    browser.switch_to.new_window("tab")
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": FETCH_WRAPPER})
    yield Page(browser)
    entries = [entry for entry in browser.get_log("browser") if entry["source"] != "network"]
    browser.close()
    browser.switch_to.window(browser.window_handles[0])
    assert [entry for entry in entries if entry["level"] == "SEVERE"] == []


@pytest.fixture
def staff_key(cluster, page):
    """The key of a new person, who is signed in."""
    api_key = create_key(cluster, "Ada")["api_key"]
    page.sign_in(cluster.nodes[0].url, api_key)
    return api_key


def read_responses(node, api_key):
    """Returns the key's stored responses, oldest first."""
    records = node.request_json("/v1/records", api_key=api_key)["data"]
    return [node.request_json(f"/v1/responses/{r['id']}", api_key=api_key) for r in records[::-1]]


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


def test_busy_refusal_shows_the_wait_and_retries(page, staff_key):
    refusal = {"code": "busy", "status": 503, "headers": {"Retry-After": "3"}}
    page.browser.execute_script("window.refusal = arguments[0]", refusal)
    page.ask_question("Rent?")
    page.wait_for_text(".turn .status", "busy. Trying again in")
    assert page.wait_for_answers(1) != [""]


def test_unreachable_deadline_keeps_the_question_and_offers_to_wait(start_cluster, page):
    cluster = start_cluster(node_count=2, deadline_ms=100)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    question = "a" * 30000
    page.browser.execute_script(
        "arguments[0].value = arguments[1]", page.find("textarea"), question
    )
    page.ask_question("?")
    button = page.find(".notices button")
    assert page.find("textarea").get_property("value") == question + "?"
    button.click()
    assert page.wait_for_answers(1) != [""]


def test_refused_files_name_their_cause(page, staff_key):
    for name, file_bytes, cause in [
        ("scan.pdf", build_pdf([""]), "scan.pdf: The PDF is a scan"),
        ("long.txt", b"a" * 40000, "limit is 32768 tokens"),
        ("ansi.txt", "§ 1".encode("windows-1252"), "not valid UTF-8"),
    ]:
        page.drop_file(name, file_bytes)
        page.wait_for_text(".document-notices", cause)
    page.find(".document-notices button").click()
    page.wait_for_text(".document-text", "§ 1")


def test_wrong_key_is_refused_and_a_revoked_key_signs_out(cluster, page):
    page.sign_in(cluster.nodes[0].url, "sk-wrong")
    page.wait_for_text("#sign-in-notices", "unknown or was revoked")
    key = create_key(cluster, "Leaver")
    page.sign_in(cluster.nodes[0].url, key["api_key"])
    page.ask_question("Rent?")
    page.wait_for_answers(1)
    cluster.nodes[0].request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
    page.browser.execute_script("document.getElementById('new-conversation').click()")
    page.find("#api-key")
    assert page.browser.execute_script("return sessionStorage.length + localStorage.length") == 0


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
    assert not {"undefined", "NaN"} & set(page.find("#dashboard-view").text.split())

    page.find("a[href='#keys']").click()
    page.find("#key-name").send_keys(MARKUP, Keys.ENTER)
    api_key = page.find("#key-notices code").text
    assert cluster.nodes[1].request_json("/v1/me", api_key=api_key)["name"] == MARKUP
    page.wait_for_text("#keys td", MARKUP)
