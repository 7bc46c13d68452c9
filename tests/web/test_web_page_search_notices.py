"""An answer over a matter keeps its notice after its own record is gone."""

from library_support import LibraryUser
from local_cluster import wait_until

from web.test_web_page_history import ask_and_wait

NOTICES_SCRIPT = """
return [...document.querySelector(".turn").querySelectorAll(".notice")]
  .filter((notice) => notice.checkVisibility() && !notice.closest(".ending"))
  .map((notice) => notice.textContent);
"""


def read_first_notices(cluster, page, deletes_first_record):
    """Returns the notices of the first of two turns, except its ending, after a reload."""
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    page.sign_in(f"{user.node.url}/#matter/{matter_id}/ask", user.api_key)
    page.find(".share")
    ask_and_wait(page, "What is the rent?")
    first_id = page.browser.current_url.rsplit("/", 1)[1]
    page.wait_for_text(".search-hits", "this answer is not from the matter's files")
    ask_and_wait(page, "And the deposit?")
    if deletes_first_record:  # As the retention period does.
        user.request_json("DELETE", f"/v1/records/{first_id}", matter_id=matter_id)
    page.browser.refresh()
    page.wait_for_answers(2)
    # The export waits for the notices of every turn.
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "deny"})
    page.find(".export").click()
    wait_until(lambda: page.get_texts(".export") == ["Export"])
    return page.browser.execute_script(NOTICES_SCRIPT)


def test_notice_outlasts_the_record_of_its_turn(cluster, page):
    [notice] = read_first_notices(cluster, page, deletes_first_record=True)
    assert "not from the matter's files" in notice


def test_notice_outlasts_a_reload(cluster, page):
    [notice] = read_first_notices(cluster, page, deletes_first_record=False)
    assert "not from the matter's files" in notice
