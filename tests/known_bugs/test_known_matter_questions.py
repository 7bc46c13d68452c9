"""The README's known issue about what a question over a matter does not search."""

from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser


@mark_known_issue("only a response header has the warning, and the page does not read it")
def test_answer_over_a_matter_mentions_a_file_without_text(cluster, page):
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    user.upload_file(matter_id, b"Acme pays a rent of $500.", filename="acme.txt")
    assert user.upload_file(matter_id, b"%PDF-1.7 cut", filename="b.pdf")["status"] == "failed"
    page.sign_in(f"{user.node.url}/#matter/{matter_id}/ask", user.api_key)
    page.find(".search-hint")
    page.ask_question("Which tenant pays the highest rent?", 1)
    page.wait_for_text(".search-hits", "acme.txt")
    notices = page.get_texts(".chat .notice")
    check_known_issue("without text" in str(notices), notices)


@mark_known_issue("a search uses only the first 64 distinct words")
def test_question_after_a_long_text_is_searched(cluster):
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    user.upload_file(matter_id, b"Zenith may keep eleven bicycles.")

    def list_hits(word_count):
        text = " ".join(f"word{index}" for index in range(word_count))
        tool = {"type": "file_search", "vector_store_ids": [matter_id]}
        tool["ranking_options"] = {"ranker": "none"}
        body = {"input": f"{text}\n\nHow many bicycles?", "tools": [tool], "max_output_tokens": 1}
        return user.request_json("POST", "/v1/responses", body)["output"][0]["results"]

    assert list_hits(10)
    check_known_issue(list_hits(70), "no hit")
