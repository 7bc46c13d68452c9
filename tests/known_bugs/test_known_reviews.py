"""The README's known issues of review tables and of `ask` by sections."""

import subprocess
import time

from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from local_cluster import wait_until
from reviews.test_review_recovery import build_ask_command

from reviews import test_reviews as reviews

cluster = reviews.cluster


@mark_known_issue("only the client deletes its review, which has no expiry")
def test_killed_ask_leaves_no_review_without_an_expiry(cluster, tmp_path):
    ana = LibraryUser(cluster, "Ana")
    with subprocess.Popen(build_ask_command(ana, tmp_path, 20 * reviews.LONG_TEXT)) as process:
        try:
            wait_until(lambda: ana.request_json("GET", "/v1/reviews")["data"], 120)
        finally:
            process.kill()
    time.sleep(2)
    items = ana.request_json("GET", "/v1/reviews")["data"]
    check_known_issue(all(item.get("expires_at") for item in items), items)
