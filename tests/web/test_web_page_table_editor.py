"""The editor of a review table discards no input without asking."""

import pytest
from browser_support import DROP_SCRIPT
from local_cluster import wait_until

# Counts the page's confirmations, and answers each with `window.isConfirmed`.
CONFIRM_SCRIPT = """
window.confirmationCount = 0;
window.confirm = () => ++confirmationCount && window.isConfirmed;
"""
UNLOAD_SCRIPT = "return !window.dispatchEvent(new Event('beforeunload', { cancelable: true }))"


@pytest.fixture
def question_input(staff_key, page):
    page.find("a[href='#reviews']").click()
    page.find(".new-table").click()
    page.browser.execute_script(CONFIRM_SCRIPT)
    return page.find(".review-editor [name=question]")


def count_confirmations(page):
    return page.browser.execute_script("return confirmationCount")


def test_file_that_is_dropped_beside_the_editor_joins_its_table(page, question_input):
    question_input.send_keys("Rent?")
    page.browser.execute_script(DROP_SCRIPT, "lease.txt", "UmVudA==")
    page.wait_for_text(".review-editor .attachments", "lease.txt")
    assert question_input.is_displayed() and question_input.get_property("value") == "Rent?"
    page.find(".start-review").click()
    page.wait_for_text(".review-table", "lease.txt")
    assert count_confirmations(page) == 0


def test_page_asks_before_it_leaves_typed_questions(page, question_input):
    url = page.browser.current_url
    assert not page.browser.execute_script(UNLOAD_SCRIPT)
    question_input.send_keys("Rent?")
    assert page.browser.execute_script(UNLOAD_SCRIPT)
    for count, selector in enumerate(["a[href='#reviews']", "#new-conversation", "#sign-out"], 1):
        page.find(selector).click()
        wait_until(lambda count=count: count_confirmations(page) == count)
        assert page.browser.current_url == url and question_input.is_displayed()
    assert question_input.get_property("value") == "Rent?"
    page.browser.execute_script("window.isConfirmed = true")
    page.find("a[href='#reviews']").click()
    page.find(".new-table")
