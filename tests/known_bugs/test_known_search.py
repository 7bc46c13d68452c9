"""The README's known issues that concern search, passages and stored contexts."""

import json

from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from local_cluster import wait_until
from models.test_coarse_summaries import LEASE, has_measured_links, write_table

from search import test_stored_contexts as stored_contexts

cluster = stored_contexts.cluster
ana = stored_contexts.ana


@mark_known_issue("the template prints the date before the document")
def test_stored_context_remains_valid_after_the_date_changes(cluster, ana):
    file_id = stored_contexts.store_lease(cluster, ana)
    paths = stored_contexts.list_span_files(cluster.nodes)
    # These zones are 26 hours apart, so at least one has another date.
    for time_zone in ["Etc/GMT+12", "Etc/GMT-14"]:
        cluster.run_command("settings", f"time_zone={time_zone}")
        cached_count = ana.count_cached_tokens(file_id)
        check_known_issue(
            cached_count > stored_contexts.MIN_CACHED_TOKEN_COUNT
            and stored_contexts.list_span_files(cluster.nodes) == paths,
            f"the context is invalid in {time_zone}; cached_tokens is {cached_count}",
        )


# The planner can also store a lossless context, which stays valid.
@mark_known_issue("a context's version omits its step's measurements", is_strict=False)
def test_stored_context_is_replaced_after_its_step_falls_below_the_floor(start_cluster, tmp_path):
    model = "random:tiny,layers=6,hidden=256,feed_forward=8192,positions=16384"
    table_path = write_table(tmp_path / "table.json", model)
    flags = ("--calibration-file", table_path, "--context-disk-mb", 200, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, model=model, deadline_ms=600_000)
    wait_until(lambda: all(map(has_measured_links, cluster.nodes)), 120)
    user = LibraryUser(cluster, "Ana")
    file_id = user.upload_file(user.create_matter(), LEASE[:4000].encode())["id"]
    wait_until(lambda: stored_contexts.count_contexts(cluster), 300)
    table = json.loads(table_path.read_text())
    for measurement in table["ladder"][0]["measurements"]:
        measurement.update(accuracy=0.91, accuracy_lower_bound=0.9, accuracy_upper_bound=0.92)
    cluster.nodes[0].request_json("/v1/admin/settings", {"calibration": table})
    is_replaced = poll_until(lambda: stored_contexts.count_contexts(cluster) == 0, 5)
    is_usable = is_replaced or user.count_cached_tokens(file_id) > 0
    check_known_issue(is_usable, "the context counts as stored, but has no cached token")
