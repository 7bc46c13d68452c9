"""The known issues in README.md that give the model a wrong text."""

import pytest
from known_issues import check_known_issue, mark_known_issue
from test_documents_html import build_page, convert_to_lines
from test_documents_pdf import convert_paragraph


@mark_known_issue("a color does not show whether it marks a deletion or an insertion")
def test_deletion_shown_only_by_color_is_marked():
    reply = convert_paragraph(
        "Notice is <font color=red>thirty</font> <font color=blue>ninety</font> days."
    )
    assert "ninety days" in reply["text"]
    check_known_issue("[deleted: thirty]" in reply["text"], reply["text"])


@mark_known_issue("the converter neither applies every rule nor adds up the offsets of boxes")
@pytest.mark.parametrize(
    "style_sheet",
    [
        "p {display: none} div:has(p) p {display: block}",
        "div, p {position: relative} div {left: -9999px} p {left: 9999px}",
    ],
)
def test_html_text_that_a_later_rule_displays_is_read(style_sheet):
    text = convert_to_lines(build_page(style_sheet, "A<div><p>Fee"))
    check_known_issue(text == "A\nFee", text)
