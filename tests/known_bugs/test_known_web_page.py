"""The README's known issues that concern the web page."""

from browser_support import DROP_SCRIPT
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from local_cluster import wait_until
from web.test_web_page_history import FAST_CLOCK_SCRIPT, wait_until_idle

# Two streams of a review deliver a result and end early, 20 s apart. The third is complete.
INTERRUPTED_REVIEW_SCRIPT = """
const { ClusterClient } = await import("/assets/client.js");
const [originalFetch, getTime] = [window.fetch, performance.now.bind(performance)];
const events = [{ result: {} }, { result: {} }, { review: { status: "completed" } }];
let offsetMs = 0;
performance.now = () => getTime() + offsetMs;
window.fetch = async (url, options) => {
  if (!url.endsWith("/run")) return originalFetch(url, options);
  offsetMs += 20000;
  return new Response(`data: ${JSON.stringify(events.shift())}\\n\\n`);
};
const review = new ClusterClient("key").streamReview({ path: "/run", onResult() {} });
return review.then(({ status }) => status, (error) => error.message);
"""


@mark_known_issue("nodes reject the origin of a removed node")
def test_page_of_a_removed_node_continues(start_cluster, page):
    cluster = start_cluster(node_count=4)
    node = cluster.nodes[3]
    page.sign_in(node.url, cluster.api_key)
    page.find("textarea")
    node.stop()
    wait_until(lambda: cluster.run_command("remove", node.id, check=False).returncode == 0, 60)
    page.browser.execute_script(FAST_CLOCK_SCRIPT)
    page.ask_question("Rent?")
    wait_until_idle(page)
    page.browser.get_log("browser")  # Discards the CORS errors.
    check_known_issue(page.get_texts(".question") == ["Rent?"], page.get_texts(".notices"))


# The old editor can be visible for a moment before the page replaces it.
@mark_known_issue("a drop outside the editor opens the chat instead", is_strict=False)
def test_file_that_is_dropped_beside_the_table_editor_keeps_its_questions(staff_key, page):
    page.find("a[href='#reviews']").click()
    page.find(".new-table").click()
    page.find(".review-editor [name=question]").send_keys("Rent?")
    script = "return [...document.querySelectorAll('.review-editor [name=question]')]"
    script += ".filter((input) => input.checkVisibility()).map((input) => input.value)"
    page.browser.execute_script(DROP_SCRIPT, "lease.txt", "UmVudA==")
    if poll_until(lambda: not page.browser.execute_script(script), 20):
        page.browser.back()
    questions = poll_until(lambda: page.browser.execute_script(script), 2)
    check_known_issue(questions == ["Rent?"], questions)


@mark_known_issue("the page takes the 404 of a file for that of the conversation")
def test_page_does_not_call_a_former_members_conversation_deleted(cluster, page):
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "read")
    file_id = ana.upload_file(matter_id, b"The rent is 900.")["id"]
    page.sign_in(f"{ben.node.url}/#matter/{matter_id}/ask/{file_id}", ben.api_key)
    page.wait_for_text(".attachments", "a.txt")
    wait_until_idle(page)
    page.ask_question("Rent?", 8)
    page.wait_for_answers(1)
    ana.set_member(matter_id, ben, None)
    page.browser.refresh()
    page.wait_for_answers(1)
    wait_until_idle(page)
    page.browser.execute_script("window.tokenCount = 8")
    page.find(".regenerate").click()
    wait_until_idle(page)
    notices = page.get_texts(".chat .notices .error")
    check_known_issue("conversation was deleted" not in str(notices), notices)


@mark_known_issue("a review's result does not restart the retry timeout of 15 s")
def test_table_that_makes_progress_continues_after_two_lost_streams(cluster, page):
    page.browser.get(cluster.nodes[0].url)
    outcome = page.browser.execute_script(INTERRUPTED_REVIEW_SCRIPT)
    check_known_issue("can be reached" not in outcome, outcome)
    assert outcome == "completed"
