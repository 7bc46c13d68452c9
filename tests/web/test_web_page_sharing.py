"""Nothing of a private question reaches a matter's other members through the page."""

import uuid

import pytest
from library_support import LibraryUser
from local_cluster import wait_until
from selenium.webdriver.common.keys import Keys

from web.test_web_page_history import FAST_CLOCK_SCRIPT, wait_until_idle

# As on the page of a removed node, only requests that need no CORS headers succeed.
REJECT_ORIGIN_SCRIPT = """
const innerFetch = window.fetch;
window.fetch = (url, options) =>
  options?.mode === "no-cors" ? innerFetch(url, options) : Promise.reject(new TypeError("CORS"));
"""
QUESTION = "Is Ben's mistake a reason to dismiss him?"


@pytest.fixture
def ana(cluster):
    user = LibraryUser(cluster, "Ana")
    user.matter_id = user.create_matter()
    user.file_id = user.upload_file(user.matter_id, b"The rent is 900.")["id"]
    return user


def open_question(page, user):
    """Returns the URL of a new conversation that is shared by default."""
    url = f"{user.node.url}/#matter/{user.matter_id}/ask/{user.file_id}"
    page.sign_in(url, user.api_key)
    page.wait_for_text(".document-status", "Ready")
    assert page.find(".share").is_selected()
    return url


def count_shared_records(user):
    return len(user.request_json("GET", "/v1/records", matter_id=user.matter_id)["data"])


def test_attachment_is_not_cached_for_members_while_sharing_can_be_cleared(cluster, page, ana):
    ben = LibraryUser(cluster, "Ben")
    ana.set_member(ana.matter_id, ben, "edit")
    memo = " ".join(uuid.uuid4().hex[:7] for _ in range(192))
    open_question(page, ana)
    page.drop_file("memo.txt", memo.encode())
    wait_until(lambda: page.get_texts(".document-status") == ["Ready", "Ready"])
    parts = [
        {"type": "file", "file": {"file_id": ana.file_id}},
        {"type": "text", "text": f"Document: memo.txt\n\n{memo}", "is_file": True},
        {"type": "text", "text": "\nQuestion: Why?"},
    ]
    body = {"model": "any", "max_tokens": 1, "messages": [{"role": "user", "content": parts}]}
    usage = ben.request_json("POST", "/v1/chat/completions", body, matter_id=ana.matter_id)["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] < 200


def test_sharing_choice_outlasts_a_reload(page, ana):
    open_question(page, ana)
    for is_shared in [False, True]:
        page.find(".share").click()
        page.browser.refresh()
        page.wait_for_text(".document-status", "Ready")
        assert page.find(".share").is_selected() == is_shared
    page.ask_question("Rent?", 4)
    page.wait_for_answers(1)
    assert count_shared_records(ana) == 1


@pytest.mark.parametrize("destination", ["shared question", "shared conversation"])
def test_private_draft_stays_private_in_another_tab(page, ana, destination):
    shared_url = open_question(page, ana)
    page.ask_question("Rent?", 4)
    page.wait_for_answers(1)
    wait_until_idle(page)
    conversation_url = page.browser.current_url
    page.browser.get(shared_url)
    page.find(".share").click()
    wait_until_idle(page)
    page.browser.execute_script(REJECT_ORIGIN_SCRIPT + FAST_CLOCK_SCRIPT)
    page.ask_question(QUESTION)
    old_handles = set(page.browser.window_handles)
    page.find(".chat .notices a").click()
    (handle,) = wait_until(lambda: set(page.browser.window_handles) - old_handles)
    page.browser.switch_to.window(handle)
    try:
        # The link has this page's origin, so the tab inherits the key.
        is_link_shared = page.find(".share").is_selected()
        url = shared_url if destination == "shared question" else conversation_url
        page.browser.execute_script("location.hash = arguments[0]", url.partition("#")[2])
        page.find(".share:checked, .answer")
        wait_until_idle(page)
        page.find(".draft-offer button").click()
        assert page.find("textarea").get_property("value") == QUESTION
        page.find("textarea").send_keys(Keys.ENTER)
        wait_until(lambda: count_shared_records(ana) > 1 or page.get_texts("#conversations li"))
        assert count_shared_records(ana) == 1
        assert not is_link_shared
    finally:
        page.browser.close()
        page.activate_tab()
