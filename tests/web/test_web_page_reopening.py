"""A stored conversation opens again after an outage, and after its person has left a matter."""

import signal
import time

from library_support import LibraryUser
from local_cluster import wait_until
from selenium.webdriver.common.keys import Keys

from web.test_web_page_history import (
    FAST_CLOCK_SCRIPT,
    HOLD_REQUESTS_SCRIPT,
    ask_and_wait,
    create_turn,
    list_holders,
    wait_until_idle,
)


def open_twice(start_cluster, page, has_outage):
    """Returns the questions that are shown after a second click on the conversation's link."""
    cluster = start_cluster()
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    ask_and_wait(page, "Rent?")
    page.find("#new-conversation").click()
    page.find("#conversations li:not(.current)")
    page.browser.execute_script(FAST_CLOCK_SCRIPT)
    page.browser.execute_script(HOLD_REQUESTS_SCRIPT, "input_items")
    click_script = "document.querySelector('#conversations a').click()"
    page.browser.execute_script(click_script)
    page.find(".chat.active")
    paused_nodes = cluster.nodes if has_outage else []
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    page.browser.execute_script("releaseRequests()")
    wait_until(lambda: not page.get_texts(".chat.active"))
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    page.browser.execute_script(click_script)
    return wait_until(lambda: page.get_texts(".question"))


def test_conversation_opens_after_an_outage(start_cluster, page):
    questions = open_twice(start_cluster, page, has_outage=True)
    assert questions == ["Rent?"], page.get_texts(".notices")


def test_conversation_opens_without_an_outage(start_cluster, page):
    assert open_twice(start_cluster, page, has_outage=False) == ["Rent?"]


def test_conversation_opens_with_a_last_turn_whose_holders_stall(start_cluster, page):
    cluster = start_cluster(node_count=7)
    founder, questions, response = cluster.nodes[0], [], None
    for node in [founder, *cluster.nodes[1:] * 20]:
        metadata = {"conversation": "a1", "turn_index": str(len(questions))}
        questions.append(f"Question {len(questions)}?")
        response = create_turn(node, cluster.api_key, questions[-1], response, **metadata)
        holders = list_holders(cluster, response["id"])
        if founder not in holders and len(holders) == 3:
            break
    assert founder not in holders
    page.sign_in(founder.url, cluster.api_key)
    page.find("#conversations a")
    for node in holders:
        node.send_signal(signal.SIGSTOP)
    page.browser.execute_script("document.querySelector('#conversations a').click()")
    time.sleep(1.5)
    for node in holders:
        node.send_signal(signal.SIGCONT)
    page.find(".turn")
    wait_until_idle(page)
    assert page.get_texts(".question") == questions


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
    assert notices == ["No file with this ID exists here."]

    [record] = ben.request_json("GET", "/v1/records")["data"]
    ben.request_json("DELETE", f"/v1/records/{record['id']}")
    page.ask_question("Why?", 8)
    page.wait_for_text(".chat .notices .error", "This conversation was deleted")


def test_page_of_a_removed_node_passes_on_its_question_and_file(start_cluster, page):
    cluster = start_cluster(node_count=4)
    node = cluster.nodes[3]
    page.sign_in(node.url, cluster.api_key)
    page.drop_file("lease.txt", b"The rent is 900.")
    page.wait_for_text(".document-status", "Ready")
    node.stop()
    wait_until(lambda: cluster.run_command("remove", node.id, check=False).returncode == 0, 60)
    page.browser.execute_script(FAST_CLOCK_SCRIPT)
    page.ask_question("Rent?")
    old_handles = set(page.browser.window_handles)
    page.find(".chat .notices a").click()
    page.browser.get_log("browser")  # Discards the CORS errors.
    (handle,) = wait_until(lambda: set(page.browser.window_handles) - old_handles)
    page.browser.switch_to.window(handle)
    try:
        page.find("#api-key").send_keys(cluster.api_key, Keys.ENTER)
        button = page.find(".draft-offer button")
        assert page.find("textarea").get_property("value") == ""
        button.click()
        page.wait_for_text(".attachments", "Ready")
        assert page.get_texts(".attachments .document-name") == ["lease.txt"]
        assert page.find("textarea").get_property("value") == "Rent?"
    finally:
        page.browser.close()
        page.activate_tab()
