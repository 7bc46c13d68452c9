"""The README's known issues about numbers under a schema and about citations."""

import pytest
from answers.test_citation_documents import FILLER, find_citation
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser


@mark_known_issue("in plain text, a file's line has the same bytes as the separator of documents")
def test_document_line_in_plain_text_keeps_the_files_name(cluster):
    text = f"Document: lease.txt\n\n{FILLER}\nDocument: Schedule B\n\nThe deposit is $80. {FILLER}"
    [location] = find_citation(cluster.nodes[0], [text], "It is $80")["locations"]
    check_known_issue(location["file"] == "lease.txt", location)


@mark_known_issue("only a minus sign and parentheses make an amount negative")
@pytest.mark.parametrize("amount", ["<$500>", "minus $500", "$500 CR"])
def test_loss_in_another_notation_confirms_no_profit(cluster, amount):
    text = f"Document: accounts.txt\n\n{FILLER}\n| Net result | {amount} |\n{FILLER}"
    citation = find_citation(cluster.nodes[0], [text], "It is a profit of $500")
    check_known_issue(citation["match"] is None, citation)


@mark_known_issue("a passage starts at its line's marker only within 2,000 bytes of it")
def test_hit_from_a_long_quoted_line_has_its_marker(cluster):
    user = LibraryUser(cluster, "Ana")
    matter_id = user.create_matter()
    text = "We refuse.\n> " + "We propose these terms for the lease. " * 100 + "Bicycles are free."
    user.upload_file(matter_id, text.encode())
    body = {"query": "bicycles", "ranking_options": {"ranker": "none"}}
    [hit] = user.request_json("POST", f"/v1/vector_stores/{matter_id}/search", body)["data"]
    check_known_issue(">" in hit["content"][0]["text"], hit)
