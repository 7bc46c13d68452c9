"""The README's known issues that concern search, passages and stored contexts."""

from known_issues import check_known_issue, mark_known_issue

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
