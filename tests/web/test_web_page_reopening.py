"""After an outage during its opening, a conversation's link opens it again."""

import signal

from local_cluster import wait_until

from web.test_web_page_history import FAST_CLOCK_SCRIPT, HOLD_REQUESTS_SCRIPT, ask_and_wait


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
