"""The README's known issues about numbers under a schema and about citations."""

from answers.test_citation_documents import FILLER, find_citation
from known_issues import check_known_issue, mark_known_issue


@mark_known_issue("in plain text, a file's line has the same bytes as the separator of documents")
def test_document_line_in_plain_text_keeps_the_files_name(cluster):
    text = f"Document: lease.txt\n\n{FILLER}\nDocument: Schedule B\n\nThe deposit is $80. {FILLER}"
    [location] = find_citation(cluster.nodes[0], [text], "It is $80")["locations"]
    check_known_issue(location["file"] == "lease.txt", location)
