"""The editor of a review table discards no input without asking."""

import pytest
from browser_support import DROP_SCRIPT
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import MatterEditor
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

# Counts the page's confirmations, and answers each with `window.isConfirmed`.
CONFIRM_SCRIPT = """
window.confirmationCount = 0;
window.confirm = () => ++confirmationCount && window.isConfirmed;
"""
# Holds the page's next PUT request until a call of `window.sendHeldRequest`.
HOLD_PUT_SCRIPT = """
const originalFetch = window.fetch;
window.fetch = async (url, options) => {
  if (options?.method === "PUT") {
    window.fetch = originalFetch;
    await new Promise((resolve) => (window.sendHeldRequest = resolve));
  }
  return originalFetch(url, options);
};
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


def test_edit_asks_about_verdicts_from_after_its_form_or_dialog_opened(cluster, page):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    table = editor.write_table("rev_leases", "Leases")
    url = f"{editor.user.node.url}/#reviews/rev_leases/{editor.matter_id}"
    page.sign_in(url, editor.user.api_key)
    page.wait_for_text(".review-status", "3 of 3")
    page.find(".edit-table").click()
    page.find("[name=rule]").send_keys(".")
    editor.write_verdict(table, 0, "fail")
    page.find(".start-review").click()
    dialog = page.wait_for_dialog("removes 1 verdict ")
    editor.write_verdict(table, 1, "pass")
    dialog.accept()
    page.wait_for_dialog("removes 2 verdicts").dismiss()
    wait_until(page.find(".start-review").is_enabled)
    assert len(editor.read_verdicts("rev_leases")) == 2

    page.find(".start-review").click()
    page.wait_for_dialog("removes 2 verdicts").accept()
    page.find(".review-table")
    assert editor.read_verdicts("rev_leases") == {}


def test_edit_asks_about_a_verdict_from_after_its_last_read(cluster, page):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    table = editor.write_table("rev_leases", "Leases")
    url = f"{editor.user.node.url}/#reviews/rev_leases/{editor.matter_id}"
    page.sign_in(url, editor.user.api_key)
    page.wait_for_text(".review-status", "3 of 3")
    page.find(".edit-table").click()
    page.find("[name=rule]").send_keys(".")
    page.browser.execute_script(HOLD_PUT_SCRIPT)
    page.find(".start-review").click()
    wait_until(lambda: page.browser.execute_script("return Boolean(window.sendHeldRequest)"))
    editor.write_verdict(table, 0, "fail")
    page.browser.execute_script("sendHeldRequest()")
    dialog = page.wait_for_dialog("removes 1 verdict ")
    assert editor.read_verdicts("rev_leases").keys() == {0}
    dialog.accept()
    page.find(".review-table")
    assert editor.read_verdicts("rev_leases") == {}


def test_click_shows_a_colleagues_later_verdict_before_it_replaces_that(cluster, page):
    ana = MatterEditor(LibraryUser(cluster, "Ana"))
    ben = MatterEditor(LibraryUser(cluster, "Ben"), ana.matter_id)
    ana.user.set_member(ana.matter_id, ben.user, "edit")
    table = ana.write_table("rev_leases", "Leases")
    page.sign_in(f"{ana.user.node.url}/#reviews/rev_leases/{ana.matter_id}", ana.user.api_key)
    page.wait_for_text(".review-status", "3 of 3")
    for _ in ("a verdict", "its withdrawal"):
        verdict = ben.write_verdict(table, 0, "fail")
        page.find(".verdict .pass").click()
        page.wait_for_text(".review-notices", "A colleague has given a verdict")
        assert ana.read_verdicts("rev_leases") == {0: verdict}
        page.find(".verdict .pass").click()
        page.wait_for_text(".verdict", "Ana")
    cell_path = f"/v1/reviews/rev_leases/verdicts/{verdict['cell_id']}"
    query = f"?expected_verdict_revision={verdict['revision']}"
    ana.request_json("PUT", cell_path + query, {"verdict": "pass"})  # A repeat is no conflict.


def test_enter_in_the_name_of_a_checklist_stores_it_and_no_table(cluster, page):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.upload_file("lease.txt", "The rent is 900.")
    page.sign_in(f"{editor.user.node.url}/#reviews/new/{editor.matter_id}", editor.user.api_key)
    page.find("[name=rule]").send_keys("Accept up to 1200")
    page.find(".checklist-name").send_keys("My limits", Keys.ENTER)
    page.find(".review-table, .editor-notices .success")
    assert editor.list_names("reviews") == {}
    [checklist] = editor.user.request_json("GET", "/v1/checklists")["data"]
    assert (checklist["name"], checklist["matter_id"]) == ("My limits", None)


def test_checklist_is_stored_once_and_keeps_columns_that_differ_in_type(cluster, page):
    user = LibraryUser(cluster, "Ana")
    columns = [{"question": "Is there a deposit?", "type": name} for name in ("string", "boolean")]
    user.request_json("POST", "/v1/checklists", {"name": "Deposit", "columns": columns})
    page.sign_in(f"{user.node.url}/#reviews/new", user.api_key)
    Select(page.find(".checklist-choice")).select_by_index(1)
    page.find(".checklist-name").send_keys("Copy")
    click_script = "arguments[0].click(); arguments[0].click();"
    page.browser.execute_script(click_script, page.find(".save-checklist"))
    page.find(".editor-notices .success")
    page.find(".save-checklist:enabled")
    checklists = user.request_json("GET", "/v1/checklists")["data"]
    assert sorted((item["name"], len(item["columns"])) for item in checklists) == [
        ("Copy", 2),
        ("Deposit", 2),
    ]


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
