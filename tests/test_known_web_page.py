"""The known issues in README.md that concern the web page."""

from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from test_web_page_history import FAST_CLOCK_SCRIPT, stop_all_holders_of_a_record, wait_until_idle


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


@mark_known_issue("no marker covers a program's conversation that the page cannot list")
def test_deletion_of_all_program_records_covers_absent_conversations(start_cluster, page):
    cluster = start_cluster(node_count=6)
    founder = cluster.nodes[0]
    _, holders = stop_all_holders_of_a_record(cluster, conversation="a1")
    page.sign_in(founder.url + "/#records", cluster.api_key)
    page.find("#records p button").click()
    page.browser.switch_to.alert.accept()
    page.wait_for_text("#records", "None are")
    page.browser.get("about:blank")
    for node in holders:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 60)
    wait_until(lambda: founder.request_json("/v1/records")["is_complete"])
    records = founder.request_json("/v1/records")["data"]
    check_known_issue(records == [], records)
