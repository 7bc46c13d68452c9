"""The page's view of the audit log."""

from api_support import create_key
from local_cluster import wait_until

MARKUP = "<img src=x onerror=alert(1)> & Co"


def test_admin_filters_pages_and_exports_the_log(cluster, page, tmp_path):
    create_key(cluster, MARKUP)
    for _ in range(100):
        cluster.nodes[0].request_json("/v1/admin/settings", {"deadline_ms": 0}, expected_status=400)
    page.sign_in(cluster.nodes[0].url, cluster.api_key)
    page.find("a[href='#audit']").click()
    older_button = page.find("#audit-older")
    assert MARKUP not in page.find("#audit-entries").text
    older_button.click()
    page.wait_for_text("#audit-entries", MARKUP)

    page.find("#audit-filters [name=target]").send_keys("& co\n")
    wait_until(lambda: len(page.get_texts("#audit-entries tbody tr")) == 1)
    cells = page.get_texts("#audit-entries td")
    assert cells[1:5] == ["Administrator", "key.create", "succeeded", MARKUP]
    behavior = {"behavior": "allow", "downloadPath": str(tmp_path)}
    page.browser.execute_cdp_cmd("Browser.setDownloadBehavior", behavior)
    page.find("#audit-export").click()
    export_path = tmp_path / "audit-log.csv"
    wait_until(lambda: export_path.exists() and MARKUP in export_path.read_text())
    assert len(export_path.read_text().splitlines()) == 2
