"""The known issues that concern search, passages and stored contexts."""

import pytest
from known_issues import check_known_issue, mark_known_issue

from search import test_search as search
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


@mark_known_issue("the query has only the first and last 1,000 bytes of the message")
def test_question_in_the_middle_of_a_long_message_is_searched(cluster):
    user = search.Searcher(cluster, "Ben")
    user.add_file(b"Zenith may keep eleven bicycles.")
    padding = "word " * 220
    body = user.build_question(f"{padding}How many bicycles? {padding}")
    body["tools"][0] |= search.WORDS_ONLY
    results = user.request_json("POST", "/v1/responses", body)["output"][0]["results"]
    check_known_issue(len(results) == 1, results)


@mark_known_issue("a capital after a line's end can also start a heading or another sentence")
@pytest.mark.parametrize(
    "text",
    [
        "In no event shall the\n\fLandlord pay a commission.",
        "In no event \fshall it:\nA. Sublet the premises.\nB. Pay a commission.",
    ],
    ids=["capital", "list"],
)
def test_hit_keeps_a_sentence_across_a_page_break(cluster, text):
    user = search.Searcher(cluster, "Cleo")
    filler = 24 * "The Tenant shall keep the lobby clean and in good order.\n"
    user.add_file(f"{filler}{text}\n{filler}".encode())
    body = user.build_question("commission")
    body["tools"][0] |= search.WORDS_ONLY
    (result,) = user.request_json("POST", "/v1/responses", body)["output"][0]["results"]
    check_known_issue("In no event" in result["text"], result["text"])
