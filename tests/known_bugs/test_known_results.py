"""The known issues about numbers under a schema and about citations."""

import pytest
from answers.test_citation_documents import FILLER, find_citation, request_sources
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from library_support import LibraryUser
from local_cluster import LocalCluster


@mark_known_issue("in plain text, a file's line has the same bytes as the separator of documents")
def test_document_line_in_plain_text_keeps_the_files_name(cluster):
    text = f"Document: lease.txt\n\n{FILLER}\nDocument: Schedule B\n\nThe deposit is $80. {FILLER}"
    [location] = find_citation(cluster.nodes[0], [text], "It is $80")["locations"]
    check_known_issue(location["file"] == "lease.txt", location)


@mark_known_issue(
    "a text file is not wrapped, and a passage starts at most 2,000 bytes after a marker"
)
def test_hit_from_a_long_quoted_line_has_its_marker(cluster):
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    text = "We refuse.\n> " + "We propose these terms for the lease. " * 100 + "Bicycles are free."
    user.upload_file(matter_id, text.encode())
    body = {"query": "bicycles", "ranking_options": {"ranker": "none"}}
    [hit] = user.request_json("POST", f"/v1/vector_stores/{matter_id}/search", body)["data"]
    check_known_issue(">" in hit["content"][0]["text"], hit)


@mark_known_issue("a cell's only bullet has the bytes of a detached minus sign")
def test_amount_after_the_only_bullet_of_a_cell_is_confirmed(cluster):
    text = f"Document: lease.txt\n\n{FILLER}\n| Deposit | - $500 |\n{FILLER}"
    citation = find_citation(cluster.nodes[0], [text], "The deposit is $500")
    check_known_issue(citation["match"], citation)


@mark_known_issue("a subtraction, or an amount before a title, has the same form")
@pytest.mark.parametrize("line", ["Net result minus $500", "Balance: $500 Dr. Payment is due"])
def test_loss_does_not_confirm_a_profit(cluster: LocalCluster, line: str) -> None:
    text = f"Document: accounts.txt\n\n{FILLER}\n{line}\n{FILLER}"
    citation = find_citation(cluster.nodes[0], [text], "The profit is $500")
    check_known_issue(not citation["match"], citation)


@mark_known_issue('a debit before other capitals, as in "$500 DR AS AT", has the same form')
def test_amount_before_a_title_in_capitals_is_confirmed(cluster: LocalCluster) -> None:
    text = f"Document: fees.txt\n\n{FILLER}\nCONSULTATION $500 DR ROE\n{FILLER}"
    citation = find_citation(cluster.nodes[0], [text], "The fee is $500")
    check_known_issue(citation["match"], citation)


@mark_known_issue("a found value always has a page, and an empty one means that it is unconfirmed")
def test_field_of_a_long_file_without_page_breaks_has_no_page_one() -> None:
    output = run_disabled_test("extraction_test", "LongTextWithoutPageBreaksHasNoPageOne")
    check_known_issue("the value has the first page" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue('"$5 M-3 year term" and "Fund A: sales of $5 B: a record" have the same form')
@pytest.mark.parametrize("line", ["A fee of $500 K-1 preparation", "a) rent $500 b) heat $70"])
def test_letter_of_a_term_or_a_label_is_no_magnitude(cluster: LocalCluster, line: str) -> None:
    text = f"Document: fees.txt\n\n{FILLER}\n{line}\n{FILLER}"
    citation = find_citation(cluster.nodes[0], [text], "The fee is $500")
    check_known_issue(citation["match"], citation)


@mark_known_issue("a PDF with one page of small print has the same text")
def test_text_of_two_pages_without_a_page_break_confirms_no_page(cluster: LocalCluster) -> None:
    text = "Document: lease.docx\n\n" + "Item.\n" * 80 + f"{FILLER} The deposit is $80."
    sources = request_sources(cluster.nodes[0], [text], "It is $80 on page 1")
    [citation] = [item for item in sources["citations"] if item["type"] == "page"]
    check_known_issue(not citation["match"], citation)
