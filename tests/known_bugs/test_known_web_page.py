"""The known issues that concern the web page."""

from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from web.test_web_page_history import FAST_CLOCK_SCRIPT, wait_until_idle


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
