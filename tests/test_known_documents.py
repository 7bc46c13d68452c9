"""The known issues in README.md that give the model a wrong text."""

import pytest
from document_support import convert
from known_issues import check_known_issue, mark_known_issue
from test_documents_mail import HEADER, build_part
from test_documents_pdf import convert_paragraph

BOX_STYLE = "position: absolute; left: 0; width: 30em; height: 2em; background: white"


def build_page(*texts_and_tops):
    boxes = (f"<div style='{BOX_STYLE}; top: {top}em'>{text}</div>" for text, top in texts_and_tops)
    return f"<!DOCTYPE html><html><body>{''.join(boxes)}</body></html>".encode()


@mark_known_issue("a color does not show whether it marks a deletion or an insertion")
def test_deletion_shown_only_by_color_is_marked():
    reply = convert_paragraph(
        "Notice is <font color=red>30</font> <font color=blue>90</font> days."
    )
    assert "90 days" in reply["text"]
    check_known_issue("[deleted: 30]" in reply["text"], reply["text"])


@mark_known_issue("the converter neither lays out boxes nor guesses at a mail's charset or end")
@pytest.mark.parametrize(
    ("file_bytes", "expected_text"),
    [
        pytest.param(build_page(("Pay 30.", 0), ("Pay 90.", 0)), "Pay 90.", id="covered box"),
        pytest.param(build_page(("B.", 4), ("A.", 0)), "A. B.", id="positioned boxes"),
        pytest.param(
            HEADER + build_part("text/plain; charset=iso-8859-1", "Срок аренды".encode("cp1251")),
            "From: ana@example.com Срок аренды",
            id="wrong charset label",
        ),
        pytest.param(
            (HEADER + build_part("text/plain", b"The fee is $12,500."))[:-7],
            "From: ana@example.com The fee is $12,500.",
            id="truncated mail",
        ),
    ],
)
def test_text_is_right_or_has_a_warning(file_bytes, expected_text):
    reply = convert(file_bytes)
    text = " ".join(reply["text"].split())
    check_known_issue(text == expected_text or reply["warnings"], text)
