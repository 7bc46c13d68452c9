"""The known issues in README.md that give the model a wrong text."""

from known_issues import check_known_issue, mark_known_issue
from test_documents_pdf import convert_paragraph


@mark_known_issue("a color does not show whether it marks a deletion or an insertion")
def test_deletion_shown_only_by_color_is_marked():
    reply = convert_paragraph(
        "Notice is <font color=red>thirty</font> <font color=blue>ninety</font> days."
    )
    assert "ninety days" in reply["text"]
    check_known_issue("[deleted: thirty]" in reply["text"], reply["text"])
