"""The known issues in README.md of Word files and exported forms."""

from document_support import convert, export_with_libreoffice
from known_issues import check_known_issue, mark_known_issue


def convert_export(directory, body, extension):
    """Converts LibreOffice's export of the flat ODT `body`, which can use the style "white"."""
    names = {name: name for name in ["office", "text", "style", "form"]}
    names |= {"draw": "drawing", "svg": "svg-compatible"}
    namespaces = " ".join(
        f'xmlns:{prefix}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"'
        for prefix, name in names.items()
    )
    path = directory / "source.fodt"
    path.write_text(
        f'<?xml version="1.0"?><office:document {namespaces} office:version="1.3" '
        'office:mimetype="application/vnd.oasis.opendocument.text"><office:automatic-styles>'
        '<style:style style:name="white" style:family="graphic"><style:graphic-properties '
        'draw:fill="solid" draw:fill-color="#ffffff" style:wrap="run-through" '
        'style:run-through="foreground"/></style:style></office:automatic-styles>'
        f"<office:body><office:text>{body}</office:text></office:body></office:document>"
    )
    return convert(export_with_libreoffice([path], extension)[0])["text"]


@mark_known_issue("a Word file stores no coordinates of its text")
def test_text_under_an_opaque_box_is_omitted(tmp_path):
    body = (
        '<text:p><draw:rect draw:style-name="white" text:anchor-type="paragraph" svg:x="0in" '
        'svg:y="0in" svg:width="3in" svg:height="0.22in"><text:p>The price is $40,000.</text:p>'
        "</draw:rect>The price is $95,000.</text:p>"
    )
    text = convert_export(tmp_path, body, "docx")
    assert "$40,000" in text
    check_known_issue("$95,000" not in text, text)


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
    text = convert_export(tmp_path, body + paragraphs, "pdf")
    assert "4000" in text
    check_known_issue("Rent: 4000" in text, text)
