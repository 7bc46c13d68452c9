"""The known issues in README.md of Word files and exported forms."""

from document_support import convert, export_flat_odt
from known_issues import check_known_issue, mark_known_issue


@mark_known_issue("the borders of adjacent fields are read as a table's rules")
def test_adjacent_pdf_form_fields_keep_their_labels(tmp_path):
    values = {"Tenant": "Acme Ltd", "Rent": "4000", "Deposit": "8000", "Fee": "75"}
    controls = paragraphs = ""
    for label, value in values.items():
        controls += f'<form:text form:name="{label}" form:id="{label}" xml:id="{label}" '
        controls += f'form:current-value="{value}"/>'
        paragraphs += f'<text:p>{label}: <draw:control text:anchor-type="as-char" svg:width="2in" '
        paragraphs += f'svg:height="0.3in" draw:control="{label}"/></text:p>'
    body = f'<office:forms><form:form form:name="f">{controls}</form:form></office:forms>'
    text = convert(export_flat_odt(tmp_path, body + paragraphs, "pdf"))["text"]
    assert "4000" in text
    check_known_issue("Rent: 4000" in text, text)
