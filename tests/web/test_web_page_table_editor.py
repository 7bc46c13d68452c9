"""The editor of a review table discards no input without asking."""

import pytest
from browser_support import DROP_SCRIPT
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import MatterEditor
from selenium.webdriver.support.select import Select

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


def test_edit_asks_before_it_removes_a_verdict(cluster, page):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.write_verdict(editor.write_table("rev_leases", "Leases"), 0, "fail")
    url = f"{editor.user.node.url}/#reviews/rev_leases/{editor.matter_id}"
    page.sign_in(url, editor.user.api_key)
    page.wait_for_text(".review-status", "3 of 3")
    page.browser.execute_script(CONFIRM_SCRIPT)
    for selector in [".review-name", "[name=rule]"]:
        page.find(".edit-table").click()
        assert count_confirmations(page) == 0
        page.find(selector).send_keys(".")
        page.find(".start-review").click()
    wait_until(lambda: count_confirmations(page) == 1)
    assert page.find(".review-editor").is_displayed()
    assert editor.read_verdicts("rev_leases")


def test_private_table_gains_a_file_of_a_matter_and_stays_private(cluster, page):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.upload_file("new.txt", "The rent is 6.")
    page.sign_in(f"{editor.user.node.url}/#reviews/new", editor.user.api_key)
    page.find("[name=question]").send_keys("Rent?")
    page.browser.execute_script(DROP_SCRIPT, "old.txt", "UmVudA==")
    page.find(".start-review").click()
    page.wait_for_text(".review-status", "1 of 1")
    page.find(".edit-table").click()
    Select(page.find(".review-matter")).select_by_value(editor.matter_id)
    page.find(".review-documents label:nth-child(2)").click()
    page.find(".start-review").click()
    page.wait_for_text(".review-status", "2 of 2")
    [review] = editor.user.request_json("GET", "/v1/reviews")["data"]
    assert review["matter_id"] is None
