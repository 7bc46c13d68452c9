"""The review of an `ask` that was killed expires, and no other review does."""

import subprocess
import time

from clock_support import restart_with_clock_offset
from library_support import LibraryUser
from local_cluster import wait_until

from reviews import test_reviews as reviews
from reviews.test_review_recovery import build_ask_command

cluster = reviews.cluster
DAY_S = 86400
# One note takes far longer than the 5 s between two renewals.
SLOW_STEP_MODEL = "random:tiny,layers=64,hidden=512,feed_forward=4096"


def test_review_of_a_killed_ask_expires_with_the_retention_period(cluster, tmp_path):
    def list_reviews():
        return ana.request_json("GET", "/v1/reviews")["data"]

    restart_with_clock_offset(cluster, tmp_path / "offset")
    ana = LibraryUser(cluster, "Ana")
    with subprocess.Popen(build_ask_command(ana, tmp_path, 20 * reviews.LONG_TEXT)) as process:
        try:
            (review,) = wait_until(list_reviews, 120)
        finally:
            process.kill()
    assert 29 * DAY_S < review["expires_at"] - time.time() <= 30 * DAY_S
    body = {"documents": [{"name": "a.txt", "text": "The rent is 5."}], "question": "Rent?"}
    ana.request_json("PUT", "/v1/reviews/rev_temporary_lease", body)
    ana.node.request_json("/v1/admin/settings", {"retention_days": 0.0007})
    (tmp_path / "offset").write_text("+31d")
    # The jump alone deletes nothing, because the review of a running `ask` looks the same.
    time.sleep(6)
    assert len(list_reviews()) == 2
    wait_until(lambda: [item["id"] for item in list_reviews()] == ["rev_temporary_lease"], 60)


def test_run_renews_a_temporary_review_during_a_step(start_cluster):
    cluster = start_cluster("--retention-days", 0.0007, node_count=2, model=SLOW_STEP_MODEL)
    ana, path = LibraryUser(cluster, "Ana"), f"/v1/reviews/rev_temporary_{32 * '0'}"
    documents = [{"name": "a.txt", "text": 2000 * "The rent is 5. "}]
    ana.request_json("PUT", path, {"documents": documents, "question": "Rent?"})

    def get_expiry_time():
        return ana.request_json("GET", "/v1/reviews")["data"][0]["expires_at"]

    first_time = get_expiry_time()
    with ana.open_url("POST", f"{path}/run", {"stream": True}):
        wait_until(lambda: get_expiry_time() > first_time, 15)
        assert not ana.request_json("GET", path)["results"]
